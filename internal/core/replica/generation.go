package replica

// Generation numbers the instances of one replica. It is 0 until the replica first moves to another host.
//
// The generation is the high part of an incarnation number, so every incarnation of a later instance is
// above all of an earlier one. The handshake with which the later instance starts therefore makes both
// peers ignore the earlier one, durably. The earlier instance cannot propose a higher number, whatever
// its disk and its configuration say, and stops once it sees one. See journal/moving-replicas.md.
type Generation uint32

const (
	// MaxGeneration is the highest generation.
	MaxGeneration Generation = 1<<24 - 1
	// handshakeCountBits is the width of the part of an incarnation number that counts an instance's handshakes.
	handshakeCountBits = 32
)

// getFirstIncarnationNumber returns the lowest number that an instance of generation g proposes.
func (g Generation) getFirstIncarnationNumber() uint64 { return uint64(g)<<handshakeCountBits + 1 }

func (i incarnation) getGeneration() Generation { return Generation(i.number >> handshakeCountBits) }
