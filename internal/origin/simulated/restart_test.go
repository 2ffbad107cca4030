package simulated

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	iofs "io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/verify/testsize"
)

func TestOpenRequiresBoundDatabase(t *testing.T) {
	fs, options := vfs.NewMem(), rowstore.Options{Logger: discardLogger}
	if _, err := Open(fs, testDirectory, options); !errors.Is(err, rowstore.ErrNoDatabase) {
		t.Fatalf("Open of an empty directory returned %v, expected ErrNoDatabase", err)
	}
	requireNoError(t, Create(fs, testDirectory, testDataset))
	if _, err := Open(fs, testDirectory, options); err == nil || !strings.Contains(err.Error(), "not bound") {
		t.Fatalf("Open before BindLog returned %v, expected not bound", err)
	}
	if err := Create(fs, testDirectory, testDataset); !errors.Is(err, iofs.ErrExist) {
		t.Fatalf("second Create returned %v, expected ErrExist", err)
	}
}

func TestOriginRefusesMismatchedLog(t *testing.T) {
	for expectedError, changeState := range map[string]func(h *harness, oldDisk *vfs.MemFS){
		"behind the log": func(h *harness, oldDisk *vfs.MemFS) { h.fs = oldDisk },
		"bound to log":   func(h *harness, _ *vfs.MemFS) { h.log.head.LogID++ },
		"lost records":   func(h *harness, _ *vfs.MemFS) { h.log.head.Index = 0 },
	} {
		h := startHarness(t, nil)
		oldDisk := h.fs.CrashClone(vfs.CrashCloneCfg{})
		h.startClient().writeKey("key", nil)
		h.stopOrigin()
		changeState(h, oldDisk)
		h.log.setLeader(nil)
		h.startOrigin()
		c := h.startClient().joinShares(0, 1)
		c.waitForWrite(c.sendWrite("before the check", nil), wire.WriteRefused)
		h.log.setLeader(h.replicas[0])
		h.world.Run(time.Second)
		c.waitForWrite(c.sendWrite("after the check", nil), wire.WriteRefused)
		if h.failure == nil || !strings.Contains(h.failure.Error(), expectedError) || c.countPermits() != 0 {
			t.Errorf("failure is %v with %d permits granted, expected %q and none", h.failure, c.countPermits(), expectedError)
		}
	}
}

// lowerBudget sets the budget to 100, and returns a flag that is set once that is saved.
func (h *harness) lowerBudget() (isSaved *bool) {
	isSaved = new(bool)
	h.process.Do(func() {
		h.origin.SetBudget(100, func(err error) {
			requireNoError(h.t, err)
			*isSaved = true
		})
	})
	return isSaved
}

// formatFiles lists each file under path with its size and digest. The checksum file changes without growing.
func (h *harness) formatFiles(path string) string {
	info, err := h.fs.Stat(path)
	requireNoError(h.t, err)
	if !info.IsDir() {
		file, err := h.fs.Open(path)
		requireNoError(h.t, err)
		content, err := io.ReadAll(file)
		requireNoError(h.t, errors.Join(err, file.Close()))
		return fmt.Sprintf("%s %d %x\n", path, len(content), sha256.Sum256(content))
	}
	names, err := h.fs.List(path)
	requireNoError(h.t, err)
	slices.Sort(names)
	lines := []string{path + "\n"}
	for _, name := range names {
		lines = append(lines, h.formatFiles(h.fs.PathJoin(path, name)))
	}
	return strings.Join(lines, "")
}

