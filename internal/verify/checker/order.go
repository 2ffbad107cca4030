package checker

import (
	"slices"
	"sort"

	"example.com/lodestar/internal/verify/history"
)

// checkRealTimeOrder compares each read of one key with the replies that were
// received before it was sent.
func (c *keyChecker) checkRealTimeOrder(entries []sortEntry) {
	replies, reads := c.first[:0], c.second[:0]
	for _, entry := range entries {
		if entry.HasVersion() {
			replies = append(replies, sortEntry{uint64(entry.Received), entry.operation})
		}
		if !entry.Kind.IsWrite() {
			reads = append(reads, sortEntry{uint64(entry.Sent), entry.operation})
		}
	}
	replies = append(replies, c.resolveCommits(entries)...)
	c.first, c.second = replies, reads
	sortEntries(replies)
	sortEntries(reads)

	// records holds each reply whose version exceeded all before it. It overwrites
	// the part of replies that the loop has passed.
	records := replies[:0]
	var acknowledged *operation
	passedCount := 0
	for _, read := range reads {
		for ; passedCount < len(replies) && replies[passedCount].Received < read.Sent; passedCount++ {
			reply := replies[passedCount]
			c.nodeMaxima[reply.Node] = getNewest(c.nodeMaxima[reply.Node], reply.operation)
			if reply.Kind.IsWrite() {
				acknowledged = getNewest(acknowledged, reply.operation)
			}
			if len(records) == 0 || reply.Version > records[len(records)-1].Version {
				records = append(records, reply)
			}
		}
		c.checkMinVersion(read.operation, records)
		if read.HasVersion() {
			c.checkStaleness(read.operation, records)
			c.checkNodeOrder(read.operation)
			c.checkStrict(read.operation, acknowledged)
		}
	}
	if passedCount > 0 {
		clear(c.nodeMaxima)
	}
}

func (c *keyChecker) checkStaleness(read *operation, records []sortEntry) {
	c.report.Verdicts[BoundedStaleness].CheckedCount++
	if read.Outcome == history.OutcomeStale {
		if !slices.Contains(c.options.StaleFamilies, read.Key.Family()) {
			c.addViolation(BoundedStaleness, "a reply is marked stale in a family that does not allow it", read)
		}
		return
	}
	if len(records) == 0 || records[len(records)-1].Version <= read.Version {
		return
	}
	firstNewer := records[sort.Search(len(records), func(index int) bool { return records[index].Version > read.Version })]
	staleness := read.Sent - firstNewer.Received
	c.report.MaxStaleness = max(c.report.MaxStaleness, staleness)
	if staleness >= StalenessBound {
		c.addViolation(BoundedStaleness, "a fresh read was sent "+staleness.String()+" after a newer version was known", read, firstNewer.operation)
	}
}

func (c *keyChecker) checkNodeOrder(read *operation) {
	if read.Node == history.NoNode {
		return
	}
	c.report.Verdicts[MonotonicPerNode].CheckedCount++
	if earlier := c.nodeMaxima[read.Node]; isNewer(earlier, read) {
		c.addViolation(MonotonicPerNode, "a node returned a version below one that it returned before the read was sent", read, earlier)
	}
}

func (c *keyChecker) checkStrict(read, acknowledged *operation) {
	if read.Kind != history.KindStrictGet {
		return
	}
	c.report.Verdicts[Strict].CheckedCount++
	if !isNewer(acknowledged, read) {
		return
	}
	c.addViolation(Strict, "a STRICT read returned a version below a write that was acknowledged before it", read, acknowledged)
	if read.Class == history.ClassReadBack {
		c.addViolation(Durability, "an acknowledged write is missing after the load", read, acknowledged)
	}
}

func (c *keyChecker) checkMinVersion(read *operation, records []sortEntry) {
	if read.MinVersion == 0 {
		return
	}
	c.report.Verdicts[MinVersion].CheckedCount++
	switch {
	case read.Outcome == history.OutcomeStale:
		c.addViolation(MinVersion, "a MINVERSION read is marked stale", read)
	case read.Outcome == history.OutcomeOK && read.Version < read.MinVersion:
		c.addViolation(MinVersion, "a read returned a version below its MINVERSION", read)
	case read.Outcome == history.OutcomeInvalid && len(records) > 0 && records[len(records)-1].Version >= read.MinVersion:
		c.addViolation(MinVersion, "a read got ERR although its MINVERSION or a later version was known", read, records[len(records)-1].operation)
	}
}

// checkConnectionOrder compares each read of one key with the earlier replies on
// its connection.
func (c *keyChecker) checkConnectionOrder(entries []sortEntry) {
	replies := c.first[:0]
	for _, entry := range entries {
		if entry.Connection != 0 && entry.HasVersion() {
			replies = append(replies, sortEntry{uint64(entry.Connection)<<32 | uint64(entry.Position), entry.operation})
		}
	}
	c.first = replies
	sortEntries(replies)
	var earlier *operation
	for _, reply := range replies {
		if earlier != nil && earlier.Connection != reply.Connection {
			earlier = nil
		}
		if !reply.Kind.IsWrite() && isNewer(earlier, reply.operation) {
			c.addViolation(MonotonicPerNode, "a node returned a version below an earlier one on the same connection", reply.operation, earlier)
		}
		earlier = getNewest(earlier, reply.operation)
	}
}
