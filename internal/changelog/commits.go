package changelog

import (
	"bytes"
	"fmt"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/format/wire"
)

const (
	// maxCommitBytes bounds one replicated commit. The largest are discards, of up to 17 MiB for each family.
	maxCommitBytes = 1 << 30
	// commitReplyBytes ends a CommitReply. One more entry leaves it below wire.MaxFrameBytes.
	commitReplyBytes = 2 << 20
)

// continuesCommit reports whether publish starts a commit, or follows the parts that c has sent.
func (c *client) continuesCommit(publish *wire.Publish) bool {
	if publish.Commit.IsZero() || publish.First.Index == publish.Commit.First {
		return true
	}
	if len(c.commitParts) == 0 {
		return false
	}
	last := &c.commitParts[len(c.commitParts)-1]
	return last.Commit == publish.Commit && last.OriginEpoch == publish.Epoch && last.GetLastRecord()+1 == publish.First.Index
}

// addCommitParts takes the commands of publish, and proposes all of a commit's in one turn.
func (r *Replica) addCommitParts(c *client, publish *wire.Publish, commands []storage.Command) error {
	if publish.First.Index == publish.Commit.First {
		c.commitParts, c.commitBytes = nil, 0
	}
	c.commitBytes += len(publish.Records) + len(publish.Supplement)
	lastRecord := commands[len(commands)-1].GetLastRecord()
	if publish.Epoch == 0 || publish.Commit.First == 0 || lastRecord > publish.Commit.Last || c.commitBytes > maxCommitBytes {
		return fmt.Errorf("commit %+v of epoch %d has record %d and %d bytes, expected an epoch, a record in that range and at most %d bytes",
			publish.Commit, publish.Epoch, lastRecord, c.commitBytes, maxCommitBytes)
	}
	commands[0].Supplement = publish.Supplement
	for _, next := range commands {
		if next.Commit = publish.Commit; lastRecord < publish.Commit.Last {
			next.Payload, next.Supplement = bytes.Clone(next.Payload), bytes.Clone(next.Supplement)
		}
		c.commitParts = append(c.commitParts, next)
	}
	if lastRecord == publish.Commit.Last {
		r.proposeCommit(c.commitParts)
		c.commitParts = nil
	}
	return nil
}

func (r *Replica) proposeCommit(parts []storage.Command) {
	last := parts[len(parts)-1]
	if last.Commit.Last <= r.leadership.proposedHead {
		return
	}
	r.leadership.proposedHead = last.Commit.Last
	for _, part := range parts[:len(parts)-1] {
		last.PartHeads = append(last.PartHeads, part.GetLastRecord())
		r.propose(part)
	}
	r.propose(last)
}

func (r *Replica) answerCommitQueries() {
	for _, c := range r.publishers {
		r.answerCommitQuery(c)
	}
}

// answerCommitQuery leaves the query pending while the replica has no further entry in memory.
func (r *Replica) answerCommitQuery(c *client) {
	query := c.commitQuery
	if query == nil || !r.hasVerifiedLog() || query.After.LogID != r.storage.LogID || query.After.Index >= r.storage.Applied.Head {
		return
	}
	reply := &wire.CommitReply{After: query.After.Index}
	if query.After.Index >= r.storage.Base.Head {
		if isLoading := r.collectCommitParts(reply); isLoading && len(reply.Parts) == 0 {
			return
		}
	}
	c.commitQuery = nil
	c.conn.Send(reply)
}

func (r *Replica) collectCommitParts(reply *wire.CommitReply) (isLoading bool) {
	through, index := reply.After, r.storage.FindEntry(reply.After)
	for size := 0; index <= r.storage.Applied.Index && size < commitReplyBytes; index++ {
		info := r.storage.GetInfo(index)
		if info.Head <= through {
			continue
		}
		entry := info.Cached
		if isLoading = entry == nil; isLoading || entry.Commit.IsZero() || entry.First != through+1 {
			break
		}
		through, size = info.Head, size+int(info.Size)
		reply.Parts = append(reply.Parts, wire.CommitPart{Epoch: entry.OriginEpoch, Commit: entry.Commit, Last: through, Records: entry.Payload, Supplement: entry.Supplement})
	}
	r.storage.ReadAhead(index)
	return isLoading
}
