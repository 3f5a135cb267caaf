package format

import (
	"github.com/puckett-rail/puckett/kv"
)

// Version numbers the set of stored encodings, and of messages between nodes, that a cluster may use. Three of them matter:
//
//   - A build reads every version up to CurrentVersion, and can limit itself to writing any from MinPeerVersion on.
//   - A node's active version is durable on that node. It rises only when an operator finalizes an upgrade, on this node
//     or a peer. Until then the previous build can return.
//   - A shard's version is part of its replicated state. Its leader raises it once it is active on all three replicas.
type Version uint8

// The versions.
const (
	// Version1 has rows, prepare records and decision records.
	Version1 Version = iota + 1
	// Version2 adds the version record itself, cuts, escrow blocks, feeds, holds, operations that set or keep bounds, the
	// fingerprints of outcomes, and the exclusion and progress in a replica's state record.
	Version2
	// Version3 adds the records and fields that docs/storage-format.md marks with format 3.
	Version3
	// Version4 adds the records and fields that docs/storage-format.md marks with format 4.
	Version4
	// Version5 adds the records and fields that docs/storage-format.md marks with format 5.
	Version5
	// Version6 adds the records and fields that docs/storage-format.md marks with format 6.
	Version6
	// Version7 adds the records and fields that docs/storage-format.md marks with format 7.
	Version7
)

// CurrentVersion is the highest version that the processes of this build read, write and activate.
const CurrentVersion = Version7

// PreviousVersion is the CurrentVersion of the previous release, whose clusters have it or MinPeerVersion active.
const PreviousVersion = Version6

// MinPeerVersion is active on every node of this build. A leader raises its shard to it before it handles a request.
// The first release of a version keeps the previous one here, so that nodes can be upgraded one at a time.
const MinPeerVersion = Version5

// Feature is a part of the format that not every version has. Its value is the first version with it.
// A writer of one that is above MinPeerVersion must ask its shard's version first.
type Feature Version

// The features.
const (
	FeatureBase = Feature(Version1)

	FeatureCuts             = Feature(Version2)
	FeatureFeeds            = Feature(Version2)
	FeatureIntents          = Feature(Version2)
	FeatureOutcomeRetention = Feature(Version2)
	FeatureStagedValues     = Feature(Version2)

	FeatureCommitRecords   = Feature(Version3)
	FeatureFeedErasure     = Feature(Version3)
	FeatureRetentionCutoff = Feature(Version3)

	FeatureRecoveryEpochs = Feature(Version4)

	FeatureHoldClock = Feature(Version5)
	FeatureGroups    = Feature(Version5)

	FeatureMigrations = Feature(Version6)

	// FeatureBackupDetails lets a manifest's one checksum cover whether the backup is continuous, and which partitions of an expired feed are intact.
	FeatureBackupDetails = Feature(Version7)
	// FeatureWitnessedProgress keeps the progress of a peer's former incarnation through a restart.
	FeatureWitnessedProgress = Feature(Version7)
	// FeatureDisposableFeeds lets a leader delete the feed of a single backup. Otherwise only some shards would.
	FeatureDisposableFeeds = Feature(Version7)
	// FeatureMigrationTime keeps the age of a migration through a change of leader.
	FeatureMigrationTime = Feature(Version7)
	// FeatureForcedRecovery lets the catalog's document record a recovery without lost hosts, and put its three replicas on one host of several.
	FeatureForcedRecovery = Feature(Version7)
	// FeatureProvisionalZone lets the catalog's document mark a spare that a cancelled removal returns.
	FeatureProvisionalZone = Feature(Version7)
	// FeatureSourceSizedAnswers lets the target of a migration rely on its source to enlarge the answers from its outbox.
	FeatureSourceSizedAnswers = Feature(Version7)
	// FeatureOutcomeRanges lets the intermediate value of one prepared addition cross the condition of another. The previous
	// release would restore such a pair with a negative headroom.
	FeatureOutcomeRanges = Feature(Version7)
)

// GetOperationFeature returns the feature that operations of kind need.
func GetOperationFeature(kind kv.OperationKind) Feature {
	return Feature(kind.GetDescriptor().MinFormat)
}

// Supports reports whether the version has feature.
func (v Version) Supports(feature Feature) bool { return v >= Version(feature) }
