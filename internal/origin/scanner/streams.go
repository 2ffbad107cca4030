package scanner

import (
	"bytes"
	"cmp"
	"maps"
	"time"

	"example.com/lodestar/internal/format/wire"
)

const (
	// maxSilentTickCount is how long a pass waits for a silent stream. Counting ticks excludes a pause of the origin or the scan.
	maxSilentTickCount = int(3 * time.Second / tickInterval)
	// liveTickCount exceeds the time between the requests of a stream.
	liveTickCount = maxSilentTickCount / 6
	// A pass does not wait for the streams beyond maxStreamCount.
	maxStreamCount = 1 << 16
)

// stream is the last request for some partitions of one node.
type stream struct {
	position        wire.ScanPosition
	needsAllRows    bool
	silentTickCount int
}

// streamTable is keyed by wire.ScanRequest.StreamID.
type streamTable map[uint64]*stream

func (t streamTable) recordRequest(request *wire.ScanRequest) {
	if len(t) < maxStreamCount || t[request.StreamID] != nil {
		position := request.Position
		position.Cursor = bytes.Clone(position.Cursor)
		t[request.StreamID] = &stream{position: position, needsAllRows: request.NeedsAllRows}
	}
}

// expireStreams ages no stream while all are silent, because none is then kept waiting.
func (t streamTable) expireStreams() {
	hasLiveStream := false
	for _, s := range t {
		hasLiveStream = hasLiveStream || s.silentTickCount < liveTickCount
	}
	if !hasLiveStream {
		return
	}
	maps.DeleteFunc(t, func(_ uint64, s *stream) bool {
		s.silentTickCount++
		return s.silentTickCount > maxSilentTickCount
	})
}

// demand is what the streams need of a pass.
type demand struct {
	// isFollowed means that the pass gives some stream every row.
	isFollowed bool
	// needsAllRows means that some stream cannot fill a gap from other nodes.
	needsAllRows bool
	// receivedBlockCount is the number of buffered blocks that every stream has received.
	receivedBlockCount int
}

func (t streamTable) measureDemand(p *pass) demand {
	d := demand{receivedBlockCount: len(p.blocks)}
	for _, s := range t {
		index, hasGap := p.locatePosition(&s.position)
		d.isFollowed = d.isFollowed || !hasGap
		if hasGap && s.needsAllRows {
			d.needsAllRows = true
		} else {
			d.receivedBlockCount = min(d.receivedBlockCount, index)
		}
	}
	return d
}

// findResumePosition returns the earliest position of the streams that have some rows and no gap, or the zero one.
func (t streamTable) findResumePosition() (earliest wire.ScanPosition) {
	for _, s := range t {
		if s.position.HasGap || len(s.position.Cursor) == 0 {
			continue
		}
		if len(earliest.Cursor) == 0 || comparePositions(&s.position, &earliest) < 0 {
			earliest = s.position
		}
	}
	return earliest
}

func comparePositions(first, second *wire.ScanPosition) int {
	return cmp.Or(cmp.Compare(first.RowCount, second.RowCount), cmp.Compare(first.PassID, second.PassID), cmp.Compare(first.NextBlock, second.NextBlock))
}
