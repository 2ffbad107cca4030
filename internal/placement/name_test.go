package placement

import (
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
)

func TestSecondProcessWaitsForTheName(t *testing.T) {
	for _, region := range []string{"r0", "r1"} {
		f := startTestFleet(t, 4)
		first, epoch := f.nodes[1], f.current.Epoch
		second := f.addNodes(region, 1)
		second.Name, second.RPCAddr = first.Name, "127.0.0.1:1"
		f.run(5 * time.Second)
		f.changeLeader()
		if f.run(5 * time.Second); f.current.Epoch != epoch {
			t.Fatalf("epoch = %d with a second process in %s, expected %d", f.current.Epoch, region, epoch)
		}
		first.isStopped = true
		f.run(5 * time.Second)
		if actual := f.current.Nodes[f.current.FindNode(first.Name)]; actual != (Node{Member: second.Member, IsAlive: true}) {
			t.Fatalf("node = %+v after the first process died, expected it alive as %+v", actual, second.Member)
		}
	}
}

func TestNameIsContestedOnlyWhileBothProcessesRun(t *testing.T) {
	for _, isHolderStopped := range []bool{false, true} {
		f := startTestFleet(t, 4)
		first, second := f.nodes[1], f.addNodes("r0", 1)
		second.Name, second.RPCAddr = first.Name, "127.0.0.1:1"
		f.run(5 * time.Second)
		if names := f.controller.ListContestedNames(f.now); len(names) != 1 || names[0] != first.Name {
			t.Errorf("contested names = %q, expected %q", names, first.Name)
		}
		first.isStopped, second.isStopped = isHolderStopped, !isHolderStopped
		f.run(2500 * time.Millisecond)
		if names := f.controller.ListContestedNames(f.now); len(names) > 0 {
			t.Errorf("contested names = %q with isHolderStopped = %v, expected none", names, isHolderStopped)
		}
	}
}

func TestFormerHolderIsListedUntilItsLeaseEnds(t *testing.T) {
	tests := map[string]struct {
		stop          func(f *testFleet, node *testNode)
		expectedLease time.Duration
	}{
		"crash":   {func(f *testFleet, _ *testNode) { f.run(2 * time.Second) }, testMaxStale},
		"removal": {func(f *testFleet, _ *testNode) { f.run(testGrace + 3*time.Second) }, testMaxStale},
		"stop": {func(f *testFleet, node *testNode) {
			for range 2 {
				f.controller.HandleHeartbeat(f.now, &wire.Heartbeat{Member: node.Member, IsStopping: true, MapEpoch: f.current.Epoch})
				f.run(250 * time.Millisecond)
			}
		}, NameLease},
		"delayed stop of an earlier process": {func(f *testFleet, node *testNode) {
			heartbeat := &wire.Heartbeat{Member: node.Member, IsStopping: true, MapEpoch: f.current.Epoch}
			f.run(2 * time.Second)
			f.controller.HandleHeartbeat(f.now, heartbeat)
		}, testMaxStale},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			f := startTestFleet(t, 4)
			first := f.nodes[1]
			first.isStopped = true
			test.stop(f, first)
			second := f.addNodes("r0", 1)
			second.Name, second.RPCAddr = first.Name, "127.0.0.1:1"
			if f.run(test.expectedLease + FormerHolderMargin); f.current.FindHandover(second.Member) == 0 || f.current.FindHandover(first.Member) != 0 {
				t.Fatalf("former holders = %+v, expected only the first address", f.current.FormerHolders)
			}
			if f.run(test.expectedLease/8 + 2*time.Second); len(f.current.FormerHolders) > 0 {
				t.Fatalf("former holders = %+v after the lease, expected none", f.current.FormerHolders)
			}
		})
	}
}

func TestLeaseOfFormerHolderRunsFromTheCommitAndSurvivesTheLeader(t *testing.T) {
	f := startTestFleet(t, 4)
	node := f.nodes[1]
	node.isStopped = true
	f.run(2 * time.Second)
	node.RPCAddr, node.isStopped = "127.0.0.1:1", false
	f.controller.HandleHeartbeat(f.now, &wire.Heartbeat{Member: node.Member})
	f.controller.HandleCommit(f.now, f.current.Epoch)
	f.now = f.now.Add(time.Hour)
	f.run(time.Second)
	f.changeLeader()
	f.addNodes("r0", 1)
	if f.run(time.Second); f.current.FindHandover(node.Member) == 0 {
		t.Fatal("the map lists no former holder")
	}
}

func TestLockedNodeWaitsOnlyForAnUnlockedFormerHolder(t *testing.T) {
	for _, isFirstLocked := range []bool{false, true} {
		f := startTestFleet(t, 4)
		first, second := f.nodes[1], f.addNodes("r0", 1)
		first.isStopped = true
		second.Name, second.RPCAddr = first.Name, "127.0.0.1:1"
		f.controller.options.LockedNodes = []string{second.RPCAddr}
		if isFirstLocked {
			f.controller.options.LockedNodes = []string{second.RPCAddr, first.RPCAddr}
		}
		f.run(5 * time.Second)
		if actual := f.current.Nodes[f.current.FindNode(first.Name)].Member; actual != second.Member {
			t.Fatalf("holder = %+v, expected %+v", actual, second.Member)
		}
		if hasHandover := f.current.FindHandover(second.Member) != 0; hasHandover == isFirstLocked {
			t.Errorf("former holders = %+v with LockedNodes = %q, expected the first address unless it is locked", f.current.FormerHolders, f.controller.options.LockedNodes)
		}
	}
}

