package kv

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/puckett-rail/puckett/internal/base/codec"
)

// The first key of a claim_bits or add_first is Key, which decides the shard. If it has others, its Value ends with the length of the
// prefix that all share, and the length-prefixed rest of each other key. The coaches of a train then take two or three bytes each.

// AppendClaimBits appends the Value of ClaimBits to buffer. The operation's Key is keys[0].
func AppendClaimBits(buffer []byte, keys []string, unitBits int, mask uint64, count, groupSize int) []byte {
	return AppendLaterKeys(appendBitsHeader(buffer, unitBits, mask, count, groupSize, 0), keys)
}

// AppendLaterKeys appends the keys after the first to buffer. They are the whole Value of AddFirst.
func AppendLaterKeys(buffer []byte, keys []string) []byte {
	if len(keys) < 2 {
		return buffer
	}
	prefix := keys[0]
	for _, key := range keys[1:] {
		for !strings.HasPrefix(key, prefix) {
			_, characterBytes := utf8.DecodeLastRuneInString(prefix)
			prefix = prefix[:len(prefix)-characterBytes]
		}
	}
	buffer = codec.AppendCount(slices.Grow(buffer, 3*len(keys)), len(prefix))
	for _, key := range keys[1:] {
		// A call of memmove would take longer than all the rest.
		switch suffix := key[len(prefix):]; len(suffix) {
		case 1:
			buffer = append(buffer, 1, suffix[0])
		case 2:
			buffer = append(buffer, 2, suffix[0], suffix[1])
		default:
			buffer = codec.AppendBytes(buffer, suffix)
		}
	}
	return buffer
}

// KeyList is the keys of an operation, in its memory. Each is Prefix and then one of ListSuffixes.
type KeyList struct {
	Prefix      string
	firstSuffix string
	// laterSuffixes has failed if the operation is malformed.
	laterSuffixes codec.Reader
}

// GetLaterKeys returns the result of AppendLaterKeys in the Value of a claim_bits or add_first.
func (o *Operation) GetLaterKeys() []byte {
	r := codec.NewReader(o.Value)
	if o.Kind == OperationClaimBits {
		readBits(&r)
	}
	return r.ReadRest()
}

// GetKeyList returns Key, and the other keys of a claim_bits or add_first.
func (o *Operation) GetKeyList() KeyList {
	if !o.Kind.HasSelection() {
		return KeyList{Prefix: o.Key}
	}
	r, prefixLength := codec.NewReader(o.GetLaterKeys()), len(o.Key)
	if r.HasMore() {
		if prefixLength = r.ReadBounded(len(o.Key)); !r.HasMore() {
			r.Fail()
		}
	}
	return KeyList{Prefix: o.Key[:prefixLength], firstSuffix: o.Key[prefixLength:], laterSuffixes: r}
}

// ListSuffixes yields the rest of each key after Prefix, in order.
func (l *KeyList) ListSuffixes() iter.Seq[string] {
	return func(yield func(string) bool) {
		for suffix, r := l.firstSuffix, l.laterSuffixes; yield(suffix) && r.HasMore(); {
			suffix = r.ReadString()
		}
	}
}

// ListKeys yields the keys of GetKeyList. It allocates them if there are several.
func (o *Operation) ListKeys() iter.Seq[string] {
	return func(yield func(string) bool) {
		keys := o.GetKeyList()
		for suffix := range keys.ListSuffixes() {
			if !yield(keys.Prefix + suffix) {
				return
			}
		}
	}
}

// GetKeys returns the keys of ListKeys.
func (o *Operation) GetKeys() []string { return slices.Collect(o.ListKeys()) }

// validateCandidates checks the keys that are prefix and one of suffixes. The first key is valid. It is fast for the usual ones, whose
// prefix has the tag, and which end with ascending numbers.
func validateCandidates(prefix string, suffixes []string) error {
	_, hasCommonTag := GetHashTag(prefix)
	isAscending, previousRank, hasValidPrefix := true, uint64(0), utf8.ValidString(prefix)
	for index, suffix := range suffixes {
		rank, isShortASCII := rankSuffix(suffix)
		if len(suffixes) > 1 && (!hasCommonTag || !hasValidPrefix || len(prefix)+len(suffix) > MaxKeyBytes || !isShortASCII && !utf8.ValidString(suffix)) {
			if err := validateCandidate(index, prefix+suffix, prefix+suffixes[0]); err != nil {
				return err
			}
		}
		isAscending, previousRank = isAscending && isShortASCII && rank > previousRank, rank
		if !isAscending && slices.Contains(suffixes[:index], suffix) {
			return fmt.Errorf("%w: key %q is listed twice", ErrInvalid, prefix+suffix)
		}
	}
	return nil
}

// rankSuffix returns a positive number that orders suffixes by their length and then by their bytes, if isShortASCII.
func rankSuffix(suffix string) (rank uint64, isShortASCII bool) {
	const maxLength, highBits = 7, 0x8080808080808080
	rank = 1
	for index := range min(len(suffix), maxLength) {
		rank = rank<<8 | uint64(suffix[index])
	}
	return rank, len(suffix) <= maxLength && rank&highBits == 0
}

// validateCandidate checks one of several keys.
func validateCandidate(index int, key, firstKey string) error {
	if err := ValidateKey(key); err != nil {
		return fmt.Errorf("keys[%d]: %w", index, err)
	}
	firstTag, _ := GetHashTag(firstKey)
	switch tag, hasTag := GetHashTag(key); {
	case !hasTag:
		return fmt.Errorf("%w: keys[%d] %q has no hash tag; several keys must have the same {tag}", ErrInvalid, index, key)
	case tag != firstTag:
		return fmt.Errorf("%w: keys[%d] %q has the hash tag %q, expected %q as in keys[0]", ErrInvalid, index, key, tag, firstTag)
	}
	return nil
}

// findSharedKey returns the first key of l that is prefix and one of suffixes.
func (l *KeyList) findSharedKey(prefix string, suffixes []string) (key string, found bool) {
	if !strings.HasPrefix(l.Prefix, prefix) && !strings.HasPrefix(prefix, l.Prefix) {
		return "", false
	}
	for ownSuffix := range l.ListSuffixes() {
		key = l.Prefix + ownSuffix
		if suffix, hasPrefix := strings.CutPrefix(key, prefix); hasPrefix && slices.Contains(suffixes, suffix) {
			return key, true
		}
	}
	return "", false
}
