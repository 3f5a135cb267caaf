package protocol

import (
	"github.com/puckett-rail/puckett/internal/core/format"
)

// Column is a byte stream with the similar fields of all records in a batch, so that one Huffman code suits it. A Splitter
// converts records to columns, and a Joiner restores the same bytes. A record whose layout the Splitter does not
// expect only compresses less. The constants of this file are part of the stored format.
type Column int

// The columns, in their stored order.
const (
	// ColumnCodes has the record and element codes, lengths, and other fields with few values.
	ColumnCodes Column = iota
	// ColumnKeys has the part of each key that earlier keys do not predict.
	ColumnKeys
	// ColumnValues has the long values, and all other long spans. Only it has long repetitions.
	ColumnValues
	// ColumnNumbers has record indexes, differences, hashes and short spans, which hardly compress.
	ColumnNumbers
	ColumnCount
)

// Columns is the content of each Column.
type Columns [ColumnCount][]byte

// Each record starts with one of these codes. A span is a length in ColumnCodes, and bytes in ColumnNumbers or ColumnValues.
const (
	// codeVerbatim has a span of whole records.
	codeVerbatim = iota
	codeForget
	codeCommit
	// codePutRow has a key and a span.
	codePutRow
	// codeGroupCommits has a record index, and a length-prefixed body in ColumnCodes.
	codeGroupCommits
	// codeOutcomeRow is the put of an outcome. It has the tag, the timestamp's difference from the previous such row's, the
	// request hash, the key, and a span with the rest. codeOutcomeRowWithSameTail repeats the previous span.
	codeOutcomeRow
	codeOutcomeRowWithSameTail
	// codeOwnRow is a put of bytes by the transaction of the previous outcome row. It has the two spans around that ID
	// in its key, and a span. codeOwnRowWithSamePattern repeats the previous two.
	codeOwnRow
	codeOwnRowWithSamePattern

	// The codes from codeCounterRow on have a parameter in these bits.
	parameterMask = 0x1f
	// codeCounterRow is a put of a counter with default bounds. Its parameter is the length of the version and the value.
	codeCounterRow = 1 << 5
	// The parameter of these codes is the flags below.
	codePrepare  = 2 << 5
	codeIntent   = 3 << 5
	codeDecision = 4 << 5
	codeGroup    = 5 << 5
)

// Each flag says that a field is omitted, because it has the predicted value.
const (
	// flagFreedIndex predicts the last index that the batch has forgotten and not reused.
	flagFreedIndex = 1 << iota
	// These three refer to the previous record of the same kind.
	flagSameOrigin
	flagNextSequence
	flagNextTimestamp
	// flagSameBranchHeader predicts the bytes between the timestamp of a prepare, or the start of an intent's branch request, and the first element.
	flagSameBranchHeader
	// flagRepeatedTimestamp says that the outcome of a decision starts with its timestamp, as that of an escrow block often does.
	flagRepeatedTimestamp = flagSameBranchHeader
	// flagShortKeys says that no key of a group is above maxShortKeyBytes. The total length of its keys then replaces their number.
	flagShortKeys = flagSameBranchHeader
)

// Each element of a branch request starts with one of these codes. A step has its index in the bits of stepIndexMask,
// unless it is too high for them, and flagLastStep if it ends the request.
const (
	// codeRemainder has a span, which ends the request.
	codeRemainder = iota
	codeOutcomeKey
	// codeAddition has a key and a delta. The other steps have an operation's leading byte, a key, and a span.
	codeAddition = 4 << 4
	codeStep     = 5 << 4
	// codeNewKeyPattern has the two spans around the transaction ID in its key. codeSameKeyPattern repeats the previous ones.
	codeNewKeyPattern  = 6 << 4
	codeSameKeyPattern = 7 << 4

	stepIndexMask, flagLastStep = 0x0f, 0x80
)

const (
	// maxShortSpanBytes is the longest span in ColumnNumbers.
	maxShortSpanBytes = 40
	// A key above maxShortKeyBytes omits the prefix that it shares with the previous one whose first byte is equal modulo keyClassCount.
	maxShortKeyBytes, keyClassCount = 12, 32
	// defaultBounds ends the stored value of a counter from 0 to the highest int64.
	defaultBounds = "\x00\x00"
	// decisionFlagBytes precede the outcome of a decision: its flags, and the outcome's length if that is short.
	decisionFlagBytes = 2
	// intentMarkerBytes is the length of each marker in an intent.
	intentMarkerBytes = 2
)

// branchHeaderBytes is the length of the owner and the flags in a record's branch request.
var branchHeaderBytes = len(format.AppendOwner(nil, YoungestOwner)) + 1

// recordRecoveryEpoch has the fields of the previous record of one kind.
type recordRecoveryEpoch struct {
	id           AttemptID
	branchHeader []byte
}

// batchRecoveryEpoch predicts fields from the earlier records of a batch. Its slices share the input, except for the longKeys of a Joiner.
type batchRecoveryEpoch struct {
	prepare, intent, decision, group recordRecoveryEpoch
	// voteTimestamp belongs to prepares, groups and intents, and commitTimestamp to commits and decisions.
	voteTimestamp, commitTimestamp uint64
	longKeys                       [keyClassCount][]byte
	// keyPrefix and keySuffix surround the transaction ID in the last key that contained it.
	keyPrefix, keySuffix []byte
	outcome              outcomeRowFields
	// freedIndexes is a stack of the indexes of forget records.
	freedIndexes []uint64
}

// resetFields keeps the memory of freedIndexes and longKeys.
func (h *batchRecoveryEpoch) resetFields() {
	*h = batchRecoveryEpoch{freedIndexes: h.freedIndexes[:0], longKeys: h.longKeys}
	for class, key := range h.longKeys {
		h.longKeys[class] = key[:0]
	}
}
