package cdc

import (
	"sync/atomic"

	"example.com/lodestar/internal/keyspace"
)

// confirmedCursor is the start of the last cursor that the log has. The database may drop only what precedes that,
// because a successor loses the commits of the store that were not sequenced.
type confirmedCursor struct {
	start atomic.Uint64
	// unsequenced is in the order of the commits. It is as short as the outbox, which the applier bounds.
	unsequenced []savedStart
}

// savedStart is the start of the cursor that the store has from the record at index on.
type savedStart struct {
	index keyspace.Index
	start Sequence
}

func (c *confirmedCursor) reset() {
	c.start.Store(0)
	c.unsequenced = nil
}

// recordCommit takes the store's last commit, and the last index that is sequenced.
func (c *confirmedCursor) recordCommit(saved savedStart, sequenced keyspace.Index) {
	if saved.start == 0 {
		c.reset() // The sequences of the next history may be lower.
	}
	if last := len(c.unsequenced) - 1; last >= 0 && c.unsequenced[last].index == saved.index {
		c.unsequenced = c.unsequenced[:last]
	}
	for c.unsequenced = append(c.unsequenced, saved); len(c.unsequenced) > 0 && c.unsequenced[0].index <= sequenced; c.unsequenced = c.unsequenced[1:] {
		c.start.Store(uint64(c.unsequenced[0].start))
	}
}
