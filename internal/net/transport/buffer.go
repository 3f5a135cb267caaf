package transport

import (
	"math/bits"
	"sync"
)

// minBufferClass is the base-2 logarithm of the smallest pooled allocation.
const minBufferClass = 10

// bufferPools[class] holds allocations of 1<<class bytes.
var bufferPools [bits.UintSize]sync.Pool

// buffer is a FIFO byte queue that holds pooled memory only while it is not empty, so that an idle
// connection costs none. The zero value is empty.
type buffer struct {
	data    []byte // the content; a part of *storage
	storage *[]byte
}

// reserve makes room to append byteCount bytes to b.data without an allocation.
func (b *buffer) reserve(byteCount int) {
	if cap(b.data)-len(b.data) < byteCount {
		b.grow(byteCount)
	}
}

func (b *buffer) grow(byteCount int) {
	// The extra half amortizes the copy when a nearly full queue is consumed and refilled.
	class := max(bits.Len(uint(len(b.data)*3/2+byteCount-1)), minBufferClass)
	storage, found := bufferPools[class].Get().(*[]byte)
	if !found {
		storage = new(make([]byte, 0, 1<<class))
	}
	data := append(*storage, b.data...)
	b.release()
	b.data, b.storage = data, storage
}

func (b *buffer) append(data []byte) {
	b.reserve(len(data))
	b.data = append(b.data, data...)
}

// consume removes the first byteCount bytes.
func (b *buffer) consume(byteCount int) {
	if b.data = b.data[byteCount:]; len(b.data) == 0 {
		b.release()
	}
}

// release empties the buffer. Slices of its content become invalid.
func (b *buffer) release() {
	if b.storage != nil {
		bufferPools[bits.Len(uint(cap(*b.storage)-1))].Put(b.storage)
	}
	*b = buffer{}
}
