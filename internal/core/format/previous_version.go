//go:build previousformat

package format

// CurrentVersion is lowered by the build tag previousformat, which makes a binary act as the previous release in tests of upgrades.
const CurrentVersion = MinPeerVersion
