package catalog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/tokens"
	"github.com/puckett-rail/puckett/kv"
)

// completeClusterFile has every key that a cluster file can have.
const completeClusterFile = `format_version: 1
cluster_id: 00000000000000ab
shard_count: 1
restore_point: 2026-01-02T03:04:05.000000006Z
restored_from: [{cluster_id: 00000000000000aa, timestamp: 18446744073709551615}]
data_directory: /disk
credentials_directory: keys
tuning: {erasure_time: 24h}
resize: {added_hosts: [d]}
histories: {0: 7}
hosts:
  - {address: a, zone: 0, listen_address: 10.0.0.1, nodes: [{id: "0.0", http_port: 7400, binary_port: 7401}]}
  - {address: b, zone: 1, nodes: [{id: "0.1", http_port: 7500, binary_port: 7300, generation: 2, data_directory: data/0.1}]}
  - {address: c, zone: 2, nodes: [{id: "0.2", http_port: 7400, binary_port: 7401}]}
  - {address: d, zone: 0, nodes: [], incoming: [{id: "0.0", http_port: 7400, binary_port: 7401, generation: 1, data_directory: disk2}]}
`

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func expectError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v, expected one with %q", err, expectedText)
	}
}

func newConfig(tb testing.TB, shardCount, hostCount int) *clusterfile.Config {
	layout := clusterfile.Layout{ShardCount: shardCount}
	for index := range hostCount {
		layout.Hosts = append(layout.Hosts, fmt.Sprintf("127.0.0.%d", index+1))
	}
	return requireValue(clusterfile.New(tb.TempDir(), layout))
}

func newManagedDocument(tb testing.TB, shardCount, hostCount int) *Document {
	document := NewDocument(newConfig(tb, shardCount, hostCount))
	if err := errors.Join(document.AssignCatalog(1, func(*Host) bool { return true }), document.Validate()); err != nil {
		tb.Fatal(err)
	}
	return document
}

func TestClusterFilesSurviveARoundTrip(t *testing.T) {
	paths := requireValue(filepath.Glob("../../node/testdata/*/cluster.yaml"))
	if len(paths) < 5 {
		t.Fatalf("the fixtures are %v, expected at least 5", paths)
	}
	completePath := filepath.Join(t.TempDir(), clusterfile.FileName)
	if err := os.WriteFile(completePath, []byte(completeClusterFile), 0o600); err != nil {
		t.Fatal(err)
	}
	configs := []*clusterfile.Config{newConfig(t, 48, 12)}
	for _, path := range append(paths, completePath) {
		configs = append(configs, requireValue(clusterfile.Load(path)))
	}
	for _, original := range configs {
		document := requireValue(Decode(requireValue(NewDocument(original).Encode())))
		var contents [2]string
		for index, config := range []*clusterfile.Config{original, requireValue(document.BuildUnmanagedConfig(original, original.GetResize()))} {
			contents[index] = string(requireValue(config.Encode()))
		}
		if contents[0] != contents[1] {
			t.Errorf("%s becomes\n%s\nexpected\n%s", original.Path, contents[1], contents[0])
		}
	}
}

func TestClusterFileHidesTheDestinationOfARetirement(t *testing.T) {
	document, id := newManagedDocument(t, 2, 6), ReplicaID{DataGroup, 0}
	destination := document.AllocateInstance(id, document.FindHost(document.Data.Replicas[3].Instance.HostID))
	for phase, expectedCount := range map[Phase]int{PhasePlanned: 1, PhaseMoving: 1, PhaseCancelling: 1, PhaseRetiring: 0} {
		document.GetReplica(id).Operation = Operation{Phase: phase, Destination: destination}
		if config := requireValue(document.BuildConfig(DataGroup, &document.Hosts[0], "/")); len(config.Incoming) != expectedCount || config.Nodes[0].Generation != 0 {
			t.Errorf("phase %s gives %+v and the incoming %+v, expected generation 0 and %d incoming", phase, config.Nodes[0], config.Incoming, expectedCount)
		}
	}
}

func TestCatalogHasTheCredentialsOfItsCluster(t *testing.T) {
	data := requireValue(clusterfile.New(t.TempDir(), clusterfile.Layout{ShardCount: 1, ForceTLS: true}))
	document := NewDocument(data)
	if err := errors.Join(data.CreateCredentials(), document.AssignCatalog(1, func(*Host) bool { return true })); err != nil {
		t.Fatal(err)
	}
	config := requireValue(document.BuildConfig(CatalogGroup, &document.Hosts[0], data.GetDirectory()))
	if err := errors.Join(os.MkdirAll(config.GetDirectory(), 0o700), config.Save()); err != nil {
		t.Fatal(err)
	}
	if _, err := requireValue(clusterfile.Load(config.Path)).LoadNodeCredentials(nil); err != nil {
		t.Error(err)
	}
}

