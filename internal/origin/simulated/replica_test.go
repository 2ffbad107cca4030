package simulated

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/verify/testsize"
)

// addStandbys returns first and the harnesses of two further replicas, which are stopped and have empty directories.
func addStandbys(first *harness) (replicas []*harness) {
	var addresses []origin.ReplicaAddress
	for index := range 3 {
		h := first
		if index > 0 {
			h = first.copyOrigin()
			h.fs, h.clientCount = vfs.NewCrashableMem(), 100*index
		}
		h.options.Address, h.options.ReplicaIndex, h.options.LockID = fmt.Sprint("origin:", index+1), index, uint64(index+1)
		replicas, addresses = append(replicas, h), append(addresses, origin.ReplicaAddress{Name: fmt.Sprint("origin-", index), Address: h.getAddress()})
	}
	for _, h := range replicas {
		h.options.Replicas = addresses
	}
	return replicas
}

func startReplicas(t *testing.T, inlineLimit int) []*harness {
	first, _ := newRaftHarness(t)
	first.options.InlineLimit = inlineLimit
	replicas := addStandbys(first)
	for _, h := range replicas {
		h.startOrigin()
	}
	for _, h := range replicas {
		h.waitUntilAvailable()
	}
	first.world.Run(2 * time.Second)
	return replicas
}

func (h *harness) waitUntilAvailable() {
	h.t.Helper()
	if !h.world.RunUntil(5*time.Second, func() bool { return h.origin.CheckAvailable() == nil }) {
		h.t.Fatalf("%v is not available: %v", h.getAddress(), h.origin.CheckAvailable())
	}
}

func (h *harness) waitUntilActive(timeout time.Duration) {
	h.t.Helper()
	h.waitUntil(timeout, fmt.Sprint(h.getAddress(), " was active"), func() bool { return h.origin.CheckReady() == nil })
}

func (h *harness) awaitPermits() *client {
	h.t.Helper()
	c := h.startClient().joinShares(0, 1)
	h.waitUntil(3*time.Second, "the origin granted shares", func() bool { return c.countPermits() > 0 })
	return c
}

func (c *client) expectValue(key string, expected []byte, version keyspace.Version) {
	c.h.t.Helper()
	if reply := c.readKey(key); !bytes.Equal(reply.Value, expected) || reply.Version != version || (reply.Kind == keyspace.KindAbsent) != (expected == nil) {
		c.h.t.Fatalf("%s has kind %d, version %d and %d bytes (%s), expected version %d and %d bytes", key, reply.Kind, reply.Version, len(reply.Value), reply.Reason, version, len(expected))
	}
}

func TestAcknowledgedWritesSurviveTheLossOfTheActiveDisk(t *testing.T) {
	t.Parallel()
	for _, inlineLimit := range []int{0, 64} {
		replicas := startReplicas(t, inlineLimit)
		values := map[string][]byte{"price:{1}": []byte("small"), "price:{2}": bytes.Repeat([]byte{7}, keyspace.MaxValueBytes), "price:{3}": nil}
		writer, versions := replicas[0].startClient(), map[string]keyspace.Version{}
		replicas[1].process.Pause()
		replicas[2].process.Pause()
		for _, key := range []string{"price:{1}", "price:{2}", "price:{3}"} {
			versions[key] = writer.writeKey(key, values[key]).Version
		}
		replicas[0].stopOrigin()
		replicas[1].process.Resume()
		replicas[1].waitUntilActive(2 * time.Second)
		reader := replicas[1].awaitPermits()
		for key, value := range values {
			reader.expectValue(key, value, versions[key])
		}
	}
}

func TestDeposedReplicaAcknowledgesNothingAndFollowsWithoutARestart(t *testing.T) {
	replicas := startReplicas(t, 64)
	first, second := replicas[0], replicas[1]
	stale := first.startClient()
	first.cutFromLog()
	lostID := stale.sendWrite("price:{1}", []byte("lost"))
	second.waitUntilActive(time.Second)
	kept := second.startClient().writeKey("price:{2}", []byte("kept"))
	first.healNetwork()
	first.waitUntil(5*time.Second, "the deposed replica was an available standby", func() bool { return first.origin.CheckNotStandby() != nil && first.origin.CheckAvailable() == nil })
	if first.world.Run(time.Second); stale.writeReplies[lostID].Status != 0 || stale.disconnectCount == 0 {
		t.Fatalf("the write has the reply %+v after %d disconnects, expected a closed connection instead", stale.writeReplies[lostID], stale.disconnectCount)
	}
	first.waitUntilActive(15 * time.Second)
	reader := first.awaitPermits()
	reader.expectValue("price:{1}", first.origin.database.buildBaseRow([]byte("price:{1}")).Value, 1)
	reader.expectValue("price:{2}", []byte("kept"), kept.Version)
}

