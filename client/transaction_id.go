package client

import (
	"github.com/google/uuid"

	"github.com/puckett-rail/puckett/internal/core/session"
)

// ErrIDExpired reports a UUIDv7 that is older than the cluster's outcome_retention. The ID can no longer
// commit, and may have committed earlier. It wraps kv.ErrInvalid.
var ErrIDExpired = session.ErrIDExpired

// NewTransactionID returns a random UUIDv7, whose outcome a cluster with outcome_retention can discard.
func NewTransactionID() string { return uuid.Must(uuid.NewV7()).String() }
