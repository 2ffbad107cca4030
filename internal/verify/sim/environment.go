package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"example.com/lodestar/internal/network/rpc/rpctest"
	"example.com/lodestar/internal/verify/checker"
)

// environment is what all parts of one seed share: its settings, time, randomness and result.
type environment struct {
	config
	world  *rpctest.World
	random *rand.Rand
	result *Result
	// trace, unless it is nil, receives a line for each event.
	trace io.Writer
	// faultsEndAt ends the phase with load and faults.
	faultsEndAt time.Duration
	// capsOriginLatency is false until the fleet has recovered beside the origin's slowest replies.
	capsOriginLatency bool
	// releases free the memory and goroutines of the processes, after the run.
	releases []func()
}

func (e *environment) addViolation(description string, details ...string) {
	e.writeTrace("VIOLATION %s", description)
	if len(e.result.Violations) < maxViolationCount {
		e.result.Violations = append(e.result.Violations, checker.Violation{Description: e.formatTime() + " " + description, Operations: details})
	}
}

func (e *environment) formatTime() string {
	return fmt.Sprintf("%.6fs", e.world.GetElapsed().Seconds())
}

func (e *environment) writeTrace(format string, arguments ...any) {
	if e.trace != nil {
		_, _ = fmt.Fprintln(e.trace, e.formatTime(), fmt.Sprintf(format, arguments...))
	}
}

// addToTraceHash mixes the current time and values into the trace hash.
func (e *environment) addToTraceHash(values ...uint64) {
	hash := e.result.TraceHash ^ uint64(e.world.GetElapsed())
	for _, value := range values {
		hash = (hash ^ value) * 0x9e3779b97f4a7c15
		hash ^= hash >> 32
	}
	e.result.TraceHash = hash
}

// waitUntil runs the world until condition holds, testing it every interval, and
// reports whether it held within timeout.
func (e *environment) waitUntil(timeout, interval time.Duration, condition func() bool) bool {
	for deadline := e.world.GetElapsed() + timeout; !condition(); e.world.Run(interval) {
		if e.world.GetElapsed() >= deadline {
			return false
		}
	}
	return true
}

func (e *environment) isInjectingFaults() bool { return e.world.GetElapsed() < e.faultsEndAt }

// limitToFaultPhase shortens duration so that it ends with the fault phase.
func (e *environment) limitToFaultPhase(duration time.Duration) time.Duration {
	return min(duration, e.faultsEndAt-e.world.GetElapsed())
}

// repeatDuringFaults calls action at random times until the fault phase ends.
func (e *environment) repeatDuringFaults(callsPerSecond float64, action func()) {
	if callsPerSecond == 0 {
		return
	}
	e.world.Schedule(drawInterval(e.random, callsPerSecond), func() {
		if e.isInjectingFaults() {
			action()
			e.repeatDuringFaults(callsPerSecond, action)
		}
	})
}
