package apiclient

import (
	"context"
	"iter"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/kv"
)

const watchRetryDelay = 100 * time.Millisecond

// Watcher calls Watch through the API, as gRPC with any protocol. It is safe for concurrent use.
type Watcher struct {
	targets   []target
	services  []puckettv1connect.StoreServiceClient
	transport *http.Transport
	callCount atomic.Uint64
}

// NewWatcher returns a watcher that spreads its calls over the addresses of config.
func NewWatcher(config Config) (*Watcher, error) {
	targets, err := config.buildTargets()
	if err != nil {
		return nil, err
	}
	w := &Watcher{targets: targets, transport: &http.Transport{TLSClientConfig: targets[0].credentials.DialTLS.Clone(), Protocols: new(http.Protocols)}}
	w.transport.Protocols.SetHTTP2(true)
	w.transport.Protocols.SetUnencryptedHTTP2(true)
	for _, server := range targets {
		w.services = append(w.services, puckettv1connect.NewStoreServiceClient(
			&http.Client{Transport: w.transport}, server.getScheme()+"://"+server.address, connect.WithGRPC(), connect.WithAcceptCompression("gzip", nil, nil)))
	}
	return w, nil
}

// Watch has the contract of client.Client.Watch, except that it repeats a failed call at the next address until ctx ends.
func (w *Watcher) Watch(ctx context.Context, prefix string) iter.Seq2[*client.WatchUpdate, error] {
	return func(yield func(*client.WatchUpdate, error) bool) {
		var position string
		for err := ctx.Err(); ; err = retry.Sleep(ctx, watchRetryDelay) {
			if err != nil {
				yield(nil, err)
				return
			}
			callContext, call := connect.NewClientContext(ctx)
			if token := w.targets[0].credentials.Token; token != "" {
				call.RequestHeader().Set("Authorization", "Bearer "+token)
			}
			stream, err := w.services[w.callCount.Add(1)%uint64(len(w.services))].Watch(callContext, &puckettv1.WatchRequest{Prefix: prefix, MinPosition: position})
			if err != nil {
				continue
			}
			isStopped := false
			for !isStopped && stream.Receive() {
				position, isStopped = stream.Msg().Position, !yield(decodeWatchUpdate(stream.Msg()), nil)
			}
			err = stream.Err()
			_ = stream.Close() // The call has ended either way.
			if isStopped || connect.CodeOf(err) == connect.CodeInvalidArgument && !yield(nil, err) {
				return
			}
		}
	}
}

// Close closes the connections, once all calls have ended.
func (w *Watcher) Close() { w.transport.CloseIdleConnections() }

// decodeWatchUpdate takes an update of bytes rows.
func decodeWatchUpdate(message *puckettv1.WatchUpdate) *client.WatchUpdate {
	update := &client.WatchUpdate{IsReset: message.Reset_, Entries: make([]kv.Entry, len(message.Rows)), Position: message.Position}
	for index, row := range message.Rows {
		if update.Entries[index].Key = row.Key; row.Exists {
			version := kv.Version{Timestamp: row.Version.GetTimestamp(), DeltaCount: row.Version.GetDeltaCount()}
			update.Entries[index].Row = kv.Row{Kind: kv.RowBytes, Value: append(row.GetBinaryValue(), row.GetValue()...), Version: version}
		}
	}
	return update
}
