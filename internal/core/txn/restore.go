package txn

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

func (l *leader) handleRestore(request *clientRequest) {
	if !l.coordinator.hasCapacity(priorityHeadroom) {
		l.sendRefusal(request.replyTo, kv.RefusalUnavailable, 0)
		return
	}
	rows := make([]kv.Row, len(request.StoredRows))
	for index, stored := range request.StoredRows {
		var err error
		if rows[index], err = l.decodeRestoredRow(stored); err != nil {
			l.sendInvalid(request.replyTo, fmt.Errorf("restored row %.*q: %w", kv.MaxKeyBytes, stored.Key, err))
			return
		}
	}
	for index, stored := range request.StoredRows {
		// A later put must get a version that the restored row does not have.
		l.log.advanceClock(rows[index].Version.Timestamp)
		entry := l.locks.PinKey(stored.Key)
		if l.locks.IsAbsentAndUnlocked(entry) {
			l.writer.writeRow(entry, rows[index], l.log.takeTimestamp())
		}
		l.locks.Unpin(entry)
		l.log.sealIfFull()
	}
	l.log.respondAfterBatch(request.replyTo, &wire.Response{Timestamp: l.log.clock})
}

func (l *leader) decodeRestoredRow(stored wire.StoredRow) (kv.Row, error) {
	if _, err := ValidateStoredRow(stored.Key, stored.Value); err != nil {
		return kv.Row{}, err
	}
	return mustDecodeStoredValue(stored.Key, stored.Value), l.validateOwnership(stored.Key)
}
