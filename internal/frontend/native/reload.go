package native

import (
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
)

// reloadValues reads dropped values again once the client has read the earlier replies.
// So a bulk read is not refused for the memory that its own replies hold.
func (c *connection) reloadValues(now time.Time) {
	c.releaseSentMemory()
	if c.unsentBytes > 0 {
		return
	}
	if requests := c.output.takeReloads(now, c.server.ReadClock); len(requests) > 0 {
		c.server.node.Submit(requests...)
	}
}

// takeReloads reserves memory for a prefix of the dropped values, and returns their requests. It refuses a
// read that has expired, or whose value does not fit although the connection holds no other.
func (o *output) takeReloads(now time.Time, readClock func() clock.Instant) (requests []*frontend.Request) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for hasQueuedFrames := o.buffer != nil; len(o.dropped) > 0; o.dropped[0], o.dropped = nil, o.dropped[1:] {
		s, isSoleValue := o.dropped[0], o.reloadCount == 0 && !hasQueuedFrames
		switch hasExpired := s.Deadline != 0 && readClock() >= s.Deadline; {
		case s.missingBytes == 0: // It was overtaken.
			s.ReadyAt, requests = readClock(), append(requests, &s.Request)
		case !hasExpired && (o.memory.ReserveOptional(s.missingBytes) || isSoleValue && o.memory.Reserve(s.missingBytes)):
			s.reservedBytes, s.ReadyAt = s.reservedBytes+s.missingBytes, readClock()
			o.reloadCount++
			requests = append(requests, &s.Request)
		case hasExpired || isSoleValue:
			o.queueCompletion(s, digestKey(s.Key), &quota.Refusal)
		default:
			if o.advanceDueTime(now) {
				o.stream.Wake()
			}
			return requests
		}
	}
	o.dropped = nil
	return requests
}
