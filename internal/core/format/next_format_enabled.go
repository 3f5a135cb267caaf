//go:build nextformat

package format

// VersionOffset is added to the build's highest format and protocol versions.
const VersionOffset = 1

// FeatureBatchCount adds a record to every batch, so the previous build cannot apply any batch that has the feature.
const FeatureBatchCount = Feature(CurrentVersion)
