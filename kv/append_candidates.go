package kv

import "github.com/puckett-rail/puckett/internal/base/codec"

// AppendClaimBits appends the Value of ClaimBits to buffer. The operation's Key is keys[0].
func AppendClaimBits(buffer []byte, keys []string, unitBits int, mask uint64, count, groupSize int) []byte {
	return AppendLaterKeys(appendBitsHeader(buffer, unitBits, mask, count, groupSize, 0), keys)
}

// AppendLaterKeys appends the keys after the first to buffer. They are the whole Value of AddFirst.
func AppendLaterKeys(buffer []byte, keys []string) []byte {
	for _, key := range keys[min(1, len(keys)):] {
		buffer = codec.AppendBytes(buffer, key)
	}
	return buffer
}
