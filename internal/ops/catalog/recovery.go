package catalog

import (
	"errors"
	"reflect"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/tokens"
)

// ErrInterimCatalog means that an operation needs a catalog on three hosts.
var ErrInterimCatalog = errors.New("the catalog is on one host, and needs a joined machine in each zone")

// ListVoters returns the hosts whose agents confirm a change or a recovery: those with a replica of the catalog, and
// those with a data replica that are not draining. So a dead host stops counting once its replicas are replaced.
func (d *Document) ListVoters() []Host {
	hasCatalog, hasData := d.Catalog.collectHostIDs(), d.Data.collectHostIDs()
	return slices.DeleteFunc(slices.Clone(d.Hosts), func(host Host) bool {
		return !hasCatalog[host.ID] && (!hasData[host.ID] || host.State == HostDraining)
	})
}

// ListVoterSets returns the lists of which a confirmation of d, or a recovery from it, needs a quorum each.
func (d *Document) ListVoterSets() [][]Host {
	return append([][]Host{d.ListVoters()}, d.PreviousVoters...)
}

// AddPreviousVoters adds voters to ListVoterSets, unless one of those lists has the same quorums.
func (d *Document) AddPreviousVoters(voters []Host) {
	isSameVoter := func(first, second Host) bool { return first.ID == second.ID && first.Zone == second.Zone }
	if !slices.ContainsFunc(d.ListVoterSets(), func(listed []Host) bool { return slices.EqualFunc(listed, voters, isSameVoter) }) {
		d.PreviousVoters = append(d.PreviousVoters, voters)
	}
}

// HasJointQuorum reports whether HasQuorum is true for each of voterSets.
func HasJointQuorum(voterSets [][]Host, isMember func(*Host) bool) bool {
	return !slices.ContainsFunc(voterSets, func(voters []Host) bool { return !HasQuorum(voters, isMember) })
}

func (g *Group) collectHostIDs() map[HostID]bool {
	hostIDs := map[HostID]bool{}
	for _, entry := range g.Replicas {
		hostIDs[entry.Instance.HostID] = true
	}
	return hostIDs
}

// HasQuorum reports whether the voters that isMember accepts have more than half of the weight, or half of it and the first
// voter. So any two quorums intersect. The zones have equal weights, so two of three are a quorum, whatever their sizes.
func HasQuorum(voters []Host, isMember func(*Host) bool) bool {
	voterCounts, zoneWeight := map[int]int{}, 1
	for _, host := range voters {
		voterCounts[host.Zone]++
	}
	for _, voterCount := range voterCounts {
		zoneWeight *= voterCount
	}
	memberWeight, totalWeight := 0, zoneWeight*len(voterCounts)
	for _, host := range voters {
		if isMember(&host) {
			memberWeight += zoneWeight / voterCounts[host.Zone]
		}
	}
	return 2*memberWeight > totalWeight || memberWeight > 0 && 2*memberWeight == totalWeight && isMember(&voters[0])
}

// OnlyRevokesTokensOf reports whether d differs from previous in revocations, and in nothing else.
func (d *Document) OnlyRevokesTokensOf(previous *Document) bool {
	expected := previous.Clone()
	for _, name := range tokens.ListRevokedNames(d.Tokens) {
		if tokens.RevokeEntry(&expected.Tokens, name) != nil {
			return false
		}
	}
	return reflect.DeepEqual(d, expected) && !slices.Equal(d.Tokens, previous.Tokens)
}

// ForcedRecovery is a recovery for which the operator declared hosts lost, so it may have had no quorum.
type ForcedRecovery struct {
	// Base is the version that the recovery read, and Epoch the epoch that it began.
	Base  Version `json:"base"`
	Epoch uint64  `json:"epoch"`
}

// OmitsChangesOf reports whether other has changes that a forced recovery, from which d descends, did not read.
func (d *Document) OmitsChangesOf(other *Document) bool {
	return slices.ContainsFunc(d.ForcedRecoveries, func(recovery ForcedRecovery) bool { return recovery.omitsVersion(other.Version) })
}

func (r ForcedRecovery) omitsVersion(version Version) bool {
	return version.Epoch < r.Epoch && version.IsAfter(r.Base)
}

// YieldsTo reports whether d has an interim catalog, whose recovery did not read changes of other. An earlier forced
// recovery does not count, because its successors may have confirmed changes and moved replicas.
func (d *Document) YieldsTo(other *Document) bool {
	lastIndex := len(d.ForcedRecoveries) - 1
	return lastIndex >= 0 && d.ForcedRecoveries[lastIndex].omitsVersion(other.Version) && d.HasInterimCatalog()
}

// AssignInterimCatalog is AssignCatalog with all replicas on host. Machines join only through a catalog, so a cluster that has lost
// all hosts of a zone needs one that does without them. It requires format.FeatureForcedRecovery.
func (d *Document) AssignInterimCatalog(clusterID clusterfile.ID, host *Host) {
	d.Catalog = Group{ClusterID: clusterID}
	for zone := range keyspace.ReplicaCount {
		d.Catalog.Replicas = append(d.Catalog.Replicas, newCatalogReplica(host, zone))
	}
}

// HasInterimCatalog reports whether the catalog is that of AssignInterimCatalog.
func (d *Document) HasInterimCatalog() bool {
	return len(d.Catalog.collectHostIDs()) == 1 && d.CheckHasZones() == nil
}
