package multiplex

import (
	"time"
)

const maxAwakeTime = 10 * time.Millisecond

type coalescingPoller struct {
	pacedPoller
	getInterval func() time.Duration
	signals     chan struct{}
	timer       *time.Timer
	loop        *Loop
	idleAt, polledAt time.Duration
}

func NewCoalescingLoop(getInterval func() time.Duration) (*Loop, error) {
	c := &coalescingPoller{getInterval: getInterval, signals: make(chan struct{}, 1), timer: time.NewTimer(0)}
	p, err := newPacedPoller(c)
	if err != nil {
		return nil, err
	}
	c.pacedPoller = p.(pacedPoller)
	c.loop = newLoop(c)
	return c.loop, nil
}

func (c *coalescingPoller) signal() {
	select {
	case c.signals <- struct{}{}:
	default:
	}
	c.pacedPoller.signal()
}

func (c *coalescingPoller) IsPolling() bool {
	if c.loop.clock.queueSince == c.loop.clock.elapsed && c.loop.inputQueue.getLength() == 0 {
		c.idleAt = c.loop.clock.elapsed
	}
	return c.getInterval() > 0 && c.loop.clock.elapsed-c.idleAt < maxAwakeTime
}

func (c *coalescingPoller) SleepUntilPoll() {
	c.timer.Reset(c.getInterval())
	select {
	case <-c.signals:
	case <-c.timer.C:
	}
}
