package router

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/placement"
)

// makeRegionMap returns a map of r0 in which nodeCount nodes share 64 partitions.
func makeRegionMap(nodeCount int) *placement.Map {
	placementMap := &placement.Map{Epoch: 1, PartitionCount: 64, Regions: []placement.Region{{Name: "r0"}}}
	for index := range nodeCount {
		placementMap.Nodes = append(placementMap.Nodes, placement.Node{Member: wire.Member{Name: fmt.Sprint("node-", index), Region: "r0"}})
	}
	for partition := range int(placementMap.PartitionCount) {
		placementMap.Regions[0].Owners = append(placementMap.Regions[0].Owners, placement.NodeIndex(partition%nodeCount))
	}
	return placementMap
}

// sharedLink carries one value of 1 MiB per tick, from all nodes in the order of the requests. Pongs do not wait for it.
type sharedLink struct {
	*fixture
	value []byte
	queue []queuedReply
	// slowSocket, unless nil, sends a byte in each tick and no reply.
	slowSocket *mockSocket
	readCount  int
}

type queuedReply struct {
	socket *mockSocket
	id     uint64
}

func newSharedLink(nodeCount int) *sharedLink {
	s := &sharedLink{fixture: new(fixture), value: make([]byte, 1<<20)}
	s.startRouter(clock.Instant(time.Hour), Config{Region: "r0", Timeout: time.Second})
	placementMap := makeRegionMap(nodeCount)
	s.SetPlacement(s.now, placementMap)
	for index, node := range placementMap.Nodes {
		s.sockets[index].output = nil
		s.deliver(index, native.AppendFrame([]byte(native.UpgradeReply), native.TypeHello, &native.Hello{Member: node.Member, Status: native.Status{IsReady: true}}))
	}
	return s
}

// HandleOutcome keeps no value.
func (s *sharedLink) HandleOutcome(outcome *Outcome) {
	s.outcomes = append(s.outcomes, Outcome{Result: frontend.Result{Status: outcome.Status}})
}

// readRequests acts as a node that reads nothing while one of its replies is queued.
func (s *sharedLink) readRequests(t *testing.T, socket *mockSocket) {
	for _, queued := range s.queue {
		if queued.socket == socket {
			socket.connection.HandleInput(s.now, nil)
			return
		}
	}
	for len(socket.output) > 0 {
		frame, rest, err := native.SplitFrame(socket.output, wire.MaxFrameBytes)
		if err != nil {
			t.Fatal(err)
		}
		socket.output = rest
		switch frame.Type {
		case native.TypePing:
			socket.connection.HandleInput(s.now, native.AppendFrame(nil, native.TypePong, nil))
		case native.TypeReads:
			reads, _ := native.DecodeReads(frame.Body)
			for _, read := range reads {
				s.queue = append(s.queue, queuedReply{socket, read.ID})
			}
			return
		}
	}
}

// offerReads returns the number of reads that were answered during duration.
func (s *sharedLink) offerReads(t *testing.T, readsPerTick float64, duration time.Duration) (answeredCount int) {
	s.outcomes = nil
	var frame []byte
	for dueCount, endAt := 0.0, s.now.Add(duration); s.now < endAt; s.Advance(s.now.Add(TickInterval)) {
		for dueCount += readsPerTick; dueCount >= 1; dueCount-- {
			s.readCount++
			s.Submit(s.now, &Operation{Key: fmt.Append(nil, s.readCount), Handler: s})
			s.Advance(s.now)
		}
		for _, socket := range s.sockets {
			if socket == s.slowSocket {
				socket.connection.HandleInput(s.now, nil)
			} else {
				s.readRequests(t, socket)
			}
		}
		if len(s.queue) > 0 {
			frame = native.AppendReply(frame[:0], &native.Reply{ID: s.queue[0].id, Result: frontend.Result{Status: frontend.StatusOK, Exists: true, Value: s.value}})
			s.queue[0].socket.connection.HandleInput(s.now, frame)
			s.queue = s.queue[1:]
		}
	}
	for _, outcome := range s.outcomes {
		if outcome.Status == frontend.StatusOK {
			answeredCount++
		}
	}
	return answeredCount
}

func TestSpikeOverManyNodesIsAnsweredAtTheLinksCapacity(t *testing.T) {
	s := newSharedLink(64)
	s.offerReads(t, 0.5, time.Second)
	s.offerReads(t, 5, 2*time.Second)
	if answeredCount := s.offerReads(t, 5, time.Second); answeredCount < 90 {
		t.Errorf("%d reads were answered in a second of the spike, expected 90 of the link's 100", answeredCount)
	}
	s.offerReads(t, 0.5, 2*time.Second)
	if answeredCount := s.offerReads(t, 0.5, time.Second); answeredCount < len(s.outcomes) {
		t.Errorf("%d of %d reads were answered from 2s after the spike, expected all", answeredCount, len(s.outcomes))
	}
}

func TestSlowNodeDoesNotFillItsRegionsWindow(t *testing.T) {
	s := newSharedLink(2)
	s.slowSocket = s.sockets[0]
	s.offerReads(t, 1, time.Second)
	if answeredCount := s.offerReads(t, 1, time.Second); answeredCount < 40 {
		t.Errorf("%d of 100 reads were answered, expected the other node's half", answeredCount)
	}
}
