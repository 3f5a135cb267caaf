package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/wallclock"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/disk/diskfault"
	"github.com/puckett-rail/puckett/internal/net/transport"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// statusTimeout is how long GetStatus waits for the event loop.
const statusTimeout = time.Second

// GetStatus implements admin.Node. It answers even if the event loop does not, and then reports the reason.
func (n *node) GetStatus(ctx context.Context) (admin.Status, error) {
	loopContext, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := callOnLoop(loopContext, n, (*eventLoop).getStatus)
	if ctx.Err() != nil {
		return admin.Status{}, ctx.Err()
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("the event loop did not respond within %v; the disk may be stalled", statusTimeout)
	}
	if err != nil {
		status.Status = replica.Status{Role: replica.RoleJoining, Leader: wire.NoLeader, Reason: err.Error()}
	}
	status.ClusterID, status.Address, status.Process = n.Cluster.ClusterID.String(), n.Self, n.describeProcess()
	status.Settings = n.Cluster.GetInstanceSettings(n.Self)
	status.ClusterDirectory, status.IsManaged = datadir.FindRealPath(n.Cluster.GetDirectory()), n.Cluster.HasCatalogFile()
	status.ShardCount, status.ProtocolVersions = n.Cluster.InitialShardCount, transport.GetSupportedVersions()
	status.CurrentShardCount = cmp.Or(status.CurrentShardCount, n.Cluster.GetKeyspace().GetShardCount())
	status.BuildVersion, status.ActiveFormat, status.SupportedFormat = n.BuildVersion, n.formatGate.getVersion(), format.CurrentVersion
	if reason := n.migrationReason.Load(); reason != nil {
		status.IsMigrating, status.Reason = true, *reason
	}
	if reason := n.replacementReason.Load(); reason != nil {
		status.Reason = *reason
	}
	status.Generation, status.SharingNodeCount = n.getInstance().Generation, int(n.sharingNodeCount.Load())
	status.LowersMemoryInPlace = true
	n.DescribeMove(&status)
	if status.Process.IsDiskFull {
		status.SetUnready("the disk is full")
	}
	status.Reason = fileutil.ResolveDescriptorPaths(status.Reason)
	status.Credentials, status.FileScrub = n.credentials.GetStatus(), n.fileScrub.getStatus(n.GetUptime())
	n.damage.describeRepair(&status)
	if n.injector != nil {
		status.FaultEvidence = admin.FaultEvidence{
			Disk: n.injector.GetEvidence(), SkewedClockReads: wallclock.GetShiftedReadCount(), ContinueSignals: n.continueSignalCount.Load(),
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	status.Faults = n.faults
	return status, nil
}

func (l *eventLoop) getStatus() admin.Status {
	now := l.getTime()
	replicaStatus := l.Replica.GetStatus(now)
	if l.Engine.IsRecoveryEpochInherited(replicaStatus.RecoveryEpoch) {
		replicaStatus.RecoveryEpoch = 0
	}
	status := admin.Status{
		HasOpenedFiles: true,
		HasData:        l.log.IsInitialized() || replicaStatus.LastIndex > 0,
		Status:         replicaStatus,
		Txn:            l.Engine.GetStatus(now),
		Storage:        l.store.GetStatistics(),
		Log:            l.log.GetStatistics(),
		Transport:      l.transport.GetStatistics(),
		Loop:           l.GetStatistics(),
		InDoubtIDs:     l.Engine.ListInDoubtIDs(),
		Calls:          l.GetReportedCalls(),
	}
	l.describeSharding(now, &status)
	return status
}

// GetDigest implements admin.Node.
func (n *node) GetDigest(ctx context.Context) (admin.Digest, error) {
	digests := make(chan admin.Digest, 1)
	loop, err := callOnLoop(ctx, n, func(loop *eventLoop) *eventLoop {
		loop.store.BeginDigest(loop.Replica.GetAppliedIndex(), func(digest admin.Digest) { digests <- digest })
		return loop
	})
	if err != nil {
		return admin.Digest{}, err
	}
	return waitForResult(ctx, loop, digests)
}

// ForceRejoin implements admin.Node.
func (n *node) ForceRejoin(ctx context.Context) error {
	overrideErr, err := callOnLoop(ctx, n, func(loop *eventLoop) error { return loop.Replica.OverrideRejoin(loop.getTime()) })
	if err = errors.Join(err, overrideErr); err != nil {
		return err
	}
	// A replacement of the disk must not undo an override that has succeeded.
	return n.waitForReplica(ctx, func(*replica.Replica) {}, func(loop *eventLoop) bool { return loop.Replica.IsOverrideDurable() })
}

// SetFaults implements admin.Node. It does not wait for the event loop, which a fault may be blocking.
func (n *node) SetFaults(_ context.Context, faults admin.Faults) error {
	if !n.EnableFaultInjection {
		return admin.ErrFaultInjectionDisabled
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	previous := n.faults
	n.faults = faults
	if err := n.configureTransport(); err != nil {
		n.faults = previous
		return err
	}
	n.injector.SetFaults(faults.Disk)
	wallclock.SetOffset(faults.ClockOffset)
	return nil
}

// countContinueSignals runs for the life of the process.
func (n *node) countContinueSignals() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGCONT)
	for range signals {
		n.continueSignalCount.Add(1)
	}
}

// ResetConnections implements admin.Node.
func (n *node) ResetConnections(context.Context) error {
	if !n.EnableFaultInjection {
		return admin.ErrFaultInjectionDisabled
	}
	loop, err := n.getLoop()
	if err != nil {
		return err
	}
	return loop.transport.ResetConnections()
}

// CutPower implements admin.Node.
func (n *node) CutPower(context.Context) (diskfault.PowerLoss, error) {
	if !n.EnableFaultInjection {
		return diskfault.PowerLoss{}, admin.ErrFaultInjectionDisabled
	}
	return n.injector.CutPower()
}
