package rpc

import (
	"slices"
	"sync"
)

// maxOwnedBufferBytes is the largest frame or batch for which an idle socket keeps a buffer.
// Larger buffers are shared, so that their memory does not grow with the number of peers.
const maxOwnedBufferBytes = 64 << 10

// maxPooledBytes bounds the idle buffers. Output that grows by append is released without
// having been acquired, so an unbounded pool would grow with each such batch.
const maxPooledBytes = 8 << 20

// bufferPool holds the latest released buffers, oldest first.
type bufferPool struct {
	mutex                 sync.Mutex
	buffers               [][]byte
	byteCount, limitBytes int
}

var largeBuffers = bufferPool{limitBytes: maxPooledBytes}

// LimitIdleBuffers bounds the idle buffers of all the process's sockets to limitBytes, if that is below the default. Call it before the first socket.
func LimitIdleBuffers(limitBytes int) {
	largeBuffers.mutex.Lock()
	defer largeBuffers.mutex.Unlock()
	largeBuffers.limitBytes = min(limitBytes, maxPooledBytes)
}

// takeBuffer returns the latest buffer with a capacity from minBytes to maxBytes, or nil.
func (p *bufferPool) takeBuffer(minBytes, maxBytes int) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, buffer := range slices.Backward(p.buffers) {
		if minBytes <= cap(buffer) && cap(buffer) <= maxBytes {
			p.buffers, p.byteCount = slices.Delete(p.buffers, index, index+1), p.byteCount-cap(buffer)
			return buffer
		}
	}
	return nil
}

func (p *bufferPool) addBuffer(buffer []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.buffers, p.byteCount = append(p.buffers, buffer), p.byteCount+cap(buffer)
	for p.byteCount > p.limitBytes {
		p.byteCount -= cap(p.buffers[0])
		p.buffers = slices.Delete(p.buffers, 0, 1)
	}
}

// acquireLargeBuffer returns an empty buffer with a capacity from minBytes to maxBytes.
func acquireLargeBuffer(minBytes, maxBytes int) []byte {
	if pooled := largeBuffers.takeBuffer(minBytes, maxBytes); pooled != nil {
		return pooled[:0]
	}
	return make([]byte, 0, min(minBytes+minBytes/8, maxBytes))
}

// releaseIfLarge pools a buffer past maxOwnedBufferBytes and returns nil. It returns any other buffer.
func releaseIfLarge(buffer []byte) []byte {
	if cap(buffer) <= maxOwnedBufferBytes {
		return buffer
	}
	largeBuffers.addBuffer(buffer)
	return nil
}
