package read

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/cost"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	maxDeferredReadCount = 1 << 13
	// LoadStepKeyCount is the number of keys that a read loads at a time, so that others wait behind
	// few of them, and an oversized fetch fails early.
	LoadStepKeyCount = 64
)

// deferredRead is a read request that waits for rows from the disk. It is evaluated only once they
// are all in memory, so to the protocol the wait is a network delay.
//
// A fetch keeps LargeReadBytes of large values. One that has more learns their sizes, waits in the
// readPacer, and loads them again in one step, so that few such fetches hold memory at a time.
type deferredRead struct {
	LoadHandler
	reader      *Reader
	request     env.Request
	arrivalTime time.Duration
	// stepKeys are being loaded, and remainingKeys follow them.
	stepKeys, remainingKeys []string
	// steps keep the loaded rows in the lock table. They take no lock.
	steps []*lock.Request
	// valueBytes sums the values of the finished steps.
	valueBytes int
}

// listKeys returns the keys whose rows the request reads. The result is valid until the next call.
func (r *Reader) listKeys(request *env.Request) []string {
	switch body := request.Body.(type) {
	case *wire.BoundsRequest:
		return body.Keys
	case *wire.FetchRequest:
		return body.Keys
	case *wire.BarrierReadArmRequest:
		return body.Keys
	case *wire.ValidateRequest:
		r.keyScratch = pool.ResetSlice(r.keyScratch)
		for _, read := range body.Reads {
			r.keyScratch = append(r.keyScratch, read.Key)
		}
		return r.keyScratch
	default:
		transactionID := body.(*wire.GetOutcomeRequest).TransactionID
		return append(r.keyScratch[:0], keyspace.OutcomePrefix+transactionID, keyspace.ActiveHoldPrefix+transactionID, keyspace.EndedHoldPrefix+transactionID)
	}
}

// HandleRead evaluates a fetch, validation, bounds request or outcome query, now or after its rows are loaded.
func (r *Reader) HandleRead(request *env.Request) {
	keys := r.listKeys(request)
	if !r.largeReads.admitKeys(request, len(keys)) {
		return
	}
	if !r.AreOwnKeys(keys) && !mutation.IsActive("read-ignores-ownership") {
		r.SendWrongShard(request.ReplyTo)
		return
	}
	switch valueBytes, residency := r.locks.CountValueBytes(keys); {
	case residency == lock.ResidencyNone:
		r.deferRead(request, keys)
	case request.ReplyTo.Method == wire.MethodGetOutcome && !r.largeReads.admitRead(request, min(cost.GetStoredResultBytes(valueBytes), LargeReadBytes)):
	case request.ReplyTo.Method != wire.MethodFetch:
		r.evaluateRead(request)
	case valueBytes > kv.MaxReadBytes:
		r.RejectOversizedRead(request.ReplyTo)
	case !r.largeReads.admitRead(request, valueBytes):
	case residency == lock.ResidencyFull:
		r.evaluateRead(request)
	default:
		request.PacedValueBytes = valueBytes
		r.deferRead(request, keys)
	}
}

func (r *Reader) deferRead(request *env.Request, keys []string) {
	if len(r.deferredReads) >= maxDeferredReadCount || !r.loader.AcceptsLoad(request.Timeout) {
		r.SendRefusal(request.ReplyTo, kv.RefusalOverloaded, 0)
		return
	}
	d := &deferredRead{reader: r, request: *request, arrivalTime: r.Now, remainingKeys: slices.Clone(keys)}
	r.largeReads.countLoad(request, 1)
	*request = env.Request{}
	r.deferredReads = append(r.deferredReads, d)
	d.beginStep()
}

// beginStep loads the rows of the next keys.
func (d *deferredRead) beginStep() {
	locks, step, keyCount := d.reader.locks, &lock.Request{Handler: d}, min(len(d.remainingKeys), LoadStepKeyCount)
	if d.request.PacedValueBytes > 0 {
		step.ValueBudget, keyCount = kv.MaxReadBytes, len(d.remainingKeys)
	} else if d.request.ReplyTo.Method == wire.MethodFetch {
		step.ValueBudget = int32(max(LargeReadBytes-d.valueBytes, 0))
	}
	d.stepKeys, d.remainingKeys, d.steps = d.remainingKeys[:keyCount], d.remainingKeys[keyCount:], append(d.steps, step)
	if locks.BuildLoad(step, d.stepKeys); locks.LoadCachedRows(step) {
		d.HandleLoaded()
	} else {
		locks.BeginLoads(step)
	}
}

func (r *Reader) evaluateRead(request *env.Request) {
	switch body := request.Body.(type) {
	case *wire.BoundsRequest:
		r.handleBounds(request.ReplyTo, body.Keys)
	case *wire.FetchRequest:
		r.handleFetch(request, body)
	case *wire.BarrierReadArmRequest:
		r.barrierReader.HandleArm(request, body.Keys)
	case *wire.ValidateRequest:
		r.handleValidate(request, body.Reads)
	default:
		r.handleGetOutcome(request, body.(*wire.GetOutcomeRequest).TransactionID)
	}
}

// HandleLoaded begins the next step, or handles the request again while the steps keep its rows.
func (d *deferredRead) HandleLoaded() {
	r := d.reader
	stepBytes, _ := r.locks.CountValueBytes(d.stepKeys)
	d.valueBytes += stepBytes
	remainingTimeout := d.request.Timeout - (r.Now - d.arrivalTime)
	isOversized := d.request.ReplyTo.Method == wire.MethodFetch && d.valueBytes > kv.MaxReadBytes
	if len(d.remainingKeys) > 0 && remainingTimeout > 0 && !isOversized && r.AreOwnKeys(d.remainingKeys[:min(len(d.remainingKeys), LoadStepKeyCount)]) {
		d.beginStep()
		return
	}
	index := slices.Index(r.deferredReads, d)
	r.deferredReads = slices.Delete(r.deferredReads, index, index+1)
	r.largeReads.countLoad(&d.request, -1)
	switch d.request.Timeout = remainingTimeout; {
	case isOversized:
		r.RejectOversizedRead(d.request.ReplyTo)
	case remainingTimeout > 0:
		r.HandleRead(&d.request)
	default:
		r.SendRefusal(d.request.ReplyTo, kv.RefusalTimeout, 0)
	}
	for _, step := range d.steps {
		r.locks.ReleaseRequest(step)
	}
}

// LoadHandler has the methods of lock.Handler that a request which takes no lock never receives.
type LoadHandler struct{}

// HandleVerdict does nothing.
func (LoadHandler) HandleVerdict(lock.Verdict) {}

// HandleWaiter does nothing.
func (LoadHandler) HandleWaiter() {}

// HandleWound does nothing.
func (LoadHandler) HandleWound() {}
