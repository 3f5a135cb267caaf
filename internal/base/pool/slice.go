package pool

// The garbage collector follows the pointers in a slice's whole array, including the elements that reslicing has
// removed. These functions zero what they remove from a long-lived slice.

// ResetSlice returns elements with length 0 and the same capacity.
func ResetSlice[T any](elements []T) []T {
	clear(elements)
	return elements[:0]
}

// TakeLast removes and returns the last element of a slice that is not empty.
func TakeLast[T any](elements *[]T) (last T) {
	index := len(*elements) - 1
	last, (*elements)[index] = (*elements)[index], last
	*elements = (*elements)[:index]
	return last
}

// TakeFirst removes and returns the first element of a slice that is not empty.
func TakeFirst[T any](elements *[]T) (first T) {
	first, (*elements)[0] = (*elements)[0], first
	*elements = (*elements)[1:]
	return first
}
