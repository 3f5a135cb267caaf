package workload

import (
	"encoding/binary"
	"encoding/hex"

	"github.com/google/uuid"
)

// RunNumber distinguishes the runs that use one cluster, so that their IDs and lists are disjoint.
type RunNumber uint16

// MaxRunNumber is the highest number of a run. The IDs of past orders have the next one, the highest that an ID can hold.
const MaxRunNumber = 1<<(64-serialBits) - 2

// UnixMilli is a wall-clock time in milliseconds, as a UUIDv7 stores it.
type UnixMilli uint64

// TransactionID is a UUIDv7. Its random bits are a run number and a serial number, scrambled by a
// bijection. IDs are therefore unique, and those of one millisecond have no order.
type TransactionID struct {
	// With randomIDFlag, time has further random bits, and the ID is a UUIDv4.
	time       UnixMilli
	randomBits uint64
}

const (
	// A serial number is a request's number followed by one of 2^variantBits variants, so that a
	// request can choose the shard of its ID.
	variantBits = 16
	serialBits  = 54

	randomIDFlag = 1 << 48

	idLength = 36
	// idMultiplier is odd, and idInverse is its inverse modulo 2^64.
	idMultiplier = 0xd6e8feb86659fd93
	idInverse    = 0xcfee444d8b59a89b
)

func newTransactionID(time UnixMilli, run RunNumber, number RequestNumber, variant uint64) TransactionID {
	return TransactionID{time, scrambleBits(uint64(run)<<serialBits|uint64(number)<<variantBits|variant, idMultiplier)}
}

// newID returns a UUIDv7, or with Clients.HasRandomIDs a UUIDv4.
func (w *Workload) newID(time UnixMilli, run RunNumber, number RequestNumber, variant uint64) TransactionID {
	id := newTransactionID(time, run, number, variant)
	if w.Clients.HasRandomIDs {
		id.randomizeTime()
	}
	return id
}

func (id *TransactionID) randomizeTime() {
	id.time = randomIDFlag | UnixMilli(scrambleBits(id.randomBits, idMultiplier)>>16)
}

// scrambleBits is a bijection for an odd multiplier. The multiplier's inverse reverses it.
func scrambleBits(value, multiplier uint64) uint64 {
	value = (value ^ value>>32) * multiplier
	value = (value ^ value>>32) * multiplier
	return value ^ value>>32
}

// GetRun returns the run that generated the ID.
func (id TransactionID) GetRun() RunNumber {
	return RunNumber(scrambleBits(id.randomBits, idInverse) >> serialBits)
}

// toUUID fills the 74 random bits of a UUIDv7 with id.randomBits and a 10-bit checksum of them.
func (id TransactionID) toUUID() (encoded uuid.UUID) {
	const variant = 2 << 62
	version := uint64(7 << 12)
	if id.time&randomIDFlag != 0 {
		version = 4 << 12
	}
	checksum := id.randomBits * idMultiplier >> 54
	binary.BigEndian.PutUint64(encoded[:8], uint64(id.time)<<16|version|checksum<<2|id.randomBits>>62)
	binary.BigEndian.PutUint64(encoded[8:], variant|id.randomBits<<2>>2)
	return encoded
}

// Append appends the canonical form of the ID to buffer. Unlike uuid.UUID.String, it does not allocate.
func (id TransactionID) Append(buffer []byte) []byte {
	encoded := id.toUUID()
	text := [idLength]byte{8: '-', 13: '-', 18: '-', 23: '-'}
	hex.Encode(text[:], encoded[:4])
	hex.Encode(text[9:], encoded[4:6])
	hex.Encode(text[14:], encoded[6:8])
	hex.Encode(text[19:], encoded[8:10])
	hex.Encode(text[24:], encoded[10:])
	return append(buffer, text[:]...)
}

// String returns the ID as it is sent to the store.
func (id TransactionID) String() string { return id.toUUID().String() }

// ParseTransactionID reverses TransactionID.String. It returns false for any other text.
func ParseTransactionID(text string) (TransactionID, bool) {
	encoded, err := uuid.Parse(text)
	high, low := binary.BigEndian.Uint64(encoded[:8]), binary.BigEndian.Uint64(encoded[8:])
	id := TransactionID{UnixMilli(high >> 16), high<<62 | low<<2>>2}
	if encoded.Version() == 4 {
		id.randomizeTime()
	}
	var canonical [idLength]byte
	return id, err == nil && string(id.Append(canonical[:0])) == text
}