func TestSingleOriginGainsStandbysWhileItTakesWrites(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	first := startRaftHarness(t)
	values, versions := map[string][]byte{}, map[string]keyspace.Version{}
	writeKey := func(c *client, item int) {
		key := fmt.Sprintf("other:{%d}", item%10)
		values[key] = bytes.Repeat([]byte{byte(item)}, keyspace.MaxValueBytes)
		versions[key] = c.writeKey(key, values[key]).Version
	}
	writer := first.startClient()
	for item := range 10 {
		writeKey(writer, item)
	}
	first.crashOrigin()
	replicas := addStandbys(first)
	first.takeOver()
	writer = first.startClient()
	replicas[2].startOrigin()
	replicas[2].process.GetWorkDuration = func() time.Duration { return 100 * time.Millisecond }
	for item := 10; item < 17; item++ {
		writeKey(writer, item)
	}
	replicas[2].waitUntilAvailable()
	first.stopOrigin()
	replicas[2].waitUntilActive(2 * time.Second)
	reader := replicas[2].awaitPermits()
	for key, value := range values {
		reader.expectValue(key, value, versions[key])
	}
	reader.expectValue("price:{1}", replicas[2].origin.database.buildBaseRow([]byte("price:{1}")).Value, 1)
}

func TestEmptyReplicasNeverClaim(t *testing.T) {
	first, _ := newRaftHarness(t)
	standby := addStandbys(first)[1]
	standby.startOrigin()
	first.world.Run(15 * time.Second)
	if err := standby.origin.CheckAvailable(); err == nil || !strings.Contains(err.Error(), "must copy") || standby.origin.CheckReady() == nil {
		t.Fatalf("availability is %v, expected a standby that waits for rows to copy", err)
	}
}

func TestBudgetOutlivesTheReplicaThatSetIt(t *testing.T) {
	for _, budget := range []int{120, 2400} {
		replicas, isAcknowledged := startReplicas(t, 64), false
		first := replicas[0]
		first.process.Do(func() { first.origin.SetBudget(budget, func(err error) { isAcknowledged = err == nil }) })
		first.waitUntil(time.Second, "the budget was acknowledged", func() bool { return isAcknowledged })
		first.stopOrigin()
		replicas[1].waitUntilActive(2 * time.Second)
		if permitCount := replicas[1].awaitPermits().countPermits(); permitCount != budget {
			t.Fatalf("the successor grants %d permits, expected %d", permitCount, budget)
		}
	}
}

func TestReplicaReadsNothingOnceItsSuccessorGrantsShares(t *testing.T) {
	replicas := startReplicas(t, 64)
	first := replicas[0]
	reader := first.awaitPermits()
	first.cutFromLog()
	first.replicaProcesses[0].ResetConnectionsTo(first.getAddress())
	replicas[1].waitUntilActive(time.Second)
	replicas[1].awaitPermits()
	if reply := reader.readKey("price:{1}"); reply.Kind != 0 || first.origin.Audit.GetReport(0).ReadsTotal != 0 {
		t.Fatalf("read is %+v and audit is %+v, expected a refusal that is not counted", reply, first.origin.Audit.GetReport(0))
	}
}

func TestReadWaitsForTheLogAfterTheLease(t *testing.T) {
	first := startReplicas(t, 64)[0]
	reader := first.awaitPermits()
	for _, process := range first.replicaProcesses {
		process.Pause()
	}
	first.world.Run(wire.MaxUnconfirmedReplicaAge)
	id := reader.sendRead("price:{1}", 0)
	first.world.Run(200 * time.Millisecond)
	for _, process := range first.replicaProcesses {
		process.Resume()
	}
	if reply := reader.waitForRead(id); reply.Kind != keyspace.KindValue {
		t.Fatalf("read is %+v, expected a value", reply)
	}
}

func TestRestartsOfTheLogCauseNoFailover(t *testing.T) {
	t.Parallel()
	first, restartReplica := newRaftHarness(t)
	for _, h := range addStandbys(first) {
		h.startOrigin()
		h.waitUntilAvailable()
	}
	for round := range 6 {
		restartReplica(round%3, 0)
		first.world.Run(8 * time.Second)
	}
	if epoch := first.origin.GetStatus(false).Origin.Epoch; epoch != 1 {
		t.Fatalf("the first replica has epoch %d, expected 1", epoch)
	}
}

func TestStandbysWaitUntilTheLogIsUpgraded(t *testing.T) {
	for _, version := range []wire.Version{wire.OldestVersion, wire.Version4} {
		first, restartReplica := newRaftHarness(t)
		for index := range first.replicas {
			restartReplica(index, version)
		}
		first.world.Run(time.Second)
		replicas := addStandbys(first)
		replicas[1].startOrigin()
		first.takeOver()
		for index := range first.replicas {
			if first.startClient().writeKey("price:{1}", []byte("value")); replicas[1].origin.CheckAvailable() == nil {
				t.Fatalf("a standby is available with %d upgraded log replicas, expected all", index)
			}
			restartReplica(index, 0)
			first.world.Run(3 * time.Second)
		}
		replicas[1].waitUntilAvailable()
	}
}

