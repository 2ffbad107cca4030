package checker

import (
	"slices"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/history"
)

// resolveCommits returns a copy of each write that the origin's database committed
// directly, with the least version that it can have. The other checks treat that
// copy as an acknowledgement, so they apply from the commit.
//
// A written value is unique, so any reply that has it gives the exact version. Any
// other write is above all that was known when it was sent.
func (c *keyChecker) resolveCommits(entries []sortEntry) []sortEntry {
	isCommit := func(entry sortEntry) bool { return entry.Outcome == history.OutcomeCommitted }
	if !slices.ContainsFunc(entries, isCommit) {
		return nil
	}
	var commits, replies []sortEntry
	versionsByDigest := map[history.Digest]keyspace.Version{}
	for _, entry := range entries {
		switch {
		case isCommit(entry):
			resolved := *entry.operation
			commits, replies = append(commits, sortEntry{uint64(entry.Sent), &resolved}), append(replies, sortEntry{uint64(entry.Received), &resolved})
		case entry.HasVersion():
			replies = append(replies, sortEntry{uint64(entry.Received), entry.operation})
			if entry.Digest != history.Absent {
				versionsByDigest[entry.Digest] = entry.Version
			}
		}
	}
	sortEntries(commits)
	sortEntries(replies)
	initialVersion, _ := c.getInitialState(entries[0].Key)
	var newest *operation
	for index, commit := range commits {
		// A commit that ended before this one was sent has been resolved.
		for ; len(replies) > 0 && replies[0].Received < commit.Sent; replies = replies[1:] {
			newest = getNewest(newest, replies[0].operation)
		}
		least := max(initialVersion, c.options.getPriorVersion(commit.Key)) + 1
		if newest != nil {
			least = max(least, newest.Version+1)
		}
		version, isExact := versionsByDigest[commit.Digest]
		if isExact && version < least {
			c.addViolation(Durability, "a commit got a version that is not above one known before it was sent", commit.operation, newest)
		}
		commit.Version, commits[index].order = max(version, least), uint64(commit.Received)
	}
	return commits
}
