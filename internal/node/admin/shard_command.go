package admin

import (
	"context"
	"net/http"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/txn"
)

const shardCommandPath = PathPrefix + "shard-command"

// ShardCommand is the argument of ExecuteShardCommand.
type ShardCommand struct {
	// ClusterID and Generation name the receiver. Any other refuses, because a later group can have the same shard ID and port.
	ClusterID  string             `json:"cluster_id"`
	Generation replica.Generation `json:"generation"`
	Command    txn.ShardCommand   `json:"command"`
}

// ExecuteShardCommand implements Node.
func (c Client) ExecuteShardCommand(ctx context.Context, command ShardCommand) error {
	_, err := sendJSON(ctx, c, http.MethodPost, shardCommandPath, command)
	return err
}
