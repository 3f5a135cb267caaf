package protocol

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/lock"
)

// AppendBlockUsages appends the DecisionResult.Outcome of an escrow block.
func AppendBlockUsages(buffer []byte, usages []lock.BlockUsage) []byte {
	for _, usage := range usages {
		buffer = codec.AppendInt(codec.AppendUint(codec.AppendUint(buffer, usage.Timestamp), usage.Count), usage.Delta)
	}
	return buffer
}

// MustDecodeBlockUsages decodes the result of AppendBlockUsages.
func MustDecodeBlockUsages(encoded []byte) (usages []lock.BlockUsage) {
	r := codec.NewReader(encoded)
	for r.HasMore() {
		usages = append(usages, lock.BlockUsage{Timestamp: r.ReadUint(), Count: r.ReadUint(), Delta: r.ReadInt()})
	}
	if err := r.Finish(); err != nil {
		panic(fmt.Sprintf("usages %x of an escrow block: %v", encoded, err))
	}
	return usages
}
