package sim

import (
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/history"
)

// recorder keeps the clients' history, and judges it.
type recorder struct {
	*environment
	history  *history.History
	finished []history.Operation
	// logs is indexed by shard.
	logs []referenceLog
	// highestBudget is the highest that a shard was asked to take.
	highestBudget int
	// audits holds the audit of each origin process that has ended.
	audits         []checker.Audit
	newestVersions map[history.Key]keyspace.Version
	// rowStates holds the states of the keys that a database has had a row of.
	rowStates       map[history.Key][]rowState
	lastTimestamp   time.Duration
	connectionCount uint32
}

func newRecorder(e *environment) *recorder {
	r := &recorder{environment: e, highestBudget: e.Budget, newestVersions: map[history.Key]keyspace.Version{}, rowStates: map[history.Key][]rowState{}}
	for range e.Shards {
		r.logs = append(r.logs, referenceLog{records: map[history.Key][]publishedRecord{}, mayBeWritten: map[history.Key]bool{}, isWithheld: map[keyspace.Index]bool{}})
	}
	return r
}

func (r *recorder) getLog(key history.Key) *referenceLog { return &r.logs[key.LocateShard(r.Shards)] }

// startHistory numbers servers, the machines that answer clients.
func (r *recorder) startHistory(servers []*machine) {
	nodes := make([]history.Node, len(servers))
	for index, m := range servers {
		nodes[index] = history.Node{Name: m.String(), Region: m.address.Region, IsGateway: m.role == roleGateway}
		m.historyID = history.NodeID(index + 1)
	}
	r.history = history.New(nodes)
}

// takeTimestamp returns the virtual time, made distinct so that the history
// orders the events of one instant.
func (r *recorder) takeTimestamp() time.Duration {
	r.lastTimestamp = max(r.lastTimestamp+1, r.world.GetElapsed())
	return r.lastTimestamp
}

func (r *recorder) recordOperation(o *history.Operation) {
	r.finished = append(r.finished, *o)
	r.addToTraceHash(uint64(o.Key), uint64(o.Node), uint64(o.Outcome), uint64(o.Version), uint64(o.Digest))
	if r.trace != nil {
		r.writeTrace("operation %s", r.formatOperation(o))
	}
	if !o.HasVersion() {
		return
	}
	r.newestVersions[o.Key] = max(r.newestVersions[o.Key], o.Version)
	r.checkAgainstLog(o)
}

func (r *recorder) checkHistory() {
	r.history.Append(r.finished...)
	options := checker.Options{
		Dataset: r.Dataset, StaleFamilies: staleFamilies, Audits: r.audits,
		ShardCount: r.Shards, FleetBudget: r.getFleetBudget(r.highestBudget),
	}
	checkKeys := checker.CheckKeys
	if r.hasDatabase() {
		checkKeys = checker.CheckOrder
		r.checkRowStates()
	}
	report := checkKeys(r.history, options)
	report.CheckBudget(options)
	for _, verdict := range report.Verdicts {
		r.result.Counters["checked: "+verdict.Promise.String()] += verdict.CheckedCount
		for _, example := range verdict.Examples {
			r.result.Violations = append(r.result.Violations,
				checker.Violation{Description: verdict.Promise.String() + ": " + example.Description, Operations: example.Operations})
		}
	}
	if report.PeakOriginReads == int64(r.getFleetBudget(r.Budget)) {
		r.count("origin: budget used fully in one second")
	}
}

func (r *recorder) formatOperation(o *history.Operation) string {
	return r.history.FormatOperation(o)
}
