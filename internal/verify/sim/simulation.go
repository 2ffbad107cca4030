// Package sim runs the production cache, log, admission, placement and origin
// code on virtual time, network and disks, injects faults, and checks the
// promises. A seed determines the configuration and the whole schedule.
//
// The roles are observed from outside: through their client interface, their
// messages and their metrics. None has a hook for the simulation.
package sim

import (
	"cmp"
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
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

// simulation connects the parts of one seed. Each part uses only those above it.
type simulation struct {
	*environment
	recorder *recorder
	keys     *keyChooser
	fleet    *fleet
	network  *network
	clients  *clients
	faults   *faultInjector
	scans    []*scanOperator
	recovery *recoveryChecker
	// forwardedKeys holds the keys of the unanswered fetches that owners have received.
	forwardedKeys map[forwardID]history.Key
}

// Run simulates one seed. If trace is not nil, it receives every log line,
// message, operation and fault.
func Run(seed uint64, shardCount keyspace.ShardCount, trace io.Writer) *Result {
	c := drawConfig(seed).withShards(shardCount)
	c.HasOverloadPhase = true
	return newSimulation(seed, c, trace).execute((*simulation).runFaultsAndScans)
}

// RunWithDatabase is Run for a fleet in front of a database that applications also write directly.
func RunWithDatabase(seed uint64, shardCount keyspace.ShardCount, trace io.Writer) *Result {
	return newSimulation(seed, drawConfig(seed).withShards(shardCount).withDatabase(seed), trace).execute((*simulation).runFaultsAndScans)
}

// RunWithStandbys is Run or RunWithDatabase with two or three replicas of each origin, and their failovers.
func RunWithStandbys(seed uint64, shardCount keyspace.ShardCount, hasDatabase bool, trace io.Writer) *Result {
	c := drawConfig(seed).withShards(shardCount).withStandbys(seed)
	if hasDatabase {
		c = c.withDatabase(seed)
	}
	return newSimulation(seed, c, trace).execute((*simulation).runFaultsAndScans)
}

func (s *simulation) runFaultsAndScans() {
	if s.HasScans {
		for _, scan := range s.scans {
			s.world.Schedule(time.Second, scan.startScan)
		}
	}
	s.faults.runFaultSchedule()
}

func newSimulation(seed uint64, c config, trace io.Writer) *simulation {
	c.Shards = max(c.Shards, 1)
	world := rpctest.NewWorld(seed)
	e := &environment{
		config: c, world: world, random: world.Random(), trace: trace,
		result: &Result{Seed: seed, Configuration: fmt.Sprintf("%+v", c), Counters: Counters{}},
	}
	s := &simulation{environment: e, recorder: newRecorder(e), keys: newKeyChooser(e), forwardedKeys: map[forwardID]history.Key{}}
	s.fleet = &fleet{environment: e, keys: s.keys, recorder: s.recorder}
	s.network = &network{environment: e, fleet: s.fleet}
	s.clients = &clients{environment: e, fleet: s.fleet, keys: s.keys, recorder: s.recorder}
	s.faults = &faultInjector{environment: e, fleet: s.fleet, network: s.network, clients: s.clients, keys: s.keys, budgets: make([]budgetRequests, c.Shards)}
	for index := range int(c.Shards) {
		added := &shard{Shard: c.Shards.GetShard(index)}
		s.fleet.shards = append(s.fleet.shards, added)
		s.scans = append(s.scans, &scanOperator{environment: e, fleet: s.fleet, shard: added})
	}
	s.recovery = &recoveryChecker{environment: e, fleet: s.fleet, clients: s.clients, keys: s.keys, recorder: s.recorder, faults: s.faults, scans: s.scans}
	world.OnDeliver = s.observeDelivery
	return s
}

func (s *simulation) observeDelivery(from, to rpc.Address, frame []byte, message wire.Message) {
	s.network.recordDelivery(from, to, frame, message)
	if owner := cmp.Or(s.fleet.machinesByAddress[from.HostPort].shard, s.fleet.machinesByAddress[to.HostPort].shard); owner != nil {
		s.recorder.logs[owner.GetIndex()].observeMessage(s.world.GetElapsed(), message)
		owner.observeEpoch(message)
	}
	if reply, isProgress := message.(*wire.ProgressReply); isProgress && len(reply.LaggingFamilies) > 0 {
		s.count("database: progress with a lagging family")
	}
	s.observeForward(from, to, message)
	s.faults.fireTrigger(message, from, to)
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
	s.fleet.createFleet()
	s.network.startNetwork()
	s.recorder.startHistory(s.fleet.listServers())
	s.fleet.startFleet()
	schedule(s)
	s.recovery.checkRecovery()
	if s.Standbys > 0 && len(s.result.Violations) == 0 {
		s.recovery.checkStores()
	}
	if s.HasOverloadPhase && len(s.result.Violations) == 0 {
		s.checkOverloadRecovery()
	}
	if s.Shards > 1 && len(s.result.Violations) == 0 {
		s.recovery.checkIsolation()
	}
	for _, m := range s.fleet.machines {
		s.fleet.stopMachine(m)
	}
	s.network.countMessages()
	s.recorder.checkHistory()
	s.result.Elapsed = s.world.GetElapsed()
	return s.result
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
