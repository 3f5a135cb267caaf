package runner

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const maxProfileSeconds = 20

// saveProfiles records CPU profiles in the middle of the streams: of this process, of a gateway, of the hottest
// shard's preferred leader, and of the preferred leader and a follower of another shard. A profile
// that fails, as it does on a killed node, is reported and does not end the run.
func (r *run) saveProfiles(ctx context.Context, gateways gatewayGroup) error {
	if r.ProfileDirectory == "" {
		return nil
	}
	if err := os.MkdirAll(r.ProfileDirectory, 0o750); err != nil {
		return fmt.Errorf("create the profile directory: %w", err)
	}
	seconds := min(maxProfileSeconds, max(1, int(r.plan.GetDuration().Seconds()/2)))
	duration := time.Duration(seconds) * time.Second
	if err := retry.Sleep(ctx, (r.plan.GetDuration()-duration)/2); err != nil {
		return err
	}
	profileNode := func(shard keyspace.ShardID, replicaOffset int) func() ([]byte, error) {
		node := wire.GetNodeAddress(shard, (r.supervisor.GetConfig().GetPreferredLeader(shard).GetReplica()+replicaOffset)%keyspace.ReplicaCount)
		return func() ([]byte, error) { return r.supervisor.GetClient(node).GetCPUProfile(ctx, seconds) }
	}
	hottest, _ := r.plan.GetHottestShards()
	profilers := map[string]func() ([]byte, error){
		"generator":      func() ([]byte, error) { return profileGenerator(ctx, duration) },
		"hottest-leader": profileNode(hottest, 0),
	}
	other := keyspace.ShardID((int(hottest) + 1) % r.plan.Keyspace.GetShardCount())
	if profilers["follower"] = profileNode(other, 1); other != hottest {
		profilers["leader"] = profileNode(other, 0)
	}
	if len(gateways) > 0 {
		profilers["gateway"] = func() ([]byte, error) { return gateways[0].Admin.GetCPUProfile(ctx, seconds) }
	}
	var group errgroup.Group
	for name, recordProfile := range profilers {
		group.Go(func() error {
			content, err := recordProfile()
			if err != nil {
				r.logger.Printf("no profile of %s: %v", name, err)
				return nil
			}
			return os.WriteFile(filepath.Join(r.ProfileDirectory, name+".pprof"), content, 0o600)
		})
	}
	return group.Wait()
}

func profileGenerator(ctx context.Context, duration time.Duration) ([]byte, error) {
	var content bytes.Buffer
	if err := pprof.StartCPUProfile(&content); err != nil {
		return nil, err
	}
	err := retry.Sleep(ctx, duration)
	pprof.StopCPUProfile()
	return content.Bytes(), err
}
