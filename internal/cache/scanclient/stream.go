package scanclient

import (
	"bytes"
	"slices"
	"time"

	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

const (
	// pollInterval is the time between a stream's requests, unless the origin has more rows ready.
	pollInterval = 100 * time.Millisecond
	// A stream has at most 1/streamsPerRegion of the partitions, so that a region of few nodes has many chunks in flight.
	streamsPerRegion = 16
	// maxChunkBytes bounds the time for which one chunk delays the node's other events.
	maxChunkBytes = 512 << 10
)

// stream is a set of partitions that have received the same rows. It has at most one request in flight.
type stream struct {
	id           uint64
	partitions   []keyspace.Partition
	position     wire.ScanPosition
	needsAllRows bool
	// requestID is 0 unless a request is in flight. Its fences are at offsets of logID.
	requestID uint64
	logID     keyspace.LogID
}

func (c *Client) startStreams(ids []keyspace.Partition, needsAllRows bool) {
	for group := range slices.Chunk(ids, max(int(c.PartitionCount)/streamsPerRegion, 1)) {
		s := &stream{id: c.env.Random().Uint64(), partitions: group, needsAllRows: needsAllRows}
		c.streams = append(c.streams, s)
		for _, id := range group {
			c.partitions[id] = partition{state: stateReceiving, stream: s}
		}
	}
}

func (c *Client) removeFromStream(s *stream, id keyspace.Partition) {
	s.partitions = slices.DeleteFunc(s.partitions, func(other keyspace.Partition) bool { return other == id })
	if len(s.partitions) == 0 {
		c.removeStream(s)
	}
}

func (c *Client) removeStream(s *stream) {
	c.streams = slices.DeleteFunc(c.streams, func(other *stream) bool { return other == s })
}

// pollOrigin repeats until the lease ends. The streams keep their positions for the next one.
func (c *Client) pollOrigin() {
	if c.env.Now() >= c.expiresAt {
		c.link.Close()
		c.link = nil
		return
	}
	c.env.After(pollInterval, c.pollOrigin)
	for _, s := range c.streams {
		if s.requestID == 0 {
			c.requestChunk(s)
		}
	}
}

func (c *Client) requestChunk(s *stream) {
	if !c.link.IsConnected() {
		return
	}
	for _, id := range s.partitions {
		fences, floor := c.Host.RegisterFences(id)
		c.partitions[id].fences, s.logID = fences, floor.LogID
	}
	c.lastRequestID++
	s.requestID = c.lastRequestID
	c.link.Send(&wire.ScanRequest{
		ID: s.requestID, ScanID: c.progress.ScanID, StreamID: s.id, PartitionCount: c.PartitionCount, Partitions: s.partitions,
		Position: s.position, NeedsAllRows: s.needsAllRows, MaxBytes: uint32(min(c.MaxBytes/len(c.streams), maxChunkBytes)),
	})
}

// endRequest returns the fences of the request, in the order of the stream's partitions.
func (c *Client) endRequest(s *stream) (fenceSets []*fence.Set) {
	s.requestID = 0
	for _, id := range s.partitions {
		fenceSets = append(fenceSets, c.partitions[id].fences)
		c.partitions[id].fences = nil
	}
	return fenceSets
}

func (c *Client) abandonRequests() {
	for _, s := range c.streams {
		c.endRequest(s)
	}
}

func (c *Client) handleMessage(message wire.Message) {
	chunk, isChunk := message.(*wire.ScanChunk)
	if !isChunk {
		return
	}
	index := slices.IndexFunc(c.streams, func(s *stream) bool { return s.requestID == chunk.ID })
	if index < 0 {
		return
	}
	s := c.streams[index]
	if !c.installChunk(s, chunk, c.endRequest(s)) {
		return // The next request repeats the position.
	}
	s.position = chunk.Position
	s.position.Cursor = bytes.Clone(chunk.Position.Cursor)
	switch {
	case chunk.IsLast:
		c.finishStream(s)
	case chunk.HasMore:
		c.requestChunk(s)
	}
}

// installChunk reports whether the chunk was usable.
func (c *Client) installChunk(s *stream, chunk *wire.ScanChunk, fenceSets []*fence.Set) bool {
	isRejected := slices.ContainsFunc(fenceSets, func(fences *fence.Set) bool { return !fences.CanAdmit(chunk.Evidence.AsOf) })
	if isRejected || chunk.Evidence.LogID != s.logID || len(chunk.Entries) > len(s.partitions) {
		return false
	}
	for index, entries := range chunk.Entries {
		if err := c.Host.InstallRows(s.partitions[index], entries, chunk.Evidence, fenceSets[index]); err != nil {
			c.Logger.Error("the origin sent a malformed chunk", "error", err)
			return false
		}
	}
	return true
}

func (c *Client) finishStream(s *stream) {
	c.removeStream(s)
	if s.position.HasGap {
		c.setStates(s.partitions, stateGapped)
		return
	}
	for _, id := range s.partitions {
		c.completePartition(id)
	}
}