func TestLeaseOutlastsALeaderWithALowerMaxStale(t *testing.T) {
	for _, movesFirst := range []bool{true, false} {
		f := startTestFleet(t, 1)
		node := f.nodes[0]
		if movesFirst {
			node.RPCAddr = "moved"
			f.run(2 * heartbeatTimeout)
		}
		f.options.MaxStale = 5 * time.Second
		f.changeLeader()
		node.RPCAddr = "moved"
		if f.run(testMaxStale); f.current.FindHandover(node.Member) == 0 || f.current.LongestLease != testMaxStale {
			t.Fatalf("map = %+v before the end of the granted lease, expected the former holder and that lease", f.current)
		}
		if f.run(testMaxStale / 4); len(f.current.FormerHolders) > 0 {
			t.Fatalf("former holders = %+v after the lease, expected none", f.current.FormerHolders)
		}
	}
}

func TestReplacementLogWaitsOutTheEarlierLeases(t *testing.T) {
	f := newTestFleet(t, 256, 2)
	f.options.IsReplacementLog, f.options.MaxStale = true, time.Minute
	f.changeLeader()
	kept, moved := f.addNodes("r0", 1), f.addNodes("r0", 1)
	report := &wire.Heartbeat{Member: kept.Member, EarlierLeases: wire.EarlierLeases{
		Holders: []wire.NameHolder{kept.GetHolder(), {Name: moved.Name, RPCAddr: "former"}}, LongestLease: testMaxStale,
	}}
	for range 2 {
		f.controller.HandleHeartbeat(f.now, report)
		f.run(time.Second)
	}
	f.changeLeader()
	f.run(testMaxStale)
	if !f.current.HasUnknownHolders() || f.current.FindHandover(moved.Member) == 0 || len(f.current.FormerHolders) != 2 {
		t.Fatalf("former holders = %+v, expected the unknown ones and the moved node's", f.current.FormerHolders)
	}
	// The earlier log may have had any max_stale.
	f.run(testMaxStale / 4)
	f.now = f.now.Add(MaxLease - 2*testMaxStale)
	f.controller.HandleHeartbeat(f.now, report)
	if f.run(time.Second); !f.current.HasUnknownHolders() || len(f.current.FormerHolders) != 1 {
		t.Fatalf("former holders = %+v before MaxLease, expected only the unknown ones", f.current.FormerHolders)
	}
	f.now = f.now.Add(MaxLease / 4)
	if f.run(time.Second); len(f.current.FormerHolders) > 0 {
		t.Fatalf("former holders = %+v after the lease, expected none", f.current.FormerHolders)
	}
}

func TestReplacementLogRenewsNamesBeforeItsFirstAssignment(t *testing.T) {
	f := newTestFleet(t, 256, 2)
	f.options.IsReplacementLog = true
	f.changeLeader()
	node := f.addNodes("r0", 1)
	if f.run(time.Second); f.current == nil || !f.current.IsAlive(node.Member) || len(f.current.Regions) > 0 {
		t.Fatalf("map = %+v while a node is missing, expected the other's name and no assignment", f.current)
	}
}

func TestNoLeaseExceedsMaxLease(t *testing.T) {
	f := newTestFleet(t, 256, 1)
	f.options.MaxStale = 2 * MaxLease
	f.changeLeader()
	f.addNodes("r0", 1)
	if f.run(time.Second); f.current.LongestLease != MaxLease {
		t.Fatalf("LongestLease = %v, expected %v", f.current.LongestLease, MaxLease)
	}
}

func TestMapReportsExpiryOfShortLease(t *testing.T) {
	f := startTestFleet(t, 4)
	node := f.nodes[1]
	for _, address := range []string{"127.0.0.1:1", "127.0.0.1:2"} {
		node.isStopped = true
		f.run(2 * time.Second)
		node.RPCAddr, node.isStopped = address, false
		f.run(NameLease + FormerHolderMargin)
		handoverEpoch := f.current.FindHandover(node.Member)
		if actual := f.current.ShortLeaseExpiredEpoch; actual >= handoverEpoch {
			t.Fatalf("ShortLeaseExpiredEpoch = %d within the lease, expected below %d", actual, handoverEpoch)
		}
		f.run(3 * time.Second)
		f.changeLeader()
		f.addNodes("r0", 1)
		f.run(time.Second)
		var decoded Map
		if err := wire.Decode(wire.Append(nil, f.current), &decoded); err != nil || decoded.ShortLeaseExpiredEpoch != handoverEpoch {
			t.Fatalf("ShortLeaseExpiredEpoch = %d and err = %v under the next leader, expected %d", decoded.ShortLeaseExpiredEpoch, err, handoverEpoch)
		}
		if elements := decoded.OmitTrailer().listTrailerElements(); len(elements) > 0 {
			t.Fatalf("a client's map has the trailer %+v, expected none", elements)
		}
	}
}
