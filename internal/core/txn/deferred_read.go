package txn

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	maxDeferredReadCount = 1 << 13
	// loadStepKeyCount is the number of keys that a read loads at a time. It bounds the memory by which
	// a fetch can exceed kv.MaxReadBytes before it fails.
	loadStepKeyCount = 64
)

// deferredRead is a read request that waits for rows from the disk. It is evaluated only once they
// are all in memory, so to the protocol the wait is a network delay.
type deferredRead struct {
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
	switch valueBytes, areInMemory := r.locks.CountValueBytes(keys); {
	case areInMemory:
		r.evaluateRead(request, valueBytes)
	case len(r.deferredReads) >= maxDeferredReadCount || !r.loader.acceptsLoad(request.Timeout):
		r.sendRefusal(request.replyTo, kv.RefusalOverloaded, 0)
	default:
		d := &deferredRead{reader: r, request: *request, arrivalTime: r.now, remainingKeys: slices.Clone(keys)}
		*request = clientRequest{}
		r.deferredReads = append(r.deferredReads, d)
		d.beginStep()
	}
}

// beginStep loads the rows of the next keys.
func (d *deferredRead) beginStep() {
	locks, step, keyCount := d.reader.locks, &lock.Request{Handler: d}, min(len(d.remainingKeys), loadStepKeyCount)
	d.stepKeys, d.remainingKeys, d.steps = d.remainingKeys[:keyCount], d.remainingKeys[keyCount:], append(d.steps, step)
	if locks.BuildLoad(step, d.stepKeys); locks.LoadCachedRows(step) {
		d.HandleLoaded()
	} else {
		locks.BeginLoads(step)
	}
}

func (r *reader) evaluateRead(request *clientRequest, valueBytes int) {
	if !r.largeReads.admitRead(request, valueBytes) {
		return
	}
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

// HandleLoaded begins the next step, or evaluates the request. An oversized fetch fails within the
// rows that are already loaded.
func (d *deferredRead) HandleLoaded() {
	r := d.reader
	for _, key := range d.stepKeys {
		row, _ := r.locks.PeekRow(key)
		d.valueBytes += len(row.Value)
	}
	remainingTimeout := d.request.Timeout - (r.now - d.arrivalTime)
	isOversized := d.request.Method == wire.MethodFetch && d.valueBytes > kv.MaxReadBytes
	if len(d.remainingKeys) > 0 && remainingTimeout > 0 && !isOversized {
		d.beginStep()
		return
	}
	index := slices.Index(r.deferredReads, d)
	r.deferredReads = slices.Delete(r.deferredReads, index, index+1)
	if d.request.Timeout = remainingTimeout; remainingTimeout > 0 {
		r.evaluateRead(&d.request, d.valueBytes)
	} else {
		r.sendRefusal(d.request.replyTo, kv.RefusalTimeout, 0)
	}
	for _, step := range d.steps {
		r.locks.ReleaseRequest(step)
	}
}

// HandleVerdict is never called, because the request takes no lock.
func (*deferredRead) HandleVerdict(lock.Verdict) {}

// HandleWound is never called, because the request takes no lock.
func (*deferredRead) HandleWound() {}
