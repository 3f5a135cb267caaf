package client

import "github.com/google/uuid"

// NewTransactionID returns a random UUIDv7.
func NewTransactionID() string { return uuid.Must(uuid.NewV7()).String() }
