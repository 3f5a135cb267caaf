package client

import (
	"crypto/sha256"

	"github.com/google/uuid"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/session"
)

// ErrIDExpired reports a UUIDv7 that is older than the cluster's outcome_retention. The ID may have
// committed earlier, and can never commit again.
var ErrIDExpired = session.ErrIDExpired

// NewTransactionID returns a random UUIDv7, whose outcome a cluster with outcome_retention can discard.
func NewTransactionID() string { return uuid.Must(uuid.NewV7()).String() }

// DeriveTransactionID returns the ID of the step label, such as "refund", of the transaction parentID. It is
// the same in every process and client language, so the step commits at most once. For a UUIDv7 it is a UUIDv7
// with the same time, which expires together with parentID. Otherwise it is parentID + "/" + label.
func DeriveTransactionID(parentID, label string) string {
	const timeByteCount, versionIndex, variantIndex = 6, 6, 8
	name := parentID + "/" + label
	if _, isUUIDv7 := format.GetIDTime(parentID); !isUUIDv7 {
		return name
	}
	derived, digest := uuid.MustParse(parentID), sha256.Sum256([]byte(name))
	copy(derived[timeByteCount:], digest[:])
	derived[versionIndex], derived[variantIndex] = derived[versionIndex]&0x0f|0x70, derived[variantIndex]&0x3f|0x80
	return derived.String()
}
