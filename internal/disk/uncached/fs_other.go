//go:build !linux

package uncached

import "github.com/cockroachdb/pebble/v2/vfs"

// SetDirect returns false, because only Linux has direct I/O.
func SetDirect(vfs.File, bool) (isSet bool) { return false }
