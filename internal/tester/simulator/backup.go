package simulator

import (
	"errors"
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/history"
)

const backupPageRowCount = 16

// ErrBackupFailed ends a backup whose cut was abandoned, or lost on all replicas of a shard.
var ErrBackupFailed = errors.New("the backup failed")

// backupCall reads a cut one shard at a time, so that much happens between its pages.
type backupCall struct {
	client    *Client
	call      *Call
	options   session.Options
	cut       *session.Cut
	rows      []wire.StoredRow
	minIDTime uint64
}

// Backup starts one attempt at a backup of all shards.
func (c *Client) Backup() *Call {
	b := &backupCall{client: c}
	b.call, b.options = c.beginRead("backup", func(*Call) { b.recordRows() })
	c.session.OpenCut(b.options, 0, func(cut *session.Cut, err error) {
		if b.cut = cut; err != nil {
			b.endBackup(err)
			return
		}
		b.call.Outcome.Timestamp = cut.Timestamp
		b.readShards(0)
	})
	return b.call
}

func (b *backupCall) readShards(shard keyspace.ShardID) {
	if int(shard) == b.cut.ShardMap.GetShardCount() {
		b.cut.Close(func() { b.endBackup(nil) })
		return
	}
	b.cut.ReadPage(b.options, shard, backupPageRowCount, func(page session.CutPage, err error) {
		b.minIDTime = max(b.minIDTime, page.MinIDTime)
		switch b.rows = append(b.rows, page.Rows...); {
		case err != nil:
			b.cut.Close(func() { b.endBackup(err) })
		case page.HasMore:
			b.readShards(shard)
		default:
			b.readShards(shard + 1)
		}
	})
}

func (b *backupCall) endBackup(err error) {
	if err != nil {
		err = fmt.Errorf("%w: %s", ErrBackupFailed, err.Error())
	}
	b.client.endCall(b.call, err)
}

func (b *backupCall) recordRows() {
	s := b.client.scenario
	s.history.AddBackup(history.Backup{Timestamp: b.cut.Timestamp, Invoked: b.call.interval.Invoked})
	for _, stored := range s.archive.completeBackup(b.rows, b.cut.Timestamp, b.minIDTime) {
		if err := s.recorder.RecordStoredBackupRow(b.cut.Timestamp, stored); err != nil {
			s.Fail(fmt.Errorf("decode backup row %q: %w", stored.Key, err))
		}
	}
}
