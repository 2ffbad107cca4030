package multiplex

import (
	"bytes"
	"errors"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/verify/testsize"
)

type handlerFunc func()

func (f handlerFunc) ServeStream() { f() }

func bindHandler(serve func(Stream)) func(Stream) Handler {
	return func(s Stream) Handler { return handlerFunc(func() { serve(s) }) }
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newSocketPair(t *testing.T) (accepted net.Conn, peer *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer listener.Close()
	peer, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	requireNoError(t, err)
	requireNoError(t, peer.SetDeadline(time.Now().Add(time.Minute)))
	accepted, err = listener.Accept()
	requireNoError(t, err)
	t.Cleanup(func() { _ = peer.Close() })
	return accepted, peer
}

// startLoop returns a running loop. Its cleanup waits until the handlers have closed their streams.
func startLoop(t *testing.T) *Loop { return startSharingLoop(t, new(WaitingStreams)) }

func startSharingLoop(t *testing.T, waitingStreams *WaitingStreams) *Loop {
	l, err := NewLoop()
	requireNoError(t, err)
	l.ShareWaitingStreams(waitingStreams)
	var running sync.WaitGroup
	running.Go(func() { l.Run(func() bool { return false }) })
	t.Cleanup(func() {
		l.Stop()
		running.Wait()
	})
	return l
}

// opaqueConn hides a socket from the poller.
type opaqueConn struct{ net.Conn }

// runOnEachSocket runs test with a polled socket and with a blocking one.
func runOnEachSocket(t *testing.T, test func(t *testing.T, attach func(serve func(Stream)) *net.TCPConn)) {
	for _, name := range []string{"polled", "blocking"} {
		t.Run(name, func(t *testing.T) {
			l := startLoop(t)
			test(t, func(serve func(Stream)) *net.TCPConn {
				conn, peer := newSocketPair(t)
				if name == "blocking" {
					conn = opaqueConn{conn}
				}
				l.Attach(conn, bindHandler(serve))
				return peer
			})
		})
	}
}

// newEcho returns a handler that reads readBytes at a time, whether or not its output is blocked.
func newEcho(readBytes int) func(Stream) {
	buffer := make([]byte, readBytes)
	var err error
	return func(s Stream) {
		if err == nil {
			var size int
			size, err = s.Read(buffer)
			_ = s.Write(buffer[:size])
		}
		if err != nil && s.GetUnsentBytes() == 0 {
			s.Close()
		}
	}
}

func TestNoInputOrOutputIsLost(t *testing.T) {
	testsize.SkipIfShort(t)
	runOnEachSocket(t, func(t *testing.T, attach func(func(Stream)) *net.TCPConn) {
		// The last size exceeds the socket buffers.
		for _, writeBytes := range append(slices.Repeat([]int{3}, 50), 200_001) {
			peer := attach(newEcho(writeBytes + 1))
			var expected []byte
			for index := range 100 {
				data := bytes.Repeat([]byte{byte(index)}, writeBytes)
				_, err := peer.Write(data)
				requireNoError(t, err)
				expected = append(expected, data...)
			}
			requireNoError(t, peer.CloseWrite())
			if received, err := io.ReadAll(peer); err != nil || !bytes.Equal(received, expected) {
				t.Fatalf("received %d bytes and error %v, expected the %d written bytes in order", len(received), err, len(expected))
			}
		}
	})
}

func TestClosingTheConnFailsRead(t *testing.T) {
	runOnEachSocket(t, func(t *testing.T, attach func(func(Stream)) *net.TCPConn) {
		readErr := make(chan error, 1)
		attach(func(s Stream) {
			if _, err := s.Read(make([]byte, 1)); err != nil {
				readErr <- err
				s.Close()
			}
			go s.GetConn().Close()
		})
		if err := <-readErr; !errors.Is(err, net.ErrClosed) {
			t.Errorf("error = %v, expected net.ErrClosed", err)
		}
	})
}

func TestEarliestTimerWakesHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _ := net.Pipe()
		start := time.Now()
		Serve(conn, bindHandler(func(s Stream) {
			for _, delay := range []time.Duration{time.Hour, time.Second, time.Minute} {
				s.WakeAfter(delay)
			}
			if time.Since(start) > 0 {
				s.Close()
			}
		}))
		if elapsed := time.Since(start); elapsed != time.Second {
			t.Errorf("the handler ran after %v, expected 1s", elapsed)
		}
	})
}

