// Package rpctest runs state machines on virtual time and a virtual network.
// It uses one goroutine, and a seed determines the whole schedule.
package rpctest

import (
	"math/rand/v2"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// World holds the virtual clock, the event queue and the processes.
type World struct {
	// GetDelay returns the one-way delay of a message. The default is 100 µs
	// within a region and 30 ms between regions. A connection stays ordered.
	GetDelay func(from, to rpc.Address) time.Duration
	// GetSendDelay, if set, is called for each frame and adds to its delay, as a queue at the sender does.
	GetSendDelay func(from rpc.Address, byteCount int) time.Duration
	// IsBlocked, if set, holds back the messages from one address to another
	// for as long as it reports true.
	IsBlocked func(from, to rpc.Address) bool
	// OnDeliver, if set, observes each frame before its handler does. It must
	// not retain frame or message.
	OnDeliver func(from, to rpc.Address, frame []byte, message wire.Message)
	// DialCount counts the connection attempts of all processes.
	DialCount int

	elapsed    time.Duration
	events     eventQueue
	eventCount uint64
	random     *rand.Rand
	processes  map[rpc.Address]*Process
	schedulers []*Scheduler
	// frameBuffer is scratch space, so that a frame costs one allocation.
	frameBuffer []byte
}

// NewWorld returns an empty world.
func NewWorld(seed uint64) *World {
	return &World{
		GetDelay: func(from, to rpc.Address) time.Duration {
			if from.Region == to.Region {
				return 100 * time.Microsecond
			}
			return 30 * time.Millisecond
		},
		random:    rand.New(rand.NewPCG(seed, 0)),
		processes: map[rpc.Address]*Process{},
	}
}

// GetElapsed returns the virtual time since the world was created.
func (w *World) GetElapsed() time.Duration { return w.elapsed }

// Random returns the world's seeded source of randomness.
func (w *World) Random() *rand.Rand { return w.random }

// Schedule runs callback after delay, outside any process.
func (w *World) Schedule(delay time.Duration, callback func()) {
	w.addEvent(delay, event{run: callback})
}

func (w *World) addEvent(delay time.Duration, added event) {
	w.eventCount++
	added.at, added.sequence = w.elapsed+max(delay, 0), w.eventCount
	w.events.push(added)
}

// Run advances virtual time by duration.
func (w *World) Run(duration time.Duration) { w.RunUntil(duration, func() bool { return false }) }

// RunUntil runs events until condition holds or timeout passes, and reports
// whether condition holds.
func (w *World) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := w.elapsed + timeout
	for !condition() {
		for _, scheduler := range w.schedulers {
			scheduler.pollSignals()
		}
		if len(w.events) == 0 || w.events[0].at > deadline {
			w.elapsed = deadline
			return false
		}
		next := w.events.pop()
		w.elapsed = next.at
		if next.process == nil {
			next.run()
		} else {
			next.process.runEvent(next)
		}
	}
	return true
}

func (w *World) isBlocked(from, to rpc.Address) bool {
	return w.IsBlocked != nil && w.IsBlocked(from, to)
}
