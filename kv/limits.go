package kv

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Size limits. A request past one of them fails with ErrInvalid and changes nothing.
const (
	MaxKeyBytes           = 1024
	MaxTransactionIDBytes = 128
	MaxValueBytes         = 256 << 10
	// MaxOperationCount limits the operations of a transaction, and the keys of a read.
	MaxOperationCount = 4096
	// MaxTransactionBytes limits the sum of a transaction's key and value sizes.
	MaxTransactionBytes = 2 << 20
	// MaxReadBytes limits the values that one shard returns for one read.
	MaxReadBytes = 4 << 20
	// MaxScanRowCount limits the rows of one page of a scan.
	MaxScanRowCount = 10000
)

// ErrInvalid is wrapped by every error that reports a malformed or oversized request.
var ErrInvalid = errors.New("invalid request")

func validateText(name, text string, maxBytes int) error {
	switch {
	case text == "":
		return fmt.Errorf("%w: %s is empty", ErrInvalid, name)
	case len(text) > maxBytes:
		return fmt.Errorf("%w: %s has %d bytes, the limit is %d", ErrInvalid, name, len(text), maxBytes)
	case !utf8.ValidString(text):
		return fmt.Errorf("%w: %s %q is not valid UTF-8", ErrInvalid, name, text)
	}
	return nil
}

// ValidateKey checks the size and encoding of a key.
func ValidateKey(key string) error { return validateText("key", key, MaxKeyBytes) }

// GetHashTag returns the text between the first '{' of key and the next '}', if it is not empty. Keys with the same tag share a shard.
func GetHashTag(key string) (tag string, found bool) {
	start := strings.IndexByte(key, '{')
	if start < 0 {
		return "", false
	}
	length := strings.IndexByte(key[start+1:], '}')
	if length <= 0 {
		return "", false
	}
	return key[start+1 : start+1+length], true
}

// ValidateTransactionID checks the size and encoding of a transaction ID.
func ValidateTransactionID(transactionID string) error {
	return validateText("transaction_id", transactionID, MaxTransactionIDBytes)
}

// ValidateUnusedTransactionID is the additional check for an ID without a recorded outcome: it must
// not begin or end with whitespace. Such an ID is usually a miscopied one, for which not_found or
// aborted would be misleading, and a commit would be a second charge. Format 1 accepted these IDs,
// and their recorded outcomes are still returned.
func ValidateUnusedTransactionID(transactionID string) error {
	if len(strings.TrimFunc(transactionID, isWhitespace)) != len(transactionID) {
		return fmt.Errorf("%w: transaction_id %q begins or ends with whitespace; remove it and repeat the request", ErrInvalid, transactionID)
	}
	return nil
}

// isWhitespace includes the zero-width space and the byte order mark, which copied text can contain.
func isWhitespace(character rune) bool {
	return unicode.IsSpace(character) || character == '\u200b' || character == '\ufeff'
}

// ValidateKeys checks the keys of a read.
func ValidateKeys(keys []string) error {
	if len(keys) == 0 || len(keys) > MaxOperationCount {
		return fmt.Errorf("%w: %d keys, expected 1 to %d", ErrInvalid, len(keys), MaxOperationCount)
	}
	for index, key := range keys {
		if err := ValidateKey(key); err != nil {
			return fmt.Errorf("keys[%d]: %w", index, err)
		}
	}
	return nil
}

// ValidateOperations checks each operation and the total size. An empty list is valid.
func ValidateOperations(operations []Operation) error {
	if len(operations) > MaxOperationCount {
		return fmt.Errorf("%w: %d operations, the limit is %d", ErrInvalid, len(operations), MaxOperationCount)
	}
	byteCount, namedHoldCount, heldCount, hasSelection := 0, 0, 0, false
	for index := range operations {
		operation := &operations[index]
		if err := validateOperation(operations, index); err != nil {
			return fmt.Errorf("operations[%d]: %w", index, err)
		}
		byteCount += len(operation.Key) + len(operation.Value)
		if operation.Kind.namesHold() {
			namedHoldCount++
		}
		if hasSelection = hasSelection || operation.Kind.HasSelection(); operation.IsHeld {
			heldCount++
		}
	}
	if byteCount > MaxTransactionBytes {
		return fmt.Errorf("%w: keys and values have %d bytes, the limit is %d", ErrInvalid, byteCount, MaxTransactionBytes)
	}
	var err error
	if hasSelection {
		err = validateSelections(operations)
	}
	if err == nil && heldCount > 0 {
		err = validateHeldPuts(operations, heldCount)
	}
	if err == nil && namedHoldCount > 1 {
		err = validateDistinctHolds(operations)
	}
	return err
}

func validateOperation(operations []Operation, index int) error {
	operation := &operations[index]
	keepsBound := operation.KeepsMin || operation.KeepsMax
	switch {
	case !operation.Kind.IsValid():
		return fmt.Errorf("%w: operation kind is %v", ErrInvalid, operation.Kind)
	case len(operation.Value) > MaxValueBytes:
		return fmt.Errorf("%w: value has %d bytes, the limit is %d", ErrInvalid, len(operation.Value), MaxValueBytes)
	case operation.Version.Timestamp == UndecidedTimestamp:
		return fmt.Errorf("%w: version timestamp %d is reserved", ErrInvalid, operation.Version.Timestamp)
	case operation.IsUpdate || operation.IsReversal():
		return fmt.Errorf("%w: only the store sets IsUpdate, or the Version of an add, release_bits or delete", ErrInvalid)
	case keepsBound && !operation.Kind.HasField(FieldBounds):
		return fmt.Errorf("%w: %v has KeepsMin or KeepsMax, which apply only to put_counter and set_bounds", ErrInvalid, operation.Kind)
	case operation.Kind == OperationSetBounds && operation.KeepsMin && operation.KeepsMax:
		return fmt.Errorf("%w: set_bounds requires min or max", ErrInvalid)
	case operation.Min > operation.Max && !keepsBound:
		return fmt.Errorf("%w: min %d is greater than max %d", ErrInvalid, operation.Min, operation.Max)
	case operation.StoresSelections:
		if err := validateStoredSelections(operations, index); err != nil {
			return err
		}
	case operation.Kind.IsHoldKind():
		return validateHoldOperation(operations, index)
	case operation.Kind.HasField(FieldBits | FieldCandidates), operation.HasResultBounds():
		if err := validateEncodedArguments(operations, index); err != nil {
			return err
		}
	}
	return ValidateKey(operation.Key)
}

// validateEncodedArguments checks operations[index] if it has arguments in its Value. validateSelections checks the keys among them.
func validateEncodedArguments(operations []Operation, index int) error {
	switch operation := &operations[index]; {
	case operation.Kind.HasSelection() && operation.Key == "":
		return fmt.Errorf("%w: %v has no keys, or keys[0] is empty", ErrInvalid, operation.Kind)
	case operation.Kind == OperationAddFirst && (operation.Number == 0 || operation.Create):
		return fmt.Errorf("%w: add_first requires a delta other than 0, and cannot create a counter", ErrInvalid)
	case operation.Kind == OperationReleaseBits && countOperations(operations[:index], OperationReleaseBits) == MaxBitReleaseCount:
		return fmt.Errorf("%w: the limit is %d release_bits operations", ErrInvalid, MaxBitReleaseCount)
	case operation.Kind.HasField(FieldBits):
		return validateBits(operation)
	case operation.HasResultBounds():
		return validateResultBounds(operation)
	default:
		return nil
	}
}
