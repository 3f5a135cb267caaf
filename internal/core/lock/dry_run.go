package lock

// Transactions that read a hot key and write it take turns, and a turn that is rejected lasts a whole commit. But a
// rejection only needs its reads to stay current. So while most readers of a key are rejected, fetches share its lock,
// and each commit begins with a dry run: an attempt that evaluates all guards under shared locks on its read keys, and
// cannot commit. See journal/trials.md.
const (
	// A key's rejectedReaderCount is halved by each reader that commits. It reaches minRejectedReaderCount
	// if about two readers are rejected for each of those.
	minRejectedReaderCount = 3
	maxRejectedReaderCount = 64
)

func (e *Entry) rejectsReaders() bool { return e.rejectedReaderCount >= minRejectedReaderCount }

// ReleaseRejected is ReleaseRequest for the holder of a transaction that is decided without a commit.
func (t *Table) ReleaseRejected(r *Request) {
	for index := range r.claims {
		if c := &r.claims[index]; c.read != nil {
			c.entry.countRejectedReader()
		}
	}
	t.ReleaseRequest(r)
}

// RecordDeclinedTurn notes that the transaction of an advisory holder has decided not to write, as after "sold out".
// Like a rejected one, it needed no exclusive lock.
func (r *Request) RecordDeclinedTurn() {
	for index := range r.claims {
		if c := &r.claims[index]; c.mode != ModeNone {
			c.entry.countRejectedReader()
		}
	}
}

func (e *Entry) countRejectedReader() {
	e.rejectedReaderCount = min(e.rejectedReaderCount+1, maxRejectedReaderCount)
}

// PrefersDryRun reports whether a request has read a key that rejects most readers, without having had a turn on it.
func (t *Table) PrefersDryRun(r *Request) bool {
	for index := range r.Reads {
		entry, _ := t.findEntry(r.Reads[index].Key)
		if entry == nil || !entry.rejectsReaders() {
			continue
		}
		if holders := entry.advisoryHolders; len(holders) == 0 || holders[0].mode != ModeExclusive || holders[0].request.Owner != r.Owner {
			return true
		}
	}
	return false
}
