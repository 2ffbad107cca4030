package client

import (
	"fmt"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/placement"
)

// Values of up to maxSlabValueBytes share allocations of slabBytes, which is
// therefore the most that one retained small value keeps from the collector.
const (
	slabBytes         = 4 << 10
	maxSlabValueBytes = 512
)

// arrival is the content of one socket read.
type arrival struct {
	link       *link
	receivedAt time.Time
	// applied returns the arrival to the reader that submitted it.
	applied chan struct{}

	replies   []native.Reply
	status    *native.Status
	placement *placement.Map
	hasPong   bool
	// slab is the unused part of the current allocation for values.
	slab []byte
}

func (a *arrival) copyValue(value []byte) []byte {
	if len(value) == 0 || len(value) > maxSlabValueBytes {
		return append([]byte{}, value...)
	}
	if len(value) > len(a.slab) {
		a.slab = make([]byte, slabBytes)
	}
	copied := a.slab[:len(value):len(value)]
	a.slab = a.slab[copy(copied, value):]
	return copied
}

// readFrames returns the error that ended the connection.
func (c *Client) readFrames(l *link, frames *native.FrameReader) error {
	next := &arrival{link: l, applied: make(chan struct{}, 1)}
	for request := (&submission{arrival: next}); ; {
		err := next.decodeFrames(frames)
		next.receivedAt = time.Now()
		if c.submit(request); err == nil {
			err = frames.Fill()
		}
		if <-next.applied; err != nil {
			return err
		}
	}
}

func (a *arrival) decodeFrames(frames *native.FrameReader) error {
	for {
		frame, isParsed, err := frames.ParseFrame()
		if !isParsed {
			return err
		}
		if err := frames.ReadRemainder(&frame); err != nil {
			return err
		}
		if err := a.decodeFrame(frame); err != nil {
			return err
		}
	}
}

func (a *arrival) decodeFrame(frame native.Frame) error {
	switch frame.Type {
	case native.TypeReply:
		a.replies = append(a.replies, native.Reply{})
		reply := &a.replies[len(a.replies)-1]
		if err := native.DecodeReply(frame.Body, reply); err != nil {
			a.replies = a.replies[:len(a.replies)-1]
			return err
		}
		if reply.Exists {
			reply.Value = a.copyValue(reply.Value)
		} else {
			reply.Value = nil
		}
		return nil
	case native.TypePong:
		a.hasPong = true
		return nil
	case native.TypeStatus:
		return decodeMessage(frame, &a.status)
	case native.TypeMap:
		return decodeMessage(frame, &a.placement)
	case native.TypeFailure:
		return native.DecodeFailure(frame)
	default:
		return fmt.Errorf("%w: frame type %d is unknown", wire.ErrMalformed, frame.Type)
	}
}

// decodeMessage sets *target only if frame is valid.
func decodeMessage[T any, P interface {
	*T
	wire.Coder
}](frame native.Frame, target *P) error {
	message := P(new(T))
	err := wire.Decode(frame.Body, message)
	if err == nil {
		*target = message
	}
	return err
}

// applyArrival empties arrival. It requires Client.mutex.
func (c *Client) applyArrival(arrival *arrival) {
	l, now := arrival.link, arrival.receivedAt
	if arrival.status != nil {
		l.status = *arrival.status
	}
	if arrival.hasPong {
		l.handlePong(now)
	}
	c.updateHealth(l, now)
	if arrival.placement != nil {
		c.applyPlacement(arrival.placement, now)
	}
	for index := range arrival.replies {
		reply := &arrival.replies[index]
		// An attempt that is not found has expired.
		for attempt := l.pending.find(reply.ID); attempt != nil; attempt = l.pending.find(reply.ID) {
			operation := l.pending.end(attempt)
			c.handleReply(l, operation, reply, now)
			c.releaseOperation(operation)
			if reply.ID += uint64(attempt.duplicateOffset); attempt.duplicateOffset != 0 && reply.Exists {
				reply.Value = arrival.copyValue(reply.Value)
			}
		}
	}
	if l.pending.count == 0 && len(l.queue) > 0 {
		l.requestBatch()
	}
	clear(arrival.replies)
	arrival.replies, arrival.status, arrival.placement, arrival.hasPong = arrival.replies[:0], nil, nil, false
	arrival.applied <- struct{}{}
}
