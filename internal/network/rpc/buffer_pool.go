package rpc

import "sync"

// maxOwnedBufferBytes is the largest frame or batch for which an idle socket keeps a buffer.
// Larger buffers are shared, so that their memory does not grow with the number of peers.
const maxOwnedBufferBytes = 64 << 10

// largeBuffers holds *[]byte.
var largeBuffers sync.Pool

// acquireLargeBuffer returns an empty buffer with a capacity of at least minBytes.
func acquireLargeBuffer(minBytes int) []byte {
	if pooled, _ := largeBuffers.Get().(*[]byte); pooled != nil && cap(*pooled) >= minBytes {
		return (*pooled)[:0]
	}
	return make([]byte, 0, minBytes+minBytes/4)
}

// releaseIfLarge pools a buffer past maxOwnedBufferBytes and returns nil. It returns any other buffer.
func releaseIfLarge(buffer []byte) []byte {
	if cap(buffer) <= maxOwnedBufferBytes {
		return buffer
	}
	largeBuffers.Put(new(buffer))
	return nil
}
