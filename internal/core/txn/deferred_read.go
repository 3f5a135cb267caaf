package txn

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const maxDeferredReadCount = 1 << 13

// deferredRead is a read request that waits for rows from the disk. It is evaluated only once they
// are all in memory, so to the protocol the wait is a network delay.
type deferredRead struct {
	reader      *reader
	request     clientRequest
	arrivalTime time.Duration
	// rows keeps the loaded rows in the lock table. It takes no lock.
	rows lock.Request
}

// listKeys returns the keys whose rows the request reads. The result is valid until the next call.
func (r *reader) listKeys(request *clientRequest) []string {
	switch request.Method {
	case wire.MethodValidate:
		r.keyScratch = r.keyScratch[:0]
		for _, read := range request.Reads {
			r.keyScratch = append(r.keyScratch, read.Key)
		}
		return r.keyScratch
	case wire.MethodGetOutcome:
		return append(r.keyScratch[:0], keyspace.OutcomePrefix+request.TransactionID)
	default:
		return request.Keys
	}
}

// handleRead evaluates a fetch, validation, bounds request or outcome query, now or after its rows are loaded.
func (r *reader) handleRead(request *clientRequest) {
	keys := r.listKeys(request)
	switch {
	case !slices.ContainsFunc(keys, func(key string) bool { return !r.locks.IsRowInMemory(key) }):
		r.evaluateRead(request)
	case len(r.deferredReads) >= maxDeferredReadCount || !r.loader.acceptsLoad(request.Timeout):
		r.sendRefusal(request.replyTo, kv.RefusalOverloaded, 0)
	default:
		d := &deferredRead{reader: r, request: *request, arrivalTime: r.now}
		*request = clientRequest{}
		d.rows.Handler = d
		r.locks.BuildLoad(&d.rows, keys)
		r.deferredReads = append(r.deferredReads, d)
		if r.locks.LoadCachedRows(&d.rows) {
			d.HandleLoaded()
		} else {
			r.locks.BeginLoads(&d.rows)
		}
	}
}

func (r *reader) evaluateRead(request *clientRequest) {
	switch request.Method {
	case wire.MethodFetch:
		r.handleFetch(request)
	case wire.MethodValidate:
		r.handleValidate(request)
	case wire.MethodBounds:
		r.handleBounds(request)
	default:
		r.handleGetOutcome(request)
	}
}

// HandleLoaded evaluates the request.
func (d *deferredRead) HandleLoaded() {
	r := d.reader
	index := slices.Index(r.deferredReads, d)
	r.deferredReads = slices.Delete(r.deferredReads, index, index+1)
	if d.request.Timeout -= r.now - d.arrivalTime; d.request.Timeout > 0 {
		r.evaluateRead(&d.request)
	} else {
		r.sendRefusal(d.request.replyTo, kv.RefusalTimeout, 0)
	}
	r.locks.Release(&d.rows)
}

// HandleVerdict is never called, because the request takes no lock.
func (*deferredRead) HandleVerdict(lock.Verdict) {}

// HandleWound is never called, because the request takes no lock.
func (*deferredRead) HandleWound() {}
