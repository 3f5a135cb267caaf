package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

const (
	// backupPartPath runs a backup.PartTask.
	backupPartPath = "/agent/backup-part"
	uploadTask     = "upload its share of the backup"
	// partTimeout leaves time for the backup's own host to read the shard before its cut expires.
	partTimeout = 3 * backup.MaxPartDuration
	// uploaderSuspension is how long a host gets no task after it has failed one.
	uploaderSuspension = 10 * time.Second
)

// partDispatcher gives each part of a full copy to the host of the follower that serves it, so that no row crosses the cluster's network.
type partDispatcher struct {
	*agent
	// failureTimes maps a catalog.HostID to the time of its last failure.
	failureTimes sync.Map
}

func (d *partDispatcher) delegatePart(ctx context.Context, task backup.PartTask) (result backup.PartResult, err error) {
	current := d.current.Load()
	// A cut's reader prefers the replica before the leader.
	replica := (keyspace.GetPreferredLeader(task.Shard) + keyspace.ReplicaCount - 1) % keyspace.ReplicaCount
	id := catalog.ReplicaID{Group: catalog.DataGroup, Address: wire.GetNodeAddress(task.Shard, replica)}
	if !current.HasReplica(id) {
		return result, fmt.Errorf("the agent's document has no shard %d", task.Shard)
	}
	host := current.FindHost(current.GetReplica(id).Instance.HostID)
	if failureTime, hasFailed := d.failureTimes.Load(host.ID); hasFailed && time.Since(failureTime.(time.Time)) < uploaderSuspension {
		return result, errors.New("the host has failed recently")
	}
	ctx, cancel := context.WithTimeout(ctx, partTimeout)
	defer cancel()
	if result, err = d.peers.CopyBackupPart(ctx, host, task); err != nil && !errors.Is(err, context.Canceled) {
		d.failureTimes.Store(host.ID, time.Now())
		d.Logger.Info("uploading another host's share of the backup", "host", host.Address, "error", err)
	}
	return result, err
}

// CopyBackupPart lets the agent of host run task.
func (c *Client) CopyBackupPart(ctx context.Context, host *catalog.Host, task backup.PartTask) (result backup.PartResult, err error) {
	body, err := json.Marshal(task)
	if err == nil {
		body, err = c.sendRequest(ctx, host.GetAgentAddress(), http.MethodPost, backupPartPath, body)
	}
	if err == nil {
		err = json.Unmarshal(body, &result)
	}
	return result, err
}

// uploaderCache keeps the connections of one backup.Uploader.
type uploaderCache struct {
	mutex    sync.Mutex
	uploader *backup.Uploader
	settings catalog.BackupSettings
	// uploadedBytes is the size of all parts that this agent has stored.
	uploadedBytes atomic.Int64
}

func (c *uploaderCache) closeUploader() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.uploader != nil {
		c.uploader.Close()
		c.uploader = nil
	}
}

// getUploader takes the location and the key from the host's own document, never from a request.
func (a *agent) getUploader(ctx context.Context, backupID string) (*backup.Uploader, error) {
	current, c := a.current.Load(), &a.uploaders
	if current == nil || current.Settings.Backup.Location == "" {
		return nil, errors.New("the agent's document has no backup_location")
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.uploader != nil && c.settings == current.Settings.Backup && c.uploader.GetBackupID() == backupID {
		return c.uploader, nil
	}
	location, err := readBackupLocation(current.Settings.Backup)
	var uploader *backup.Uploader
	if err == nil {
		uploader, err = backup.NewUploader(ctx, current.configs[catalog.DataGroup], location, backup.Options{Credentials: a.getClientCredentials()})
	}
	if a.problems.recordResult(uploadTask, err); err != nil {
		return nil, err
	}
	if c.uploader != nil {
		c.uploader.Close()
	}
	c.uploader, c.settings = uploader, current.Settings.Backup
	return uploader, nil
}

// checkUploader clears the problem of getUploader once its cause is gone, because the next task may be a day away.
func (a *agent) checkUploader(ctx context.Context) {
	if current := a.current.Load(); current == nil || current.Settings.Backup.Location == "" {
		a.problems.recordResult(uploadTask, nil)
		a.uploaders.closeUploader()
	} else if a.problems.hasProblem(uploadTask) {
		ctx, cancel := context.WithTimeout(ctx, partTimeout)
		defer cancel()
		_, _ = a.getUploader(ctx, "") // It records the result.
	}
}

func (a *agent) serveBackupPart(ctx context.Context, body []byte) ([]byte, error) {
	var task backup.PartTask
	if err := json.Unmarshal(body, &task); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, partTimeout)
	defer cancel()
	uploader, err := a.getUploader(ctx, task.BackupID)
	if err != nil {
		return nil, err
	}
	result, err := uploader.CopyPart(ctx, task)
	if err != nil {
		return nil, err
	}
	a.uploaders.uploadedBytes.Add(result.ByteCount)
	return json.Marshal(result)
}
