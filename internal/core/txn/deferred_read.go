package txn

import (
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	maxDeferredReadCount = 1 << 13
	// loadStepKeyCount is the number of keys that a read loads at a time, so that others wait behind
	// few of them, and an oversized fetch fails early.
	loadStepKeyCount = 64
)

// deferredRead is a read request that waits for rows from the disk. It is evaluated only once they
// are all in memory, so to the protocol the wait is a network delay.
//
// A fetch keeps largeReadBytes of large values. One that has more learns their sizes, waits in the
// readPacer, and loads them again in one step, so that few such fetches hold memory at a time.
type deferredRead struct {
	loadHandler
	reader      *reader
	request     clientRequest
	arrivalTime time.Duration
	// stepKeys are being loaded, and remainingKeys follow them.
	stepKeys, remainingKeys []string
	// steps keep the loaded rows in the lock table. They take no lock.
	steps []*lock.Request
	// valueBytes sums the values of the finished steps.
	valueBytes int
}

// listKeys returns the keys whose rows the request reads. The result is valid until the next call.
func (r *reader) listKeys(request *clientRequest) []string {
	switch request.Method {
	case wire.MethodValidate:
		r.keyScratch = pool.ResetSlice(r.keyScratch)
		for _, read := range request.Reads {
			r.keyScratch = append(r.keyScratch, read.Key)
		}
		return r.keyScratch
	case wire.MethodGetOutcome:
		return append(r.keyScratch[:0], keyspace.OutcomePrefix+request.TransactionID,
			keyspace.ActiveHoldPrefix+request.TransactionID, keyspace.EndedHoldPrefix+request.TransactionID)
	default:
		return request.Keys
	}
}

// handleRead evaluates a fetch, validation, bounds request or outcome query, now or after its rows are loaded.
func (r *reader) handleRead(request *clientRequest) {
	keys := r.listKeys(request)
	switch valueBytes, residency := r.locks.CountValueBytes(keys); {
	case residency == lock.ResidencyNone:
		r.deferRead(request, keys)
	case request.Method != wire.MethodFetch:
		r.evaluateRead(request)
	case valueBytes > kv.MaxReadBytes:
		r.rejectOversizedRead(request.replyTo)
	case !r.largeReads.admitRead(request, valueBytes):
	case residency == lock.ResidencyFull:
		r.evaluateRead(request)
	default:
		request.isPaced = true
		r.deferRead(request, keys)
	}
}

func (e *environment) rejectOversizedRead(replyTo replyAddress) {
	e.sendInvalid(replyTo, fmt.Errorf("the values read from shard %d exceed the limit of %d bytes", e.shard, kv.MaxReadBytes))
}

func (r *reader) deferRead(request *clientRequest, keys []string) {
	if len(r.deferredReads) >= maxDeferredReadCount || !r.loader.acceptsLoad(request.Timeout) {
		r.sendRefusal(request.replyTo, kv.RefusalOverloaded, 0)
		return
	}
	d := &deferredRead{reader: r, request: *request, arrivalTime: r.now, remainingKeys: slices.Clone(keys)}
	*request = clientRequest{}
	r.deferredReads = append(r.deferredReads, d)
	d.beginStep()
}

// beginStep loads the rows of the next keys.
func (d *deferredRead) beginStep() {
	locks, step, keyCount := d.reader.locks, &lock.Request{Handler: d}, min(len(d.remainingKeys), loadStepKeyCount)
	if d.request.isPaced {
		step.ValueBudget, keyCount = kv.MaxReadBytes, len(d.remainingKeys)
	} else if d.request.Method == wire.MethodFetch {
		step.ValueBudget = int32(max(largeReadBytes-d.valueBytes, 0))
	}
	d.stepKeys, d.remainingKeys, d.steps = d.remainingKeys[:keyCount], d.remainingKeys[keyCount:], append(d.steps, step)
	if locks.BuildLoad(step, d.stepKeys); locks.LoadCachedRows(step) {
		d.HandleLoaded()
	} else {
		locks.BeginLoads(step)
	}
}

func (r *reader) evaluateRead(request *clientRequest) {
	switch request.Method {
	case wire.MethodFetch:
		r.handleFetch(request)
	case wire.MethodValidate:
		r.handleValidate(request)
	case wire.MethodBounds:
		r.bounds.handleRequest(request)
	case wire.MethodBarrierReadArm:
		r.barrierReader.handleArm(request)
	default:
		r.handleGetOutcome(request)
	}
}

// HandleLoaded begins the next step, or handles the request again while the steps keep its rows.
func (d *deferredRead) HandleLoaded() {
	r := d.reader
	stepBytes, _ := r.locks.CountValueBytes(d.stepKeys)
	d.valueBytes += stepBytes
	remainingTimeout := d.request.Timeout - (r.now - d.arrivalTime)
	isOversized := d.request.Method == wire.MethodFetch && d.valueBytes > kv.MaxReadBytes
	if len(d.remainingKeys) > 0 && remainingTimeout > 0 && !isOversized {
		d.beginStep()
		return
	}
	index := slices.Index(r.deferredReads, d)
	r.deferredReads = slices.Delete(r.deferredReads, index, index+1)
	switch d.request.Timeout = remainingTimeout; {
	case isOversized:
		r.rejectOversizedRead(d.request.replyTo)
	case remainingTimeout > 0:
		r.handleRead(&d.request)
	default:
		r.sendRefusal(d.request.replyTo, kv.RefusalTimeout, 0)
	}
	for _, step := range d.steps {
		r.locks.ReleaseRequest(step)
	}
}

// loadHandler has the methods of lock.Handler that a request which takes no lock never receives.
type loadHandler struct{}

func (loadHandler) HandleVerdict(lock.Verdict) {}
func (loadHandler) HandleWound()               {}
