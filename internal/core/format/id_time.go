package format

import (
	"fmt"
	"strconv"
)

// uuidV7Pattern has 'x' for a hexadecimal digit in lower case, and 'v' for the variant of RFC 9562.
const uuidV7Pattern = "xxxxxxxx-xxxx-7xxx-vxxx-xxxxxxxxxxxx"

// GetIDTime returns the time in Unix milliseconds of a transaction ID that is a UUIDv7 in its canonical form.
func GetIDTime(transactionID string) (idTime uint64, isUUIDv7 bool) {
	if len(transactionID) != len(uuidV7Pattern) {
		return 0, false
	}
	for index := range len(uuidV7Pattern) {
		var isMatch bool
		switch character := transactionID[index]; uuidV7Pattern[index] {
		case 'x':
			isMatch = character >= '0' && character <= '9' || character >= 'a' && character <= 'f'
		case 'v':
			isMatch = character == '8' || character == '9' || character == 'a' || character == 'b'
		default:
			isMatch = character == uuidV7Pattern[index]
		}
		if !isMatch {
			return 0, false
		}
	}
	highBits, _ := strconv.ParseUint(transactionID[:8], 16, 32)
	lowBits, _ := strconv.ParseUint(transactionID[9:13], 16, 16)
	return highBits<<16 | lowBits, true
}

// FormatIDTime returns the prefix of the UUIDv7 with idTime. All those with a lower time sort before it.
func FormatIDTime(idTime uint64) string { return fmt.Sprintf("%08x-%04x", idTime>>16, idTime&0xffff) }
