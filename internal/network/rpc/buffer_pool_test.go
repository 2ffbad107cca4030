package rpc

import "testing"

func TestPoolRetainsBoundedBytes(t *testing.T) {
	const bufferBytes, bufferCount, expectedMaxBytes = 1 << 20, 64, 8 << 20
	for range bufferCount {
		releaseIfLarge(make([]byte, bufferBytes))
	}
	retainedBytes := 0
	for range bufferCount {
		if cap(acquireLargeBuffer(maxOwnedBufferBytes, maxPooledBytes)) == bufferBytes {
			retainedBytes += bufferBytes
		}
	}
	if retainedBytes == 0 || retainedBytes > expectedMaxBytes {
		t.Errorf("retainedBytes = %d, expected 1 to %d", retainedBytes, expectedMaxBytes)
	}
}

func TestPoolRetainsNoMoreThanALowerLimit(t *testing.T) {
	const bufferBytes, limitBytes = 1 << 20, 2 << 20
	LimitIdleBuffers(limitBytes)
	defer LimitIdleBuffers(maxPooledBytes)
	for range 64 {
		releaseIfLarge(make([]byte, bufferBytes))
	}
	retainedBytes := 0
	for buffer := largeBuffers.takeBuffer(0, maxPooledBytes); buffer != nil; buffer = largeBuffers.takeBuffer(0, maxPooledBytes) {
		retainedBytes += cap(buffer)
	}
	if retainedBytes == 0 || retainedBytes > limitBytes {
		t.Errorf("retainedBytes = %d, expected 1 to %d", retainedBytes, limitBytes)
	}
}
