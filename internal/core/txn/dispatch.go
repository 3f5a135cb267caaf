package txn

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// handleRequest passes a valid request to the component that serves its method.
func (l *leader) handleRequest(request *env.Request) {
	if !l.migrator.AdmitRequest(request) {
		return
	}
	if l.hasStaleEpoch(request) {
		l.SendWrongShard(request.ReplyTo)
		return
	}
	if version := l.log.GetFormatVersion(); version < format.CurrentVersion {
		if err := request.CheckFormat(version); err != nil {
			l.SendInvalid(request.ReplyTo, err)
			return
		}
	}
	if advance, isAdvance := request.Body.(*wire.BarrierAdvanceRequest); isAdvance && l.cuts.MoveCut(request, advance.Timestamp) {
		return
	}
	if request.MinTimestamp > l.log.GetClock() && !l.applyHint(request) {
		return
	}
	if !l.log.AcceptsRequest(request.ReplyTo.Method) {
		l.SendRefusal(request.ReplyTo, kv.RefusalOverloaded, 0)
		return
	}
	l.dispatchRequest(request)
}

func (l *leader) dispatchRequest(request *env.Request) {
	l.reader.RecordRequest(request.ReplyTo.Client)
	switch body := request.Body.(type) {
	case *wire.ProbeRequest:
		l.SendResponse(request.ReplyTo, &wire.Response{Leader: l.LeaderReplica, Term: l.Term})
	case *wire.CommitRequest, *wire.ResolveRequest:
		l.commits.SubmitRequest(request)
	case *wire.FetchRequest:
		// The first fetch of a call starts new work, which would overtake the queued transactions.
		if !body.MayDefer || body.Lock != wire.LockExclusive || l.admission.AcceptsInteractiveCall(request) {
			l.reader.HandleRead(request)
		}
	case *wire.ValidateRequest, *wire.BoundsRequest, *wire.GetOutcomeRequest, *wire.BarrierReadArmRequest:
		l.reader.HandleRead(request)
	case *wire.ReleaseRequest:
		l.reader.CancelOwnerFetches(request.Owner)
		l.barriers.AbandonOwnedBarrier(request)
		l.barrierReader.DiscardOwnedRead(request)
	case *wire.BeginDeletionRequest:
		l.log.RespondAfterBatch(request.ReplyTo, &wire.Response{})
	case *wire.ScanRequest:
		l.scanner.HandleScan(request, body)

	case *wire.BarrierRequest:
		l.barrierRunner.HandleRead(request, body.KeyHashes)
	case *wire.RestorePointRequest:
		l.barrierRunner.HandleRestorePoint(request, body)
	case *wire.BarrierAdvanceRequest:
		l.barriers.HandleAdvance(request, body.Timestamp)
	case *wire.BarrierReleaseRequest:
		l.barriers.HandleRelease(request)
	case *wire.BarrierReadRequest:
		l.barrierReader.HandleRead(request, body.Timestamp)

	case *wire.CutArmRequest:
		l.cuts.HandleArm(request, body)
	case *wire.CutCaptureRequest:
		l.cuts.HandleCapture(request.ReplyTo, body.CutTimestamp)
	case *wire.CutRenewRequest:
		l.cuts.HandleRenew(request.ReplyTo, body.CutTimestamp)
	case *wire.CutCloseRequest:
		l.cuts.HandleClose(request, body.CutTimestamp)
	default:
		l.dispatchFeedRequest(request)
	}
}

func (l *leader) dispatchFeedRequest(request *env.Request) {
	switch body := request.Body.(type) {
	case *wire.FeedListRequest:
		l.feeds.HandleList(request.ReplyTo)
	case *wire.FeedReadRequest:
		l.feeds.HandleRead(request.ReplyTo, body, request.MinTimestamp)
	case *wire.FeedAcknowledgeRequest:
		l.feeds.HandleAcknowledge(request.ReplyTo, body)
	case *wire.FeedCreateRequest:
		l.feeds.HandleCreate(request.ReplyTo, body)
	case *wire.FeedStartRequest:
		l.feeds.HandleStart(request.ReplyTo, body)
	case *wire.FeedDeleteRequest:
		l.feeds.HandleDelete(request.ReplyTo, body)
	default:
		panic(fmt.Sprintf("method %v has no handler", request.ReplyTo.Method))
	}
}
