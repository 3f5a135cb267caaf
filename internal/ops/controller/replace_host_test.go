package controller

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

func TestAcceptedEpochBelongsToOneInstance(t *testing.T) {
	config, err := clusterfile.New(t.TempDir(), clusterfile.Layout{ShardCount: 1, Hosts: []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}})
	if err != nil {
		t.Fatal(err)
	}
	// replaceHost saves and loads the result.
	replaceHost := func(snapshot Snapshot, replacement HostReplacement) error {
		document := catalog.NewDocument(config)
		if err := PlanHostReplacement(document, snapshot, replacement, time.Now()); err != nil {
			return err
		}
		replaced, err := document.BuildUnmanagedConfig(config, clusterfile.Resize{})
		if err = errors.Join(err, replaced.Save()); err == nil {
			config, err = clusterfile.Load(config.Path)
		}
		return err
	}
	if err := replaceHost(Snapshot{}, HostReplacement{OldHost: "127.0.0.3", NewHost: "127.0.0.4"}); !errors.Is(err, ErrPeerLacksData) {
		t.Errorf("a replacement without peers has the error %v, expected %v", err, ErrPeerLacksData)
	}
	if err := replaceHost(Snapshot{}, HostReplacement{"127.0.0.3", "192.0.2.1", true}); err == nil || !strings.Contains(err.Error(), "requires credentials_directory") {
		t.Errorf("a remote host has the error %v, expected one about credentials", err)
	}
	err = replaceHost(Snapshot{}, HostReplacement{"127.0.0.3", "127.0.0.4", true})
	if replaced := config.Nodes[2]; err != nil || config.Nodes[1].AcceptedEpoch != 0 || replaced.AcceptedEpoch == 0 || replaced.Generation != 2 || replaced.DataPath != "data/0.2" {
		t.Fatalf("the nodes are %+v with error %v, expected generation 2 with an AcceptedEpoch in data/0.2, only for node 0.2", config.Nodes, err)
	}
	var rejoined admin.Status
	rejoined.HasRejoined = true
	snapshot := Snapshot{Nodes: map[catalog.InstanceID]*admin.Status{{ReplicaID: getDataID(0)}: &rejoined, {ReplicaID: getDataID(1)}: &rejoined}}
	if err := replaceHost(snapshot, HostReplacement{OldHost: "127.0.0.4", NewHost: "127.0.0.5"}); err != nil || config.Nodes[2].AcceptedEpoch != 0 {
		t.Errorf("the nodes are %+v with error %v, expected no AcceptedEpoch for the next instance", config.Nodes, err)
	}
}

func TestServingLeaderReplacesConsentOnlyBesideAFollower(t *testing.T) {
	config, err := clusterfile.New(t.TempDir(), clusterfile.Layout{ShardCount: 1, Hosts: []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}})
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		peer                               *admin.Status
		isExclusionConfirmed, needsConsent bool
	}{
		"silent peer":            {needsConsent: true},
		"peer in its handshake":  {peer: &admin.Status{HasOpenedFiles: true, Status: replica.Status{Role: replica.RoleJoining, IsMissingData: true}}, needsConsent: true},
		"peer that catches up":   {peer: &admin.Status{HasOpenedFiles: true, Status: replica.Status{Role: replica.RoleFollower, IsMissingData: true}}},
		"confirmed an exclusion": {isExclusionConfirmed: true},
	} {
		leader := &admin.Status{Status: replica.Status{Role: replica.RoleLeader, HasRejoined: true, IsServing: true, IsExclusionConfirmed: test.isExclusionConfirmed}}
		snapshot := Snapshot{Nodes: map[catalog.InstanceID]*admin.Status{{ReplicaID: getDataID(0)}: leader, {ReplicaID: getDataID(1)}: test.peer}}
		document := catalog.NewDocument(config)
		err := PlanHostReplacement(document, snapshot, HostReplacement{"127.0.0.3", "127.0.0.4", true}, time.Now())
		if epoch := document.GetReplica(getDataID(2)).Instance.AcceptedEpoch; err != nil || (epoch != 0) != test.needsConsent {
			t.Errorf("%s: AcceptedEpoch is %d with error %v, expected a consent: %t", name, epoch, err, test.needsConsent)
		}
	}
}
