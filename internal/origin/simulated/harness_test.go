package simulated

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
)

const (
	testLogID     keyspace.LogID = 77
	testDirectory                = "/origin"
	// roundTrip is rpctest's default between regions.
	roundTrip = 60 * time.Millisecond
)

var (
	testDataset   = dataset.Dataset{Items: 100, PriceBytes: 32, StockBytes: 16, CatalogBytes: 256}
	originAddress = rpc.Address{Region: "r0", HostPort: "origin:1"}
	discardLogger = slog.New(slog.DiscardHandler)
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createDatabase(t testing.TB, fs vfs.FS, directory string, base dataset.Dataset) {
	t.Helper()
	requireNoError(t, Create(fs, directory, base))
	_, err := rowstore.BindLog(fs, directory, testLogID)
	requireNoError(t, err)
}

// harness runs an origin and three mock replicas on virtual time.
type harness struct {
	t       *testing.T
	world   *rpctest.World
	fs      *vfs.MemFS
	options host.Options
	// listenAddress, unless zero, replaces the origin's configured address. wrapDisk may be nil.
	listenAddress rpc.Address
	wrapDisk      func(vfs.FS) vfs.FS
	// logRetentionBytes applies to the Raft replicas that start next.
	logRetentionBytes int64
	// afterDo, unless nil, runs after each turn that the origin starts from outside the turns.
	afterDo func()

	process *rpctest.Process
	origin  *Origin
	failure error

	log              *mockLog
	replicas         [3]*mockReplica
	replicaProcesses [3]*rpctest.Process
	records          []keyspace.Record
	clientCount      int
}

// newHarness returns a harness whose origin is not yet started.
func newHarness(t *testing.T, seed uint64) *harness {
	h := &harness{t: t, world: rpctest.NewWorld(seed), fs: vfs.NewCrashableMem()}
	h.log = &mockLog{head: keyspace.Offset{LogID: testLogID}, commitDelay: 60 * time.Millisecond}
	h.log.onCommit = func(record keyspace.Record) { h.records = append(h.records, record) }
	getWallTime := func() time.Time { return time.UnixMilli(1e6).Add(h.world.GetElapsed()) }
	h.options = host.Options{Directory: testDirectory, InlineLimit: 64, GetWallTime: getWallTime, Options: origin.Options{
		LockID: 1, Budget: 1200, Latency: time.Millisecond, Logger: discardLogger, OnFatal: func(cause error) { h.failure = cause },
	}}
	for index := range h.replicas {
		h.options.Logs = append(h.options.Logs, rpc.Address{Region: fmt.Sprint("r", index), HostPort: "log:1"})
		h.startReplica(index)
	}
	h.log.setLeader(h.replicas[0])
	createDatabase(t, h.fs, testDirectory, testDataset)
	t.Cleanup(h.stopOrigin)
	return h
}

func startHarness(t *testing.T, configure func(*host.Options)) *harness {
	h := newHarness(t, 1)
	if configure != nil {
		configure(&h.options)
	}
	h.startOrigin()
	h.waitUntilReady()
	return h
}

func (h *harness) startReplica(index int) {
	process := h.world.Start(h.options.Logs[index])
	h.replicaProcesses[index], h.replicas[index] = process, &mockReplica{log: h.log, env: process}
	process.Listen(h.replicas[index])
}

// delayedEnv lets turns run between the end of blocking work and its completion,
// as they do while Pebble syncs a batch that is already visible.
type delayedEnv struct {
	*rpctest.Process
	h *harness
}

func (e delayedEnv) Do(callback func()) {
	if e.Process.Do(callback); e.h.afterDo != nil {
		e.h.afterDo()
	}
}

func (e delayedEnv) Go(work, done func()) {
	e.Process.Go(work, func() { e.After(time.Duration(e.Random().Int64N(int64(2*time.Millisecond))), done) })
}

func (h *harness) getAddress() rpc.Address {
	return cmp.Or(h.listenAddress, rpc.Address{Region: originAddress.Region, HostPort: cmp.Or(h.options.Address, originAddress.HostPort)})
}

func (h *harness) startOrigin() {
	h.process, h.options.FS = h.world.Start(h.getAddress()), h.fs
	options := h.options
	if h.wrapDisk != nil {
		options.FS = h.wrapDisk(h.fs)
	}
	var err error
	h.origin, err = Start(delayedEnv{h.process, h}, options)
	requireNoError(h.t, err)
	h.process.Listen(h.origin)
}

func (h *harness) stopOrigin() {
	if h.origin != nil {
		h.process.Kill()
		requireNoError(h.t, h.origin.Close())
		h.origin = nil
	}
}

// crashOrigin stops the origin and drops its unsynced writes.
func (h *harness) crashOrigin() {
	crashed := h.fs.CrashClone(vfs.CrashCloneCfg{})
	h.stopOrigin()
	h.fs = crashed
}

func (h *harness) waitUntil(timeout time.Duration, description string, condition func() bool) {
	h.t.Helper()
	if !h.world.RunUntil(timeout, condition) {
		h.t.Fatalf("timeout of %v passed before %s; origin failure: %v", timeout, description, h.failure)
	}
}

func (h *harness) waitUntilReady() {
	h.t.Helper()
	h.waitUntil(time.Second, "the origin was ready", func() bool { return h.origin.CheckReady() == nil })
}

func (h *harness) getRandom() *rand.Rand { return h.world.Random() }

// client is a writer, and also an admission server once it calls joinShares.
type client struct {
	h       *harness
	process *rpctest.Process
	link    *rpc.Link
	lastID  uint64

	writeReplies map[uint64]wire.WriteReply
	readReplies  map[uint64]wire.OriginReadReply
	onReply      func(wire.Message)

	query           *wire.ShareQuery
	shares          []wire.Share
	onShareState    func(previous []wire.Share)
	disconnectCount int
}

func (h *harness) startClient() *client {
	h.clientCount++
	c := &client{
		h: h, process: h.world.Start(rpc.Address{Region: "r0", HostPort: fmt.Sprint("client:", h.clientCount)}),
		writeReplies: map[uint64]wire.WriteReply{}, readReplies: map[uint64]wire.OriginReadReply{},
		onReply: func(wire.Message) {}, onShareState: func([]wire.Share) {},
	}
	c.link = rpc.NewLink(c.process, h.getAddress(), rpc.LinkCallbacks{OnConnect: c.sendQuery, OnMessage: c.handleMessage, OnDisconnect: func() {
		c.disconnectCount++
		c.applyShareState(&wire.ShareState{})
	}})
	h.world.RunUntil(10*time.Millisecond, func() bool { return c.link.GetState() == rpc.LinkUp })
	return c
}

func (c *client) joinShares(serverIndex, serverCount int) *client {
	c.query = &wire.ShareQuery{ServerIndex: serverIndex, ServerCount: serverCount}
	c.sendQuery()
	rpc.Repeat(c.process, wire.ShareQueryInterval, c.sendQuery)
	c.h.world.Run(5 * time.Millisecond)
	return c
}

func (c *client) sendQuery() {
	if c.query != nil {
		c.link.Send(c.query)
	}
}

func (c *client) applyShareState(state *wire.ShareState) {
	if c.query != nil {
		previous := c.shares
		c.shares, c.query.Epoch = state.Shares, state.Epoch
		if state.Epoch != 0 {
			c.query.Budget.Merge(state.Budget)
		}
		c.onShareState(previous)
		c.sendQuery()
	}
}

func (c *client) handleMessage(message wire.Message) {
	switch message := message.(type) {
	case *wire.ShareState:
		c.applyShareState(message)
	case *wire.WriteReply:
		c.writeReplies[message.ID] = *message
	case *wire.OriginReadReply:
		message.Value = bytes.Clone(message.Value)
		c.readReplies[message.ID] = *message
	}
	c.onReply(message)
}

func (c *client) countPermits() int {
	permitCount := 0
	for _, share := range c.shares {
		if share.IsHeld {
			permitCount += share.PermitCount
		}
	}
	return permitCount
}

// sendWrite deletes key if value is nil.
func (c *client) sendWrite(key string, value []byte) uint64 {
	c.lastID++
	c.link.Send(&wire.Write{ID: c.lastID, Key: []byte(key), Value: value, IsDelete: value == nil})
	return c.lastID
}

func (c *client) sendRead(key string, share int) uint64 {
	c.lastID++
	c.link.Send(&wire.OriginRead{ID: c.lastID, Share: uint16(share), Key: []byte(key)})
	return c.lastID
}

func (c *client) waitForWrite(id uint64, expected wire.WriteStatus) wire.WriteReply {
	c.h.t.Helper()
	c.h.waitUntil(2*time.Second, "the write's reply", func() bool { return c.writeReplies[id].ID == id })
	if reply := c.writeReplies[id]; reply.Status != expected {
		c.h.t.Fatalf("write reply is %+v, expected status %d", reply, expected)
	}
	return c.writeReplies[id]
}

func (c *client) waitForRead(id uint64) wire.OriginReadReply {
	c.h.t.Helper()
	c.h.waitUntil(2*time.Second, "the read's reply", func() bool { return c.readReplies[id].ID == id })
	return c.readReplies[id]
}

func (c *client) writeKey(key string, value []byte) wire.WriteReply {
	c.h.t.Helper()
	return c.waitForWrite(c.sendWrite(key, value), wire.WriteSequenced)
}

func (c *client) readKey(key string) wire.OriginReadReply {
	c.h.t.Helper()
	return c.waitForRead(c.sendRead(key, 0))
}
