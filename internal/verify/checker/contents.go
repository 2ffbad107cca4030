package checker

import (
	"cmp"
	"slices"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/history"
)

// versionInfo is what the history says about one version of one key.
type versionInfo struct {
	// witness defines the content: the acknowledged write, or else the first read.
	witness *operation
	// bound is the first reply with this version or a later one. Versions rise, so
	// the write of this version must have been sent before it.
	bound *operation
}

// checkContents judges promise 4 for one key: each version that a client saw is
// the initial state or the effect of exactly one write that could have made it.
func (c *keyChecker) checkContents(entries []sortEntry) {
	c.collectVersions(entries)
	if len(c.versions) == 0 {
		return
	}
	initialVersion, initialDigest := c.getInitialState(entries[0].Key)
	priorVersion := c.options.getPriorVersion(entries[0].Key)
	var unknownWrites map[history.Digest][]*operation
	for _, version := range c.versions {
		witness := version.witness
		switch {
		case witness.Kind.IsWrite() && witness.Version <= max(initialVersion, priorVersion):
			c.addViolation(Durability, "a write was acknowledged with a version that is not above the initial one", witness)
		case witness.Kind.IsWrite():
			if witness.Sent > version.bound.Received {
				c.addViolation(Durability, "a write got a version that is not above one known before it was sent", witness, version.bound)
			}
		case witness.Version < initialVersion:
			c.addViolation(Durability, "a base key was read at version 0", witness)
		case witness.Version == initialVersion:
			if witness.Digest != initialDigest {
				c.addViolation(Durability, "a read of the initial version differs from the base data set", witness)
			}
		case witness.Version > priorVersion:
			if unknownWrites == nil {
				unknownWrites = groupUnknownWrites(entries)
			}
			// Bounds rise with versions, so taking the earliest write never spoils a later match.
			if candidates := unknownWrites[witness.Digest]; len(candidates) > 0 && candidates[0].Sent <= version.bound.Received {
				unknownWrites[witness.Digest] = candidates[1:]
			} else {
				c.reportUnexplainedVersion(entries, version)
			}
		}
	}
}

// collectVersions fills c.versions in version order, and checks that each version
// has one write and one content.
func (c *keyChecker) collectVersions(entries []sortEntry) {
	replies := c.first[:0]
	for _, entry := range entries {
		if entry.HasVersion() {
			replies = append(replies, sortEntry{uint64(entry.Version), entry.operation})
		}
	}
	c.first = replies
	c.report.Verdicts[Durability].CheckedCount += int64(len(replies))
	sortEntries(replies)
	c.versions = c.versions[:0]
	for len(replies) > 0 {
		var write *operation
		earliest, count := replies[0].operation, 0
		for ; count < len(replies) && replies[count].order == replies[0].order; count++ {
			reply := replies[count].operation
			if reply.Received < earliest.Received {
				earliest = reply
			}
			if reply.Kind.IsWrite() {
				if write != nil {
					c.addViolation(Durability, "two writes were acknowledged with one version", reply, write)
				}
				write = reply
			}
		}
		witness := cmp.Or(write, earliest)
		for _, reply := range replies[:count] {
			if !reply.Kind.IsWrite() && reply.Digest != witness.Digest {
				c.addViolation(Durability, "one version has two contents", reply.operation, witness)
			}
		}
		c.versions = append(c.versions, versionInfo{witness: witness, bound: earliest})
		replies = replies[count:]
	}
	for index := len(c.versions) - 2; index >= 0; index-- {
		if later := c.versions[index+1].bound; later.Received < c.versions[index].bound.Received {
			c.versions[index].bound = later
		}
	}
}

func (c *keyChecker) getInitialState(key history.Key) (keyspace.Version, history.Digest) {
	var isBase bool
	c.key = key.Append(c.key[:0])
	if c.value, isBase = c.options.Dataset.AppendValue(c.value[:0], c.key); isBase {
		return dataset.BaseVersion, history.DigestValue(c.value)
	}
	return 0, history.Absent
}

// groupUnknownWrites returns the writes that may have applied, by digest, in the
// order in which they were sent.
func groupUnknownWrites(entries []sortEntry) map[history.Digest][]*operation {
	groups := make(map[history.Digest][]*operation)
	for _, entry := range entries {
		if entry.Kind.IsWrite() && (entry.Outcome == history.OutcomeUnknown || entry.Outcome == history.OutcomeCommitted) {
			groups[entry.Digest] = append(groups[entry.Digest], entry.operation)
		}
	}
	for _, group := range groups {
		slices.SortFunc(group, func(a, b *operation) int { return cmp.Compare(a.Sent, b.Sent) })
	}
	return groups
}

// reportUnexplainedVersion reports a version that no write accounts for, with the
// most likely cause.
func (c *keyChecker) reportUnexplainedVersion(entries []sortEntry, version versionInfo) {
	read := version.witness
	if verdict := &c.report.Verdicts[Durability]; len(verdict.Examples) == maxExampleCount {
		verdict.ViolationCount++ // Finding a cause scans the key's operations.
		return
	}
	if read.Digest == history.Absent {
		c.addViolation(Durability, "a key is absent at a version that no delete accounts for", read)
		return
	}
	var write, otherRead *operation
	for _, entry := range entries {
		switch {
		case entry.Digest != read.Digest:
		case entry.Kind.IsWrite():
			write = entry.operation
		case entry.HasVersion() && entry.Version != read.Version:
			otherRead = entry.operation
		}
	}
	switch {
	case write == nil:
		c.addViolation(Durability, "a read returned a version and bytes that no client wrote", read)
	case write.Outcome == history.OutcomeOK:
		c.addViolation(Durability, "an acknowledged write appears at a second version", read, write)
	case write.Outcome != history.OutcomeUnknown:
		c.addViolation(Durability, "a write that was reported as not applied is visible", read, write)
	case write.Sent > version.bound.Received:
		c.addViolation(Durability, "an unknown write got a version that is not above one known before it was sent", read, version.bound, write)
	default:
		c.addViolation(Durability, "an unknown write applied twice", read, write, otherRead)
	}
}