// runQueues gives streamCount streams turnCount bytes each. A turn reads one, takes a whole round, and calls observe.
func runQueues(t *testing.T, streamCount, turnCount int, observe func(queueDelay time.Duration)) {
	runLoopQueues(t, startLoop(t), streamCount, turnCount, observe)
}

func runLoopQueues(t *testing.T, l *Loop, streamCount, turnCount int, observe func(queueDelay time.Duration)) {
	var finished sync.WaitGroup
	for range streamCount {
		conn, peer := newSocketPair(t)
		_, err := peer.Write(make([]byte, turnCount))
		requireNoError(t, errors.Join(err, peer.CloseWrite()))
		finished.Add(1)
		l.Attach(conn, bindHandler(func(s Stream) {
			observe(s.GetQueueDelay())
			for start := time.Now(); time.Since(start) < roundDuration; { //nolint:revive // Sleeping would give up the processor.
			}
			if _, err := s.Read(make([]byte, 1)); err != nil {
				s.Close()
				finished.Done()
			}
		}))
	}
	finished.Wait()
}

func TestQueueDelayCountsTheSocketBufferButNotABulkPipeline(t *testing.T) {
	testsize.SkipIfShort(t)
	for streamCount, expectsQueue := range map[int]bool{maxBulkStreamCount: false, 4: true} {
		var maxDelay time.Duration
		runQueues(t, streamCount, 120, func(delay time.Duration) { maxDelay = max(maxDelay, delay) })
		if hasQueue := maxDelay > flow.MaxQueueDelay; hasQueue != expectsQueue {
			t.Errorf("%d streams: longest delay = %v, expected that it exceeds %v: %v", streamCount, maxDelay, flow.MaxQueueDelay, expectsQueue)
		}
	}
}

func TestQueueDelayCountsThePipelinesOfAllLoops(t *testing.T) {
	testsize.SkipIfShort(t)
	for loopCount, expectsQueue := range map[int]bool{maxBulkStreamCount: false, 4: true} {
		var waitingStreams WaitingStreams
		var hasQueue atomic.Bool
		var loops sync.WaitGroup
		for range loopCount {
			loops.Go(func() {
				runLoopQueues(t, startSharingLoop(t, &waitingStreams), 1, 500, func(delay time.Duration) { hasQueue.CompareAndSwap(false, delay > flow.MaxQueueDelay) })
			})
		}
		loops.Wait()
		if hasQueue.Load() != expectsQueue {
			t.Errorf("%d loops with one stream each: a delay exceeded %v: %v, expected %v", loopCount, flow.MaxQueueDelay, hasQueue.Load(), expectsQueue)
		}
	}
}

// Each turn reads a full buffer that was written one turn earlier, so no input gets old.
func TestQueueDelayIsNotTheTimeSinceASocketWasEmpty(t *testing.T) {
	testsize.SkipIfShort(t)
	const streamCount, turnCount, readBytes = 4, 100, 64
	loop := startLoop(t)
	var streams sync.WaitGroup
	for range streamCount {
		accepted, peer := newSocketPair(t)
		_, err := peer.Write(make([]byte, 2*readBytes))
		requireNoError(t, err)
		var readTimes []time.Duration
		streams.Add(1)
		loop.Attach(accepted, bindHandler(func(s Stream) {
			delay := s.GetQueueDelay()
			if size, _ := s.Read(make([]byte, readBytes)); size == 0 {
				return
			}
			_, _ = peer.Write(make([]byte, readBytes))
			time.Sleep(100 * time.Microsecond)
			if readTimes = append(readTimes, loop.clock.elapsed); len(readTimes) == turnCount/2 {
				if limit := loop.clock.elapsed - readTimes[turnCount/2-10]; delay > limit {
					t.Errorf("delay = %v, expected at most the %v of the last 10 turns", delay, limit)
				}
			} else if len(readTimes) == turnCount {
				s.Close()
				streams.Done()
			}
		}))
	}
	streams.Wait()
}

// On one processor, a goroutine that waits for a socket must not wait for the runtime's 10 ms fallback.
func TestSaturatedLoopDoesNotStarveOtherSockets(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	control, sender := newSocketPair(t)
	defer control.Close()
	var readCount atomic.Int64
	go func() {
		for err := error(nil); err == nil; readCount.Add(1) {
			_, err = control.Read(make([]byte, 1000))
		}
	}()
	const roundCount = 200
	runQueues(t, 1, roundCount, func(time.Duration) { _, _ = sender.Write([]byte{0}) })
	if readCount.Load() < roundCount/2 {
		t.Errorf("the other socket was read %d times in %d rounds, expected about once per round", readCount.Load(), roundCount)
	}
}
