// Package client is the Go SDK. A Client routes each request to its shard's leader, batches
// concurrent requests, and retries through leader changes until the call's deadline.
//
// A write returns a kv.Outcome whose Status the caller must check: rejected, refused and unknown
// are statuses, not errors. An error means that the call was invalid (kv.ErrInvalid, ErrDenied,
// *MismatchError, ErrClosed) or canceled. A read that gets no answer returns a *RefusedError.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

// DefaultTimeout limits a call that has no other timeout or deadline.
const DefaultTimeout = session.DefaultTimeout

var (
	// ErrClosed reports a call that started after Close.
	ErrClosed = driver.ErrClosed
	// ErrDenied reports credentials that the cluster does not accept, or a token whose role is too low.
	ErrDenied = session.ErrDenied
)

type (
	// RefusedError reports that a read had no result, and has the kv.RefusalReason in Reason. For
	// kv.RefusalOverloaded, RetryAfter is the delay before a retry.
	RefusedError = session.RefusedError
	// MismatchError reports that a transaction ID was used with other operations, and has their
	// recorded kv.Outcome in Outcome.
	MismatchError = session.MismatchError
	// CallOptions are the settings of one call. Timeout includes retries. MinTimestamp is a lower
	// bound for the result's timestamp. WasUnknown marks the retry of a call that ended with
	// kv.StatusUnknown in another Client, or whose result was lost. It then never ends with kv.StatusRefused.
	// Explain gives the outcome of a commit a kv.Explanation. Traceparent is repeated in the warnings of Config.Logger.
	CallOptions = session.Options
	// NodeLocation has the Host, HTTPPort, BinaryPort and Generation of a Node.
	NodeLocation = placement.Entry
)

// Config configures a Client. The zero value selects the defaults.
type Config struct {
	// Token overrides TokenFile, PUCKETT_TOKEN, PUCKETT_TOKEN_FILE and the token files in the
	// cluster's credentials, which apply in this order.
	Token string
	// TokenFile is the path of a file with the token. Each new connection reads it, so a running
	// client changes to the file's new token when its former one is revoked.
	TokenFile string
	// GetNodeCertificate replaces the token in a process that has the node key, such as a gateway.
	GetNodeCertificate func(*tls.CertificateRequestInfo) (*tls.Certificate, error)
	// Timeout limits calls that have neither a context deadline nor a CallOptions.Timeout. The
	// default is DefaultTimeout.
	Timeout time.Duration
	// LoopCount is the number of goroutines that send requests and run callbacks. The default is 1.
	LoopCount int
	// MaxQueuedBytes limits the memory of unfinished requests. Further calls are refused with
	// kv.RefusalOverloaded. The default is 384 MiB, about 1,000,000 purchases, or half as many with assigned seats.
	MaxQueuedBytes int
	// IsGateway marks a client that forwards the requests of other clients, which retry through any server. It does
	// not remember the IDs that it has reported as unknown, so each status describes one request. It refuses watches beyond 96 MiB of rows.
	IsGateway bool
	// Logger, if set, gets a warning with the stages of each commit that takes SlowCommitTime or longer: ten at once, and then one
	// a second. The default time is DefaultSlowCommitTime.
	Logger         *slog.Logger
	SlowCommitTime time.Duration
}

// Client is a connection to one cluster. It is safe for concurrent use; share one in a process.
type Client struct {
	pool           *driver.Pool
	clusterID      uint64
	initialMap     keyspace.Map
	defaultTimeout time.Duration
	options        CallOptions
	// unknownIDs is nil with Config.IsGateway.
	unknownIDs *unknownIDSet
	watches    *watchTable
}

// Open returns a client for the cluster file at path, which may also be the file's directory. It
// connects to each shard on first use.
func Open(path string, config Config) (*Client, error) {
	cluster, err := clusterfile.Load(path)
	if err != nil {
		return nil, err
	}
	credentials := pki.ClientOptions{GetNodeCertificate: config.GetNodeCertificate, Token: config.Token, TokenPath: config.TokenFile}
	c := &Client{clusterID: uint64(cluster.ClusterID), initialMap: cluster.GetKeyspace().GetInitialMap(), defaultTimeout: config.Timeout, watches: newWatchTable(config.IsGateway)}
	poolConfig := driver.Config{Credentials: credentials, LoopCount: config.LoopCount, MaxQueuedBytes: config.MaxQueuedBytes, SlowCommits: newSlowCommitLog(&config)}
	if !config.IsGateway {
		c.unknownIDs = newUnknownIDSet(unknownIDGenerationSize)
		poolConfig.WrapFailedCommit = c.unknownIDs.trackOutcome
	}
	if c.pool, err = driver.Open(cluster, poolConfig); err != nil {
		return nil, err
	}
	return c, nil
}

// Close ends unfinished calls as refused or unknown, and closes the connections. A callback must
// not call it.
func (c *Client) Close() { c.pool.Close() }

// GetClusterID returns the random ID of the cluster. A restored cluster has a new one.
func (c *Client) GetClusterID() uint64 { return c.clusterID }

// ListMovedNodes returns the latest location that the client knows of each replica that has changed its host.
func (c *Client) ListMovedNodes() []NodeLocation { return c.pool.ListMovedNodes() }

// GetShardCount returns the number of shards with which the cluster was created. It, GetShard, GetTransactionShard and
// ScanShard divide the keys in one way for the life of the cluster, wherever their slots migrate.
func (c *Client) GetShardCount() int { return c.initialMap.GetShardCount() }

// GetShard returns the shard that owned key when the cluster was created.
func (c *Client) GetShard(key string) int { return int(c.initialMap.GetShard(key)) }

// GetTransactionShard is GetShard for the outcome of transactionID.
func (c *Client) GetTransactionShard(transactionID string) int {
	return int(c.initialMap.GetTransactionShard(transactionID))
}

// WithOptions returns a view of the client whose blocking calls use options. It shares the
// client's connections, and needs no Close of its own.
func (c *Client) WithOptions(options CallOptions) *Client {
	view := *c
	view.options = options
	return &view
}

// ReportRefusals adds count transactions that the caller has refused by its own limits to the cluster's
// dashboard and metrics, at a random shard. Each counts as taking options.Timeout.
func (c *Client) ReportRefusals(options CallOptions, count int) {
	shard, timeout := keyspace.ShardID(rand.IntN(c.pool.GetKeyspace().GetShardCount())), c.applyDefaults(options).Timeout
	// A closed client reports nothing.
	_ = c.pool.GetLoop(shard).PostTask(func(s *session.Session) { s.RecordRefusals(shard, uint64(max(count, 0)), timeout) })
}

// getOptions returns the options of a blocking call, which end no later than ctx.
func (c *Client) getOptions(ctx context.Context) CallOptions {
	options := c.options
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		if remaining := cmp.Or(time.Until(deadline), -1); options.Timeout == 0 || remaining < options.Timeout {
			options.Timeout = remaining
		}
	}
	return c.applyDefaults(options)
}

func (c *Client) applyDefaults(options CallOptions) CallOptions {
	options.Timeout = cmp.Or(options.Timeout, c.defaultTimeout)
	return options
}

func (c *Client) getKeyLoop(key string) *driver.Loop {
	return c.pool.GetLoop(c.pool.GetKeyspace().GetShard(key))
}

func (c *Client) getTransactionLoop(transactionID string) *driver.Loop {
	return c.pool.GetLoop(c.pool.GetKeyspace().GetTransactionShard(transactionID))
}
