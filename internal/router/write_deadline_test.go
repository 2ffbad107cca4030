package router

import (
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/placement"
)

func TestRelayedWriteCarriesItsDeadlineInTheNodesClock(t *testing.T) {
	f, member := new(fixture), wire.Member{Name: "node", Region: "r0"}
	f.startRouter(clock.Instant(time.Hour), Config{Region: "r0", NeedsEvidence: true, BoundsWrites: true, Timeout: time.Second})
	f.SetPlacement(f.now, &placement.Map{
		Epoch: 1, PartitionCount: 1, Nodes: []placement.Node{{Member: member}}, Regions: []placement.Region{{Name: "r0", Owners: []placement.NodeIndex{0}}},
	})
	const nodeTime = clock.Instant(time.Minute)
	greeting := native.AppendFrame([]byte(native.UpgradeReply), native.TypeClock, &native.ClockReading{Now: nodeTime})
	f.deliver(0, native.AppendFrame(greeting, native.TypeHello, &native.Hello{Member: member, Status: native.Status{IsReady: true}}))
	f.runFor(time.Second, 0)
	f.sockets[0].output = nil
	f.start(Operation{Kind: frontend.OperationSet, Key: []byte("a"), Value: []byte("v"), ReturnsState: true})

	var write native.BoundedWrite
	for output := f.sockets[0].output; len(output) > 0; {
		frame, rest, err := native.SplitFrame(output, wire.MaxFrameBytes)
		if output = rest; err == nil && frame.Type == native.TypeBoundedWrite {
			err = wire.Decode(frame.Body, &write)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if !write.ReturnsState {
		t.Error("ReturnsState = false, expected true")
	}
	// The deadline is 2 s after the reading, on a clock that may run 5% slow.
	if expected := nodeTime.Add(1900 * time.Millisecond); write.Deadline != expected {
		t.Errorf("deadline = %v, expected %v", write.Deadline, expected)
	}
}
