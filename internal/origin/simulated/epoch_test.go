package simulated

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/changelog"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/scanner"
)

// newRaftHarness is newHarness with the production log in place of the mock.
func newRaftHarness(t *testing.T) (h *harness, restartReplica func(index int, versionLimit wire.Version)) {
	h = newHarness(t, 1)
	var disks [len(h.replicas)]vfs.FS
	restartReplica = func(index int, versionLimit wire.Version) {
		h.replicaProcesses[index].Kill()
		process := h.world.Start(h.options.Logs[index])
		h.replicaProcesses[index], process.VersionLimit = process, versionLimit
		process.Do(func() {
			replica, err := changelog.NewReplica(process, changelog.Options{
				FS: disks[index], Directory: "/log", DirectoryLockID: 1, Replicas: h.options.Logs, ReplicaIndex: index, GetWallTime: time.Now, OnFailure: func(err error) { t.Fatal(err) },
				RetentionBytes: h.logRetentionBytes,
			})
			requireNoError(t, err)
			process.Listen(replica)
		})
	}
	for index := range disks {
		disks[index] = vfs.NewMem()
		requireNoError(t, changelog.Create(disks[index], "/log", changelog.CreateOptions{LogID: testLogID, PartitionCount: 4, ReplicaIndex: index, ReplicaCount: len(disks)}))
		restartReplica(index, 0)
	}
	h.world.Run(time.Second)
	return h, restartReplica
}

func startRaftHarness(t *testing.T) *harness {
	h, _ := newRaftHarness(t)
	h.startOrigin()
	h.waitUntilReady()
	return h
}

// copyOrigin returns a harness for a stopped origin at another address, with a copy of h's directory and h's log.
func (h *harness) copyOrigin() *harness {
	copied := &harness{t: h.t, world: h.world, fs: h.fs.CrashClone(vfs.CrashCloneCfg{}), options: h.options, clientCount: 100}
	copied.options.Address, copied.options.OnFatal = "copy:1", func(cause error) { copied.failure = cause }
	copied.options.LockID = h.options.LockID + 1
	h.t.Cleanup(copied.stopOrigin)
	return copied
}

// cutFromLog blocks both directions between the origin and the replicas.
func (h *harness) cutFromLog() {
	h.world.IsBlocked = func(from, to rpc.Address) bool {
		return from == h.getAddress() && to.HostPort == "log:1" || to == h.getAddress() && from.HostPort == "log:1"
	}
}

func (h *harness) healNetwork() { h.world.IsBlocked = func(_, _ rpc.Address) bool { return false } }

func (h *harness) takeOver() {
	h.t.Helper()
	h.startOrigin()
	h.waitUntil(3*time.Second, "the successor was ready", func() bool { return h.origin.CheckReady() == nil })
}

func (h *harness) expectSuperseded(text string) {
	h.t.Helper()
	h.waitUntil(5*time.Second, "the origin failed", func() bool { return h.failure != nil })
	if !errors.Is(h.failure, origin.ErrSuperseded) || !strings.Contains(h.failure.Error(), text) || h.origin.CheckReady() == nil {
		h.t.Fatalf("failure is %v, expected ErrSuperseded with %q", h.failure, text)
	}
	h.failure = nil
}

func TestSupersededOriginAcknowledgesNothing(t *testing.T) {
	first := startRaftHarness(t)
	writer := first.startClient()
	writer.writeKey("price:{1}", []byte("shared"))
	second := first.copyOrigin()
	first.cutFromLog()
	lostID := writer.sendWrite("price:{1}", []byte("lost"))
	second.takeOver()
	secondWriter := second.startClient()
	kept := secondWriter.writeKey("price:{1}", []byte("kept"))
	first.healNetwork()
	first.expectSuperseded("the origin at copy:1 has claimed epoch 2")
	if first.world.Run(time.Second); writer.writeReplies[lostID].Status == wire.WriteSequenced {
		t.Fatalf("both origins acknowledged version %d", kept.Version)
	}

	// Its outbox has another record at the head's index, also once the successor has stopped.
	first.stopOrigin()
	second.crashOrigin()
	first.startOrigin()
	first.expectSuperseded("the log has records of epoch 2")
	second.takeOver()
	reader := second.startClient().joinShares(0, 1)
	// The crash came within wire.MaxUnconfirmedAge of the takeover, so this run repeats the wait for the predecessor.
	second.waitUntil(3*time.Second, "the successor granted shares", func() bool { return reader.countPermits() > 0 })
	if reply := reader.readKey("price:{1}"); string(reply.Value) != "kept" {
		t.Fatalf("read is %+v, expected the successor's value", reply)
	}
}

