//go:build !previousformat

package format

// CurrentVersion is the highest version that the processes of this build read, write and activate.
const CurrentVersion = Version6
