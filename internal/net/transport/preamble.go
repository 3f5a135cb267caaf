package transport

import (
	"cmp"
	"fmt"
	"io"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

const protocolMagic = "PUCKETT"

// preamble is the first message in each direction: protocolMagic, one byte with versions.Node.Min, and a
// frame with the other fields. Every later version keeps this layout, and may only append fields.
type preamble struct {
	// versions.Client is 0 before node protocol 6.
	versions  Versions
	clusterID string
	// nodeCount gives the initial shard count, which decides the placement of keys.
	nodeCount         uint64
	usesTLS, isClient bool
}

func (p *preamble) encodeBlock() []byte {
	block := codec.AppendBytes([]byte{p.versions.Node.Max}, p.clusterID)
	block = codec.AppendFlags(codec.AppendUint(block, p.nodeCount), p.usesTLS, p.isClient)
	return append(block, p.versions.Client.Min, p.versions.Client.Max)
}

func decodePreamble(minNodeVersion uint8, block []byte) (preamble, error) {
	reader := codec.NewReader(block)
	message := preamble{versions: Versions{Node: VersionRange{minNodeVersion, reader.ReadUint8()}}, clusterID: reader.ReadString(), nodeCount: reader.ReadUint()}
	if reader.ReadFlags(&message.usesTLS, &message.isClient); reader.HasMore() {
		message.versions.Client = VersionRange{reader.ReadUint8(), reader.ReadUint8()}
	}
	reader.ReadRest()
	return message, reader.Finish()
}

// negotiateVersion returns the version of the connection between the senders of both preambles.
func (p *preamble) negotiateVersion(peer *preamble) (uint8, error) {
	if p.isClient || peer.isClient {
		return p.versions.Client.negotiateVersion("client", peer.versions.Client)
	}
	return p.versions.Node.negotiateVersion("node", peer.versions.Node)
}

func (p *preamble) checkPeer(peer *preamble) error {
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
	return &preamble{cmp.Or(h.config.versions, GetBuildVersions()), h.config.ClusterID, uint64(cmp.Or(h.config.initialNodeCount, h.config.countNodes())), usesTLS, h.config.isClient()}
}

func (h *handshake) writePreamble(usesTLS bool) error {
	var output buffer
	defer output.releaseStorage()
	message := h.getPreamble(usesTLS)
	output.appendBytes(append([]byte(protocolMagic), message.versions.Node.Min))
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
	own := h.getPreamble(usesTLS)
	if h.version, err = own.negotiateVersion(&peer); err != nil {
		return err
	}
	h.isRemoteClient = peer.isClient
	return own.checkPeer(&peer)
}
