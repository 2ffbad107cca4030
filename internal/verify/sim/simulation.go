// Package sim runs the production cache, log, admission, placement and origin
// code on virtual time, network and disks, injects faults, and checks the
// promises. A seed determines the configuration and the whole schedule.
//
// The roles are observed from outside: through their client interface, their
// messages and their metrics. None has a hook for the simulation.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"example.com/lodestar/internal/network/rpc/rpctest"
	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/history"
)

// maxViolationCount bounds the violations that a Result describes.
const maxViolationCount = 5

// Result is the outcome of one seed.
type Result struct {
	Seed uint64
	// Configuration describes the fleet and the load.
	Configuration string
	// Faults lists the injected faults in order, one line each.
	Faults []string
	// Violations is empty if the seed passed.
	Violations []checker.Violation
	// TraceHash covers every delivered message and every operation, with its time.
	TraceHash uint64
	// Elapsed is the virtual duration. RecoveryDuration is its part after the faults.
	Elapsed, RecoveryDuration time.Duration
	Counters                  Counters
}

// String describes the seed, and the operations and faults that explain its violations.
func (r *Result) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "seed %d: %d violations, trace hash %016x\n  %s\n", r.Seed, len(r.Violations), r.TraceHash, r.Configuration)
	for _, fault := range r.Faults {
		text.WriteString("  fault " + fault + "\n")
	}
	for _, violation := range r.Violations {
		text.WriteString("  VIOLATION " + violation.Description + "\n")
		for _, operation := range violation.Operations {
			text.WriteString("    " + operation + "\n")
		}
	}
	return text.String()
}

// simulation is the state of one seed.
type simulation struct {
	config
	world  *rpctest.World
	random *rand.Rand
	result *Result
	// trace, unless it is nil, receives a line for each event.
	trace io.Writer

	fleet
	network network
	log     referenceLog
	clients clients
	faults  faults
}

// Run simulates one seed. If trace is not nil, it receives every log line,
// message, operation and fault.
func Run(seed uint64, trace io.Writer) *Result {
	return newSimulation(seed, drawConfig(seed), trace).execute((*simulation).runFaultSchedule)
}

func newSimulation(seed uint64, c config, trace io.Writer) *simulation {
	world := rpctest.NewWorld(seed)
	return &simulation{
		config: c, world: world, random: world.Random(), trace: trace,
		log:    referenceLog{records: map[history.Key][]publishedRecord{}},
		result: &Result{Seed: seed, Configuration: fmt.Sprintf("%+v", c), Counters: Counters{}},
	}
}

// execute runs schedule on a new fleet, and then checks recovery and the history.
// A panic of a role is a violation.
func (s *simulation) execute(schedule func(*simulation)) (result *Result) {
	defer func() {
		if cause := recover(); cause != nil {
			s.addViolation(fmt.Sprintf("panic: %v", cause), strings.Split(string(debug.Stack()), "\n")...)
		}
		for _, release := range s.releases {
			release()
		}
		result = s.result
	}()
	s.createFleet()
	s.startNetwork()
	s.startClients()
	s.startFleet()
	schedule(s)
	s.checkRecovery()
	for _, m := range s.machines {
		s.stopMachine(m)
	}
	s.countMessages()
	s.checkHistory()
	s.result.Elapsed = s.world.GetElapsed()
	return s.result
}

func (s *simulation) checkHistory() {
	s.clients.history.Append(s.clients.finished...)
	report := checker.Check(s.clients.history, checker.Options{Dataset: s.Dataset, StaleFamilies: staleFamilies, Audits: s.audits})
	for _, verdict := range report.Verdicts {
		s.result.Counters["checked: "+verdict.Promise.String()] += verdict.CheckedCount
		for _, example := range verdict.Examples {
			s.result.Violations = append(s.result.Violations,
				checker.Violation{Description: verdict.Promise.String() + ": " + example.Description, Operations: example.Operations})
		}
	}
	if report.PeakOriginReads == int64(s.Budget) {
		s.count("origin: budget used fully in one second")
	}
}

func (s *simulation) addViolation(description string, details ...string) {
	s.writeTrace("VIOLATION %s", description)
	if len(s.result.Violations) < maxViolationCount {
		s.result.Violations = append(s.result.Violations, checker.Violation{Description: s.formatTime() + " " + description, Operations: details})
	}
}

func (s *simulation) formatOperation(o *history.Operation) string {
	return s.clients.history.FormatOperation(o)
}

func (s *simulation) formatTime() string {
	return fmt.Sprintf("%.6fs", s.world.GetElapsed().Seconds())
}

func (s *simulation) writeTrace(format string, arguments ...any) {
	if s.trace != nil {
		_, _ = fmt.Fprintln(s.trace, s.formatTime(), fmt.Sprintf(format, arguments...))
	}
}

// addToTraceHash mixes the current time and values into the trace hash.
func (s *simulation) addToTraceHash(values ...uint64) {
	hash := s.result.TraceHash ^ uint64(s.world.GetElapsed())
	for _, value := range values {
		hash = (hash ^ value) * 0x9e3779b97f4a7c15
		hash ^= hash >> 32
	}
	s.result.TraceHash = hash
}

// waitUntil runs the world until condition holds, testing it every interval, and
// reports whether it held within timeout.
func (s *simulation) waitUntil(timeout, interval time.Duration, condition func() bool) bool {
	for deadline := s.world.GetElapsed() + timeout; !condition(); s.world.Run(interval) {
		if s.world.GetElapsed() >= deadline {
			return false
		}
	}
	return true
}

// filter returns the elements for which isKept reports true.
func filter[T any](elements []T, isKept func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(elements), func(element T) bool { return !isKept(element) })
}

// requireNoError ends the seed with a violation if err is not nil.
func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}
