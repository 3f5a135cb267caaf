package forward

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// probeInterval is the least time between two rounds of probes to a silent node. After a silence of searchDuration
	// it is slowProbeInterval, which is also the period of direct probes while a forwarder is in use.
	probeInterval, slowProbeInterval = 25 * time.Millisecond, 200 * time.Millisecond
	searchDuration                   = time.Second
	// A path is left once another has answered probes for a switch delay in which it has answered none. The delay
	// doubles with each switch within stableDuration of the previous one, which damps a link that is lossy or congested.
	minSwitchDelay, maxSwitchDelay = 50 * time.Millisecond, 3200 * time.Millisecond
	stableDuration                 = 10 * time.Second
	// directAnswersForReturn is the number of consecutive direct probes that end the use of a forwarder.
	directAnswersForReturn = 3
	// A message of largeMessageBytes or more explains a silence for as long as it takes at minBytesPerSecond. Probes through
	// a forwarder pass it on their own connections, and a switch would make its sender repeat it over the same narrow link.
	largeMessageBytes, minBytesPerSecond = 16 << 10, 256 << 10
	// That explanation ends once the connection has made no progress for a timeout. A download's progress is each byte of a message,
	// and its timeout permits two retransmissions. An upload's progress is any byte, because its receiver sends a receipt only each second.
	downloadProgressTimeout, uploadProgressTimeout = 700 * time.Millisecond, 2 * time.Second
	// replyPathDuration is how long a forwarded message determines the path of the messages to its source.
	replyPathDuration = 500 * time.Millisecond
)

// InputMonitor is a wire.Sender that observes the bytes of its connections. With any other, each transfer is assumed to make progress.
type InputMonitor interface {
	// GetInputAges returns the time since the connection to node delivered any byte, and since it delivered part of a message.
	// Both are math.MaxInt64 without a connection.
	GetInputAges(node wire.Address) (byteAge, messageAge time.Duration)
}

// Paths is a wire.Sender that selects the path to each node. It needs no timer: it probes while its owner sends or reports a silence.
type Paths struct {
	sender    wire.Sender
	getTime   func() time.Duration
	nodeCount int
	paths     map[wire.Address]*path
	// indirectCount counts the paths for which isIndirect is true.
	indirectCount int
	buffer        []byte
}

// path is the state of one destination.
type path struct {
	destination wire.Address
	// firstHop is the selected forwarder, or destination.
	firstHop wire.Address
	// replyHop is the forwarder that destination has selected for its own messages. It is valid unless replyExpiry is 0.
	replyHop    wire.Address
	replyExpiry time.Duration

	// sequence is that of the last round of probes, which was sent at probeTime. searchTime is that of the last round through all hops.
	sequence                            int
	probeTime, searchTime, silenceStart time.Duration
	// answeredSequence is the latest round that was answered through firstHop.
	answeredSequence int
	// alternativeTime is when a later round was first answered through another hop, or 0.
	alternativeTime time.Duration
	// directAnswerCount counts the consecutive rounds up to directSequence that were answered directly.
	directAnswerCount, directSequence int
	// uploadEnd and downloadEnd are the times until which a large message to or from destination can explain a silence.
	uploadEnd, downloadEnd  time.Duration
	switchDelay, switchTime time.Duration
}

func (p *path) isIndirect() bool { return p.firstHop != p.destination || p.replyExpiry != 0 }

// NewPaths returns the direct paths to the nodes of shardCount shards. The values of getTime must be positive.
func NewPaths(sender wire.Sender, shardCount int, getTime func() time.Duration) *Paths {
	return &Paths{sender: sender, getTime: getTime, nodeCount: shardCount * keyspace.ReplicaCount, paths: map[wire.Address]*path{}}
}

// AddShards makes the paths include the nodes of shardCount shards, unless they already do.
func (p *Paths) AddShards(shardCount int) {
	p.nodeCount = max(p.nodeCount, shardCount*keyspace.ReplicaCount)
}

