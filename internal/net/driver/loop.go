package driver

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/base/wallclock"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/transport"
)

const (
	// flushCallCount is the number of calls of one batch after which the loop flushes early.
	flushCallCount = 4096
	// reloadInterval is the minimum time between two checks of the cluster file.
	reloadInterval = time.Second
)

// Loop is a goroutine that owns a session and a transport. Its exported methods are safe for
// concurrent use, and callbacks may call them.
type Loop struct {
	network        *transport.Transport
	maxQueuedBytes int
	stopped        chan struct{}
	startTime      time.Time
	counters       atomic.Pointer[shardCounters]
	// The padding separates the fields that callers only read from those that they write.
	_           [64]byte
	hasRefusals atomic.Bool

	mutex   sync.Mutex
	pending batch
	// isWaiting is true if the loop may be blocked in Poll and has not been woken.
	isWaiting bool
	isClosed  bool
	_         [64]byte

	// The remaining fields belong to the loop's goroutine.
	session *session.Session
	running batch
	request wire.Request
	pacer   pacer
	now     time.Duration
	// isClockStale is true from the start of Poll, which may block, until its first event.
	isClockStale   bool
	nextReportTime time.Duration

	cluster        *clusterfile.Config
	pool           *Pool
	nextReloadTime time.Duration
	// refusingShards wait for the map of shard 0.
	refusingShards []keyspace.ShardID
}

// shardCounters is replaced when the cluster grows. A caller may know of a shard that it lacks.
type shardCounters struct {
	// gates has an element for each shard, and refusals has that many for each stripe.
	gates    []overloadGate
	refusals []refusalCounter
}

func (l *Loop) setShardCount(shardCount int) {
	if previous := l.counters.Load(); previous == nil || shardCount > len(previous.gates) {
		l.counters.Store(&shardCounters{make([]overloadGate, shardCount), make([]refusalCounter, refusalStripeCount*shardCount)})
		if previous != nil {
			l.collectRefusals(previous)
		}
	}
	l.pacer.shardCount = shardCount
}

func (p *Pool) startLoop(cluster *clusterfile.Config, network *transport.Transport, maxQueuedBytes int, config *Config) *Loop {
	l := &Loop{cluster: cluster, pool: p, network: network, maxQueuedBytes: maxQueuedBytes, stopped: make(chan struct{}), startTime: time.Now()}
	l.setShardCount(cluster.GetKeyspace().GetShardCount())
	l.session = session.New(session.Config{
		Keyspace:         cluster.GetKeyspace(),
		ClusterID:        uint64(cluster.ClusterID),
		RestorePoint:     cluster.RestorePoint,
		Sources:          convertSources(cluster.Sources),
		Sender:           network,
		Clock:            l.getTime,
		WallClockOrigin:  wallclock.Now().UnixMicro(),
		Seed:             rand.Uint64(),
		MaxQueuedBytes:   maxQueuedBytes,
		WrapFailedCommit: config.WrapFailedCommit,
		SlowCommits:      config.SlowCommits,
		ObserveKeyspace: func(shardMap keyspace.Map) {
			l.setShardCount(shardMap.GetShardCount())
			p.MergeKeyspace(shardMap)
		},
	})
	go l.runIterations()
	return l
}

func (l *Loop) getTime() time.Duration {
	if l.isClockStale {
		l.updateClock()
	}
	return l.now
}

func (l *Loop) updateClock() { l.now, l.isClockStale = time.Since(l.startTime), false }

func (l *Loop) runIterations() {
	defer close(l.stopped)
	for !l.startSubmissions() {
		dueTime := min(l.session.Advance(), l.sendDueCallReport(), l.publishOverload())
		if interval := l.pacer.getInterval(l.now, l.session.CountRequests()); l.session.IsInLockQueue() {
			l.network.Flush()
		} else {
			l.network.FlushPaced()
			time.Sleep(l.now + interval - time.Since(l.startTime))
		}
		timeout := session.Never
		if !l.prepareToWait() {
			timeout = 0
		} else if dueTime != session.Never {
			timeout = dueTime - time.Since(l.startTime)
		}
		l.isClockStale = true
		l.network.Poll(timeout, (*eventHandler)(l))
	}
	l.session.Close()
	l.sendCallReport()
	// This resets every overloadGate, and later commits end with ErrClosed.
	l.publishOverload()
	l.network.Flush()
	l.network.Close()
}

// prepareToWait reports whether the loop may block. If so, the next submission wakes it.
func (l *Loop) prepareToWait() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isWaiting = len(l.pending.submissions) == 0 && !l.isClosed
	return l.isWaiting
}

func (l *Loop) close() {
	l.mutex.Lock()
	l.isClosed = true
	l.mutex.Unlock()
	l.network.Wake()
	<-l.stopped
}

// eventHandler is the transport.Handler of a Loop.
type eventHandler Loop

func (h *eventHandler) PrefetchMessage(payload []byte) { h.session.PrefetchMessage(payload) }

func (h *eventHandler) HandleMessage(from wire.Address, payload []byte) {
	h.pacer.responseCount++
	h.session.HandleMessage(from, payload)
}

func (h *eventHandler) HandleDisconnect(peer wire.Address) {
	h.session.HandleDisconnect(peer)
	if shard := peer.GetShard(); shard != 0 && errors.Is(h.getShardRefusal(shard), transport.ErrWrongCluster) {
		h.denyAfterMapRefresh(shard)
	} else {
		h.denyIfRefused(shard)
	}
	(*Loop)(h).reloadAddresses()
}

func (h *eventHandler) denyIfRefused(shard keyspace.ShardID) {
	if err := h.getShardRefusal(shard); err != nil && h.session.GetKeyspace().HasShard(shard) {
		h.session.HandleDenial(shard, err.Error())
	}
}

// denyAfterMapRefresh first asks shard 0, which is never removed, because other nodes can have the ports of a removed shard.
func (h *eventHandler) denyAfterMapRefresh(shard keyspace.ShardID) {
	const refreshTimeout = time.Second
	if slices.Contains(h.refusingShards, shard) || !h.session.GetKeyspace().HasShard(shard) {
		return
	}
	h.refusingShards = append(h.refusingShards, shard)
	h.session.RefreshShardCount(session.Options{Timeout: refreshTimeout}, func(error) {
		h.refusingShards = slices.DeleteFunc(h.refusingShards, func(other keyspace.ShardID) bool { return other == shard })
		// The router may be visiting its calls. It ends them itself if the loop is closed.
		_ = (*Loop)(h).PostTask(func(*session.Session) { h.denyIfRefused(shard) })
	})
}

// getShardRefusal returns why a majority of the shard's replicas refuse this client, or nil. One
// refusal proves nothing: another program may have taken the port of a stopped replica.
func (h *eventHandler) getShardRefusal(shard keyspace.ShardID) error {
	refusalCount := 0
	for replica := range keyspace.ReplicaCount {
		if err := h.network.GetRefusal(wire.GetNodeAddress(shard, replica)); err != nil {
			if refusalCount++; refusalCount > keyspace.ReplicaCount/2 {
				return err
			}
		}
	}
	return nil
}

// reloadAddresses follows edits of the cluster file. The transport follows moves without them.
func (l *Loop) reloadAddresses() {
	if l.getTime() < l.nextReloadTime {
		return
	}
	l.nextReloadTime = l.now + reloadInterval
	if cluster := l.cluster.Reload(); cluster != l.cluster {
		l.pool.locations.MergeConfigured(cluster.GetLocations())
		l.pool.MergeKeyspace(cluster.GetKeyspace())
		l.cluster = cluster
	}
}
