package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/node/filesync"
)

const (
	// PlacementPath answers a Placement. Like StatusPath, it is open to a reader.
	PlacementPath = PathPrefix + "placement"

	movePath       = PathPrefix + "move"
	moveStartPath  = movePath + "/start"
	moveSealPath   = movePath + "/seal"
	moveFilesPath  = movePath + "/files"
	moveChunkPath  = movePath + "/chunk"
	moveMemoryPath = movePath + "/memory"
)

// Placement is what a node knows of the replicas that have moved.
type Placement struct {
	ClusterID string            `json:"cluster_id"`
	Entries   []placement.Entry `json:"entries"`
	// Groups is that of the node's cluster file.
	Groups *clusterfile.Groups `json:"groups,omitempty"`
}

// MovePhase is an instance's step in the move of its replica.
type MovePhase string

// The phases of the source, and then those of the destination.
const (
	// MoveReserved means that the replica runs, and can move only to Move.Destination.
	MoveReserved MovePhase = "reserved"
	// MoveSealed means that the source will never run the replica again, and serves its final files.
	MoveSealed MovePhase = "sealed"
	// MoveRetired means that a later instance has all the data, and the source deletes its own.
	MoveRetired MovePhase = "retired"

	// MoveCopying means that the destination copies the files of a running source, or waits to.
	MoveCopying MovePhase = "copying"
	// MoveFinishing means that the destination has asked the source to seal its files.
	MoveFinishing MovePhase = "finishing"
)

// IsSource reports whether the phase is one of the source.
func (p MovePhase) IsSource() bool { return p == MoveReserved || p == MoveSealed || p == MoveRetired }

// IsDestination reports whether the phase is one of the destination.
func (p MovePhase) IsDestination() bool { return p == MoveCopying || p == MoveFinishing }

// Reservation is the argument of ReserveMove.
type Reservation struct {
	Destination placement.Location `json:"destination"`
	// PlannedMoveCount is the number of moves in the command's plan. It only serves to show the progress.
	PlannedMoveCount int `json:"planned_move_count"`
}

// Move is the durable state of one end of a move. The zero value means that there is no move.
type Move struct {
	Phase       MovePhase          `json:"phase"`
	Source      placement.Location `json:"source"`
	Destination placement.Location `json:"destination"`
	// PlannedMoveCount is that of the source's Reservation.
	PlannedMoveCount int `json:"planned_move_count,omitempty"`
	// IsSealConfirmed is true once the destination knows that the source is sealed for it.
	IsSealConfirmed bool `json:"is_seal_confirmed,omitempty"`
}

// CopyOptions configure the copy that precedes the seal.
type CopyOptions struct {
	// BytesPerSecond limits its rate, unless it is 0.
	BytesPerSecond int64 `json:"bytes_per_second"`
}

// ChunkRequest names the arguments of filesync.ReadChunk.
type ChunkRequest struct {
	Path   string `json:"path"`
	Offset int64  `json:"offset"`
}

// Mover is the part of Node that moves a replica to another host. All its methods are idempotent.
type Mover interface {
	// GetPlacement returns the moves that the node knows of.
	GetPlacement(ctx context.Context) (Placement, error)
	// ShareMemory lowers a default memory budget to that of a host with nodeCount nodes. The replica
	// keeps running, and releases any excess in the background.
	ShareMemory(ctx context.Context, nodeCount int) error
	// ReserveMove makes the instance the source of a move. It fails if another move has reserved it.
	ReserveMove(ctx context.Context, reservation Reservation) error
	// StartMove makes a destination copy the files, seal the source and take over. A destination that
	// restarts before MoveFinishing waits for another call. A later call changes the rate of the running copy.
	StartMove(ctx context.Context, options CopyOptions) error
	// CancelMove ends the reservation of a source, or deletes the files of a destination and ends its
	// process. It fails if the source is sealed, or may be.
	CancelMove(ctx context.Context) error
	// ListFiles describes the current files of a source, which may change.
	ListFiles(ctx context.Context) ([]filesync.File, error)
	// SealReplica stops the replica of a source for good, and describes its final files.
	SealReplica(ctx context.Context, destination placement.Location) ([]filesync.File, error)
	// ReadChunk reads part of a file of a source.
	ReadChunk(ctx context.Context, request ChunkRequest) ([]byte, error)
}

// IsReplicaCopyPath reports whether path is one from which a destination reads the files of its source.
func IsReplicaCopyPath(path string) bool { return path == moveFilesPath || path == moveChunkPath }

func addMoveRoutes(mux *http.ServeMux, node Mover) {
	mux.Handle("GET "+PlacementPath, serveQuery(node.GetPlacement))
	mux.Handle("POST "+moveMemoryPath, serveCommandWithBody(node.ShareMemory))
	mux.Handle("PUT "+movePath, serveCommandWithBody(node.ReserveMove))
	mux.Handle("POST "+moveStartPath, serveCommandWithBody(node.StartMove))
	mux.Handle("DELETE "+movePath, serveCommand(node.CancelMove))
	mux.Handle("GET "+moveFilesPath, serveQuery(node.ListFiles))
	mux.Handle("POST "+moveSealPath, serveWithBody(func(destination placement.Location) http.HandlerFunc {
		return serveQuery(func(ctx context.Context) ([]filesync.File, error) { return node.SealReplica(ctx, destination) })
	}))
	mux.Handle("POST "+moveChunkPath, serveWithBody(func(chunkRequest ChunkRequest) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			chunk, err := node.ReadChunk(request.Context(), chunkRequest)
			if err != nil {
				writeError(writer, err)
				return
			}
			writer.Header().Set("Content-Type", "application/octet-stream")
			_, _ = writer.Write(chunk) // Fails only if the caller has disconnected.
		}
	}))
}

// GetPlacement implements Mover.
func (c Client) GetPlacement(ctx context.Context) (Placement, error) {
	return queryJSON[Placement](ctx, c, http.MethodGet, PlacementPath)
}

// ShareMemory implements Mover.
func (c Client) ShareMemory(ctx context.Context, nodeCount int) error {
	_, err := sendJSON(ctx, c, http.MethodPost, moveMemoryPath, nodeCount)
	return err
}

// ReserveMove implements Mover.
func (c Client) ReserveMove(ctx context.Context, reservation Reservation) error {
	_, err := sendJSON(ctx, c, http.MethodPut, movePath, reservation)
	return err
}

// StartMove implements Mover.
func (c Client) StartMove(ctx context.Context, options CopyOptions) error {
	_, err := sendJSON(ctx, c, http.MethodPost, moveStartPath, options)
	return err
}

// CancelMove implements Mover.
func (c Client) CancelMove(ctx context.Context) error {
	_, err := c.sendRequest(ctx, http.MethodDelete, movePath, nil)
	return err
}

// ListFiles implements Mover.
func (c Client) ListFiles(ctx context.Context) ([]filesync.File, error) {
	return queryJSON[[]filesync.File](ctx, c, http.MethodGet, moveFilesPath)
}

// SealReplica implements Mover.
func (c Client) SealReplica(ctx context.Context, destination placement.Location) (files []filesync.File, err error) {
	body, err := sendJSON(ctx, c, http.MethodPost, moveSealPath, destination)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(body, &files); err != nil {
		return nil, fmt.Errorf("decode the files of %s: %w", c.BaseURL, err)
	}
	return files, nil
}

// ReadChunk implements Mover.
func (c Client) ReadChunk(ctx context.Context, request ChunkRequest) ([]byte, error) {
	return sendJSON(ctx, c, http.MethodPost, moveChunkPath, request)
}