func TestStalledDiskCausesAFailover(t *testing.T) {
	replicas := startReplicas(t, 64)
	first := replicas[0]
	var isHanging atomic.Bool
	stalled, resumed, finished := make(chan struct{}), make(chan struct{}), make(chan error)
	first.stopOrigin()
	first.wrapDisk = func(fs vfs.FS) vfs.FS {
		return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && isHanging.Swap(false) {
				close(stalled)
				<-resumed
			}
			return nil
		}))
	}
	first.startOrigin()
	first.waitUntilActive(15 * time.Second)
	first.world.Run(4 * time.Second)
	// A write of the origin's own would block the virtual time.
	_, holder, err := first.origin.database.LoadEpoch()
	requireNoError(t, err)
	isHanging.Store(true)
	go func() { finished <- first.origin.database.SaveEpoch(holder) }()
	<-stalled
	hasResigned := first.world.RunUntil(time.Second, func() bool { return first.origin.CheckNotStandby() != nil })
	close(resumed)
	if requireNoError(t, <-finished); !hasResigned {
		t.Fatal("the replica is active after 1s of a stalled disk")
	}
	replicas[1].waitUntilActive(300 * time.Millisecond)
}

func TestReturnToAFailingReplicaBacksOff(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	replicas := startReplicas(t, 64)
	first := replicas[0]
	var delays []time.Duration
	for range 3 {
		first.crashOrigin()
		replicas[1].waitUntilActive(2 * time.Second)
		startedAt := first.world.GetElapsed()
		first.startOrigin()
		first.waitUntilActive(time.Minute)
		delays = append(delays, (first.world.GetElapsed() - startedAt).Truncate(10*time.Second))
	}
	if expected := []time.Duration{10 * time.Second, 20 * time.Second, 40 * time.Second}; !slices.Equal(delays, expected) {
		t.Fatalf("the origin returned after %v, expected %v", delays, expected)
	}
}

// Only the first replica has the promotion, so it prefers the third, which prefers the first.
func TestReplicasThatDisagreeOnThePreferredOneElectOne(t *testing.T) {
	replicas := startReplicas(t, 64)
	first := replicas[0]
	first.cutFromLog()
	first.process.Do(func() { first.origin.Promote("origin-2", func(error) {}) })
	first.world.Run(200 * time.Millisecond)
	for _, h := range replicas {
		h.crashOrigin()
	}
	first.replicaProcesses[0].ResetConnections()
	first.healNetwork()
	for _, h := range replicas {
		h.startOrigin()
	}
	first.waitUntil(2*time.Second, "a replica was active", func() bool {
		return slices.ContainsFunc(replicas, func(h *harness) bool { return h.origin.CheckReady() == nil })
	})
}

func TestPromotionIsRefusedWithItsCause(t *testing.T) {
	replicas := startReplicas(t, 64)
	replicas[2].stopOrigin()
	replicas[0].world.Run(time.Second)
	for _, test := range []struct {
		receiver       *harness
		name, expected string
	}{{replicas[0], "other", "not a replica"}, {replicas[0], "origin-2", "not ready"}, {replicas[1], "origin-1", "standby"}} {
		var err error
		test.receiver.process.Do(func() { test.receiver.origin.Promote(test.name, func(cause error) { err = cause }) })
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("Promote(%q) = %v, expected an error with %q", test.name, err, test.expected)
		}
	}
}

// The successor has the predecessor's configured address, as after the move of a DNS name, and a copy of its directory.
func TestSuccessorWithThePredecessorsNameWaitsForIt(t *testing.T) {
	first, _ := newRaftHarness(t)
	first.options.Address = "origin.example:1"
	first.takeOver()
	reader := first.startClient().joinShares(0, 2)
	second := first.copyOrigin()
	second.options.Address, second.listenAddress = first.options.Address, rpc.Address{Region: "r0", HostPort: "copy:1"}
	first.cutFromLog()
	first.replicaProcesses[0].ResetConnectionsTo(first.getAddress())
	second.takeOver()
	holder := second.awaitPermits()
	if reply := reader.readKey("price:{1}"); reply.Kind != 0 {
		t.Fatalf("the first origin's read is %+v, expected a refusal once the successor has granted %d permits", reply, holder.countPermits())
	}
}

// The log has no epochs and no record, so nothing in it shows that the first replica has lost its base data.
func TestEmptyFirstReplicaWaitsUnderALogOfAnEarlierRelease(t *testing.T) {
	first, restartReplica := newRaftHarness(t)
	for index := range first.replicas {
		restartReplica(index, wire.OldestVersion)
	}
	addStandbys(first)
	first.fs = vfs.NewCrashableMem()
	first.startOrigin()
	if first.world.Run(5 * time.Second); first.origin.CheckReady() == nil {
		t.Fatal("the replica is active on an empty directory, expected a standby that waits for rows to copy")
	}
}
