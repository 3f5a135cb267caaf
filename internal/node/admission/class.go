package admission

// Class is a set of requests that compete with each other for memory and CPU time, and cannot exclude those of another class.
type Class uint8

// The classes of routes.
const (
	// ClassOther has the requests whose handler reads the body itself: pages, administration and Subscribe.
	ClassOther Class = iota
	// ClassAnonymous replaces the class of a route for a caller without a valid token.
	ClassAnonymous
	// ClassRefusal has the requests that get only an error, because their role is too low or their own class is full.
	ClassRefusal
	// ClassCall has the unary calls that no other class names.
	ClassCall
	// ClassOutcome has the calls that end an earlier one, and so reduce the load.
	ClassOutcome
	// ClassHandshake has the first call of a client, which abandons a server that does not answer within 3 s.
	ClassHandshake
	// ClassCommitBatch and ClassBoundsBatch have the batch calls, and the requests of streams until their results are sent.
	ClassCommitBatch
	ClassBoundsBatch
	// ClassStream has only the overhead of the bidirectional streams, so that their number leaves capacity for their requests.
	ClassStream
	// ClassWatch is that for the calls of Watch, and classWatchUpdate has the updates that they are sending.
	ClassWatch
	classWatchUpdate
	// classLargeMessage has the requests and responses of LargeMessageBytes or more, of all other classes.
	classLargeMessage
	classCount
)

// CallOverheadBytes is the memory of a unary call, with a request and a response of SmallMessageBytes each.
const CallOverheadBytes = 8 << 10

// callKind says how a handler gets its request.
type callKind uint8

const (
	// kindPlain reads http.Request.Body directly.
	kindPlain callKind = iota
	// kindUnary calls Call.ReceiveRequest, and kindStream Call.OpenStream. Both return the refusal if the class is full.
	kindUnary
	kindStream
	// kindServerStream calls Call.OpenServerStream, which does the same, and then reads a small request directly.
	kindServerStream
)

// classDescriptor has the parameters of the policy for one class.
type classDescriptor struct {
	kind callKind
	// overheadBytes is reserved for each request, besides its headers and messages.
	overheadBytes int64
	// The class may hold 1/shareDivisor of the free memory. So alone it gets memoryLimitBytes/(shareDivisor+1).
	// It is 0 for a class of streams, whose number is limited instead.
	shareDivisor int64
}

func (c Class) isLimitedByCount() bool { return classDescriptors[c].shareDivisor == 0 }

// These divisors give a class up to 16, 64 and 128 MiB.
const smallShareDivisor, defaultShareDivisor, largeShareDivisor = 31, 7, 3

var classDescriptors = [classCount]classDescriptor{
	ClassOther:        {kindPlain, 2*CallOverheadBytes + 256<<10, defaultShareDivisor},
	ClassAnonymous:    {kindPlain, 2 * CallOverheadBytes, smallShareDivisor / 2},
	ClassRefusal:      {kindPlain, CallOverheadBytes, defaultShareDivisor},
	ClassCall:         {kindUnary, CallOverheadBytes, defaultShareDivisor},
	ClassOutcome:      {kindUnary, CallOverheadBytes, smallShareDivisor},
	ClassHandshake:    {kindUnary, CallOverheadBytes, smallShareDivisor},
	ClassCommitBatch:  {kindUnary, CallOverheadBytes, defaultShareDivisor},
	ClassBoundsBatch:  {kindUnary, CallOverheadBytes, defaultShareDivisor},
	ClassStream:       {kind: kindStream, overheadBytes: streamOverheadBytes},
	ClassWatch:        {kind: kindServerStream, overheadBytes: streamOverheadBytes},
	classWatchUpdate:  {shareDivisor: defaultShareDivisor},
	classLargeMessage: {shareDivisor: largeShareDivisor},
}