func TestEvidenceOfCutOffOriginEndsBeforeItsSuccessorsWrites(t *testing.T) {
	first := startRaftHarness(t)
	c := first.startClient().joinShares(0, 1)
	second := first.copyOrigin()
	first.cutFromLog()
	c.sendWrite("price:{2}", []byte("lost"))
	// The leader sees the connection close, so the successor need not wait.
	first.replicaProcesses[0].ResetConnectionsTo(first.getAddress())
	second.takeOver()
	startedAt := first.world.GetElapsed()
	second.startClient().writeKey("price:{1}", []byte("new"))
	reply := c.readKey("price:{1}")
	if elapsed := first.world.GetElapsed() - startedAt; reply.Kind == 0 || reply.Evidence.AsOf >= second.origin.GetSequenced() || reply.Evidence.Age < elapsed {
		t.Fatalf("read is %+v, expected a row as of an index below %d, and at least %v old", reply, second.origin.GetSequenced(), elapsed)
	}
	var chunk *wire.ScanChunk
	c.onReply = func(message wire.Message) {
		if received, isChunk := message.(*wire.ScanChunk); isChunk {
			chunk = received
		}
	}
	c.link.Send(&wire.ScanRequest{PartitionCount: 1, Partitions: []keyspace.Partition{0}})
	if first.world.Run(wire.MaxUnconfirmedAge); chunk.Evidence.AsOf != 0 {
		t.Fatalf("the evidence of a scan is %+v, expected index 0", chunk.Evidence)
	}
	limiter, size := first.origin.NewLimiter(), scanner.PageSize{MaxRowCount: 10}
	first.process.Do(func() { limiter.RequestPermits(size) })
	c.link.Send(&wire.PermitLoan{Count: 10})
	first.world.Run(time.Millisecond)
	if permitCount, _ := limiter.TakePermits(first.process.Now(), size); permitCount > 0 {
		t.Fatalf("a scan of an unconfirmed origin took %d permits, expected 0", permitCount)
	}
	if reply := c.readKey("price:{1}"); !strings.Contains(reply.Reason, "has not confirmed the origin's epoch") {
		t.Fatalf("read is %+v, expected a refusal", reply)
	}
	c.process.Kill()
	if permitCount := first.startClient().joinShares(0, 1).countPermits(); permitCount > 0 {
		t.Fatalf("an unconfirmed origin granted %d permits, expected 0", permitCount)
	}
}

func TestCopyWaitsWhileTheOriginRuns(t *testing.T) {
	first := startRaftHarness(t)
	second := first.copyOrigin()
	second.startOrigin()
	first.world.Run(10 * time.Second)
	if err := second.origin.CheckReady(); first.failure != nil || err == nil || !strings.Contains(err.Error(), "the holder of epoch 1") {
		t.Fatalf("the origin's failure is %v and the copy's readiness is %v, expected none and a wait for epoch 1", first.failure, err)
	}
	first.process.Pause()
	second.waitUntil(3*time.Second, "the copy was ready", func() bool { return second.origin.CheckReady() == nil })
	first.process.Resume()
	first.expectSuperseded("has claimed epoch 2")
	first.stopOrigin()
	first.startOrigin()
	if first.world.Run(10 * time.Second); second.failure != nil || first.origin.CheckReady() == nil {
		t.Fatalf("the restarted origin took the epoch back; the successor's failure is %v", second.failure)
	}
}

