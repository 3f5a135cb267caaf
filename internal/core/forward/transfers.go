package forward

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const (
	// A message of largeMessageBytes or more that is in transit explains a silence for as long as it takes at minBytesPerSecond. Probes
	// through a forwarder pass it on their own connections, and a switch would make its sender repeat it over the same narrow link.
	largeMessageBytes, minBytesPerSecond = 16 << 10, 256 << 10
	// A message of probedMessageBytes or more is sent between two probes. A connection delivers in order, so their answers show
	// that its transfer has begun, and that it has ended. A smaller message explains a silence of less than 500 ms.
	probedMessageBytes = 128 << 10
)

// transferState has the large messages that may delay the answers over a path.
type transferState struct {
	// uploadEnd and downloadEnd are the times until which a sent and an expected message explain a silence.
	uploadEnd, downloadEnd time.Duration
	// uploadDuration is the longest transfer time of the sent messages. All of them precede the round of probes with uploadSequence.
	uploadDuration time.Duration
	uploadSequence int
}

func isLargeMessage(peer wire.Address, message []byte) bool {
	return len(message) >= largeMessageBytes && !peer.IsClient() && !mutation.IsActive("large-message-causes-path-switch")
}

func getTransferDuration(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / minBytesPerSecond
}

func (t *transferState) getEnd() time.Duration { return max(t.uploadEnd, t.downloadEnd) }

func (t *transferState) clearUploads() { t.uploadEnd, t.uploadDuration = 0, 0 }

// recordAnswer handles the answer to a probe over the path in use.
func (t *transferState) recordAnswer(now time.Duration, sequence int) {
	if sequence >= t.uploadSequence {
		t.clearUploads()
	} else {
		t.uploadEnd = max(t.uploadEnd, now+t.uploadDuration)
	}
}

// sendLargeMessage lets payload explain no silence that has begun before it, so repeated copies cannot postpone a switch.
func (p *Paths) sendLargeMessage(path *path, payload []byte) {
	now, duration, transfers := p.getTime(), getTransferDuration(len(payload)), &path.transfers
	isSilent, isProbed := path.silenceStart != 0 && path.isSearching(now), len(payload) >= probedMessageBytes
	if isProbed {
		p.probeCurrentPath(now, path)
	} else if !isSilent {
		transfers.uploadEnd = max(transfers.uploadEnd, now+duration)
	}
	transfers.uploadDuration, transfers.uploadSequence = max(transfers.uploadDuration, duration), path.sequence+1
	if p.sendOverPath(path.destination, payload); isProbed {
		p.probeCurrentPath(now, path)
	}
}

// probeCurrentPath includes the direct path, because the return to it needs answers to consecutive rounds.
func (p *Paths) probeCurrentPath(now time.Duration, path *path) {
	if path.firstHop == path.destination {
		p.sendProbes(now, path, path.destination)
	} else {
		p.sendProbes(now, path, path.firstHop, path.destination)
	}
}

// recordDownload expects another message of byteCount bytes, such as the next page of a scan. That one explains at most twice
// the silence that preceded this one, which the owner has reported up to slowProbeInterval after it began.
func (p *path) recordDownload(now time.Duration, byteCount int) {
	if p.isSearching(now) {
		duration := min(getTransferDuration(byteCount), 2*(now-p.searchStart+slowProbeInterval))
		p.transfers.downloadEnd = max(p.transfers.downloadEnd, now+duration)
	}
}
