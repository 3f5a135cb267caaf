package transport

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

// VersionRange is an inclusive range of protocol versions.
type VersionRange struct {
	Min uint8 `json:"min"`
	Max uint8 `json:"max"`
}

// Versions has the protocol versions of a build. A connection uses the highest version that both its ends support.
//
// A release that changes a protocol raises its Max, and keeps the previous release's Max as its Min. It then works with the
// previous and the next release. A new version only adds: each message still decodes without the version of its connection.
type Versions struct {
	// Node covers the handshake, the frames and the messages between two nodes. A relay joins connections of different
	// versions, so a new message between shards needs a format.Feature instead.
	Node VersionRange `json:"node"`
	// Client covers the handshake, the frames, and the messages of package wire between a node and a Go client,
	// a gateway or a backup.
	Client VersionRange `json:"client"`
}

// GetBuildVersions returns the protocol versions of this build.
func GetBuildVersions() Versions {
	return Versions{Node: VersionRange{Min: 6, Max: 6}, Client: VersionRange{Min: 1, Max: 1}}
}

// GetSupportedVersions returns the versions of the node protocol of this build.
func GetSupportedVersions() VersionRange { return GetBuildVersions().Node }

// String returns "version 2" or "versions 2 to 3".
func (r VersionRange) String() string {
	if r.Min == r.Max {
		return fmt.Sprintf("version %d", r.Min)
	}
	return fmt.Sprintf("versions %d to %d", r.Min, r.Max)
}

// negotiateVersion returns the highest version in both ranges, or ErrWrongProtocol.
func (r VersionRange) negotiateVersion(protocolName string, peer VersionRange) (uint8, error) {
	version := min(r.Max, peer.Max)
	if version < max(r.Min, peer.Min) {
		return 0, fmt.Errorf("%w: the peer supports %s protocol %v, and this build supports %v; the releases are too far apart, so upgrade the earlier one",
			ErrWrongProtocol, protocolName, peer, r)
	}
	return version, nil
}

// CheckPeerVersions fails with ErrWrongProtocol unless this build supports one of the versions of a node.
func CheckPeerVersions(peerVersions VersionRange) error {
	_, err := GetSupportedVersions().negotiateVersion("node", peerVersions)
	return err
}

// GetVersion returns the protocol version of the connection to address, or 0 if there is none. It is a version of the
// client protocol if either end is a client.
func (t *Transport) GetVersion(address wire.Address) uint8 {
	if l := t.getLink(address); l != nil && l.peer.current != nil {
		return l.peer.current.version
	}
	return 0
}
