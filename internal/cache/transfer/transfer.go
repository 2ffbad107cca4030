package transfer

import (
	"math"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/existence"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

const (
	// A transfer's chunks start at minChunkBytes and double, as TCP's window does.
	// A larger one would take several round trips, and the lookups behind it too.
	minChunkBytes = 32 << 10
	// Among many transfers they start smaller, down to the size at which the smallest window holds one of each active transfer.
	minSharedChunkBytes = minTransferWindow / maxActiveTransferCount
	// maxFilterRatio is how many times larger than its chunk a part of a filter may be.
	maxFilterRatio = existence.MaxBytes / MaxChunkBytes
)

type phase uint8

const (
	phaseHottestPass phase = iota
	phaseHotPass
	// phaseFullPass copies what remains of the filter, and all entries. That includes the 1/32 of
	// the earlier passes, because ranks differ between passes and between donors.
	phaseFullPass
	phaseEnded
)

// Transfer is the progress of one partition. Any donor can continue it.
type Transfer struct {
	partition keyspace.Partition
	phase     phase
	cursor    keyspace.Hash
	// chunkBytes bounds the next chunk, unless the initial size is larger, and filterBytes the part of the filter that it may carry.
	// filterBytes is 0 once no part is needed.
	chunkBytes, filterBytes int
	isFilterSizeKnown       bool
	// shouldYield is set at the end of a pass, and when no donor can continue the transfer.
	shouldYield bool
	// expectedBytes is the size of the last chunk, which the next request is charged when it is sent.
	expectedBytes int
	request       *chunkRequest
	retryAt       clock.Instant
	// failedDonor is used only if no other donor is responsive.
	failedDonor    *rpc.Link
	coldDonors     []*rpc.Link
	coldReportedAt clock.Instant
	coldCopies     []*coldCopy
	hasNoWarmDonor bool
}

func newTransfer(partition keyspace.Partition, needsFilter bool) *Transfer {
	t := &Transfer{partition: partition, expectedBytes: minChunkBytes}
	if needsFilter {
		t.filterBytes = minChunkBytes
	}
	return t
}

// IsHotPass reports whether the transfer is still copying the hottest entries.
func (t *Transfer) IsHotPass() bool { return t.phase < phaseFullPass }

func (t *Transfer) getTier() wire.Tier {
	return [...]wire.Tier{phaseHottestPass: wire.TierHottest, phaseHotPass: wire.TierHot, phaseFullPass: wire.TierAll}[t.phase]
}

// HasNoWarmDonor reports whether the owner in this region was cold and has been copied, while no other
// responsive one was warm. The node then loses nothing by taking the partition over.
func (t *Transfer) HasNoWarmDonor() bool { return t.hasNoWarmDonor }

// GetProgress returns the fraction that has arrived. Hashes are uniform, so the cursor gives it.
func (t *Transfer) GetProgress() float64 {
	if t.IsHotPass() {
		return 0
	}
	return float64(t.cursor) / math.MaxUint64
}

// getMaxFilterBytes keeps a large filter from delaying the hot entries.
func (t *Transfer) getMaxFilterBytes(initialChunkBytes int) int {
	if !t.isFilterSizeKnown {
		return min(t.filterBytes, initialChunkBytes)
	}
	if t.filterBytes > maxFilterRatio*max(t.chunkBytes, minChunkBytes) || t.filterBytes > minChunkBytes && t.IsHotPass() {
		return 0
	}
	return t.filterBytes
}

// resizeChunks follows each installed chunk.
func (t *Transfer) resizeChunks(chunk *wire.TransferChunk) {
	t.chunkBytes = min(2*len(chunk.Entries), MaxChunkBytes)
}

// advance moves t past a chunk that was installed. needsPart is true if the node has an incomplete filter.
func (t *Transfer) advance(chunk *wire.TransferChunk, needsPart bool) {
	if len(chunk.Filter) > 0 && !needsPart {
		t.filterBytes = 0
	} else if t.filterBytes > 0 && chunk.FilterBytes > 0 {
		t.filterBytes, t.isFilterSizeKnown = min(int(chunk.FilterBytes), existence.MaxBytes), true
	}
	switch {
	case !chunk.IsLast:
		t.cursor = chunk.NextCursor
	case t.IsHotPass():
		t.phase, t.cursor, t.shouldYield = t.phase+1, 0, true
	case t.filterBytes > 0 && chunk.FilterBytes > 0:
		// The last chunk is repeated with the rest of the filter.
		t.chunkBytes = MaxChunkBytes
	default:
		t.phase = phaseEnded
	}
}