func TestRefusedStartAndOfflineCommandsChangeNoFile(t *testing.T) {
	h := startHarness(t, nil)
	oldDisk := h.fs.CrashClone(vfs.CrashCloneCfg{})
	h.startClient().writeKey("key", nil)
	h.stopOrigin()
	h.fs = oldDisk
	expectedFiles := h.formatFiles("/")
	h.log.setLeader(nil)
	h.startOrigin()
	if !h.origin.GetStatus(false).Origin.IsBudgetAwaitingLog {
		t.Error("IsBudgetAwaitingLog is false, so a change could be confirmed on an outdated copy")
	}
	h.lowerBudget()
	h.world.Run(2 * time.Second)
	h.log.setLeader(h.replicas[0])
	h.waitUntil(time.Second, "the start was refused", func() bool { return h.failure != nil })
	h.stopOrigin()
	if _, err := rowstore.BindLog(h.fs, testDirectory, testLogID.WithShard(keyspace.ShardCount(2).GetShard(1))); err == nil {
		t.Error("BindLog accepted the log of another shard")
	}
	requireNoError(t, Export(t.Context(), h.fs, testDirectory, host.ExportOptions{OutputDirectory: "/export", PartitionCount: 16, Preload: 1}))
	requireNoError(t, errors.Join(h.fs.RemoveAll("/export"), h.fs.Remove(testDirectory+"/pending-settings-v1")))
	if files := h.formatFiles("/"); files != expectedFiles {
		t.Errorf("the files are\n%sexpected\n%s", files, expectedFiles)
	}
}

func TestBudgetOfAStartingOriginIsSavedWithoutTheLog(t *testing.T) {
	h := newHarness(t, 1)
	h.log.setLeader(nil)
	h.startOrigin()
	isSaved := h.lowerBudget()
	h.waitUntil(time.Second, "the budget was saved", func() bool { return *isSaved })
	h.crashOrigin()
	h.startOrigin()
	if budget := h.origin.GetStatus(false).Origin.TargetBudget; budget != 100 {
		t.Errorf("the budget is %d after a crash, expected 100", budget)
	}
}

func TestCopyFromBeforeALoweredBudgetIsBehindTheLog(t *testing.T) {
	for _, isLogDown := range []bool{false, true} {
		h := startHarness(t, nil)
		oldDisk := h.fs.CrashClone(vfs.CrashCloneCfg{})
		if isLogDown {
			h.stopOrigin()
			h.log.setLeader(nil)
			h.startOrigin()
		}
		isSaved := h.lowerBudget()
		if h.world.Run(3 * time.Second); !*isSaved {
			t.Fatalf("with isLogDown = %v, the budget is unsaved after 3 s", isLogDown)
		}
		if isLogDown {
			h.crashOrigin()
			h.log.setLeader(h.replicas[0])
			h.startOrigin()
			if committed := h.origin.database.GetCommitted(); committed != 0 {
				t.Fatalf("the committed index is %d, expected a crash before the lowering's record", committed)
			}
			h.world.Run(time.Second)
		}
		h.stopOrigin()
		h.fs = oldDisk
		h.startOrigin()
		c := h.startClient().joinShares(0, 1)
		h.world.Run(time.Second)
		if h.failure == nil || !strings.Contains(h.failure.Error(), "behind the log") || c.countPermits() != 0 {
			t.Errorf("with isLogDown = %v, failure is %v with %d permits granted, expected a refusal and none", isLogDown, h.failure, c.countPermits())
		}
	}
}

// commitUnsequenced leaves a write of key in the outbox of a crashed origin.
func commitUnsequenced(h *harness, key string) {
	h.log.setLeader(nil)
	h.startClient().sendWrite(key, []byte("unsequenced"))
	h.world.Run(200 * time.Millisecond)
	h.crashOrigin()
}

func TestRestartPublishesAndTrimsOutbox(t *testing.T) {
	h := startHarness(t, nil)
	h.startClient().writeKey("first", nil)
	commitUnsequenced(h, "second")
	h.log.setLeader(h.replicas[1])
	h.startOrigin()
	h.world.Run(time.Second)
	if len(h.records) != 2 || string(h.records[1].Key) != "second" {
		t.Fatalf("records are %+v, expected first and second", h.records)
	}
	if count, err := h.origin.database.CountOutboxBatches(); count != 0 || err != nil {
		t.Fatalf("CountOutboxBatches = %d, %v, expected 0", count, err)
	}
}

