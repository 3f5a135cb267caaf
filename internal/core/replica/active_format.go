package replica

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
)

// formatGate has the active version of the format, which package format describes. A replica advertises it in every
// header, and takes entries and state transfers only from a peer whose version is not higher:
//
//  1. A shard is raised to a version that all three replicas have advertised.
//  2. One of them returns with an empty or older disk, on which that version is not active.
//  3. Without the gate, it would store the version's records in a directory that the previous build still opens.
//
// A peer's version proves that the upgrade was finalized, so the replica asks its owner to activate that too.
type formatGate struct {
	active format.Version
	// requested is the highest version that a peer has advertised, and at least active.
	requested format.Version
}

func newFormatGate(active format.Version) formatGate {
	active = max(active, format.MinPeerVersion)
	return formatGate{active: active, requested: active}
}

// acceptsData reports whether the entries and rows of the sender of header may be stored.
func (g *formatGate) acceptsData(header *header) bool {
	return header.activeFormat <= g.active || mutation.IsActive("replica-accepts-inactive-format")
}

func (g *formatGate) explainWait() string {
	return fmt.Sprintf("a peer uses format %d, which is not active on this node; its build supports up to format %d", g.requested, format.CurrentVersion)
}

// GetRequestedFormat returns the highest format that is active on this replica or a peer. If that is above the active one, and the
// build supports it, the owner must make it durable and call ActivateFormat. Until then the replica does not follow that peer.
func (r *Replica) GetRequestedFormat() format.Version { return r.formats.requested }

// ActivateFormat raises the active format. The data directory must durably refuse every build without version.
func (r *Replica) ActivateFormat(version format.Version) {
	r.formats.active, r.formats.requested = max(r.formats.active, version), max(r.formats.requested, version)
}
