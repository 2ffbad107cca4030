package router

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/placement"
)

// The sockets of newUnreadyFixture. The one between them leads to another local node.
const localOwnerIndex, remoteOwnerIndex = 0, 2

// newUnreadyFixture has no ready node, as while the database is down.
func newUnreadyFixture() *fixture {
	f := new(fixture)
	f.startRouter(clock.Instant(time.Hour), Config{Region: "r0"})
	placementMap := &placement.Map{Epoch: 1, PartitionCount: 1, Regions: []placement.Region{
		{Name: "r0", Owners: []placement.NodeIndex{localOwnerIndex}}, {Name: "r1", Owners: []placement.NodeIndex{remoteOwnerIndex}},
	}}
	for index, region := range []string{"r0", "r0", "r1"} {
		placementMap.Nodes = append(placementMap.Nodes, placement.Node{Member: wire.Member{Name: fmt.Sprint("node-", index), Region: region}})
	}
	f.SetPlacement(f.now, placementMap)
	for index, node := range placementMap.Nodes {
		f.deliver(index, native.AppendFrame([]byte(native.UpgradeReply), native.TypeHello, &native.Hello{Member: node.Member}))
	}
	return f
}

func (f *fixture) expectRead(t *testing.T, socketIndex int, key string) {
	t.Helper()
	if f.runFor(TickInterval); !strings.Contains(string(f.sockets[socketIndex].output), key) {
		t.Fatalf("socket %d has no read of %q and outcomes = %+v, expected the read there", socketIndex, key, f.outcomes)
	}
}

func TestReadOfADeadOwnersKeyReachesTheUnreadyRemoteOwner(t *testing.T) {
	f := newUnreadyFixture()
	f.sockets[localOwnerIndex].connection.HandleClose(f.now, io.EOF)
	f.Advance(f.now)
	f.start(Operation{Key: []byte("catalog")})
	f.expectRead(t, remoteOwnerIndex, "catalog")
}

func TestReadsOfARestartedOwnersKeysReachTheUnreadyRemoteOwner(t *testing.T) {
	f := newUnreadyFixture()
	f.start(Operation{Key: []byte("first")})
	f.expectRead(t, localOwnerIndex, "first")
	f.deliverResult(localOwnerIndex, frontend.Result{Status: frontend.StatusRefused, Code: frontend.RefusalStarting})
	f.expectRead(t, remoteOwnerIndex, "first")
	f.start(Operation{Key: []byte("second")})
	f.expectRead(t, remoteOwnerIndex, "second")
	f.runFor(startingAvoidDuration, 0, 1, 2)
	f.start(Operation{Key: []byte("third")})
	f.expectRead(t, localOwnerIndex, "third")
}
