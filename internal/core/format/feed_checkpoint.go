package format

import (
	"cmp"
	"strings"
)

// FeedCheckpoint is a position among a feed's entries, which are in the order of their timestamps and then their IDs.
type FeedCheckpoint struct {
	// Timestamp is the highest whose entries all precede the checkpoint.
	Timestamp uint64 `json:"timestamp"`
	// TransactionID is that of the last entry at the next timestamp that precedes it. It is empty unless the
	// entries of that timestamp are too large for one batch.
	TransactionID string `json:"transaction_id,omitzero"`
}

// CoversEntry reports whether entry precedes the checkpoint.
func (c FeedCheckpoint) CoversEntry(entry *FeedEntry) bool {
	return entry.Timestamp <= c.Timestamp || entry.Timestamp-1 == c.Timestamp && entry.TransactionID <= c.TransactionID
}

// IsBefore reports whether other is a later checkpoint.
func (c FeedCheckpoint) IsBefore(other FeedCheckpoint) bool {
	return cmp.Or(cmp.Compare(c.Timestamp, other.Timestamp), strings.Compare(c.TransactionID, other.TransactionID)) < 0
}

// AdvanceTo replaces the checkpoint with a copy of other if that is later.
func (c *FeedCheckpoint) AdvanceTo(other FeedCheckpoint) (hasAdvanced bool) {
	if hasAdvanced = c.IsBefore(other); hasAdvanced {
		*c = FeedCheckpoint{Timestamp: other.Timestamp, TransactionID: strings.Clone(other.TransactionID)}
	}
	return hasAdvanced
}
