package rpc

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"example.com/lodestar/internal/network/routing"
)

// maxReservedReadDuration is how long an incomplete frame keeps its reservation. A link
// that waits for the limit reads no pong, so slow peers would otherwise make it look stalled.
const maxReservedReadDuration = routing.StallMargin / 5

// ReceiveLimit bounds the buffers of the large frames that a set of links is receiving, apart from one frame of
// each slow peer. A link stops reading until its frame fits. A frame above the limit is received alone. A nil ReceiveLimit admits every frame.
type ReceiveLimit struct {
	limitBytes int
	freeBytes  *semaphore.Weighted
}

// NewReceiveLimit returns an unused limit.
func NewReceiveLimit(limitBytes int) *ReceiveLimit {
	return &ReceiveLimit{limitBytes: limitBytes, freeBytes: semaphore.NewWeighted(int64(limitBytes))}
}

// reserveBytes serves its callers in order. Only the first call of release has an effect.
func (b *ReceiveLimit) reserveBytes(ctx context.Context, byteCount int) (release func(), err error) {
	if b == nil {
		return func() {}, nil
	}
	weight := int64(min(byteCount, b.limitBytes))
	if err := b.freeBytes.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	return sync.OnceFunc(func() { b.freeBytes.Release(weight) }), nil
}
