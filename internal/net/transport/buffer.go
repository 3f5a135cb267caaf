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

// reserveCapacity ensures that appending byteCount bytes to b.data needs no allocation.
func (b *buffer) reserveCapacity(byteCount int) {
	if cap(b.data)-len(b.data) < byteCount {
		b.growCapacity(byteCount)
	}
}

func (b *buffer) growCapacity(byteCount int) {
	// The extra half amortizes the copy when a nearly full queue is consumed and refilled.
	class := max(bits.Len(uint(len(b.data)*3/2+byteCount-1)), minBufferClass)
	storage, found := bufferPools[class].Get().(*[]byte)
	if !found {
		storage = new(make([]byte, 0, 1<<class))
	}
	data := append(*storage, b.data...)
	b.releaseStorage()
	b.data, b.storage = data, storage
}

func (b *buffer) appendBytes(data []byte) {
	b.reserveCapacity(len(data))
	b.data = append(b.data, data...)
}

// discardPrefix removes the first byteCount bytes.
func (b *buffer) discardPrefix(byteCount int) {
	if b.data = b.data[byteCount:]; len(b.data) == 0 {
		b.releaseStorage()
	}
}

// releaseStorage empties the buffer. Slices of its content become invalid.
func (b *buffer) releaseStorage() {
	if b.storage != nil {
		bufferPools[bits.Len(uint(cap(*b.storage)-1))].Put(b.storage)
	}
	*b = buffer{}
}
