package rpc

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"example.com/lodestar/internal/clock"
)

// stallCheckCount checks span BriefStallDuration. A pause of this process counts as only one.
const stallCheckCount = 5

var errFrameStalled = fmt.Errorf("no part of a frame arrived for %v while other connections waited for its memory", BriefStallDuration)

// ReceiveBudget bounds the buffers of the large frames that a set of links is receiving. A link
// stops reading until its frame fits. A frame above the limit is received alone. A nil budget has no limit.
type ReceiveBudget struct {
	limitBytes  int
	freeBytes   *semaphore.Weighted
	waiterCount atomic.Int32
}

// NewReceiveBudget returns an unused budget.
func NewReceiveBudget(limitBytes int) *ReceiveBudget {
	return &ReceiveBudget{limitBytes: limitBytes, freeBytes: semaphore.NewWeighted(int64(limitBytes))}
}

// reserveBytes serves its callers in order.
func (b *ReceiveBudget) reserveBytes(ctx context.Context, byteCount int) (release func(), err error) {
	if b == nil {
		return func() {}, nil
	}
	weight := int64(min(byteCount, b.limitBytes))
	if !b.freeBytes.TryAcquire(weight) {
		b.waiterCount.Add(1)
		defer b.waiterCount.Add(-1)
		if err := b.freeBytes.Acquire(ctx, weight); err != nil {
			return nil, err
		}
	}
	return func() { b.freeBytes.Release(weight) }, nil
}

// readFull fills a reserved buffer. It calls closeStream if a silent peer keeps others waiting.
func (b *ReceiveBudget) readFull(stream io.Reader, buffer []byte, closeStream func(error)) error {
	var filledBytes atomic.Int64
	if b != nil {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		go b.watchProgress(ctx, &filledBytes, closeStream)
	}
	for len(buffer) > 0 {
		readBytes, err := stream.Read(buffer)
		if buffer = buffer[readBytes:]; err != nil && len(buffer) > 0 {
			return err
		}
		filledBytes.Add(int64(readBytes))
	}
	return nil
}

func (b *ReceiveBudget) watchProgress(ctx context.Context, filledBytes *atomic.Int64, closeStream func(error)) {
	var previousBytes int64
	stalledCount := 0
	for range clock.Ticks(ctx, BriefStallDuration/stallCheckCount) {
		if currentBytes := filledBytes.Load(); currentBytes != previousBytes {
			previousBytes, stalledCount = currentBytes, 0
		} else if stalledCount++; stalledCount >= stallCheckCount && b.waiterCount.Load() > 0 {
			closeStream(errFrameStalled)
			return
		}
	}
}
