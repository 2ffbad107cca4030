package sim

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/history"
)

// referenceLog is what the delivered messages show of one shard's log. It knows of a write
// before any client does, so its checks are stricter than those of the history,
// and it finds wrong evidence (I2) before that causes a wrong answer.
//
// Indexes continue across a replaced log, so it ignores log IDs.
type referenceLog struct {
	// records holds each key's published records, in index order.
	records map[history.Key][]publishedRecord
	// mayBeWritten holds the keys of which the origin has received a write.
	mayBeWritten map[history.Key]bool
	// isWithheld holds the indexes of the records that no cache node gets. See truncatingDatabase.
	isWithheld map[keyspace.Index]bool
	// published is the last index that any replica has received.
	published keyspace.Index
	// discardedBelow is the highest version of a discard record.
	discardedBelow keyspace.Version
	// epoch is the highest one in which records were published.
	epoch wire.OriginEpoch
	// commits holds each rise of the index that is known to be committed.
	commits []commit
}

type publishedRecord struct {
	index   keyspace.Index
	version keyspace.Version
}

type commit struct {
	through keyspace.Index
	knownAt time.Duration
}

func (l *referenceLog) getCommitted() keyspace.Index {
	if len(l.commits) == 0 {
		return 0
	}
	return l.commits[len(l.commits)-1].through
}

// observeMessage is called before the receiver handles message.
func (l *referenceLog) observeMessage(now time.Duration, message wire.Message) {
	var committed keyspace.Index
	switch message := message.(type) {
	case *wire.Write:
		l.mayBeWritten[parseKey(message.Key)] = true
	case *wire.Publish:
		l.addPublish(message)
	case *wire.EpochReply:
		committed = message.Head.Index
	case *wire.PublishState:
		committed = message.Committed.Index
	case *wire.HeadReply:
		committed = message.Head.Index
	case *wire.Records:
		committed = message.Through
	}
	if committed > l.getCommitted() {
		l.commits = append(l.commits, commit{through: committed, knownAt: now})
	}
}

// addPublish follows the latest epoch, whose records replace the uncommitted ones of earlier epochs (I10).
func (l *referenceLog) addPublish(publish *wire.Publish) {
	if publish.Count == 0 || publish.Epoch < l.epoch && publish.Epoch != 0 {
		return
	}
	if first := max(publish.First.Index, l.getCommitted()+1); publish.Epoch > l.epoch {
		l.epoch = publish.Epoch
		for key, records := range l.records {
			l.records[key] = slices.DeleteFunc(records, func(record publishedRecord) bool { return record.index >= first })
		}
	}
	visitRecords(publish.Records, l.addRecord)
}

func (l *referenceLog) addRecord(record *keyspace.Record) {
	if record.Kind == keyspace.KindDiscarded {
		l.discardedBelow = max(l.discardedBelow, record.Version)
	}
	if l.published = max(l.published, record.Index); record.Kind == keyspace.KindDiscarded || origin.IsNoOp(record) {
		return
	}
	key := parseKey(record.Key)
	position, isResent := slices.BinarySearchFunc(l.records[key], record.Index,
		func(other publishedRecord, index keyspace.Index) int { return cmp.Compare(other.index, index) })
	if !isResent {
		l.records[key] = slices.Insert(l.records[key], position, publishedRecord{index: record.Index, version: record.Version})
	}
}

// locateVersion returns the index of the record of version, and that of the key's
// next record. Either is 0 if no such record was published.
func (l *referenceLog) locateVersion(key history.Key, version keyspace.Version) (writtenAt, replacedAt keyspace.Index) {
	records := l.records[key]
	position := sort.Search(len(records), func(position int) bool { return records[position].version > version })
	if position > 0 && records[position-1].version == version {
		writtenAt = records[position-1].index
	}
	if position < len(records) {
		replacedAt = records[position].index
	}
	return writtenAt, replacedAt
}

// getStaleness returns for how long before at the record with index replacedAt was
// known to be committed, or 0.
func (l *referenceLog) getStaleness(replacedAt keyspace.Index, at time.Duration) time.Duration {
	if replacedAt == 0 || replacedAt > l.getCommitted() {
		return 0
	}
	position := sort.Search(len(l.commits), func(position int) bool { return l.commits[position].through >= replacedAt })
	return max(at-l.commits[position].knownAt, 0)
}

// checkAgainstLog judges a reply that carries a version.
func (r *recorder) checkAgainstLog(o *history.Operation) {
	log := r.getLog(o.Key)
	writtenAt, replacedAt := log.locateVersion(o.Key, o.Version)
	var problem string
	switch staleness := log.getStaleness(replacedAt, o.Sent); {
	case writtenAt > log.getCommitted():
		problem = fmt.Sprintf("I1: a version was returned before its record %d was committed", writtenAt)
	case o.Kind.IsWrite():
	case o.Outcome == history.OutcomeStale && convertToSlowestClock(staleness) > r.MaxStale:
		problem = fmt.Sprintf("a marked-stale read was sent %v after record %d replaced its version, expected at most %v", staleness, replacedAt, r.MaxStale)
	case o.Outcome == history.OutcomeOK && staleness >= checker.StalenessBound:
		problem = fmt.Sprintf("I4: a fresh read was sent %v after record %d replaced its version", staleness, replacedAt)
	case o.Kind == history.KindStrictGet && staleness > timestampSkew:
		problem = fmt.Sprintf("a STRICT read was sent %v after record %d replaced its version", staleness, replacedAt)
	}
	if problem != "" {
		r.addViolation(problem, r.formatOperation(o))
	}
}

// checkEvidence judges an entry that a process has sent to n, in reply to a request
// that n sent at requestedAt. A chunk's evidence has no age, and its requestedAt is 0.
func (n *cacheNode) checkEvidence(key history.Key, version keyspace.Version, evidence *wire.Evidence, requestedAt time.Duration) {
	n.count("checked: evidence")
	log := n.recorder.getLog(key)
	writtenAt, replacedAt := log.locateVersion(key, version)
	var problem string
	switch staleness := log.getStaleness(replacedAt, requestedAt); {
	case writtenAt > min(evidence.WrittenAt, log.getCommitted()):
		problem = fmt.Sprintf("its record is %d, and the log is committed through %d", writtenAt, log.getCommitted())
	case replacedAt != 0 && replacedAt <= evidence.AsOf:
		problem = fmt.Sprintf("record %d replaced it", replacedAt)
	case convertToSlowestClock(staleness) > evidence.Age:
		problem = fmt.Sprintf("record %d replaced it %v before the request", replacedAt, staleness)
	default:
		return
	}
	n.addViolation(fmt.Sprintf("I2: %v received version %d of %v with the evidence %+v, but %s", n.process.machine, version, key, *evidence, problem))
}

// convertToSlowestClock returns the least time that any process measures for duration.
func convertToSlowestClock(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * (1 - maxCacheDrift))
}

func visitRecords(data []byte, visit func(*keyspace.Record)) {
	var record keyspace.Record
	for len(data) > 0 {
		var err error
		data, err = wire.ParseRecord(data, &record)
		requireNoError(err)
		visit(&record)
	}
}

func parseKey(text []byte) history.Key {
	key, err := history.ParseKey(string(text))
	requireNoError(err)
	return key
}
