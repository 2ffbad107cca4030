package rpc

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/routing"
	"example.com/lodestar/internal/verify/knownissue"
)

const (
	testValueBytes = 1 << 20
	// oneFrameLimitBytes has room for one frame of testValueBytes, and not for two.
	oneFrameLimitBytes = testValueBytes * 4 / 3
)

// limitFixture receives on unbuffered streams, so the bytes that a peer has written are in the receiver's memory.
type limitFixture struct {
	*testing.T
	bufferLimit *ReceiveLimit
	// halfReadCount frames have been read up to their middle.
	halfReadCount, deliveredCount, closedCount atomic.Int32
}

// startPeer sends half of a frame, and the rest in partCount parts with delay before each.
func (f *limitFixture) startPeer(valueBytes, partCount int, delay time.Duration) {
	local, remote := net.Pipe()
	loop := NewLoop(func(context.Context, string, string) (net.Conn, error) { return local, nil }, slog.New(slog.DiscardHandler))
	f.Cleanup(loop.Close)
	loop.Do(func() {
		loop.Dial(Address{}, &Link{env: loop, callbacks: LinkCallbacks{ReceiveLimit: f.bufferLimit, OnMessage: func(wire.Message) { f.deliveredCount.Add(1) }}})
	})
	data := wire.AppendFrame([]byte(wire.Preamble), &wire.FetchReply{Value: make([]byte, valueBytes)})
	go func() {
		_, err := remote.Write(data[:len(data)/2])
		f.halfReadCount.Add(1)
		for index, rest := 0, data[len(data)/2:]; index < partCount && err == nil; index++ {
			time.Sleep(delay)
			_, err = remote.Write(rest[index*len(rest)/partCount : (index+1)*len(rest)/partCount])
		}
		if err != nil {
			f.closedCount.Add(1)
		}
	}()
	synctest.Wait()
}

func (f *limitFixture) expectCountsAfter(delay time.Duration, expectedDelivered int32) {
	f.Helper()
	time.Sleep(delay)
	synctest.Wait()
	if delivered, closed := f.deliveredCount.Load(), f.closedCount.Load(); delivered != expectedDelivered || closed != 0 {
		f.Errorf("deliveredCount = %d and closedCount = %d, expected %d and 0", delivered, closed, expectedDelivered)
	}
}

func runWithLimit(t *testing.T, limitBytes int, test func(*limitFixture)) {
	synctest.Test(t, func(t *testing.T) { test(&limitFixture{T: t, bufferLimit: NewReceiveLimit(limitBytes)}) })
}

func TestLargeFramesOfAllLinksShareOneLimit(t *testing.T) {
	const peerCount, expectedFrameCount = 12, 3
	runWithLimit(t, expectedFrameCount*oneFrameLimitBytes, func(f *limitFixture) {
		for range peerCount {
			f.startPeer(testValueBytes, 1, time.Millisecond)
		}
		if count := f.halfReadCount.Load(); count != expectedFrameCount {
			f.Errorf("%d frames are in memory, expected %d", count, expectedFrameCount)
		}
		f.startPeer(100, 1, 0)
		f.expectCountsAfter(0, 1)
		f.expectCountsAfter(time.Second, 1+peerCount)
	})
}

func TestSlowPeersDoNotStallAHealthyLink(t *testing.T) {
	const slowPeerCount = 8
	for _, partDelay := range []time.Duration{100 * time.Millisecond, time.Minute} {
		runWithLimit(t, 3*oneFrameLimitBytes, func(f *limitFixture) {
			for range slowPeerCount {
				f.startPeer(testValueBytes, 10, partDelay)
			}
			f.startPeer(testValueBytes, 1, 0)
			f.expectCountsAfter(routing.StallMargin/2, 1)
			f.expectCountsAfter(time.Hour, 1+slowPeerCount)
		})
	}
}

func TestFramesOfSlowPeersStayWithinTheLimit(t *testing.T) {
	const peerCount, maxFrameCount = 12, 3
	var symptom error
	runWithLimit(t, maxFrameCount*oneFrameLimitBytes, func(f *limitFixture) {
		for range peerCount {
			f.startPeer(testValueBytes, 10, 100*time.Millisecond)
		}
		f.expectCountsAfter(routing.BriefStallDuration, 0)
		if count := f.halfReadCount.Load(); count > maxFrameCount {
			symptom = fmt.Errorf("%d frames are in memory, expected at most %d", count, maxFrameCount)
		}
		f.expectCountsAfter(time.Minute, peerCount)
	})
	knownissue.ExpectFailure(t, symptom)
}

func TestFrameAboveTheLimitIsReceived(t *testing.T) {
	runWithLimit(t, oneFrameLimitBytes, func(f *limitFixture) {
		f.startPeer(4*testValueBytes, 1, 0)
		f.expectCountsAfter(0, 1)
	})
}
