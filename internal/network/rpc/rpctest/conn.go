package rpctest

import (
	"bytes"
	"fmt"
	"io"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

const retransmitInterval = 20 * time.Millisecond

// conn is one end of a virtual connection.
type conn struct {
	rpc.Endpoint
	process *Process
	handler rpc.Handler
	peer    *conn

	inbox               []frame
	inboxBytes          int
	isDeliveryScheduled bool
	isFailed, isClosed  bool
	// lastWritingTask identifies the latest task of the process's CPU that sent a frame.
	lastWritingTask uint64
}

// frame is an encoded message in flight. Nil data is the end of the stream.
type frame struct {
	data     []byte
	arriveAt time.Duration
}

func (c *conn) Send(message wire.Message) {
	if !c.isFailed {
		world := c.process.world
		world.frameBuffer = wire.AppendFrameOfVersion(world.frameBuffer[:0], message, c.GetVersion())
		c.transmit(bytes.Clone(world.frameBuffer))
	}
}

func (c *conn) GetBufferedBytes() int {
	if c.peer == nil {
		return 0
	}
	return c.peer.inboxBytes
}

func (c *conn) Close() {
	c.fail()
	c.isClosed = true
}

// fail discards unread input and reports the failure at both ends.
func (c *conn) fail() {
	if c.isFailed {
		return
	}
	c.isFailed, c.inbox = true, nil
	c.transmit(nil)
	c.process.Schedule(0, func() {
		if !c.isClosed {
			c.isClosed = true
			c.handler.HandleClose(c, io.EOF)
		}
	})
}

func (c *conn) transmit(data []byte) {
	if c.peer == nil || c.peer.isFailed {
		return
	}
	world := c.process.world
	c.process.CPU.chargeSend(c, len(data))
	delay := c.process.CPU.GetTaskTime() + world.GetDelay(c.process.address, c.peer.process.address)
	if world.GetSendDelay != nil {
		delay += world.GetSendDelay(c.process.address, len(data))
	}
	c.peer.inbox = append(c.peer.inbox, frame{data: data, arriveAt: world.elapsed + delay})
	c.peer.inboxBytes += len(data)
	if !c.peer.isDeliveryScheduled {
		c.peer.scheduleDelivery(delay)
	}
}

func (c *conn) scheduleDelivery(delay time.Duration) {
	c.isDeliveryScheduled = true
	c.process.Schedule(delay, c.deliverFrames)
}

func (c *conn) deliverFrames() {
	world := c.process.world
	if !c.isFailed && world.isBlocked(c.peer.process.address, c.process.address) {
		c.scheduleDelivery(retransmitInterval)
		return
	}
	c.process.CPU.ChargeSocketCall(0)
	for len(c.inbox) > 0 && c.inbox[0].arriveAt <= world.elapsed {
		data := c.inbox[0].data
		c.inbox, c.inboxBytes = c.inbox[1:], c.inboxBytes-len(data)
		if data == nil {
			c.fail()
			return
		}
		c.process.CPU.chargeBytes(len(data))
		if adapter, isStream := c.handler.(streamAdapter); isStream {
			adapter.stream.HandleInput(data)
			clear(data)
			continue
		}
		message, _, err := wire.ParseFrame(data)
		if err != nil {
			panic(fmt.Sprintf("a sent message does not decode: %v", err))
		}
		if world.OnDeliver != nil {
			world.OnDeliver(c.peer.process.address, c.process.address, data, message)
		}
		if len(rpc.AnswerFetches(c.handler, c.process.Now(), []wire.Message{message}, c)) > 0 {
			if c.Deliver(c.process.Now(), c, message, c.handler) != nil {
				c.fail()
				return
			}
		}
		clear(data) // exposes a handler that retains the message's bytes
	}
	c.isDeliveryScheduled = false
	if len(c.inbox) > 0 {
		c.scheduleDelivery(c.inbox[0].arriveAt - world.elapsed)
	}
}
