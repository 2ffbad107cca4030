package loadgen

import (
	"errors"
	"runtime"
	"time"

	"example.com/lodestar/internal/network/multiplex"
)

const (
	loopBufferBytes = 64 << 10
	// maxLoopCount loops are each about a third busy at 6M reads/s. More would add only wake-ups.
	maxLoopCount = 16
	// A loop polls once per tickInterval while it finishes minPolledExchangeCount exchanges in a pollPeriod.
	// That adds about a tick to their latency, and saves a wake-up for each.
	pollPeriod             = 20 * tickInterval
	minPolledExchangeCount = 100
)

// respLoop is one goroutine that writes and reads the connections of many RESP clients.
type respLoop struct {
	*multiplex.Loop

	// Only the loop's goroutine uses the fields below.
	buffer []byte
	reader replyReader
	// exchangeCount counts the exchanges that have finished since periodStart.
	exchangeCount         int
	periodStart, polledAt time.Time
	isPolling             bool
}

// selectLoop returns each of the generator's loops in turn, and starts it at its first use.
func (g *Generator) selectLoop() (*respLoop, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.respClientCount++; len(g.loops) >= min(runtime.GOMAXPROCS(0), maxLoopCount) {
		return g.loops[(g.respClientCount-1)%len(g.loops)], nil
	}
	l := &respLoop{buffer: make([]byte, loopBufferBytes)}
	var err error
	if l.Loop, err = multiplex.NewPacedLoop(l); errors.Is(err, errors.ErrUnsupported) {
		l.Loop, err = multiplex.NewLoop()
	}
	if err != nil {
		return nil, err
	}
	g.loops = append(g.loops, l)
	g.runningLoops.Go(func() { l.Run(l.finishRound) })
	return l, nil
}

// stopLoops requires that all RESP clients have closed.
func (g *Generator) stopLoops() {
	for _, l := range g.loops {
		l.Stop()
	}
	g.runningLoops.Wait()
}

func (l *respLoop) finishRound() (hasStartedWork bool) {
	if elapsed := time.Since(l.periodStart); elapsed >= pollPeriod {
		l.isPolling = time.Duration(l.exchangeCount)*pollPeriod >= minPolledExchangeCount*elapsed
		l.exchangeCount, l.periodStart = 0, time.Now()
	}
	return false
}

// IsPolling implements multiplex.Pacer.
func (l *respLoop) IsPolling() bool { return l.isPolling }

// SleepUntilPoll implements multiplex.Pacer.
func (l *respLoop) SleepUntilPoll() {
	time.Sleep(tickInterval - time.Since(l.polledAt))
	l.polledAt = time.Now()
}
