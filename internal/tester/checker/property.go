package checker

import "fmt"

// Property is one checked consequence of a promise.
type Property int

// The properties, in the order of their promises.
const (
	PropertySerializability Property = iota
	PropertyRealTimeOrder
	PropertyCrossCheck
	PropertyListAppend
	PropertyScans
	PropertyWatches
	PropertyReplicaAgreement
	PropertyBackups
	PropertyFeeds
	// PropertyNodeSurvival is decided by the runner, which watches the processes.
	PropertyNodeSurvival
	PropertyAtomicity
	PropertyCounterBounds
	PropertySelections
	PropertyConservation
	PropertyHolds
	PropertyMajorities
	PropertyRefusals
	PropertyFinalOutcomes
	PropertyResolution
	PropertyLockRelease
	PropertyAtMostOnce
	PropertyTrueRejections
	PropertyIsolation
	propertyCount
)

var propertyDefinitions = [propertyCount]struct {
	name        string
	promise     int
	description string
}{
	PropertySerializability:  {"serializability", 1, "Every read, bound and guard matches one serial order"},
	PropertyRealTimeOrder:    {"real_time_order", 1, "That order agrees with real time"},
	PropertyCrossCheck:       {"cross_check", 1, "Porcupine finds such an order without the store's timestamps"},
	PropertyListAppend:       {"list_append", 1, "List appends and reads have no dependency cycle"},
	PropertyScans:            {"scans", 1, "A scan returns only committed rows, and all acknowledged ones"},
	PropertyWatches:          {"watches", 1, "A watch shows committed rows in order, up to the final ones"},
	PropertyReplicaAgreement: {"replica_agreement", 1, "The replicas of each shard end with the same rows"},
	PropertyFeeds:            {"feeds", 1, "A feed has each commit once between its checkpoints, whole and in order"},
	PropertyBackups:          {"backups", 1, "A backup or snapshot is a prefix of the serial order"},
	PropertyNodeSurvival:     {"node_survival", 1, "No node exits without a fault"},
	PropertyAtomicity:        {"atomicity", 2, "The final state holds each commit whole, and nothing else"},
	PropertyCounterBounds:    {"counter_bounds", 2, "No commit takes a counter outside its bounds"},
	PropertySelections:       {"selections", 2, "No bit is claimed twice, and each choice follows its request"},
	PropertyConservation:     {"conservation", 2, "Seats and money are neither created nor lost"},
	PropertyHolds:            {"holds", 2, "Exactly one of confirmation, release and expiry ends each hold"},
	PropertyMajorities:       {"majorities", 3, "No transaction commits without a majority of each of its shards"},
	PropertyRefusals:         {"refusals", 3, "A refused request has no effect"},
	PropertyFinalOutcomes:    {"final_outcomes", 3, "A final outcome never changes"},
	PropertyResolution:       {"resolution", 3, "An unknown outcome resolves within 10 s of healing"},
	PropertyLockRelease:      {"lock_release", 3, "No lock or reservation remains once the cluster is idle"},
	PropertyAtMostOnce:       {"at_most_once", 4, "Each transaction ID takes effect at most once"},
	PropertyTrueRejections:   {"true_rejections", 5, "The guard that a rejection names really failed"},
	PropertyIsolation:        {"shard_isolation", 6, "An outage stops no other shard or row for more than 10 s"},
}

// String returns the name of the property in reports.
func (p Property) String() string { return propertyDefinitions[p].name }

// MarshalText returns the name of the property.
func (p Property) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText parses the name of a property.
func (p *Property) UnmarshalText(name []byte) error {
	for property := range propertyCount {
		if property.String() == string(name) {
			*p = property
			return nil
		}
	}
	return fmt.Errorf("unknown property %q", name)
}
