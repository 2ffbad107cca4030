package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

const (
	localDelay = 100 * time.Microsecond
	// maxTracedMessageBytes bounds the text of one message in a trace.
	maxTracedMessageBytes = 300
)

// network holds the active network faults, and counts the delivered messages.
type network struct {
	*environment
	fleet       *fleet
	impairments []*impairment
	traffic     [math.MaxUint8 + 1]Traffic
}

// Traffic counts the delivered messages of one type.
type Traffic struct {
	MessageType         string
	Messages, ByteCount int64
}

// impairment blocks or delays the messages from any of senders to any of receivers.
type impairment struct {
	senders, receivers []*machine
	// delay is 0 if the messages are blocked.
	delay time.Duration
}

func (n *network) startNetwork() {
	n.world.GetDelay = func(from, to rpc.Address) time.Duration {
		delay, _ := n.getImpairment(from, to)
		if from.Region != to.Region {
			delay += n.RegionDelay
		}
		return delay + localDelay + drawUniform(n.random, n.Jitter)
	}
	n.world.IsBlocked = func(from, to rpc.Address) bool {
		_, isBlocked := n.getImpairment(from, to)
		return isBlocked
	}
}

func (n *network) getImpairment(from, to rpc.Address) (delay time.Duration, isBlocked bool) {
	if len(n.impairments) == 0 {
		return 0, false
	}
	sender, receiver := n.fleet.machinesByAddress[from.HostPort], n.fleet.machinesByAddress[to.HostPort]
	for _, active := range n.impairments {
		if slices.Contains(active.senders, sender) && slices.Contains(active.receivers, receiver) {
			delay, isBlocked = max(delay, active.delay), isBlocked || active.delay == 0
		}
	}
	return delay, isBlocked
}

// impairNetwork applies added for duration.
func (n *network) impairNetwork(added *impairment, duration time.Duration) {
	n.impairments = append(n.impairments, added)
	n.world.Schedule(duration, func() {
		n.impairments = slices.DeleteFunc(n.impairments, func(active *impairment) bool { return active == added })
	})
}

func (n *network) recordDelivery(from, to rpc.Address, frame []byte, message wire.Message) {
	n.addToTraceHash(xxh3.Hash(frame), xxh3.HashString(to.HostPort))
	traffic := &n.traffic[message.Type()]
	if traffic.MessageType == "" {
		traffic.MessageType = getTypeName(message)
	}
	traffic.Messages++
	traffic.ByteCount += int64(len(frame))
	if n.trace != nil {
		n.writeTrace("%s -> %s %s %.*s", from.HostPort, to.HostPort, traffic.MessageType, maxTracedMessageBytes, formatMessage(message))
	}
}

func getTypeName(message wire.Message) string {
	return strings.TrimPrefix(fmt.Sprintf("%T", message), "*wire.")
}

func formatMessage(message wire.Message) string {
	if fetch, isFetch := message.(*wire.Fetch); isFetch {
		return fmt.Sprintf("%s %+v", fetch.Key, fetch)
	}
	return fmt.Sprintf("%+v", message)
}

func (n *network) countMessages() {
	for _, traffic := range n.traffic {
		if traffic.Messages > 0 {
			n.result.Counters["message: "+traffic.MessageType] = traffic.Messages
		}
	}
}
