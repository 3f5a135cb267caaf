package simulator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/history"
)

const (
	backupClockMargin  = 1 << 32
	backupPageRowCount = 16
)

// ErrBackupFailed ends a backup of which a step failed, as any change of leader makes it.
var ErrBackupFailed = errors.New("the backup failed")

// backupCall follows the protocol that wire.MethodBackupArm describes, one shard at a time, so
// that much happens between its steps.
type backupCall struct {
	client    *Client
	call      *Call
	options   session.Options
	timestamp uint64
	rows      []wire.StoredRow
}

// Backup starts one attempt at a backup of all shards.
func (c *Client) Backup() *Call {
	b := &backupCall{client: c}
	b.call, b.options = c.beginRead("backup", func(*Call) { b.recordRows() })
	b.runSteps(0, []wire.Method{wire.MethodBackupArm, wire.MethodBackupArm, wire.MethodBackupCut, wire.MethodBackupScan}, "")
	return b.call
}

// runSteps sends the first of methods to shard and those after it, and then the other methods to all.
func (b *backupCall) runSteps(shard keyspace.ShardID, methods []wire.Method, startAfter string) {
	if int(shard) == b.client.scenario.shards.ShardCount {
		shard, methods = 0, methods[1:]
		if b.timestamp == 0 {
			b.timestamp = b.call.Outcome.Timestamp + backupClockMargin
		}
	}
	if len(methods) == 0 {
		b.call.Outcome.Timestamp = b.timestamp
		b.client.endCall(b.call, nil)
		return
	}
	request := wire.Request{Method: methods[0], BackupTimestamp: b.timestamp, Limit: backupPageRowCount, StartAfter: startAfter}
	b.client.session.CallShard(b.options, shard, request, func(response *wire.Response, err error) {
		if err != nil {
			b.client.endCall(b.call, fmt.Errorf("%w on shard %d: %s", ErrBackupFailed, shard, err.Error()))
			return
		}
		b.call.Outcome.Timestamp = max(b.call.Outcome.Timestamp, response.Timestamp)
		b.rows = append(b.rows, response.StoredRows...)
		if response.HasMore {
			b.runSteps(shard, methods, response.ResumeAfter)
		} else {
			b.runSteps(shard+1, methods, "")
		}
	})
}

func (b *backupCall) recordRows() {
	s := b.client.scenario
	// Concurrent backups can choose the same timestamp, which the history has room for once.
	if slices.ContainsFunc(s.history.Metadata.Backups, func(other history.Backup) bool { return other.Timestamp == b.timestamp }) {
		return
	}
	s.history.AddBackup(history.Backup{Timestamp: b.timestamp, Invoked: b.call.interval.Invoked})
	for _, stored := range b.rows {
		if err := s.recorder.RecordStoredBackupRow(b.timestamp, stored); err != nil {
			s.Fail(fmt.Errorf("decode backup row %q: %w", stored.Key, err))
		}
	}
}
