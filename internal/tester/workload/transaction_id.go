package workload

import "strings"

// RunNumber distinguishes the runs that use one cluster, so that their IDs and lists are disjoint.
type RunNumber uint16

// MaxRunNumber is the highest run number that an ID can hold.
const MaxRunNumber = 1<<(64-serialBits) - 1

// TransactionID is a run number and a serial number, scrambled by a bijection. IDs are therefore
// unique, and like the random IDs of real clients they have no order that storage could exploit.
type TransactionID uint64

const (
	// A serial number is a request's number followed by one of 2^variantBits variants, so that a
	// request can choose the shard of its ID.
	variantBits = 16
	serialBits  = 54

	idAlphabet = "0123456789abcdefghjkmnpqrstvwxyz"
	idCharBits = 5
	idLength   = 13
	// idMultiplier is odd, and idInverse is its inverse modulo 2^64.
	idMultiplier = 0xd6e8feb86659fd93
	idInverse    = 0xcfee444d8b59a89b
)

func newTransactionID(run RunNumber, number RequestNumber, variant uint64) TransactionID {
	return TransactionID(scrambleBits(uint64(run)<<serialBits|uint64(number)<<variantBits|variant, idMultiplier))
}

// scrambleBits is a bijection for an odd multiplier. The multiplier's inverse reverses it.
func scrambleBits(value, multiplier uint64) uint64 {
	value = (value ^ value>>32) * multiplier
	value = (value ^ value>>32) * multiplier
	return value ^ value>>32
}

// GetRun returns the run that generated the ID.
func (id TransactionID) GetRun() RunNumber {
	return RunNumber(scrambleBits(uint64(id), idInverse) >> serialBits)
}

// Append appends the 13 characters of the ID to buffer.
func (id TransactionID) Append(buffer []byte) []byte {
	for range idLength {
		buffer = append(buffer, idAlphabet[id%(1<<idCharBits)])
		id >>= idCharBits
	}
	return buffer
}

// String returns the ID as it is sent to the store.
func (id TransactionID) String() string {
	var buffer [idLength]byte
	return string(id.Append(buffer[:0]))
}

// ParseTransactionID reverses TransactionID.String. It returns false for any other text.
func ParseTransactionID(text string) (TransactionID, bool) {
	if len(text) != idLength {
		return 0, false
	}
	var id TransactionID
	for index := idLength - 1; index >= 0; index-- {
		digit := strings.IndexByte(idAlphabet, text[index])
		if digit < 0 || id>>(64-idCharBits) != 0 {
			return 0, false
		}
		id = id<<idCharBits | TransactionID(digit)
	}
	return id, true
}
