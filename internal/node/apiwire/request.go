package apiwire

import (
	"cmp"
	"fmt"

	"github.com/puckett-rail/puckett/kv"
)

// The tags of CommitRequest and GetBoundsRequest.
const (
	tagTransactionID      = 1*numberUnit + typeBytes
	tagOperations         = 2*numberUnit + typeBytes
	tagToken              = 3*numberUnit + typeBytes
	tagCommitMinTimestamp = 4*numberUnit + typeVarint
	tagCommitHold         = 5*numberUnit + typeBytes
	tagExplain            = 6*numberUnit + typeVarint
	tagTraceparent        = 7*numberUnit + typeBytes

	tagKeys               = 1*numberUnit + typeBytes
	tagBoundsMinTimestamp = 2*numberUnit + typeVarint
)

// CommitRequest is the message of that name. The SDK validates its strings and sizes.
type CommitRequest struct {
	TransactionID string
	// Operations end with the field hold, if that is set.
	Operations   []kv.Operation
	Token        []byte
	MinTimestamp uint64
	Explain      bool
	Traceparent  string
}

// Decode replaces r, and reuses r.Operations. An error wraps kv.ErrInvalid. An invalid operation
// leaves TransactionID set.
func (r *CommitRequest) Decode(data []byte) (err error) {
	*r = CommitRequest{Operations: r.Operations[:0]}
	operationCount, reader := 0, fieldReader{data: data}
	var hold holdFields
	for reader.readField() {
		switch reader.tag {
		case tagTransactionID:
			r.TransactionID = reader.getString()
		case tagOperations:
			if operationCount++; err == nil && operationCount <= kv.MaxOperationCount {
				err = r.addOperation(reader.content)
			}
		case tagToken:
			r.Token = reader.content
		case tagCommitMinTimestamp:
			r.MinTimestamp = reader.integer
		case tagExplain:
			r.Explain = reader.integer != 0
		case tagTraceparent:
			r.Traceparent = reader.getString()
		case tagCommitHold:
			reader.err = hold.mergeHold(reader.content)
		}
	}
	if err = cmp.Or(reader.err, checkCount(operationCount, "operations"), err); err != nil || !hold.isSet {
		return err
	}
	operation, err := hold.buildHold()
	if err != nil {
		return fmt.Errorf("%w: %w", kv.ErrInvalid, err)
	}
	r.Operations = append(r.Operations, operation)
	return nil
}

func (r *CommitRequest) addOperation(data []byte) error {
	operation, err := decodeOperation(data)
	if err != nil {
		return fmt.Errorf("operations[%d]: %w", len(r.Operations), err)
	}
	r.Operations = append(r.Operations, operation)
	return nil
}

func checkCount(count int, fieldName string) error {
	if count == 0 || count > kv.MaxOperationCount {
		return fmt.Errorf("%w: %d %s, expected 1 to %d", kv.ErrInvalid, count, fieldName, kv.MaxOperationCount)
	}
	return nil
}

// HasToken reports whether an encoded CommitRequest may have a token.
func HasToken(commitRequest []byte) bool { return countFields(commitRequest, tagToken) > 0 }

// CountKeys returns the number of keys that BoundsRequest.Decode retains at most.
func CountKeys(boundsRequest []byte) int {
	return min(countFields(boundsRequest, tagKeys), kv.MaxOperationCount)
}

func countFields(data []byte, tag uint64) (fieldCount int) {
	for reader := (fieldReader{data: data}); reader.readField(); {
		if reader.tag == tag {
			fieldCount++
		}
	}
	return fieldCount
}

// AppendCommitRequest appends the fields of a CommitRequest message.
func AppendCommitRequest(output []byte, transactionID string, operations []kv.Operation) []byte {
	output = appendContent(output, tagTransactionID, transactionID)
	for index := range operations {
		extended, contentStart := beginMessage(output, tagOperations)
		output = endMessage(AppendOperation(extended, &operations[index]), contentStart)
	}
	return output
}

// BoundsRequest is the message GetBoundsRequest. The SDK validates its keys.
type BoundsRequest struct {
	Keys         []string
	MinTimestamp uint64
}

// Decode replaces r, and reuses r.Keys. An error wraps kv.ErrInvalid.
func (r *BoundsRequest) Decode(data []byte) error {
	*r = BoundsRequest{Keys: r.Keys[:0]}
	keyCount, reader := 0, fieldReader{data: data}
	for reader.readField() {
		switch reader.tag {
		case tagKeys:
			if keyCount++; keyCount <= kv.MaxOperationCount {
				r.Keys = append(r.Keys, reader.getString())
			}
		case tagBoundsMinTimestamp:
			r.MinTimestamp = reader.integer
		}
	}
	return cmp.Or(reader.err, checkCount(keyCount, "keys"))
}

// AppendBoundsRequest appends the fields of a GetBoundsRequest message.
func AppendBoundsRequest(output []byte, keys []string) []byte {
	for _, key := range keys {
		output = appendContent(output, tagKeys, key)
	}
	return output
}
