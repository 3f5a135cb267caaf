package backup

// SetSortBytes sets the size of the changes that a replay sorts in memory at once.
func (b *Backup) SetSortBytes(byteCount int) { b.sortBytes = byteCount }
