package admin

import (
	"context"
	"net/http"

	"github.com/puckett-rail/puckett/internal/core/format"
)

// FinalizePath takes a Finalization.
const FinalizePath = PathPrefix + "finalize"

// Finalization is the argument of FinalizeFormat.
type Finalization struct {
	// ClusterID names the receiver's cluster. A node of another refuses, because a port can be reused.
	ClusterID string         `json:"cluster_id"`
	Format    format.Version `json:"format"`
}

// FinalizeFormat implements Node.
func (c Client) FinalizeFormat(ctx context.Context, finalization Finalization) error {
	_, err := sendJSON(ctx, c, http.MethodPost, FinalizePath, finalization)
	return err
}