func TestBindLogDiscardsOutboxAndKeepsRows(t *testing.T) {
	h := startHarness(t, nil)
	commitUnsequenced(h, "key")
	last, err := rowstore.BindLog(h.fs, testDirectory, testLogID+1)
	if err != nil || last != 1 {
		t.Fatalf("BindLog = %d, %v, expected index 1", last, err)
	}
	h.log.head = keyspace.Offset{LogID: testLogID + 1, Index: last}
	h.log.setLeader(h.replicas[0])
	h.startOrigin()
	h.waitUntilReady()
	c := h.startClient().joinShares(0, 1)
	read, write := c.readKey("key"), c.writeKey("key", nil)
	if string(read.Value) != "unsequenced" || write.Version <= read.Version || write.WrittenAt != h.log.head || len(h.records) != 1 {
		t.Fatalf("read is %+v, write is %+v and records are %+v", read, write, h.records)
	}
}

// TestHistoryUnderFaults checks I1 and I2 for every reply against the final log.
func TestHistoryUnderFaults(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := newHarness(t, seed)
			h.options.Budget = 100_000
			h.startOrigin()
			c := h.startClient().joinShares(0, 1)
			keys, isLoading := map[uint64]string{}, true
			// acknowledgedAtSend holds the key's last acknowledged version when each read was sent.
			acknowledged, acknowledgedAtSend := map[string]keyspace.Version{}, map[uint64]keyspace.Version{}
			rpc.Repeat(c.process, 2*time.Millisecond, func() {
				key := fmt.Sprint("key", h.getRandom().IntN(5))
				switch {
				case !isLoading:
				case h.getRandom().IntN(2) == 0:
					keys[c.sendWrite(key, fmt.Append(nil, c.lastID+1))] = key
				default:
					id := c.sendRead(key, 0)
					keys[id], acknowledgedAtSend[id] = key, acknowledged[key]
				}
			})
			c.onReply = func(message wire.Message) {
				var index keyspace.Index
				switch reply := message.(type) {
				case *wire.WriteReply:
					index, acknowledged[keys[reply.ID]] = reply.WrittenAt.Index, max(acknowledged[keys[reply.ID]], reply.Version)
				case *wire.OriginReadReply:
					index = reply.Evidence.WrittenAt
				}
				if index > h.log.head.Index {
					t.Errorf("reply %+v arrived with the log's head at %v", message, h.log.head)
				}
			}
			for range 12 {
				h.world.Run(time.Duration(h.getRandom().Int64N(int64(time.Second))))
				injectFault(h)
			}
			isLoading = false
			h.world.Run(3 * time.Second)
			requireNoError(t, h.failure)
			checkWrites(t, h.records, c.writeReplies)
			checkReads(t, h.records, c.readReplies, keys, acknowledgedAtSend)
		})
	}
}

func injectFault(h *harness) {
	index, duration := h.getRandom().IntN(len(h.replicas)), time.Duration(h.getRandom().Int64N(int64(700*time.Millisecond)))
	switch h.getRandom().IntN(4) {
	case 0:
		h.crashOrigin()
		h.startOrigin()
	case 1:
		h.process.ResetConnections()
	case 2:
		h.log.setLeader(nil)
		h.startReplica(index)
		h.world.Run(duration)
		h.log.setLeader(h.replicas[index])
	default:
		h.replicaProcesses[index].Pause()
		h.world.Run(duration)
		h.log.setLeader(h.replicas[(index+1)%len(h.replicas)])
		h.world.Run(duration)
		h.replicaProcesses[index].Resume()
	}
}

// checkWrites relies on each write's value being its request ID.
func checkWrites(t *testing.T, records []keyspace.Record, replies map[uint64]wire.WriteReply) {
	recordsByValue := map[string]keyspace.Record{}
	for _, record := range records {
		if _, isDuplicate := recordsByValue[string(record.Value)]; isDuplicate {
			t.Fatalf("write %s was applied twice", record.Value)
		}
		recordsByValue[string(record.Value)] = record
	}
	acknowledgedCount := 0
	for id, reply := range replies {
		// A refused write has no record, and its reply has the same zero values.
		if record := recordsByValue[fmt.Sprint(id)]; record.Index != reply.WrittenAt.Index || record.Version != reply.Version {
			t.Fatalf("write %d got %+v, and its record is %+v", id, reply, record)
		}
		if reply.Status == wire.WriteSequenced {
			acknowledgedCount++
		}
	}
	if acknowledgedCount < 500 {
		t.Fatalf("%d writes were acknowledged, expected at least 500", acknowledgedCount)
	}
}

