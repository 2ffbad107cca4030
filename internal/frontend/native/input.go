package native

import (
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/security/auth"
)

const (
	inputBufferBytes = 8 << 10
	// maxTurnReadCount bounds the socket reads of a turn, to about the work of a RESP connection's turn.
	maxTurnReadCount = 4
	// maxBatchKeys bounds the keys of one ReadLocal call.
	maxBatchKeys = 64
	// inputBytes covers an input.
	inputBytes = 20 << 10
)

// shedding says which requests of one socket read are refused for their queue delay (I9).
type shedding uint8

const (
	shedNone shedding = iota
	shedFailover
	shedAll
)

// inputPool holds *input, so that an idle connection holds no input buffer.
var inputPool = sync.Pool{New: func() any { return new(input) }}

// input splits a connection's bytes into requests. It can stop after any step,
// and resume once the client has read its replies.
type input struct {
	*connection
	now      time.Time
	shedding shedding

	buffer [inputBufferBytes]byte
	unread []byte
	// large is a request that exceeds buffer, and has reserved the capacity of its
	// Body. Without a Body, it was refused and its MissingBytes are skipped.
	large Frame
	// decoder holds the rest of a frame of TypeReads, and page is set if that frame is one.
	decoder readsDecoder
	page    *page
	// reads[:readCount] await ReadLocal. Their keys alias buffer.
	reads       [maxBatchKeys]Request
	readCount   int
	submissions []*frontend.Request
	// answeredQueries has a bit for each Type that has been answered since the last socket read.
	answeredQueries uint16
	// answeredShards does the same for each shard's map.
	answeredShards uint64
	// hasCountedBatch is true once Server.senders has counted the last socket read.
	hasCountedBatch bool
}

// serveInput handles the requests that wait, and then new ones.
func (c *connection) serveInput(now time.Time) error {
	c.releaseSentMemory()
	in := c.input
	if in == nil {
		in = inputPool.Get().(*input)
		in.connection = c
	}
	in.now = now
	isDrained, err := in.handleBuffered()
	if isDrained {
		err = in.serveSocket()
	}
	in.submit()
	isEmpty := len(in.unread)+len(in.decoder.data)+in.large.MissingBytes+in.readCount == 0 && in.page == nil
	if isEmpty || err != nil {
		in.release()
	} else if c.input == nil {
		c.readMemory.Overdraw(inputBytes)
		c.input = in
	}
	return err
}

// serveSocket requires drained input, because receive overwrites the buffer.
func (in *input) serveSocket() error {
	for readCount := 0; readCount < maxTurnReadCount; readCount++ {
		if err := in.receive(); err != nil {
			return err
		}
		isBufferFull := len(in.unread) == len(in.buffer)
		if isDrained, err := in.handleBuffered(); !isDrained || !isBufferFull {
			return err
		}
		in.submit()
	}
	return nil
}

func (in *input) release() {
	if in.input != nil {
		in.readMemory.Release(inputBytes)
		in.input = nil
	}
	in.writeMemory.Release(cap(in.large.Body))
	in.connection, in.unread, in.large, in.decoder, in.page, in.readCount = nil, nil, Frame{}, readsDecoder{}, nil, 0
	inputPool.Put(in)
}

func (in *input) receive() error {
	keptBytes := copy(in.buffer[:], in.unread)
	in.unread = in.buffer[:keptBytes]
	destination := in.buffer[keptBytes:]
	if body := in.large.Body; body != nil {
		destination = body[len(body)-in.large.MissingBytes:]
	} else if in.large.MissingBytes > 0 {
		destination = destination[:min(len(destination), in.large.MissingBytes)]
	}
	queueDelay := in.stream.GetQueueDelay()
	size, err := in.stream.Read(destination)
	if size == 0 {
		return err // After bytes, the next read repeats the error.
	}
	if in.grant.GetAccess() < auth.AccessRead {
		return errRevoked
	}
	if in.input == nil {
		in.progressAt = in.now
	}
	in.receivedAt = in.server.ReadClock()
	in.receivedBytes, in.hasCountedBatch = in.receivedBytes+int64(size), false
	in.answeredQueries, in.answeredShards, in.shedding = 0, 0, in.selectShedding(queueDelay, size)
	if in.large.MissingBytes == 0 {
		in.unread = in.buffer[:keptBytes+size]
		return nil
	}
	if in.large.MissingBytes/frontend.MinProgressBytes > (in.large.MissingBytes-size)/frontend.MinProgressBytes {
		in.progressAt = in.now
	}
	in.large.MissingBytes -= size
	if in.large.MissingBytes > 0 || in.large.Body == nil {
		return nil
	}
	frame := in.large
	in.large = Frame{}
	in.writeMemory.Release(cap(frame.Body))
	return in.handleFrame(frame)
}

func (in *input) selectShedding(queueDelay time.Duration, size int) shedding {
	switch shedder := in.server.Shedder; {
	case in.wasFailover && shedder.ShouldShedFailoverInput(in.receivedAt, queueDelay, size):
		return shedFailover
	case !in.wasFailover && shedder.ShouldShedThrottledInput(in.receivedAt, queueDelay, size):
		return shedAll
	case !shedder.HasSpareCapacity(in.receivedAt):
		return shedFailover
	default:
		return shedNone
	}
}

