package catalog

import (
	"slices"
	"strconv"
	"testing"
)

func TestAnyTwoQuorumsIntersect(t *testing.T) {
	var voters []Host
	for index, zone := range []int{0, 1, 2, 0, 0, 1, 0, 2, 0, 0} {
		voterCount := index + 1
		voters = append(voters, Host{BasePort: index, Zone: zone})
		if !HasQuorum(voters, func(host *Host) bool { return host.Zone != 0 }) && voterCount >= 3 {
			t.Errorf("of %d voters, zones 1 and 2 have no quorum, expected one", voterCount)
		}
		hasQuorum := func(members int) bool {
			return HasQuorum(voters, func(host *Host) bool { return members>>host.BasePort&1 == 1 })
		}
		for members := range 1 << voterCount {
			if hasQuorum(members) == hasQuorum(^members) {
				t.Errorf("of %d voters, HasQuorum is %t for both %b and its complement, expected exactly one quorum", voterCount, hasQuorum(members), members)
			}
		}
	}
}

func TestVotersHaveAReplica(t *testing.T) {
	newGroup := func(hostIDs ...HostID) (group Group) {
		for _, id := range hostIDs {
			group.Replicas = append(group.Replicas, Replica{Instance: Instance{HostID: id}, FormerInstances: []Instance{{HostID: "5"}}})
		}
		return group
	}
	document := &Document{Catalog: newGroup("0", "1"), Data: newGroup("1", "2", "3", "4")}
	for index, state := range []HostState{HostActive, HostDraining, HostDraining, HostMaintenance, HostActive, HostActive} {
		document.Hosts = append(document.Hosts, Host{ID: HostID(strconv.Itoa(index)), State: state})
	}
	if actual, expected := document.ListVoters(), []Host{document.Hosts[0], document.Hosts[1], document.Hosts[3], document.Hosts[4]}; !slices.Equal(actual, expected) {
		t.Errorf("the voters are %v, expected %v", actual, expected)
	}
}

func TestForcedRecoveryOmitsOnlyLaterChangesOfEarlierEpochs(t *testing.T) {
	recovered := &Document{ForcedRecoveries: []ForcedRecovery{{Base: Version{2, 7}, Epoch: 4}}}
	for version, expected := range map[Version]bool{{1, 9}: false, {2, 7}: false, {2, 8}: true, {3, 1}: true, {4, 8}: false} {
		if actual := recovered.OmitsChangesOf(&Document{Version: version}); actual != expected {
			t.Errorf("OmitsChangesOf is %t for version %v, expected %t", actual, version, expected)
		}
	}
}

func TestInterimCatalogYieldsOnlyToChangesThatItsOwnRecoveryOmits(t *testing.T) {
	interim := newManagedDocument(t, 1, 3)
	interim.AssignInterimCatalog(2, &interim.Hosts[0])
	interim.ForcedRecoveries = []ForcedRecovery{{Base: Version{1, 7}, Epoch: 2}, {Base: Version{3, 20}, Epoch: 4}}
	for version, expected := range map[Version]bool{{1, 8}: false, {3, 20}: false, {3, 21}: true} {
		if actual := interim.YieldsTo(&Document{Version: version}); actual != expected {
			t.Errorf("YieldsTo is %t for version %v, expected %t", actual, version, expected)
		}
	}
}
