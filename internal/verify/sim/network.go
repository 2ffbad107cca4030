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

func (s *simulation) startNetwork() {
	s.world.GetDelay = func(from, to rpc.Address) time.Duration {
		delay, _ := s.getImpairment(from, to)
		if from.Region != to.Region {
			delay += s.RegionDelay
		}
		return delay + localDelay + drawUniform(s.random, s.Jitter)
	}
	s.world.IsBlocked = func(from, to rpc.Address) bool {
		_, isBlocked := s.getImpairment(from, to)
		return isBlocked
	}
	s.world.OnDeliver = s.observeDelivery
}

func (s *simulation) getImpairment(from, to rpc.Address) (delay time.Duration, isBlocked bool) {
	if len(s.network.impairments) == 0 {
		return 0, false
	}
	sender, receiver := s.machinesByName[from.HostPort], s.machinesByName[to.HostPort]
	for _, active := range s.network.impairments {
		if slices.Contains(active.senders, sender) && slices.Contains(active.receivers, receiver) {
			delay, isBlocked = max(delay, active.delay), isBlocked || active.delay == 0
		}
	}
	return delay, isBlocked
}

// impairNetwork applies added for duration.
func (s *simulation) impairNetwork(added *impairment, duration time.Duration) {
	s.network.impairments = append(s.network.impairments, added)
	s.world.Schedule(duration, func() {
		s.network.impairments = slices.DeleteFunc(s.network.impairments, func(active *impairment) bool { return active == added })
	})
}

func (s *simulation) observeDelivery(from, to rpc.Address, frame []byte, message wire.Message) {
	s.addToTraceHash(xxh3.Hash(frame), xxh3.HashString(to.HostPort))
	traffic := &s.network.traffic[message.Type()]
	if traffic.MessageType == "" {
		traffic.MessageType = getTypeName(message)
	}
	traffic.Messages++
	traffic.ByteCount += int64(len(frame))
	s.log.observeMessage(s.world.GetElapsed(), message)
	if s.trace != nil {
		s.writeTrace("%s -> %s %s %.*s", from.HostPort, to.HostPort, traffic.MessageType, maxTracedMessageBytes, formatMessage(message))
	}
	s.fireTrigger(message, from, to)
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
