//go:build !mutation

package mutation

// IsActive reports whether the named mutation is active, which it never is in this build.
func IsActive(string) bool { return false }
