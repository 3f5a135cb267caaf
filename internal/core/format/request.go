package format

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/kv"
)

// ForeignTermFlag marks the term of a read token from another cluster. No leader has such a term, so
// the read is stale. HashRequest ignores the flag: a retry after a restore is the same request.
const ForeignTermFlag = 1 << 63

// HashRequest returns the kv.Outcome.RequestHash of a commit. It overwrites scratch and returns it
// for reuse.
func HashRequest(scratch []byte, operations []kv.Operation, reads []lock.ReadStamp) (uint64, []byte) {
	scratch = codec.AppendList(scratch[:0], operations, AppendOperation)
	if mutation.IsActive("hash-omits-operations") {
		scratch = codec.AppendCount(scratch[:0], len(operations))
	}
	scratch = codec.AppendList(scratch, reads, appendHashedRead)
	return xxhash.Sum64(scratch), scratch
}

func appendHashedRead(buffer []byte, read *lock.ReadStamp) []byte {
	hashed := *read
	hashed.Token.Term &^= ForeignTermFlag
	return AppendReadStamp(buffer, &hashed)
}

// HashFingerprint returns the kv.Outcome.Fingerprint of a transaction with fingerprint. It is never 0.
func HashFingerprint(fingerprint string) uint64 { return max(xxhash.Sum64String(fingerprint), 1) }

// IsRepeat reports whether outcome was recorded by a request with requestHash, which omits the fingerprint, and with
// fingerprint. A plain commit and an outcome of format 1 have the fingerprint 0, which contradicts none.
func IsRepeat(outcome *kv.Outcome, requestHash, fingerprint uint64) bool {
	hasOtherFingerprint := fingerprint != 0 && outcome.Fingerprint != 0 && outcome.Fingerprint != fingerprint
	return outcome.RequestHash == requestHash && (!hasOtherFingerprint || mutation.IsActive("equal-request-ignores-the-fingerprint"))
}

// IsRerun reports whether outcome was recorded by an interactive transaction with fingerprint. A fingerprint of 0 matches none.
func IsRerun(outcome *kv.Outcome, fingerprint uint64) bool {
	return outcome.IsInteractive && (fingerprint != 0 && outcome.Fingerprint == fingerprint || mutation.IsActive("reused-id-is-a-rerun"))
}

// AppendOwner appends owner.
func AppendOwner(buffer []byte, owner lock.Owner) []byte {
	return codec.AppendUint(codec.AppendFixed(buffer, uint64(owner.Priority)), owner.Nonce)
}

// ReadOwner reads what AppendOwner wrote.
func ReadOwner(r *codec.Reader) lock.Owner {
	return lock.Owner{Priority: int64(r.ReadFixed()), Nonce: r.ReadUint()}
}

// slotVersionFlag marks the encoded term of a token that ends with a slot version above 0. It needs FeatureMigrations.
const slotVersionFlag = 1 << 62

// AppendReadSetToken appends token.
func AppendReadSetToken(buffer []byte, token lock.ReadSetToken) []byte {
	if token.SlotVersion != 0 {
		token.Term |= slotVersionFlag
	}
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, token.Term), token.Timestamp), token.Count)
	if token.SlotVersion != 0 {
		buffer = codec.AppendUint(buffer, uint64(token.SlotVersion))
	}
	return buffer
}

// ReadReadSetToken reads what AppendReadSetToken wrote.
func ReadReadSetToken(r *codec.Reader) lock.ReadSetToken {
	token := lock.ReadSetToken{Term: r.ReadUint(), Timestamp: r.ReadUint(), Count: r.ReadUint()}
	if token.Term&slotVersionFlag != 0 {
		token.Term, token.SlotVersion = token.Term&^slotVersionFlag, keyspace.MigrationID(r.ReadBounded(math.MaxUint32))
	}
	return token
}

// AppendReadStamp appends read.
func AppendReadStamp(buffer []byte, read *lock.ReadStamp) []byte {
	return AppendReadSetToken(codec.AppendBytes(buffer, read.Key), read.Token)
}

// ReadReadStamp reads what AppendReadStamp wrote.
func ReadReadStamp(r *codec.Reader) lock.ReadStamp {
	return lock.ReadStamp{Key: r.ReadString(), Token: ReadReadSetToken(r)}
}
