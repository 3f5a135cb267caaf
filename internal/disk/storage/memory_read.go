package storage

import (
	"strings"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// MemoryDisk simulates the disk reads of a MemoryStore. The zero value caches every row, and
// completes every read in the next Poll.
type MemoryDisk struct {
	// IsCached reports whether GetCached can answer for key now.
	IsCached func(key string) bool
	// OnBlockingGet, if set, is called by Get for a key that is not cached.
	OnBlockingGet func(key string)
	// ScheduleRead must call complete once, or never after a crash. The next Poll delivers the result.
	ScheduleRead func(complete func())
	// MaxPageRowCount, if not 0, ends pages early, as deleted and omitted rows do on a disk.
	MaxPageRowCount int
}

func (d *MemoryDisk) needsRead(key string) bool { return d.IsCached != nil && !d.IsCached(key) }

// Get implements Store.
func (s *MemoryStore) Get(key string) (value []byte, found bool) {
	if s.Disk.OnBlockingGet != nil && s.Disk.needsRead(key) {
		s.Disk.OnBlockingGet(key)
	}
	return s.PeekValue(key)
}

// GetCached implements Store.
func (s *MemoryStore) GetCached(key string) (value []byte, presence rowstore.Presence) {
	if s.Disk.needsRead(key) {
		return nil, rowstore.NotCached
	}
	if value, found := s.PeekValue(key); found {
		return value, rowstore.Present
	}
	return nil, rowstore.Absent
}

// BeginGet implements Store.
func (s *MemoryStore) BeginGet(key string, onDone func(value []byte, found bool)) {
	key = strings.Clone(key)
	s.beginRead(func() { onDone(s.PeekValue(key)) })
}

// BeginScan implements Store.
func (s *MemoryStore) BeginScan(selection rowstore.Range, onDone func(rowstore.Page)) {
	memoryView{s, s.rows}.BeginScan(selection, onDone)
}

// OpenView implements Store.
func (s *MemoryStore) OpenView() rowstore.View { return memoryView{s, s.rows.Clone()} }

func (s *MemoryStore) beginRead(deliver func()) {
	complete := func() { s.completions = append(s.completions, deliver) }
	if s.Disk.ScheduleRead == nil {
		complete()
	} else {
		s.Disk.ScheduleRead(complete)
	}
}

// Poll implements Store.
func (s *MemoryStore) Poll() {
	completions := s.completions
	s.completions = nil
	for _, deliver := range completions {
		deliver()
	}
}

type memoryView struct {
	store *MemoryStore
	rows  *memoryTree
}

func (v memoryView) BeginScan(selection rowstore.Range, onDone func(rowstore.Page)) {
	builder := newPageBuilder(selection)
	if limit := v.store.Disk.MaxPageRowCount; limit > 0 {
		builder.selection.RowLimit, builder.maxOmittedRowCount = min(selection.RowLimit, limit), limit
	}
	if selection.IsReverse {
		v.rows.DescendLessOrEqual(memoryRow{key: selection.EndKey}, func(row memoryRow) bool {
			return row.key == selection.EndKey || row.key >= selection.StartKey && builder.addRow(row.key, row.value)
		})
	} else {
		v.rows.AscendRange(memoryRow{key: selection.StartKey}, memoryRow{key: selection.EndKey}, func(row memoryRow) bool {
			return builder.addRow(row.key, row.value)
		})
	}
	v.store.beginRead(func() { onDone(builder.page) })
}

func (v memoryView) BeginRead(keys []string, byteLimit int, onDone func(values [][]byte)) {
	values, _ := readValues(keys, byteLimit, func(key string) ([]byte, error) {
		row, _ := v.rows.Get(memoryRow{key: key})
		return row.value, nil
	})
	v.store.beginRead(func() { onDone(values) })
}

func (memoryView) Close() {}

// PrefetchRows implements Store, and does nothing.
func (*MemoryStore) PrefetchRows([]string) {}
