package wire

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/format"
)

// Method is the second byte of a request and of its response. It selects the type of the request's Body, whose comment
// describes the call. To add one, give it a number, a body type and a row in methods, and handle the body in package txn.
type Method uint8

// The methods. The numbers are part of the client protocol. They are below epochFlag.
const (
	MethodProbe           Method = 1
	MethodFetch           Method = 2
	MethodValidate        Method = 3
	MethodRelease         Method = 4
	MethodBounds          Method = 5
	MethodScan            Method = 6
	MethodGetOutcome      Method = 7
	MethodCommit          Method = 8
	MethodResolve         Method = 9
	MethodBeginDeletion   Method = 10
	MethodCutArm          Method = 11
	MethodCutCapture      Method = 12
	MethodCutScan         Method = 13
	MethodCutRead         Method = 14
	MethodCutRenew        Method = 15
	MethodCutClose        Method = 16
	MethodBarrier         Method = 17
	MethodBarrierAdvance  Method = 18
	MethodBarrierRelease  Method = 19
	MethodBarrierReadArm  Method = 20
	MethodBarrierRead     Method = 21
	MethodFeedList        Method = 22
	MethodFeedRead        Method = 23
	MethodFeedAcknowledge Method = 24
	MethodFeedCreate      Method = 25
	MethodFeedStart       Method = 26
	MethodFeedDelete      Method = 27
	MethodWatch           Method = 28
	MethodMap             Method = 29
	MethodCutMap          Method = 30
	MethodRestorePoint    Method = 31
)

// MethodDescriptor has the properties of a method that do not depend on its arguments.
type MethodDescriptor struct {
	Name string
	// Role suffices for any arguments. Request.GetRequiredRole may be lower.
	Role Role
	// Feature must be enabled in the format of the shard. It is 0 for a method that logs nothing of its own.
	Feature format.Feature
	// IsAudited is true if Request.GetAuditAction can have a result.
	IsAudited bool
	// IsServedByAnyReplica is false if only the shard's leader executes the method.
	IsServedByAnyReplica bool
	// IsRelayable is true if a request or response may be reordered with the others of its connection.
	IsRelayable bool
	// MayDecide is true if a request can record the outcome of a transaction ID, even if it gets no response.
	MayDecide bool
	// HasNoResponse is true if a valid request is not answered.
	HasNoResponse bool

	// omitsOwner is true if Request.Owner is not encoded.
	omitsOwner bool
	// needsEpoch is Request.NeedsEpoch.
	needsEpoch bool
	newBody    func() Body
	// result is the layout of a response with CodeOK.
	result responseLayout
}