// The copy holds a record 1 of its own, and has seen the log before the holder's record 1.
func TestClaimFailsIfTheHolderPublishesMeanwhile(t *testing.T) {
	stale := startRaftHarness(t)
	holder := stale.copyOrigin()
	stale.cutFromLog()
	stale.startClient().sendWrite("price:{1}", []byte("lost"))
	stale.world.Run(roundTrip)
	stale.crashOrigin()
	stale.healNetwork()
	holder.takeOver()
	writer := holder.startClient()
	stale.world.OnDeliver = func(_, to rpc.Address, _ []byte, message wire.Message) {
		if _, isReply := message.(*wire.EpochReply); isReply && to == stale.getAddress() && holder.origin != nil {
			stale.world.OnDeliver = nil
			stale.cutFromLog() // It holds back the claim, and no later reply arrives.
		}
	}
	stale.startOrigin()
	stale.world.Run(roundTrip + 10*time.Millisecond)
	writer.writeKey("price:{1}", []byte("kept"))
	holder.stopOrigin()
	stale.world.Run(time.Millisecond)
	stale.healNetwork()
	stale.expectSuperseded("the log has records of epoch 2")
	stale.stopOrigin()
	holder.takeOver()
	if epoch := holder.origin.GetStatus(false).Origin.Epoch; epoch != 3 {
		t.Fatalf("epoch is %d, expected 3: the copy's claim must fail", epoch)
	}
}

func TestUnpublishedRecordsArePublishedInTheNextEpoch(t *testing.T) {
	h := startRaftHarness(t)
	h.cutFromLog()
	h.startClient().sendWrite("price:{1}", []byte("late"))
	h.world.Run(roundTrip)
	h.crashOrigin()
	h.healNetwork()
	for range 2 { // The second start follows records of an epoch that the first has saved.
		h.takeOver()
		if reply := h.startClient().joinShares(0, 1).readKey("price:{1}"); string(reply.Value) != "late" {
			t.Fatalf("read is %+v, expected the value of the outbox", reply)
		}
		h.crashOrigin()
	}
}

func TestRunningOriginClaimsOnceTheLogIsUpgraded(t *testing.T) {
	h, restartReplica := newRaftHarness(t)
	for index := range h.replicas {
		restartReplica(index, wire.OldestVersion)
	}
	h.world.Run(time.Second)
	h.startOrigin()
	h.waitUntilReady()
	c := h.startClient()
	rpc.Repeat(c.process, 5*time.Millisecond, func() {
		if h.origin.GetStatus(false).Origin.Epoch == 0 {
			c.sendWrite("price:{1}", []byte("value"))
		}
	})
	for index := range h.replicas {
		if epoch := h.origin.GetStatus(false).Origin.Epoch; epoch != 0 {
			t.Fatalf("epoch is %d with %d upgraded replicas, expected 0", epoch, index)
		}
		restartReplica(index, 0)
		h.world.Run(2 * time.Second)
	}
	for id := uint64(1); id <= c.lastID; id++ {
		c.waitForWrite(id, wire.WriteSequenced)
	}
	if epoch := h.origin.GetStatus(false).Origin.Epoch; epoch != 1 {
		t.Fatalf("epoch is %d, expected 1", epoch)
	}
}

func TestReadWaitsUntilItsMinimumIsSequenced(t *testing.T) {
	for _, version := range []wire.Version{wire.OldestVersion, wire.LatestVersion} {
		h := newHarness(t, 1)
		h.startOrigin()
		h.waitUntilReady()
		h.process.VersionLimit = version
		c := h.startClient().joinShares(0, 1)
		c.sendWrite("price:{2}", []byte("other"))
		h.world.Run(10 * time.Millisecond)
		c.link.Send(&wire.OriginRead{ID: 100, Key: []byte("price:{1}"), MinAsOf: 1})
		if reply := c.waitForRead(100); reply.Evidence.AsOf != 1 || h.origin.GetSequenced() != 1 {
			t.Fatalf("read in version %d is %+v, expected one as of index 1", version, reply)
		}
	}
}

// The leader sees the first origin's connection close, so the successor gets its epoch while that one still reads.
func TestSuccessorGrantsNoShareWhileItsPredecessorReads(t *testing.T) {
	first := startRaftHarness(t)
	reader := first.startClient().joinShares(0, 2)
	second := first.copyOrigin()
	first.cutFromLog()
	first.replicaProcesses[0].ResetConnectionsTo(first.getAddress())
	second.takeOver()
	holder := second.startClient().joinShares(1, 2)
	second.waitUntil(3*time.Second, "the successor granted shares", func() bool { return holder.countPermits() > 0 })
	if reply := reader.readKey("price:{1}"); reply.Kind != 0 {
		t.Fatalf("the first origin's read is %+v, expected a refusal once the successor has granted %d permits", reply, holder.countPermits())
	}
}