func TestInvalidChangesAreRefused(t *testing.T) {
	retiringID := ReplicaID{DataGroup, 0}
	previous := newManagedDocument(t, 2, 6)
	otherHost := previous.Data.Replicas[3].Instance.HostID
	previous.GetReplica(retiringID).Operation = Operation{Phase: PhaseRetiring, Destination: previous.AllocateInstance(retiringID, previous.FindHost(otherHost))}
	previous.Data.Replicas[4].NextGeneration = 5
	previous.Tokens = []tokens.Entry{{Name: "leaked", Role: "read", IsRevoked: true}}
	for expectedText, change := range map[string]func(*Document){
		"retirement below generation 1 was dropped": func(d *Document) { d.Data.Replicas[0].Operation = Operation{} },
		"assigned to another directory":             func(d *Document) { d.Data.Replicas[4].Instance.Generation = 3 },
		"next_generation 4, expected at least":      func(d *Document) { d.Data.Replicas[4].NextGeneration = 4 },
		"not below next_generation":                 func(d *Document) { d.Data.Replicas[1].Instance.Generation = 1 },
		"active operation too":                      func(d *Document) { d.Data.Replicas[1].Operation.Phase = PhaseCopying },
		"unknown phase":                             func(d *Document) { d.Data.Replicas[4].Operation.Phase = "waiting" },
		"unknown host":                              func(d *Document) { d.Hosts = d.Hosts[1:] },
		"removed host":                              func(d *Document) { d.Hosts[0].State = HostRemoved },
		"belongs in zone":                           func(d *Document) { d.Hosts[0].Zone = 1 },
		"same address":                              func(d *Document) { d.Hosts[1].Address = d.Hosts[0].Address },
		"requires credentials_directory":            func(d *Document) { d.Hosts[1].Address = "remote.example" },
		"base_port is 7":                            func(d *Document) { d.Hosts[1].BasePort = 7 },
		"must stay listed":                          func(d *Document) { d.Tokens = nil },
		"cannot alter a cluster_id":                 func(d *Document) { d.Catalog.ClusterID++ },
		"copies_per_host is 0":                      func(d *Document) { d.Settings.CopiesPerHost = 0 },
	} {
		next := previous.Clone()
		change(next)
		expectError(t, ValidateChange(previous, next), expectedText)
	}
	if err := ValidateChange(previous, previous.Clone()); err != nil {
		t.Errorf("a change of a clone has changed the original: %v", err)
	}
}

func TestInvitationAdmitsOneHostUntilItExpires(t *testing.T) {
	document, now := newManagedDocument(t, 2, 3), time.Unix(1000, 0)
	host := document.Hosts[0]
	_, err := document.AddInvitation(host, now, now.Add(time.Hour))
	expectError(t, err, "already in the cluster")
	host.Address = "127.0.0.4"
	superseded := requireValue(document.AddInvitation(host, now, now.Add(time.Hour)))
	secret := requireValue(document.AddInvitation(host, now, now.Add(time.Hour)))
	if zone := document.FindInvitedZone(document.Hosts, "127.0.0.5", now); zone != 1 {
		t.Errorf("the next zone is %d, expected 1", zone)
	}
	for index, c := range []struct {
		secret   string
		hostID   HostID
		delay    time.Duration
		expected error
	}{
		{superseded, "new", 0, ErrInvalidInvitation}, {secret, "new", 2 * time.Hour, ErrInvalidInvitation},
		{secret, "new", 0, nil}, {secret, "new", 0, nil}, {secret, "other", 0, ErrInvalidInvitation},
	} {
		if err := document.RedeemInvitation(c.secret, c.hostID, now.Add(c.delay)); !errors.Is(err, c.expected) {
			t.Errorf("call %d has the error %v, expected %v", index, err, c.expected)
		}
	}
	if zone := document.FindInvitedZone(document.Hosts[:3], "127.0.0.5", now); zone != 1 {
		t.Errorf("the next zone is %d before the admitted host answers, expected 1", zone)
	}
	if len(document.Hosts) != 4 || strings.Contains(string(requireValue(document.Encode())), secret) {
		t.Errorf("the document is %+v, expected 4 hosts and no secret", document)
	}
}

func TestOnlyAChangedSwitchRequestsARestart(t *testing.T) {
	document := newManagedDocument(t, 1, 1)
	for _, c := range []struct {
		name, value     string
		requestsRestart bool
	}{{"replace_after", "10s", false}, {"erasure_time", "", false}, {"erasure_time", "1h", true}, {"erasure_time", "1h", false}, {"erasure_time", "", true}} {
		document.RestartRevision = 0
		if err := document.SetValue(c.name, c.value); err != nil || (document.RestartRevision > document.Version.Revision) != c.requestsRestart {
			t.Errorf("%+v gives the restart revision %d and the error %v", c, document.RestartRevision, err)
		}
	}
	expectError(t, document.SetValue("replace_after", "10"), "expected a duration")
	expectError(t, document.SetValue("replace_after", "1ms"), "at least 1s")
}

func TestLargestClusterFitsInOneRow(t *testing.T) {
	document := newManagedDocument(t, keyspace.SlotCount, 192)
	document.AddPreviousVoters(document.Hosts[1:])
	if size := len(requireValue(compressDocument(document))); size > kv.MaxValueBytes {
		t.Errorf("the row has %d bytes, expected at most %d", size, kv.MaxValueBytes)
	}
}

func FuzzDecode(f *testing.F) {
	content := string(requireValue(newManagedDocument(f, 1, 3).Encode()))
	for _, seed := range []string{content, "null", `{"schema_version":1}`, strings.Replace(content, `"hosts":[`, `"hosts":[{},`, 1)} {
		f.Add([]byte(seed))
		f.Add([]byte(seed + `{"previous_voters":[[{}]]}`))
		f.Add([]byte(seed + content))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		if document, err := DecodeFile(content); err == nil {
			encoded := requireValue(document.Encode())
			if again := requireValue(requireValue(DecodeFile(requireValue(document.EncodeFile()))).Encode()); !reflect.DeepEqual(again, encoded) {
				t.Errorf("%s becomes %s", encoded, again)
			}
		}
	})
}