var methods = [...]MethodDescriptor{
	MethodProbe:         {Name: "probe", Role: RoleRead, omitsOwner: true, newBody: newBody[ProbeRequest], result: layoutStatus},
	MethodFetch:         {Name: "fetch", Role: RoleWrite, newBody: newBody[FetchRequest], result: layoutRows},
	MethodValidate:      {Name: "validate", Role: RoleRead, newBody: newBody[ValidateRequest], result: layoutRows},
	MethodRelease:       {Name: "release", Role: RoleRead, HasNoResponse: true, newBody: newBody[ReleaseRequest]},
	MethodBounds:        {Name: "bounds", Role: RoleRead, IsRelayable: true, omitsOwner: true, newBody: newBody[BoundsRequest], result: layoutBounds},
	MethodScan:          {Name: "scan", Role: RoleRead, newBody: newBody[ScanRequest], result: layoutPage},
	MethodWatch:         {Name: "watch", Role: RoleRead, IsServedByAnyReplica: true, newBody: newBody[WatchRequest], result: layoutWatch},
	MethodMap:           {Name: "map", Role: RoleRead, IsServedByAnyReplica: true, omitsOwner: true, newBody: newBody[MapRequest], result: layoutMap},
	MethodGetOutcome:    {Name: "get-outcome", Role: RoleRead, newBody: newBody[GetOutcomeRequest], result: layoutOutcome},
	MethodCommit:        {Name: "commit", Role: RoleWrite, IsRelayable: true, MayDecide: true, newBody: newBody[CommitRequest], result: layoutOutcome},
	MethodResolve:       {Name: "resolve", Role: RoleWrite, MayDecide: true, newBody: newBody[ResolveRequest], result: layoutOutcome},
	MethodBeginDeletion: {Name: "begin-deletion", Role: RoleWrite, IsAudited: true, needsEpoch: true, newBody: newBody[BeginDeletionRequest]},

	MethodCutArm:     {Name: "cut-arm", Role: RoleAdmin, Feature: format.FeatureCuts, needsEpoch: true, newBody: newBody[CutArmRequest], result: layoutBarrier},
	MethodCutCapture: {Name: "cut-capture", Role: RoleAdmin, Feature: format.FeatureCuts, IsAudited: true, needsEpoch: true, newBody: newBody[CutCaptureRequest]},
	MethodCutScan:    {Name: "cut-scan", Role: RoleAdmin, IsServedByAnyReplica: true, newBody: newBody[CutScanRequest], result: layoutPage},
	MethodCutRead:    {Name: "cut-read", Role: RoleAdmin, IsServedByAnyReplica: true, newBody: newBody[CutReadRequest], result: layoutRows},
	MethodCutMap:     {Name: "cut-map", Role: RoleAdmin, IsServedByAnyReplica: true, newBody: newBody[CutMapRequest], result: layoutMap},
	MethodCutRenew:   {Name: "cut-renew", Role: RoleAdmin, needsEpoch: true, newBody: newBody[CutRenewRequest]},
	MethodCutClose:   {Name: "cut-close", Role: RoleAdmin, Feature: format.FeatureCuts, needsEpoch: true, newBody: newBody[CutCloseRequest]},

	MethodBarrier:        {Name: "barrier", Role: RoleRead, newBody: newBody[BarrierRequest], result: layoutRows},
	MethodRestorePoint:   {Name: "restore-point", Role: RoleAdmin, newBody: newBody[RestorePointRequest], result: layoutRows},
	MethodBarrierAdvance: {Name: "barrier-advance", Role: RoleRead, needsEpoch: true, newBody: newBody[BarrierAdvanceRequest]},
	MethodBarrierRelease: {Name: "barrier-release", Role: RoleRead, needsEpoch: true, newBody: newBody[BarrierReleaseRequest]},
	MethodBarrierReadArm: {Name: "barrier-read-arm", Role: RoleRead, newBody: newBody[BarrierReadArmRequest]},
	MethodBarrierRead:    {Name: "barrier-read", Role: RoleRead, newBody: newBody[BarrierReadRequest], result: layoutRows},

	MethodFeedList:        {Name: "feed-list", Role: RoleRead, needsEpoch: true, newBody: newBody[FeedListRequest], result: layoutFeed},
	MethodFeedRead:        {Name: "feed-read", Role: RoleAdmin, needsEpoch: true, newBody: newBody[FeedReadRequest], result: layoutFeed},
	MethodFeedAcknowledge: {Name: "feed-acknowledge", Role: RoleAdmin, Feature: format.FeatureFeeds, needsEpoch: true, newBody: newBody[FeedAcknowledgeRequest], result: layoutFeed},
	MethodFeedCreate:      {Name: "feed-create", Role: RoleAdmin, Feature: format.FeatureFeeds, IsAudited: true, needsEpoch: true, newBody: newBody[FeedCreateRequest], result: layoutFeed},
	MethodFeedStart:       {Name: "feed-start", Role: RoleAdmin, Feature: format.FeatureFeeds, needsEpoch: true, newBody: newBody[FeedStartRequest], result: layoutFeed},
	MethodFeedDelete:      {Name: "feed-delete", Role: RoleAdmin, Feature: format.FeatureFeeds, IsAudited: true, needsEpoch: true, newBody: newBody[FeedDeleteRequest], result: layoutFeed},
}

func newBody[T any, P interface {
	*T
	Body
}]() Body {
	return P(new(T))
}

// GetDescriptor returns the method's row of the table, which is zero for an unknown method. The caller must not change it.
func (m Method) GetDescriptor() *MethodDescriptor {
	if int(m) >= len(methods) {
		m = 0
	}
	return &methods[m]
}

// String returns a name such as "get-outcome".
func (m Method) String() string {
	if name := m.GetDescriptor().Name; name != "" {
		return name
	}
	return fmt.Sprintf("method-%d", uint8(m))
}

// NewBody returns a zero body of the method, or nil for an unknown method.
func (m Method) NewBody() Body {
	if newBody := m.GetDescriptor().newBody; newBody != nil {
		return newBody()
	}
	return nil
}

// ListMethods returns all methods in ascending order.
func ListMethods() (list []Method) {
	for method := range Method(len(methods)) {
		if methods[method].newBody != nil {
			list = append(list, method)
		}
	}
	return list
}

// PeekMethod returns the method of an encoded request or response, and 0 for any other message.
func PeekMethod(payload []byte) Method {
	if len(payload) < 2 || Kind(payload[0]) != KindRequest && Kind(payload[0]) != KindResponse {
		return 0
	}
	return Method(payload[1]) &^ epochFlag
}
