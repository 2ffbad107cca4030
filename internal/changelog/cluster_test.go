package changelog

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/changelog/storage"
	"example.com/lodestar/internal/changelog/storage/storagetest"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
)

const (
	testLogID          keyspace.LogID          = 0xabc
	testPartitionCount keyspace.PartitionCount = 16
	testDirectory                              = storagetest.Directory
	// roundTrip is rpctest's default between regions.
	roundTrip = 60 * time.Millisecond
)

// testCluster is a log on virtual time, with one replica per region.
type testCluster struct {
	t *testing.T
	*rpctest.World
	configure func(*Options)
	addresses []rpc.Address
	servers   []*testServer
	// blocked holds the directed region pairs that are cut.
	blocked     map[[2]string]bool
	clientCount int
	// acknowledged is the highest index that any client has seen committed.
	acknowledged keyspace.Index
	origin       *testOrigin
	// isDuplicating puts a duplicator before each replica that starts.
	isDuplicating bool
	// isReplaceLogRunning repeats the announcement of replace-log to each replica that starts.
	isReplaceLogRunning bool
	// hasSpare makes the last server the spare.
	hasSpare            bool
	lastDirectoryLockID uint64
}

// duplicator delivers one in five Raft messages a second time, up to 3 s later.
type duplicator struct{ *Replica }

func (d duplicator) HandleMessage(conn rpc.Conn, message wire.Message) {
	if original, isRaft := message.(*wire.RaftMessage); isRaft && d.env.Random().IntN(5) == 0 {
		duplicate := &wire.RaftMessage{LogID: original.LogID, Message: bytes.Clone(original.Message), Incarnations: original.Incarnations}
		d.env.After(time.Duration(d.env.Random().Int64N(int64(3*time.Second))), func() { d.Replica.HandleMessage(conn, duplicate) })
	}
	d.Replica.HandleMessage(conn, message)
}

type testServer struct {
	*Replica
	disk      *vfs.MemFS
	process   *rpctest.Process
	isRunning bool
	// isSuperseded is set where a process would exit. It keeps running, so that only its peers exclude it.
	isSuperseded bool
	// directoryLockID is shared by the processes of this server, which run one at a time.
	directoryLockID uint64
	// versionLimit, unless 0, makes the next process that of an earlier release.
	versionLimit wire.Version
}

// newCluster creates a log without starting it. configure may be nil.
func newCluster(t *testing.T, seed uint64, replicaCount int, configure func(*Options)) *testCluster {
	c := &testCluster{t: t, World: rpctest.NewWorld(seed), configure: configure, blocked: map[[2]string]bool{}}
	c.IsBlocked = func(from, to rpc.Address) bool { return c.blocked[[2]string{from.Region, to.Region}] }
	for rank := range replicaCount {
		c.addresses = append(c.addresses, rpc.Address{Region: fmt.Sprintf("r%d", rank), HostPort: "log:1"})
		c.servers = append(c.servers, &testServer{disk: createDisk(t, testLogID, rank, replicaCount)})
	}
	return c
}

func createDisk(t testing.TB, logID keyspace.LogID, rank, replicaCount int) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	requireNoError(t, Create(disk, testDirectory, CreateOptions{LogID: logID, PartitionCount: testPartitionCount, ReplicaIndex: rank, ReplicaCount: replicaCount}))
	return disk
}

// startCluster returns three ready replicas and an origin.
func startCluster(t *testing.T, configure func(*Options)) *testCluster {
	c := newCluster(t, 1, 3, configure)
	c.startAll()
	c.waitUntilReady()
	c.origin = c.startOrigin()
	return c
}

func (c *testCluster) startAll() {
	for rank, server := range c.servers {
		if !server.isRunning {
			c.startReplica(rank)
		}
	}
}

func (c *testCluster) startReplica(rank int) {
	server := c.servers[rank]
	if server.directoryLockID == 0 {
		c.lastDirectoryLockID++
		server.directoryLockID = c.lastDirectoryLockID
	}
	options := Options{
		DirectoryLockID: server.directoryLockID,
		FS:              server.disk, Directory: testDirectory, Replicas: c.addresses, ReplicaIndex: rank, HasSpare: c.hasSpare, InitialNodes: 1,
		GetWallTime: func() time.Time { return time.Unix(1_800_000_000, 0).Add(c.GetElapsed()) },
		OnFailure: func(err error) {
			if server.isSuperseded = errors.Is(err, errSuperseded); !server.isSuperseded || c.servers[rank] == server {
				c.t.Fatalf("replica %d failed: %v", rank, err)
			}
		},
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration("elapsed", c.GetElapsed())
			}
			return attribute
		}})).With("replica", rank),
	}
	if c.configure != nil {
		c.configure(&options)
	}
	server.process, server.isRunning = c.Start(c.addresses[rank]), true
	server.process.VersionLimit = server.versionLimit
	server.process.Do(func() {
		var err error
		server.Replica, err = NewReplica(server.process, options)
		requireNoError(c.t, err)
		server.process.Listen(server.Replica)
		if c.isDuplicating {
			server.process.Listen(duplicator{server.Replica})
		}
		if c.isReplaceLogRunning {
			rpc.Repeat(server.process, 100*time.Millisecond, func() { requireNoError(c.t, server.SetLogReplicas(options.Replicas)) })
		}
	})
}

