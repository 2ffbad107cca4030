package changelog

import (
	"cmp"
	"fmt"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

const (
	// maxEntryBytes bounds the records of one entry, unless it has only one.
	maxEntryBytes = 64 << 10
	// maxQueueBytes bounds the entries that are not yet committed, and those
	// that are not yet durable. Past it, publishes are rejected.
	maxQueueBytes = 64 << 20
)

// handlePublish screens out gaps and duplicates, so that the origin's resends
// take no disk space. The rule that every replica follows is appliedState.apply.
func (r *Replica) handlePublish(c *client, publish *wire.Publish) error {
	if r.lacksEpochs(c) {
		return fmt.Errorf("an origin of an earlier release cannot publish in epoch %d: upgrade it", r.storage.Applied.Origin.Epoch)
	}
	r.recordOriginContact(c)
	isAcceptable := r.isServingLeader() && publish.First.LogID == r.storage.LogID && publish.Epoch == r.storage.Applied.Origin.Epoch &&
		cmp.Or(publish.Commit.First, publish.First.Index) <= r.leadership.proposedHead+1 && c.continuesCommit(publish) &&
		max(r.storage.UnappliedBytes, r.storage.Writer.GetPendingBytes()) < maxQueueBytes
	if publish.Count == 0 || !isAcceptable {
		r.sendPublishState(c, publish.Count > 0)
		return nil
	}
	commands, err := splitPublish(publish)
	if err == nil && !publish.Commit.IsZero() {
		return r.addCommitParts(c, publish, commands)
	}
	for _, next := range commands {
		if last := next.GetLastRecord(); last > r.leadership.proposedHead {
			r.leadership.proposedHead = last
			r.propose(next)
		}
	}
	return err
}

// splitPublish validates publish and divides it into commands, which alias it.
func splitPublish(publish *wire.Publish) ([]storage.Command, error) {
	var commands []storage.Command
	var record keyspace.Record
	var start int // of the last command
	expectedIndex := publish.First.Index
	for offset := 0; offset < len(publish.Records); expectedIndex++ {
		remainder, err := wire.ParseRecord(publish.Records[offset:], &record)
		if err != nil {
			return nil, fmt.Errorf("published record %d: %w", expectedIndex, err)
		}
		if record.Index != expectedIndex || record.Index == 0 {
			return nil, fmt.Errorf("published record has index %d, expected %d and at least 1", record.Index, expectedIndex)
		}
		end := len(publish.Records) - len(remainder)
		if commands == nil || end-start > maxEntryBytes {
			commands, start = append(commands, storage.Command{Kind: storage.CommandRecords, First: record.Index, OriginEpoch: publish.Epoch}), offset
		}
		last := &commands[len(commands)-1]
		last.Payload, last.Count, offset = publish.Records[start:end], last.Count+1, end
	}
	if count := expectedIndex - publish.First.Index; count != keyspace.Index(publish.Count) {
		return nil, fmt.Errorf("publish has %d records, expected Count = %d", count, publish.Count)
	}
	return commands, nil
}

func (r *Replica) broadcastPublishState(isRejected bool) {
	for _, c := range r.publishers {
		r.sendPublishState(c, isRejected)
	}
}

// lacksEpochs reports whether c would take the records of the epoch's holder for its own.
func (r *Replica) lacksEpochs(c *client) bool {
	return r.storage.Applied.Origin.Epoch > 0 && c.conn.GetVersion() < wire.Version4
}

func (r *Replica) sendPublishState(c *client, isRejected bool) {
	if r.lacksEpochs(c) {
		return
	}
	if isRejected {
		r.metrics.rejectedPublishes.Inc()
	}
	c.conn.Send(&wire.PublishState{
		Committed: r.getOffset(r.storage.Applied.Head), IsLeader: r.isServingLeader(), IsRejected: isRejected, Holder: r.storage.Applied.Origin.EpochHolder,
	})
}

func (r *Replica) requestProgress(round uint64) {
	for _, c := range r.publishers {
		c.conn.Send(&wire.ProgressQuery{ID: round})
	}
}
