package scenarios

import (
	"reflect"
	"testing"
	"unsafe"
)

// measureRetainedBytes returns the size of all objects that root references, with spare capacity and
// free lists. It does not follow interfaces or functions, through which an engine references the store
// and the simulator. The statistics of the Go heap would include those, and the history.
func measureRetainedBytes[T any](root *T) int {
	meter := memoryMeter{isVisited: map[unsafe.Pointer]bool{}}
	meter.addReferences(reflect.ValueOf(root))
	return meter.byteCount
}

type memoryMeter struct {
	isVisited map[unsafe.Pointer]bool
	byteCount int
}

// addObject counts the object that reference points to, and reports whether it was not counted before.
func (m *memoryMeter) addObject(reference reflect.Value, byteCount int) bool {
	if byteCount == 0 || reference.UnsafePointer() == nil || m.isVisited[reference.UnsafePointer()] {
		return false
	}
	m.isVisited[reference.UnsafePointer()] = true
	m.byteCount += byteCount
	return true
}

// addReferences counts the objects that value references, but not value itself.
func (m *memoryMeter) addReferences(value reflect.Value) {
	switch valueType := value.Type(); value.Kind() {
	case reflect.String:
		m.addObject(value, value.Len())
	case reflect.Pointer:
		if m.addObject(value, int(valueType.Elem().Size())) {
			m.addReferences(value.Elem())
		}
	case reflect.Slice:
		if m.addObject(value, value.Cap()*int(valueType.Elem().Size())) {
			m.addElementReferences(value)
		}
	case reflect.Array:
		m.addElementReferences(value)
	case reflect.Map:
		if m.addObject(value, value.Len()*int(valueType.Key().Size()+valueType.Elem().Size())) {
			for key, element := range value.Seq2() {
				m.addReferences(key)
				m.addReferences(element)
			}
		}
	case reflect.Struct:
		for _, field := range value.Fields() {
			m.addReferences(field)
		}
	}
}

func (m *memoryMeter) addElementReferences(sequence reflect.Value) {
	for index := range sequence.Len() {
		m.addReferences(sequence.Index(index))
	}
}

func TestRetainedBytesCountEachObjectOnce(t *testing.T) {
	type listNode struct {
		next    *listNode
		buffers map[uint64][]byte
	}
	buffer := make([]byte, 1, 1000)
	root := &listNode{buffers: map[uint64][]byte{1: buffer, 2: buffer}}
	root.next = &listNode{next: root}
	expected := 2*int(unsafe.Sizeof(*root)) + 2*(8+int(unsafe.Sizeof(buffer))) + cap(buffer)
	if actual := measureRetainedBytes(root); actual != expected {
		t.Errorf("measured %d bytes, expected %d", actual, expected)
	}
}
