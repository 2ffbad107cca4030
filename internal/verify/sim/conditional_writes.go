package sim

import (
	"fmt"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/history"
)

// readForConditionalWrite reads a key at one server, and then writes it at another unless it has changed.
func (l *clients) readForConditionalWrite() {
	read := l.drawRead(l.keys.chooseKey())
	read.onFinish = func(o *history.Operation) {
		if o.HasVersion() && l.isInjectingFaults() {
			l.world.Schedule(0, func() { l.sendConditionalWrite(read) })
		}
	}
	if n := l.directToShard(l.chooseServer(l.fleet.listServers()), read.Key); n != nil {
		read.keepsValue = true
		n.startCall(read)
	}
}

func (l *clients) sendConditionalWrite(read *call) {
	n, write := l.directToShard(l.chooseServer(l.fleet.listServers()), read.Key), l.drawWrite(read.Key)
	switch {
	case n == nil, read.Digest == history.Absent && write.Kind == history.KindDelete:
		return
	case read.Digest == history.Absent:
		write.request.Condition = &keyspace.Condition{Kind: keyspace.ConditionAbsent}
	case drawBool(l.random, 0.5) && !l.hasDatabase(): // A database can give one value several records.
		write.request.Condition = keyspace.NewEqualCondition(read.value)
	default:
		write.request.Condition = &keyspace.Condition{Kind: keyspace.ConditionMatch, Tags: []keyspace.EntityTag{keyspace.MakeEntityTag(read.Version, read.value)}}
	}
	write.onFinish = func(*history.Operation) { l.checkCondition(n, read, write) }
	n.startCall(write)
}

// checkCondition judges the reply of n to a write whose condition was that the key is as read found it.
func (l *clients) checkCondition(n *server, read, write *call) {
	log := l.recorder.getLog(read.Key)
	_, replacedAt := log.locateVersion(read.Key, read.Version)
	reportProblem := func(o *history.Operation, format string, values ...any) {
		l.addViolation("condition: "+fmt.Sprintf(format, values...), l.recorder.formatOperation(&read.Operation), l.recorder.formatOperation(o))
	}
	switch {
	case write.Outcome == history.OutcomeOK && read.Digest != history.Absent:
		l.count("checked: met condition")
		if writtenAt, _ := log.locateVersion(read.Key, write.Version); writtenAt != replacedAt {
			reportProblem(&write.Operation, "the write has record %d, but record %d had replaced the version that it required", writtenAt, replacedAt)
		}
	case write.isUnmet && log.discardedBelow <= read.Version: // A discard changes versions, and may hide changes.
		l.count("checked: unmet condition")
		if replacedAt == 0 || replacedAt > log.getCommitted() {
			reportProblem(&write.Operation, "it failed, but no committed record has replaced the version that it required")
		}
		next := newRead(read.Key)
		next.onFinish = func(o *history.Operation) {
			if o.HasVersion() && o.Version <= read.Version {
				reportProblem(o, "a read after the failed condition returned version %d again", o.Version)
			}
		}
		l.world.Schedule(0, func() {
			if m := n.process.machine; m.isRunning() && m.process.server == n {
				n.startCall(next)
			}
		})
	}
}

// setConditionResult records a failed condition as a refusal, which must not apply either.
func (c *call) setConditionResult(result *frontend.Result) {
	if c.keepsValue {
		c.value = append([]byte{}, result.Value...)
	}
	if c.isUnmet = result.IsUnmet; c.isUnmet {
		c.Outcome, c.Version = history.OutcomeRefused, 0
	}
}
