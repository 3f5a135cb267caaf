package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const retirePath = PathPrefix + "retire"

// Retirement is the argument of RetirePeer.
type Retirement struct {
	// ClusterID, Receiver and ReceiverGeneration name the survivor's instance. Any other refuses, because a port can be reused.
	ClusterID          string             `json:"cluster_id"`
	Receiver           wire.Address       `json:"receiver"`
	ReceiverGeneration replica.Generation `json:"receiver_generation"`
	// Peer and MinGeneration are the arguments of replica.Replica.RetirePeer.
	Peer          int                `json:"peer"`
	MinGeneration replica.Generation `json:"min_generation"`
}

// RetirePeer implements Node.
func (c Client) RetirePeer(ctx context.Context, retirement Retirement) (report replica.RetirementReport, _ error) {
	body, err := sendJSON(ctx, c, http.MethodPost, retirePath, retirement)
	if err != nil {
		return report, err
	}
	if err := json.Unmarshal(body, &report); err != nil {
		return replica.RetirementReport{}, fmt.Errorf("POST %s%s: decode response: %w", c.BaseURL, retirePath, err)
	}
	return report, nil
}

func serveRetirement(node Node) http.HandlerFunc {
	return serveWithBody(func(retirement Retirement) http.HandlerFunc {
		return serveQuery(func(ctx context.Context) (replica.RetirementReport, error) { return node.RetirePeer(ctx, retirement) })
	})
}
