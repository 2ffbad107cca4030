package changelog

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/verify/testsize"
)

// moveNameOfHungReplica pauses a replica, and gives its address to a machine with disk. It returns the paused server.
func (c *testCluster) moveNameOfHungReplica(rank int, disk *vfs.MemFS) *testServer {
	former := c.servers[rank]
	former.process.Pause()
	former.process.ResetConnections()
	c.MoveAddress(c.addresses[rank], nil)
	c.servers[rank] = &testServer{disk: disk}
	return former
}

// Replica 1 is restored from its stop, and finds the former witness under the name again, as through an outdated DNS cache.
func TestSuccessorAtTheWitnessesAddressAndItsFormerProcessFormNoTwoQuorums(t *testing.T) {
	testsize.SkipIfShort(t)
	for name, test := range map[string]struct {
		isCopy   bool
		duration time.Duration
	}{
		"empty disk":                {false, 10 * time.Second},
		"copied disk":               {true, 10 * time.Second},
		"copied disk, after expiry": {true, 6 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, nil)
			stopped, disk := stopBesideWitness(c), vfs.NewCrashableMem()
			if test.isCopy {
				disk = c.copyDisk(0)
			}
			former := c.moveNameOfHungReplica(0, disk)
			c.startAll()
			c.origin.writeRecords(10)
			c.RunUntil(test.duration, func() bool { return c.origin.committed == c.origin.written })
			committed := c.origin.committed

			c.origin.process.Kill()
			c.killReplica(0)
			c.killReplica(2)
			c.MoveAddress(c.addresses[0], former.process)
			c.restartReplica(1, stopped)
			former.process.Resume()
			if c.Run(5 * time.Second); former.CheckReady() == nil && former.storage.Applied.Head < committed {
				t.Fatalf("the former witness serves the head %d, expected the committed %d or no leader", former.storage.Applied.Head, committed)
			}
		})
	}
}

// The step may make up for a pause that the monotonic clock has omitted, in which the witness was replaced.
func TestWitnessConfirmsNoStopFromBeforeAStepOfItsWallClock(t *testing.T) {
	c := startCluster(t, nil)
	stopBesideWitness(c)
	c.servers[0].process.StepWallClock(stopExpiryDelay)
	c.startReplica(1)
	if c.Run(5 * time.Second); c.servers[1].recovery.isVerified() {
		t.Fatal("the stopped replica is verified, expected it to wait for the third")
	}
	c.startAll()
	c.waitUntilReady()
	c.checkAllRecords()
}

// Replica 1 would give the stop's holder a quorum, so the successor and replica 2 must not have one.
func TestSuccessorOfAHungWitnessJoinsOnlyAfterTheStopHasExpired(t *testing.T) {
	c := startCluster(t, nil)
	stopBesideWitness(c)
	c.moveNameOfHungReplica(0, c.copyDisk(0))
	c.startAll()
	if c.Run(stopLifetime); c.servers[0].recovery.isVerified() || c.servers[1].recovery.isVerified() {
		t.Fatal("the successor or the stopped replica is verified, expected both to wait for the witness")
	}
	c.Run(stopExpiryDelay - stopLifetime)
	c.waitUntilReady()
	c.checkAllRecords()
}

func TestWitnessThatHasExitedIsReplacedAtOnceOnAnotherMachine(t *testing.T) {
	c := startCluster(t, nil)
	stopBesideWitness(c)
	c.servers[0].process.Kill()
	requireNoError(t, c.servers[0].Close())
	c.servers[0] = &testServer{disk: c.copyDisk(0)}
	c.startAll()
	c.waitUntilReady()
	c.checkAllRecords()
}

func TestWitnessIsReplacedAtOnceInANewDirectoryOfItsMachine(t *testing.T) {
	c := startCluster(t, func(options *Options) { options.AddressLockID = uint64(options.ReplicaIndex) + 1 })
	stopBesideWitness(c)
	c.killReplica(0)
	c.servers[0] = &testServer{disk: vfs.NewCrashableMem()}
	c.startAll()
	c.waitUntilReady()
	c.checkAllRecords()
}

// A fleet that is stopped as a whole can leave a stop record, since its replicas exit one after another.
func TestStoppedLogResumesAtOtherAddressesWithoutAWait(t *testing.T) {
	c := startCluster(t, nil)
	stopBesideWitness(c)
	c.killReplica(0)
	c.addresses = slices.Clone(c.addresses)
	for rank := range c.addresses {
		c.addresses[rank].HostPort = "log:2"
	}
	c.startAll()
	c.waitUntilReady()
	c.checkAllRecords()
}

func TestStopRecordWithoutALockIDIsRead(t *testing.T) {
	record := storage.StopRecord{ID: 1, WitnessHostPort: "log:1", Term: 2}
	data := wire.Append(nil, &record)
	var decoded storage.StopRecord
	if err := wire.Decode(data[:len(data)-2], &decoded); err != nil || decoded != record {
		t.Fatalf("record = %+v (%v), expected %+v", decoded, err, record)
	}
}