func (p *Paths) getPath(destination wire.Address) *path {
	if p.paths[destination] == nil {
		p.paths[destination] = &path{destination: destination, firstHop: destination, switchDelay: minSwitchDelay}
	}
	return p.paths[destination]
}

// setHops keeps indirectCount current.
func (p *Paths) setHops(path *path, firstHop wire.Address, replyExpiry time.Duration) {
	if path.isIndirect() {
		p.indirectCount--
	}
	if path.firstHop, path.replyExpiry = firstHop, replyExpiry; path.isIndirect() {
		p.indirectCount++
	}
}

// CountForwardedPaths returns the number of nodes whose messages go through a forwarder.
func (p *Paths) CountForwardedPaths() int { return p.indirectCount }

// Send sends payload to a node over its current path.
func (p *Paths) Send(to wire.Address, payload []byte) {
	if len(payload) >= largeMessageBytes && !to.IsClient() {
		p.recordLargeMessage(&p.getPath(to).uploadEnd, len(payload))
	}
	if p.indirectCount == 0 {
		p.sender.Send(to, payload)
		return
	}
	path := p.paths[to]
	if path == nil || !path.isIndirect() {
		p.sender.Send(to, payload)
		return
	}
	now := p.getTime()
	p.expireReplyPath(now, path)
	switch {
	case path.firstHop != to:
		p.sendThrough(path.firstHop, envelope{node: to, requestsReplyPath: true, message: payload})
		if now >= path.probeTime+slowProbeInterval {
			p.sendProbes(now, path, to)
		}
	case path.replyExpiry != 0:
		// If this requested a reply path too, the two ends would keep each other from returning to the direct one.
		p.sendThrough(path.replyHop, envelope{node: to, requestsReplyPath: mutation.IsActive("reply-path-renews-itself"), message: payload})
	default:
		p.sender.Send(to, payload)
	}
}

// sendThrough sends e.message without the envelope if firstHop is its destination.
func (p *Paths) sendThrough(firstHop wire.Address, e envelope) {
	if firstHop == e.node {
		p.sender.Send(firstHop, e.message)
		return
	}
	p.buffer = e.appendTo(p.buffer[:0])
	p.sender.Send(firstHop, p.buffer)
}

func (p *Paths) expireReplyPath(now time.Duration, path *path) {
	if now >= path.replyExpiry {
		p.setHops(path, path.firstHop, 0)
	}
}

func (p *Paths) recordLargeMessage(transferEnd *time.Duration, byteCount int) {
	if !mutation.IsActive("large-message-causes-path-switch") {
		*transferEnd = max(*transferEnd, p.getTime()+time.Duration(byteCount)*time.Second/minBytesPerSecond)
	}
}

// isSilenceExplained reports whether a large message may still be in transit on the first hop of path.
func (p *Paths) isSilenceExplained(now time.Duration, path *path) bool {
	var byteAge, messageAge time.Duration
	if monitor, hasMonitor := p.sender.(InputMonitor); hasMonitor && !mutation.IsActive("stalled-transfer-explains-silence") {
		byteAge, messageAge = monitor.GetInputAges(path.firstHop)
	}
	// The connection may have been idle before the silence.
	silenceAge := now - path.alternativeTime
	return now < path.uploadEnd && min(byteAge, silenceAge) < uploadProgressTimeout ||
		now < path.downloadEnd && min(messageAge, silenceAge) < downloadProgressTimeout
}

// ReportSilence says that node owes an answer. The owner repeats it for as long as that is so.
func (p *Paths) ReportSilence(node wire.Address) {
	now, path := p.getTime(), p.getPath(node)
	if path.silenceStart == 0 || now >= path.searchTime+searchDuration {
		path.silenceStart, path.alternativeTime = now, 0
	}
	interval := probeInterval
	if now >= path.silenceStart+searchDuration {
		interval = slowProbeInterval
	}
	if path.searchTime == 0 || now >= path.searchTime+interval {
		path.searchTime = now
		p.sendProbes(now, path, append(node.ListPeers(), node)...)
	}
}

