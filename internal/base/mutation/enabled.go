//go:build mutation

package mutation

import "os"

var activeName = os.Getenv(Variable)

// IsActive reports whether Variable names this mutation.
func IsActive(name string) bool { return name == activeName }