// killReplica is a power loss: unsynced writes are lost, and the write in progress is torn.
func (c *testCluster) killReplica(rank int) {
	server := c.servers[rank]
	server.process.Kill()
	if server.isRunning {
		requireNoError(c.t, server.storage.Writer.RecordSegmentInProgress())
	}
	server.disk = c.copyDisk(rank)
	if server.isRunning {
		c.tearWrite(server)
	}
	server.isRunning = false
}

func (c *testCluster) tearWrite(server *testServer) {
	name, durableBytes, data := server.storage.Writer.GetAppendInProgress()
	if data == nil {
		return
	}
	var durable []byte
	if _, err := server.disk.Stat(server.disk.PathJoin(testDirectory, name)); err == nil {
		durable = storagetest.ReadFile(c.t, server.disk, name)
	}
	if isUnwritten := len(durable) == 0 || durableBytes == len(durable); isUnwritten {
		storagetest.WriteFile(c.t, server.disk, name, append(durable, data[:c.Random().IntN(len(data))]...))
	}
}

func (c *testCluster) copyDisk(rank int) *vfs.MemFS {
	return c.servers[rank].disk.CrashClone(vfs.CrashCloneCfg{})
}

// restartReplica replaces the disk unless disk is nil.
func (c *testCluster) restartReplica(rank int, disk *vfs.MemFS) {
	c.killReplica(rank)
	if disk != nil {
		c.servers[rank].disk = disk
	}
	c.startReplica(rank)
}

func (c *testCluster) setBlocked(first, second int, isBlocked bool) {
	from, to := c.addresses[first].Region, c.addresses[second].Region
	c.blocked[[2]string{from, to}], c.blocked[[2]string{to, from}] = isBlocked, isBlocked
}

func (c *testCluster) setDiskLatency(rank int, latency time.Duration) {
	c.servers[rank].process.GetWorkDuration = func() time.Duration { return latency }
}

func (c *testCluster) waitUntil(description string, timeout time.Duration, condition func() bool) {
	c.t.Helper()
	if !c.RunUntil(timeout, condition) {
		for rank, server := range c.servers {
			c.t.Logf("replica %d: ready: %v, applied: %+v", rank, server.CheckReady(), server.storage.Applied)
		}
		c.t.Fatalf("timeout after %v waiting until %s", timeout, description)
	}
}

// areAllReady reports whether every replica is ready and knows of every other one's membership.
func (c *testCluster) areAllReady() bool {
	for _, server := range c.servers {
		if !server.isRunning || server.CheckReady() != nil {
			return false
		}
		for rank, other := range c.servers {
			if server.storage.Applied.GetMember(rank) != (storage.Member{ID: other.storage.MemberID, IsVoter: !other.isSpare(rank)}) {
				return false
			}
		}
	}
	return true
}

func (c *testCluster) waitUntilReady() {
	c.t.Helper()
	c.waitUntil("all replicas are ready", 15*time.Second, c.areAllReady)
}

// publishRecords commits count more records.
func (c *testCluster) publishRecords(count int) {
	c.t.Helper()
	c.origin.writeRecords(count)
	c.waitUntil("the records are committed", 10*time.Second, func() bool { return c.origin.committed == c.origin.written })
}

// checkAllRecords replays the whole log from every replica.
func (c *testCluster) checkAllRecords() {
	c.t.Helper()
	for rank := range c.servers {
		consumer := c.startConsumer(rank)
		consumer.subscribe(0, listPartitions(1))
		c.waitUntil("the replay ends", 10*time.Second, func() bool { return consumer.through >= c.origin.written })
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func flipMiddleByte(t testing.TB, fs vfs.FS, name string) {
	data := storagetest.ReadFile(t, fs, name)
	data[len(data)/2] ^= 0xff
	storagetest.WriteFile(t, fs, name, data)
}
