package feedserver

import (
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"math"
	"strconv"
	"strings"
)

// encodeContinuation returns a unique continuation that is valid with cursor. It includes the present timestamp of
// the first ReadFeed, so that a server without the suspended subscription reports reached_present at the same point.
func encodeContinuation(cursor string, present uint64) string {
	return fmt.Sprintf("%d%s%s", present, formatCursorChecksum(cursor), rand.Text())
}

// decodePresent returns the present timestamp of continuation, or math.MaxUint64 if it is not valid with cursor.
func decodePresent(continuation, cursor string) uint64 {
	digits, _, hasChecksum := strings.Cut(continuation, formatCursorChecksum(cursor))
	present, err := strconv.ParseUint(digits, 10, 64)
	if !hasChecksum || err != nil || present == 0 {
		return math.MaxUint64
	}
	return present
}

func formatCursorChecksum(cursor string) string {
	return fmt.Sprintf("-%08x-", crc32.ChecksumIEEE([]byte(cursor)))
}
