package transport

import (
	"fmt"
	"io"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

const protocolMagic = "PUCKETT"

// VersionRange is an inclusive range of protocol versions. A version covers the handshake after the
// preambles, the frames and all messages.
type VersionRange struct {
	Min uint8 `json:"min"`
	Max uint8 `json:"max"`
}

// GetSupportedVersions returns the protocol versions of this build. A release that changes the
// protocol raises Max. If it keeps the previous version, the upgrade can roll.
func GetSupportedVersions() VersionRange { return VersionRange{Min: 6, Max: 6} }

// String returns "version 2" or "versions 2 to 3".
func (r VersionRange) String() string {
	if r.Min == r.Max {
		return fmt.Sprintf("version %d", r.Min)
	}
	return fmt.Sprintf("versions %d to %d", r.Min, r.Max)
}

// CheckPeerVersions fails with ErrWrongProtocol unless this build supports one of peerVersions.
func CheckPeerVersions(peerVersions VersionRange) error {
	if supported := GetSupportedVersions(); max(supported.Min, peerVersions.Min) > min(supported.Max, peerVersions.Max) {
		return fmt.Errorf("%w: the peer supports protocol %v, and this build supports %v; "+
			"stop all nodes, and start them and all Go clients with one build", ErrWrongProtocol, peerVersions, supported)
	}
	return nil
}

// preamble is the first message in each direction: protocolMagic, one byte with versions.Min, and a
// frame with the other fields. Every later version keeps this layout, and may only append fields.
type preamble struct {
	versions  VersionRange
	clusterID string
	// nodeCount gives the shard count, which decides the placement of keys.
	nodeCount uint64
	usesTLS   bool
}

func (p *preamble) encodeBlock() []byte {
	block := codec.AppendBytes([]byte{p.versions.Max}, p.clusterID)
	return codec.AppendFlags(codec.AppendUint(block, p.nodeCount), p.usesTLS)
}

func decodePreamble(minVersion uint8, block []byte) (preamble, error) {
	reader := codec.NewReader(block)
	message := preamble{versions: VersionRange{minVersion, reader.ReadUint8()}, clusterID: reader.ReadString(), nodeCount: reader.ReadUint()}
	reader.ReadFlags(&message.usesTLS)
	reader.ReadRest()
	return message, reader.Finish()
}

func (p *preamble) checkPeer(peer *preamble) error {
	if err := CheckPeerVersions(peer.versions); err != nil {
		return err
	}
	switch {
	case peer.clusterID != p.clusterID:
		return fmt.Errorf("%w: the peer belongs to cluster %q, expected %q", ErrWrongCluster, peer.clusterID, p.clusterID)
	case peer.nodeCount != p.nodeCount:
		return fmt.Errorf("%w: the peer has shard_count %d, and the local cluster file has shard_count %d",
			ErrWrongCluster, peer.nodeCount/keyspace.ReplicaCount, p.nodeCount/keyspace.ReplicaCount)
	case peer.usesTLS != p.usesTLS:
		return fmt.Errorf("%w: the peer has TLS enabled=%t, expected %t", ErrUnauthenticated, peer.usesTLS, p.usesTLS)
	}
	return nil
}

func (h *handshake) getPreamble(usesTLS bool) *preamble {
	return &preamble{GetSupportedVersions(), h.config.ClusterID, uint64(h.config.countNodes()), usesTLS}
}

func (h *handshake) writePreamble(usesTLS bool) error {
	var output buffer
	defer output.releaseStorage()
	message := h.getPreamble(usesTLS)
	output.appendBytes(append([]byte(protocolMagic), message.versions.Min))
	appendFrame(&output, &frameHeader{}, message.encodeBlock())
	_, err := h.stream.Write(output.data)
	return err
}

// readPreamble reads a whole preamble even if its version is wrong: closing a socket with unread
// input resets the connection, and the peer might then lose the reply that names the mismatch.
func (h *handshake) readPreamble(usesTLS bool) error {
	var prefix [len(protocolMagic) + 1]byte
	if _, err := io.ReadFull(h.stream, prefix[:]); err != nil {
		return err
	}
	if magic := string(prefix[:len(protocolMagic)]); magic != protocolMagic {
		return fmt.Errorf("%w: the peer sent %q, expected %q", ErrWrongProtocol, magic, protocolMagic)
	}
	block, err := h.readBlock()
	if err != nil {
		return err
	}
	peer, err := decodePreamble(prefix[len(protocolMagic)], block)
	if err != nil {
		return fmt.Errorf("%w: preamble: %w", ErrWrongProtocol, err)
	}
	return h.getPreamble(usesTLS).checkPeer(&peer)
}
