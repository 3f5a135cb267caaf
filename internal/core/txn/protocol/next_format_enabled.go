//go:build nextformat

package protocol

import "github.com/puckett-rail/puckett/internal/core/format"

// RecordBatchCount has a number to add to the shard's count of batches.
const RecordBatchCount RecordKind = 0x7f

func init() {
	recordDescriptors[RecordBatchCount] = RecordDescriptor{"batch-count", ComponentLog, format.FeatureBatchCount, true}
}
