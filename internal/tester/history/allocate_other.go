//go:build !linux

package history

// Allocate returns length zeroed elements.
func Allocate[T any](length int) []T { return make([]T, length) }
