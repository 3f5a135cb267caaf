//go:build !nextformat

package format

// VersionOffset is added to the build's highest format and protocol versions. It is 1 with the build tag nextformat,
// which makes a build act as the next release in package tester/upgrade.
const VersionOffset = 0
