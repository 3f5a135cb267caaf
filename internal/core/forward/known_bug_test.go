package forward

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

func TestKnownIssueReceivedResponseExplainsALaterSilence(t *testing.T) {
	m := newMesh()
	m.nodes[leader].Send(client, append([]byte{byte(wire.KindResponse)}, make([]byte, 4*minBytesPerSecond)...))
	m.isDirectLinkCut = false
	m.deliverPackets()
	m.isDirectLinkCut = true
	var violation error
	if duration := m.searchForwarder(t); duration > time.Second {
		violation = fmt.Errorf("the client switched after %v, expected at most 1s", duration)
	}
	knownbug.ExpectFailure(t, "A large message delays forwarding around a failed link", violation)
}
