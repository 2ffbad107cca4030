package router

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/verify/knownissue"
)

func TestRecoveredPanicLeavesNoDispatcherLocked(t *testing.T) {
	// The bubble's clock stands still, so no timer runs a turn.
	synctest.Test(t, func(t *testing.T) {
		d := NewDriver(Config{DispatcherCount: 1}, DriverOptions{Now: func() clock.Instant { return 0 }})
		defer d.Close()
		synctest.Wait()
		executor := d.Executors[0]
		func() {
			defer func() { _ = recover() }()
			executor.Do(func(clock.Instant) { panic("injected") })
		}()
		var symptom error
		if !executor.mutex.TryLock() {
			symptom = errors.New("the executor's mutex is locked after the panic, expected it to be free")
		}
		executor.mutex.Unlock()
		knownissue.ExpectFailure(t, symptom)
	})
}

// No node is ready, as while the database is down. Only the remote owner can have a marked-stale copy.
func TestReadOfADeadOwnersKeyReachesTheUnreadyRemoteOwner(t *testing.T) {
	f := new(fixture)
	f.startRouter(clock.Instant(time.Hour), Config{Region: "r0"})
	const owner, substitute, remoteOwner = 0, 1, 2
	placementMap := &placement.Map{Epoch: 1, PartitionCount: 1, Regions: []placement.Region{
		{Name: "r0", Owners: []placement.NodeIndex{owner}}, {Name: "r1", Owners: []placement.NodeIndex{remoteOwner}},
	}}
	for index, region := range []string{"r0", "r0", "r1"} {
		placementMap.Nodes = append(placementMap.Nodes, placement.Node{Member: wire.Member{Name: fmt.Sprint("node-", index), Region: region}})
	}
	f.SetPlacement(f.now, placementMap)
	for index, node := range placementMap.Nodes {
		f.deliver(index, native.AppendFrame([]byte(native.UpgradeReply), native.TypeHello, &native.Hello{Member: node.Member}))
	}
	f.sockets[owner].connection.HandleClose(f.now, io.EOF)
	f.Advance(f.now)
	f.start(Operation{Key: []byte("catalog")})
	hasRead := func(index int) bool { return strings.Contains(string(f.sockets[index].output), "catalog") }
	if hasRead(substitute) {
		f.deliverResult(substitute, frontend.Result{Status: frontend.StatusRefused, Reason: frontend.ReasonOriginRefused})
	}
	var symptom error
	if !hasRead(remoteOwner) {
		if len(f.outcomes) != 1 || !hasRead(substitute) {
			t.Fatalf("outcomes = %+v, expected the substitute's refusal", f.outcomes)
		}
		symptom = fmt.Errorf("the read ended with %q, expected it to reach the remote owner", f.outcomes[0].Reason)
	}
	knownissue.ExpectFailure(t, symptom)
}
