package simulator

import (
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

var methodNames = map[wire.Method]string{
	wire.MethodProbe: "probe", wire.MethodFetch: "fetch", wire.MethodValidate: "validate", wire.MethodRelease: "release",
	wire.MethodBounds: "bounds", wire.MethodScan: "scan", wire.MethodGetOutcome: "get-outcome",
	wire.MethodCommit: "commit", wire.MethodResolve: "resolve", wire.MethodBeginDeletion: "begin-deletion",
	wire.MethodCutArm: "cut-arm", wire.MethodCutCapture: "cut-capture",
	wire.MethodCutScan: "cut-scan", wire.MethodCutRead: "cut-read", wire.MethodCutRenew: "cut-renew", wire.MethodCutClose: "cut-close",
	wire.MethodBarrierArm: "barrier-arm", wire.MethodBarrierReadArm: "barrier-read-arm", wire.MethodBarrierAdvance: "barrier-advance",
	wire.MethodBarrierRead: "barrier-read", wire.MethodBarrierRelease: "barrier-release",
	wire.MethodFeedList: "feed-list", wire.MethodFeedRead: "feed-read", wire.MethodFeedAcknowledge: "feed-acknowledge",
	wire.MethodFeedCreate: "feed-create", wire.MethodFeedStart: "feed-start", wire.MethodFeedDelete: "feed-delete",
}

// getMessageName returns a name such as "commit-request" or "commit-response" for a client's
// message, and otherwise that of txn.GetMessageName.
func getMessageName(payload []byte) string {
	switch wire.Kind(payload[0]) {
	case wire.KindRequest:
		return methodNames[wire.Method(payload[1])] + "-request"
	case wire.KindResponse:
		return methodNames[wire.Method(payload[1])] + "-response"
	default:
		return txn.GetMessageName(payload)
	}
}
