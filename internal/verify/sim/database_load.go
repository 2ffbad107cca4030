package sim

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/connector/memory"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/history"
)

// databaseFaultKinds apply to a fleet in front of a database. The target is the shard's origin.
var databaseFaultKinds = []faultKind{
	{"database disconnect", 1, originRole, (*faultInjector).injectDisconnect},
	{"database outage", 0.5, originRole, (*faultInjector).injectDatabaseOutage},
	{"slow database", 1, originRole, (*faultInjector).injectSlowDatabase},
	{"stalled stream", 1, originRole, (*faultInjector).injectStalledStream},
	{"truncation", 1, originRole, (*faultInjector).injectTruncation},
	{"suspended family", 0.5, originRole, (*faultInjector).injectSuspendedFamily},
	{"lost database log", 0.5, originRole, (*faultInjector).injectLostLog},
	{"kill of the origin", 1, originRole, (*faultInjector).injectKill},
}

func (i *faultInjector) injectDisconnect(f fault) string {
	f.target.shard.database.Disconnect()
	return f.target.String()
}

func (i *faultInjector) injectDatabaseOutage(f fault) string {
	i.world.Schedule(f.duration, f.target.shard.database.BeginOutage())
	return f.target.String()
}

func (i *faultInjector) injectSlowDatabase(f fault) string {
	s, latency := f.target.shard, drawLogUniform(i.random, 10*time.Millisecond, 500*time.Millisecond)
	s.extraDatabaseLatency += latency
	i.world.Schedule(f.duration, func() { s.extraDatabaseLatency -= latency })
	return fmt.Sprintf("%v by %v", f.target, latency)
}

func (i *faultInjector) injectStalledStream(f fault) string {
	i.world.Schedule(f.duration, f.target.shard.database.PauseStreams())
	return f.target.String()
}

func (i *faultInjector) injectTruncation(f fault) string {
	s, family := f.target.shard, i.keys.chooseHotKey().Family()
	if s.database.Truncate(family) != nil {
		return ""
	}
	i.markDiscarded(s, family)
	return family
}

func (i *faultInjector) injectSuspendedFamily(f fault) string {
	family := choose(i.random, dataset.Families[:]...)
	i.world.Schedule(f.duration, f.target.shard.database.SuspendFamily(family))
	return family
}

func (i *faultInjector) injectLostLog(f fault) string {
	f.target.shard.database.DropLog()
	i.markDiscarded(f.target.shard, "")
	return f.target.String()
}

// markDiscarded excuses the nodes from holding the keys of family, or of all families if that is empty.
func (i *faultInjector) markDiscarded(s *shard, family string) {
	for _, key := range i.listFamilyKeys(s, family) {
		i.fleet.recorder.getLog(key).mayBeWritten[key] = true
	}
}

// runTransaction starts a transaction of an application. It skips the rows that are locked, and it ends before the faults do.
func (l *clients) runTransaction() {
	s := l.fleet.shards[l.keys.chooseHotKey().LocateShard(l.Shards)]
	t, isLarge := s.database.Begin(), drawBool(l.random, l.Database.LargeShare)
	var runStep func(remainingCount int)
	runStep = func(remainingCount int) {
		if remainingCount == 0 {
			l.endTransaction(t)
			return
		}
		if drawBool(l.random, 0.15) {
			defer t.BeginSubtransaction()()
			l.count("database: subtransaction rolled back")
		}
		l.changeRows(s, t, isLarge)
		if drawBool(l.random, 0.3) {
			t.Flush()
		}
		l.world.Schedule(l.limitToFaultPhase(drawLogUniform(l.random, 100*time.Microsecond, 50*time.Millisecond)), func() { runStep(remainingCount - 1) })
	}
	runStep(choose(l.random, 1, 1, 2, 3))
}

func (l *clients) changeRows(s *shard, t *memory.Transaction, isLarge bool) {
	keys := []history.Key{l.keys.chooseKey()}
	if isLarge {
		l.count("database: large statement")
		keys = l.listFamilyKeys(s, choose(l.random, "", keys[0].Family()))
	}
	isDelete := drawBool(l.random, 0.3)
	for _, key := range slices.DeleteFunc(keys, s.origin.isForeignTo) {
		var value []byte
		if !isDelete {
			value = l.drawValue()
		}
		if t.Set(key.String(), value) == nil {
			l.recorder.getLog(key).mayBeWritten[key] = true
		}
	}
}

func (l *clients) endTransaction(t *memory.Transaction) {
	switch {
	case drawBool(l.random, 0.1):
		l.count("database: abort")
		t.Abort()
	case drawBool(l.random, l.Database.InvisibleShare):
		l.count("database: invisible commit")
		l.world.Schedule(l.limitToFaultPhase(drawLogUniform(l.random, time.Millisecond, 2*time.Second)), t.CommitInvisibly())
	default:
		t.Commit()
	}
}