// handleBuffered works until no complete request is left, or the connection is blocked. isDrained
// means the former: only unread then aliases the buffer. A later isBlocked cannot tell which it was.
func (in *input) handleBuffered() (isDrained bool, err error) {
	for hasFrame := true; !in.isBlocked(); {
		isPageDecoded := in.page != nil && len(in.decoder.data) == 0
		switch {
		case in.readCount == maxBatchKeys || in.readCount > 0 && (!hasFrame || err != nil || isPageDecoded):
			in.answerPrefix()
		case err != nil || !hasFrame:
			return err == nil, err
		case isPageDecoded:
			in.output.endPage(in.page, in.now)
			in.page = nil
		case len(in.decoder.data) > 0:
			err = in.decodeReads()
		default:
			hasFrame, err = in.handleNextFrame()
		}
		if flushErr := in.flushIfFull(); flushErr != nil {
			return false, flushErr
		}
	}
	return false, err
}

func (in *input) flushIfFull() error {
	if !in.output.isFull.Load() {
		return nil
	}
	in.progressAt = in.now
	return in.flush(in.now)
}

func (in *input) decodeReads() error {
	for count := in.readCount; count < maxBatchKeys && in.decoder.decodeRead(&in.reads[in.readCount]); count++ {
		in.handleRequest()
	}
	return in.decoder.GetError()
}

func (in *input) handleNextFrame() (hasFrame bool, err error) {
	frame, rest, err := SplitFrame(in.unread, maxRequestBytes)
	switch {
	case err != nil || frame.MissingBytes > 0 && len(in.unread) < len(in.buffer):
		return false, err
	case frame.MissingBytes == 0:
		in.unread = rest
		return true, in.handleFrame(frame)
	case frame.Type != TypeWrite && frame.Type != TypeBoundedWrite:
		return false, newFrameError(frame)
	}
	in.unread, in.large = nil, Frame{Type: frame.Type, MissingBytes: frame.MissingBytes}
	if size := len(frame.Body) + frame.MissingBytes; in.writeMemory.ReserveRequest(size) {
		in.large.Body = make([]byte, size)
		copy(in.large.Body, frame.Body)
	} else {
		id, _ := binary.Uvarint(frame.Body)
		in.output.addReply(id, &quota.Refusal, in.now)
	}
	return false, nil
}

func newFrameError(frame Frame) error {
	return fmt.Errorf("%w: frame has type %d and size %d", wire.ErrMalformed, frame.Type, len(frame.Body)+frame.MissingBytes)
}

func (in *input) handleFrame(frame Frame) (err error) {
	in.progressAt = in.now
	if frame.Type >= TypeBoundedWrite && in.output.version < Version3 {
		return newFrameError(frame)
	}
	switch frame.Type {
	case TypeReads:
		// A message has a frame for each of its sender's dispatchers, and costs no more for that.
		if coreCount := in.server.CoreCount; coreCount > 0 && !in.hasCountedBatch {
			in.hasCountedBatch = true
			in.server.senders.recordBatch(in.receivedAt, &in.countedPeriod, coreCount)
		}
		in.decoder = newReadsDecoder(frame.Body)
		in.decoder.readsChildren = in.decoder.readsChildren && in.output.version >= Version5
		if in.decoder.isPage {
			in.page = newPage(in.now, in.decoder.timeout)
		}
		return in.decoder.GetError()
	case TypeWrite:
		var write Write
		err = wire.Decode(frame.Body, &write)
		in.reads[in.readCount] = write.Request
	case TypeBoundedWrite:
		var write BoundedWrite
		err = wire.Decode(frame.Body, &write)
		in.reads[in.readCount] = write.Request
	case TypeShardMapQuery:
		return in.handleShardMapQuery(frame.Body)
	case TypeAnnouncement:
		return in.handleAnnouncement(frame.Body)
	default:
		return in.handleQuery(frame)
	}
	if err != nil {
		in.reads[in.readCount] = Request{} // It may refer to a large frame.
		return err
	}
	in.handleRequest()
	return nil
}

func (in *input) handleAnnouncement(body []byte) error {
	received := announcement{receivedAt: in.now}
	err := wire.Decode(body, &received.Gateway)
	if err == nil && in.server.CanAnnounce(in.stream.GetConn(), in.grant) {
		in.server.registry.add(in.connection, received)
	}
	return err
}

// handleQuery handles a frame without a body. Those that arrive together share one answer.
func (in *input) handleQuery(frame Frame) error {
	switch {
	case len(frame.Body) > 0:
		return newFrameError(frame)
	case in.answeredQueries&(1<<frame.Type) != 0:
	case frame.Type == TypePing:
		if in.output.version >= Version3 {
			in.output.addFrame(TypeClock, &ClockReading{Now: in.server.ReadClock()}, in.now)
		}
		in.output.addFrame(TypePong, nil, in.now)
	case frame.Type == TypeEvidenceRequest:
		in.output.enableEvidence()
	case frame.Type == TypeDirectoryQuery:
		in.output.addFrame(TypeDirectory, &in.server.getListing(in.now).directory, in.now)
	case frame.Type == TypeRegionsQuery:
		in.output.addFrame(TypeRegions, &in.server.Regions, in.now)
	case frame.Type != TypeMapQuery:
		return newFrameError(frame)
	default:
		in.sendPlacement(in.server.node.GetPlacement())
	}
	in.answeredQueries |= 1 << frame.Type
	return nil
}

func (in *input) handleShardMapQuery(body []byte) error {
	var query ShardMapQuery
	if err := wire.Decode(body, &query); err != nil || in.answeredShards&(1<<query.ShardIndex) != 0 {
		return err
	}
	in.answeredShards |= 1 << query.ShardIndex
	in.sendPlacement(in.server.GetShardPlacement(int(query.ShardIndex)))
	return nil
}

// sendPlacement does nothing if placementMap is nil.
func (in *input) sendPlacement(placementMap *placement.Map) {
	if placementMap != nil {
		// Applications are upgraded after the fleet, so they get no field that a later release adds.
		in.output.addFrame(TypeMap, placementMap.OmitTrailer(), in.now)
	}
}
