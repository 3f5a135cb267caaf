package replica

// Generation numbers the holders of one replica. It is 0 until the replica first moves to another host.
//
// The generation is the high part of an incarnation number, so every incarnation of a later holder is
// above all of an earlier one. The handshake with which the later holder starts therefore makes both
// peers ignore the earlier one, durably. The earlier holder cannot propose a higher number, whatever
// its disk and its configuration say, and stops once it sees one. See journal/moving-replicas.md.
type Generation uint32

const (
	// MaxGeneration is the highest generation.
	MaxGeneration Generation = 1<<24 - 1
	// handshakeCountBits is the width of the part of an incarnation number that counts a holder's handshakes.
	handshakeCountBits = 32
)

// getFirstIncarnationNumber returns the lowest number that a holder of generation g proposes.
func (g Generation) getFirstIncarnationNumber() uint64 { return uint64(g)<<handshakeCountBits + 1 }

func (i incarnation) getGeneration() Generation { return Generation(i.number >> handshakeCountBits) }
