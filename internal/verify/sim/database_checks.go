package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/history"
)

// The checks of this file compare the clients' history with what the database itself held and read. They replace the
// checker's rules of contents, which do not allow for a gap, at which an unchanged value gets a new version.

// rowState is what queries of one key saw from visibleAt until the next state. Each value is written once.
type rowState struct {
	digest    history.Digest
	visibleAt time.Duration
}

// databaseRead is one query.
type databaseRead struct {
	at       time.Duration
	rowCount int
}

func (r *recorder) recordRowChange(text string, value []byte) {
	key, state := parseKey([]byte(text)), rowState{visibleAt: r.takeTimestamp()}
	if value != nil {
		state.digest = history.DigestValue(value)
	}
	if r.world.GetElapsed() == 0 {
		r.rowStates[key] = []rowState{state} // It is the data set's.
	} else {
		r.rowStates[key] = append(r.listRowStates(key), state)
	}
	r.addToTraceHash(uint64(key), uint64(state.digest))
	r.writeTrace("database has %v with digest %016x", key, state.digest)
}

func (r *recorder) listRowStates(key history.Key) []rowState {
	if states := r.rowStates[key]; states != nil {
		return states
	}
	return []rowState{{digest: history.Absent}}
}

// recordDatabaseRead judges promise 1 where it counts.
func (r *recorder) recordDatabaseRead(s *shard, rowCount int) {
	now := r.world.GetElapsed()
	s.recentReads = append(slices.DeleteFunc(s.recentReads, func(read databaseRead) bool { return now-read.at >= time.Second }), databaseRead{now, rowCount})
	total := 0
	for _, read := range s.recentReads {
		total += read.rowCount
	}
	if r.count("checked: budget at the database"); total == r.Budget {
		r.count("database: budget used fully in one second")
	}
	if total > r.highestBudget {
		r.addViolation(fmt.Sprintf("budget: the database of %v read %d rows in one second, expected at most %d", s, total, r.highestBudget))
	}
}

// checkRowStates judges promises 2 and 4.
func (r *recorder) checkRowStates() {
	byKey := map[history.Key][]*history.Operation{}
	for index := range r.finished {
		o := &r.finished[index]
		byKey[o.Key] = append(byKey[o.Key], o)
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		states := r.listRowStates(key)
		for _, o := range byKey[key] {
			if o.Kind == history.KindSet {
				r.checkAppliedCount(o, states)
			}
		}
		r.checkVersions(filter(byKey[key], (*history.Operation).HasVersion), states)
	}
}

func (r *recorder) checkAppliedCount(set *history.Operation, states []rowState) {
	count := len(filter(states, func(state rowState) bool { return state.digest == set.Digest }))
	if count > 1 || count == 1 && (set.Outcome == history.OutcomeRefused || set.Outcome == history.OutcomeInvalid) {
		r.addViolation(fmt.Sprintf("durability: the database applied a write %d times", count), r.formatOperation(set))
	}
}

// checkVersions requires that each version has one content, that each reply fits a state of the row, and that a higher version has no earlier state.
func (r *recorder) checkVersions(replies []*history.Operation, states []rowState) {
	slices.SortStableFunc(replies, func(first, second *history.Operation) int { return cmp.Compare(first.Version, second.Version) })
	// earliest is the first state that the current version can have, and next that of the following one.
	earliest, next := 0, 0
	for index, o := range replies {
		if index > 0 && replies[index-1].Version != o.Version {
			earliest = next
		} else if index > 0 && replies[index-1].Digest != o.Digest {
			r.addViolation("durability: one version has two contents", r.formatOperation(replies[index-1]), r.formatOperation(o))
			return
		}
		r.count("checked: reply against the database")
		found, problem := r.findRowState(o, states, earliest)
		if problem != "" {
			r.addViolation(problem, r.formatOperation(o))
			return
		}
		next = max(next, found)
	}
}

// findRowState returns the first state from earliest on that o may show.
func (r *recorder) findRowState(o *history.Operation, states []rowState, earliest int) (index int, problem string) {
	problem = "durability: the database never had the reply's value before the reply, or only before that of a lower version"
	for index = earliest; index < len(states) && states[index].visibleAt <= o.Received; index++ {
		if states[index].digest != o.Digest {
			continue
		}
		var staleness time.Duration
		if index+1 < len(states) {
			staleness = o.Sent - states[index+1].visibleAt
		}
		switch {
		case o.Kind != history.KindGet && o.Outcome == history.OutcomeOK && staleness > 0:
			problem = fmt.Sprintf("a write or STRICT read was sent %v after the database replaced its value", staleness)
		case o.Outcome == history.OutcomeOK && staleness >= checker.StalenessBound:
			problem = fmt.Sprintf("bounded staleness: a fresh read was sent %v after the database replaced its value", staleness)
		case convertToSlowestClock(staleness) > r.MaxStale:
			problem = fmt.Sprintf("a marked-stale read was sent %v after the database replaced its value, expected at most %v", staleness, r.MaxStale)
		default:
			return index, ""
		}
	}
	return 0, problem
}