func (p *Paths) sendProbes(now time.Duration, path *path, firstHops ...wire.Address) {
	path.sequence, path.probeTime = path.sequence+1, now
	probe := appendProbe(nil, wire.KindPathProbe, path.sequence)
	for _, firstHop := range firstHops {
		p.sendThrough(firstHop, envelope{node: path.destination, message: probe})
	}
}

// handleAnswer handles a wire.KindPathAnswer from source, which has arrived from lastHop.
func (p *Paths) handleAnswer(source, lastHop wire.Address, payload []byte) {
	path := p.paths[source]
	sequence, isValid := decodeProbe(payload)
	if path == nil || !isValid || sequence > path.sequence {
		return
	}
	now := p.getTime()
	if lastHop == source && sequence > path.directSequence {
		if sequence > path.directSequence+1 {
			path.directAnswerCount = 0
		}
		path.directAnswerCount, path.directSequence = path.directAnswerCount+1, sequence
	}
	switch {
	case lastHop == path.firstHop:
		path.answeredSequence, path.alternativeTime, path.silenceStart = max(path.answeredSequence, sequence), 0, 0
	case lastHop == source:
		if path.directAnswerCount >= directAnswersForReturn && !mutation.IsActive("forwarded-path-never-returns") {
			p.switchPath(now, path, source)
		}
	case sequence <= path.answeredSequence || lastHop.GetShard() != source.GetShard():
	case path.alternativeTime == 0:
		path.alternativeTime = now
	case p.isSilenceExplained(now, path):
	case sequence == path.sequence && path.probeTime >= path.alternativeTime+path.switchDelay,
		now >= path.alternativeTime+path.switchDelay+searchDuration:
		// A stalled node answers several rounds at once, through any path first. So the answer must be to a later round.
		p.switchPath(now, path, lastHop)
	}
}

func (p *Paths) switchPath(now time.Duration, path *path, firstHop wire.Address) {
	if path.switchTime == 0 || now >= path.switchTime+stableDuration {
		path.switchDelay = minSwitchDelay
	} else if firstHop != path.destination {
		path.switchDelay = min(2*path.switchDelay, maxSwitchDelay)
	}
	p.setHops(path, firstHop, path.replyExpiry)
	path.switchTime, path.answeredSequence = now, path.sequence
	path.alternativeTime, path.silenceStart, path.directAnswerCount = 0, 0, 0
}

// Receive returns the message in payload and its source, or nil if payload concerns only the path. It is for clients.
func (p *Paths) Receive(from wire.Address, payload []byte) (source wire.Address, message []byte) {
	source, message = from, payload
	if len(payload) > 0 && wire.Kind(payload[0]) == wire.KindEnvelope {
		e, isValid := decodeEnvelope(payload, p.nodeCount)
		if !isValid || !e.isForwarded {
			return from, nil
		}
		source, message = e.node, e.message
	}
	if len(message) >= largeMessageBytes && !source.IsClient() {
		p.recordLargeMessage(&p.getPath(source).downloadEnd, len(message)) // The next page of a scan is as large.
	}
	if len(message) > 0 && wire.Kind(message[0]) == wire.KindPathAnswer {
		p.handleAnswer(source, from, message)
		return source, nil
	}
	return source, message
}

// HandleDisconnect returns, in ascending order, the nodes whose messages the end of the connection to peer may have lost.
func (p *Paths) HandleDisconnect(peer wire.Address) (nodes []wire.Address) {
	if path := p.paths[peer]; path == nil || path.firstHop == peer {
		nodes = append(nodes, peer)
	}
	for _, destination := range peer.ListPeers() {
		if path := p.paths[destination]; path != nil && path.firstHop == peer {
			p.setHops(path, destination, path.replyExpiry)
			nodes = append(nodes, destination)
		}
	}
	slices.Sort(nodes)
	return nodes
}