// Only the holder of a resumed share knows which of its reads the predecessor may still decode.
func TestResumedShareKeepsItsHolderWhileThePredecessorReads(t *testing.T) {
	first := startRaftHarness(t)
	suspended := first.startClient().joinShares(0, 1)
	var runID uint64
	suspended.onReply = func(message wire.Message) {
		if state, isState := message.(*wire.ShareState); isState {
			runID = state.SuspendedRunID
		}
	}
	second := first.copyOrigin()
	first.process.Do(first.origin.BeginDrain)
	first.waitUntil(time.Second, "the suspension", func() bool { return runID != 0 })
	first.cutFromLog()
	first.replicaProcesses[0].ResetConnectionsTo(first.getAddress())
	second.takeOver()
	servers := []*client{second.startClient(), second.startClient()}
	for index, server := range servers {
		server.query = &wire.ShareQuery{ServerIndex: index, ServerCount: 2, SuspendedRunID: runID, SuspendedShares: 1 << index}
		rpc.Repeat(server.process, wire.ShareQueryInterval, server.sendQuery)
	}
	second.waitUntil(time.Second, "the resumptions", func() bool { return servers[0].countPermits() > 0 && servers[1].countPermits() > 0 })
	servers[0].process.Kill()
	second.waitUntil(3*time.Second, "the move of share 0", func() bool { return servers[1].shares[0].IsHeld })
	if reply := suspended.readKey("price:{1}"); reply.Kind != 0 {
		t.Fatalf("the first origin's read is %+v, expected a refusal once share 0 has another holder", reply)
	}
}

func TestAuditCountsTheReadsThatAnUnconfirmedOriginRefuses(t *testing.T) {
	h := startRaftHarness(t)
	c := h.startClient().joinShares(0, 1)
	h.cutFromLog()
	h.world.Run(wire.MaxUnconfirmedAge)
	reply := c.readKey("price:{1}")
	if report := h.origin.Audit.GetReport(0); reply.Kind != 0 || report.ReadsTotal != 1 || report.RejectedTotal != 0 {
		t.Fatalf("read is %+v and audit is %+v, expected a refusal, 1 read and 0 rejections", reply, report)
	}
}

// The successor's second run follows a holder at its own address.
func TestRestartedSuccessorGrantsNoShareWhileItsPredecessorReads(t *testing.T) {
	for name, isEpochSaved := range map[string]bool{"after the epoch is saved": true, "before the epoch is saved": false} {
		t.Run(name, func(t *testing.T) {
			first := startRaftHarness(t)
			reader := first.startClient().joinShares(0, 2)
			second, diskBeforeClaim := first.copyOrigin(), first.copyOrigin().fs
			first.cutFromLog()
			first.replicaProcesses[0].ResetConnectionsTo(first.getAddress())
			second.takeOver()
			if second.crashOrigin(); !isEpochSaved {
				second.fs = diskBeforeClaim
			}
			second.takeOver()
			holder := second.startClient().joinShares(1, 2)
			second.waitUntil(3*time.Second, "the successor granted shares", func() bool { return holder.countPermits() > 0 })
			if reply := reader.readKey("price:{1}"); reply.Kind != 0 {
				t.Fatalf("the first origin's read is %+v, expected a refusal once the successor has granted %d permits", reply, holder.countPermits())
			}
		})
	}
}

func TestRestartAfterTheWaitForAPredecessorGrantsSharesAtOnce(t *testing.T) {
	first := startRaftHarness(t)
	first.stopOrigin()
	second := first.copyOrigin()
	second.takeOver()
	second.world.Run(wire.MaxUnconfirmedAge + time.Second)
	second.crashOrigin()
	second.takeOver()
	holder := second.startClient().joinShares(0, 1)
	second.waitUntil(wire.MaxUnconfirmedAge/4, "the restarted origin granted shares", func() bool { return holder.countPermits() > 0 })
}