func checkReads(t *testing.T, records []keyspace.Record, replies map[uint64]wire.OriginReadReply, keys map[uint64]string, minVersions map[uint64]keyspace.Version) {
	answeredCount := 0
	for id, reply := range replies {
		if reply.Kind == 0 {
			continue
		}
		answeredCount++
		var expected keyspace.Record
		for index := int(reply.Evidence.AsOf) - 1; index >= 0 && expected.Index == 0; index-- {
			if string(records[index].Key) == keys[id] {
				expected = records[index]
			}
		}
		if reply.Version != expected.Version || reply.Evidence.WrittenAt != expected.Index || !bytes.Equal(reply.Value, expected.Value) || reply.Version < minVersions[id] {
			t.Fatalf("read of %s got %+v, expected %+v and at least version %d", keys[id], reply, expected, minVersions[id])
		}
	}
	if answeredCount < 500 {
		t.Fatalf("%d reads were answered, expected at least 500", answeredCount)
	}
}

func TestTrimAddsNoSyncToASlowCommit(t *testing.T) {
	var isNextSyncHeld atomic.Bool
	syncStarted, syncReleased := make(chan struct{}), make(chan struct{})
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) && isNextSyncHeld.Swap(false) {
			close(syncStarted)
			<-syncReleased
		}
		return nil
	}))
	requireNoError(t, Create(fs, testDirectory, testDataset))
	_, err := rowstore.BindLog(fs, testDirectory, 1)
	requireNoError(t, err)
	database, err := Open(fs, testDirectory, rowstore.Options{Logger: discardLogger})
	requireNoError(t, err)
	requireNoError(t, database.EnableWrites())
	commitWrite := func() error {
		_, err := database.Commit([]origin.Write{{Key: []byte("key")}})
		return err
	}
	requireNoError(t, commitWrite())

	isNextSyncHeld.Store(true)
	commitResult := make(chan error, 1)
	go func() { commitResult <- commitWrite() }()
	<-syncStarted
	timeout := time.AfterFunc(time.Minute, func() { close(syncReleased) })
	requireNoError(t, database.TrimOutbox(1))
	if timeout.Stop() {
		close(syncReleased)
	} else {
		t.Error("TrimOutbox waited for the disk during a commit")
	}
	requireNoError(t, errors.Join(<-commitResult, database.Close()))
}

func TestLoweringToTheConfiguredBudgetAwaitsTheLogAfterARestart(t *testing.T) {
	h := startHarness(t, nil)
	h.log.setLeader(nil)
	for _, budget := range []int{5000, h.options.Budget, h.options.Budget} {
		h.process.Do(func() { h.origin.SetBudget(budget, func(err error) { requireNoError(t, err) }) })
		h.world.Run(3 * time.Second)
	}
	h.crashOrigin()
	h.startOrigin()
	if h.world.Run(3 * time.Second); !h.origin.GetStatus(false).Origin.IsBudgetAwaitingLog {
		t.Fatal("IsBudgetAwaitingLog is false, although the log has been down since the lowering")
	}
	h.log.setLeader(h.replicas[0])
	h.waitUntil(time.Second, "the lowering was in the log", func() bool { return !h.origin.GetStatus(false).Origin.IsBudgetAwaitingLog })
}

// The audits of replicas are summed, so none may be early by the time that its store took to open.
func TestAuditStartsAtTheWallClockTimeAfterASlowStart(t *testing.T) {
	h := startHarness(t, nil)
	h.stopOrigin()
	var delay sync.Once
	h.wrapDisk = func(disk vfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			delay.Do(func() { h.world.Run(300 * time.Millisecond) })
			return nil
		}))
	}
	h.startOrigin()
	if actual, expected := h.origin.Audit.GetReport(0).StartedUnixMS, 1e6+h.world.GetElapsed().Milliseconds(); actual != expected {
		t.Fatalf("the audit starts at %d ms, expected %d", actual, expected)
	}
}
