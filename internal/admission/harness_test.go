package admission

import (
	"fmt"
	"slices"
	"sort"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
	"example.com/lodestar/internal/origin"
)

const (
	testLogID       keyspace.LogID = 7
	testServerCount                = 2
	testShareCount                 = 8
	testTimeout                    = time.Second
)

var originAddress = rpc.Address{Region: "r0", HostPort: "origin:1"}

// mockOrigin implements the share protocol and records every read.
type mockOrigin struct {
	fleet    *testFleet
	process  *rpctest.Process
	sessions []*mockSession
	holders  [testShareCount]*mockSession
}

type mockSession struct {
	conn            rpc.Conn
	serverIndex     int
	epoch           uint64
	silentTickCount int
	// revokedEpochs holds, per share, the epoch that revoked it, or 0.
	revokedEpochs [testShareCount]uint64
}

func (o *mockOrigin) HandleMessage(conn rpc.Conn, message wire.Message) {
	index := slices.IndexFunc(o.sessions, func(s *mockSession) bool { return s.conn == conn })
	switch message := message.(type) {
	case *wire.ShareQuery:
		if index < 0 {
			o.sessions = append(o.sessions, &mockSession{conn: conn, serverIndex: message.ServerIndex})
			o.assignShares()
			return
		}
		session := o.sessions[index]
		session.silentTickCount = 0
		for share, epoch := range session.revokedEpochs {
			if epoch != 0 && message.Epoch >= epoch {
				session.revokedEpochs[share], o.holders[share] = 0, nil
			}
		}
		if slices.Contains(o.holders[:], nil) {
			o.assignShares()
		}
	case *wire.OriginRead:
		if index < 0 || o.holders[message.Share] != o.sessions[index] {
			o.fleet.tb.Fatalf("read with share %d, which the session does not hold", message.Share)
		}
		o.readKey(conn, message)
	}
}

func (o *mockOrigin) readKey(conn rpc.Conn, read *wire.OriginRead) {
	f, key := o.fleet, string(read.Key)
	f.recordRead(key)
	reply := &wire.OriginReadReply{
		ID: read.ID, Kind: keyspace.KindValue, Version: keyspace.Version(len(f.readKeys)), Value: f.getValue(key),
		Evidence: wire.Evidence{LogID: testLogID, AsOf: f.head},
	}
	if f.countListRows != nil {
		reply.RowCount = uint32(f.countListRows(key))
	}
	if f.originRefusal != "" {
		reply = &wire.OriginReadReply{ID: read.ID, Reason: f.originRefusal}
	}
	o.process.After(f.getLatency(), func() { conn.Send(reply) })
}

func (o *mockOrigin) HandleClose(conn rpc.Conn, _ error) {
	o.sessions = slices.DeleteFunc(o.sessions, func(s *mockSession) bool { return s.conn == conn })
	for share, holder := range o.holders {
		if holder != nil && holder.conn == conn {
			o.holders[share] = nil
		}
	}
	o.assignShares()
}

func (o *mockOrigin) closeSilentSessions() {
	for _, session := range slices.Clone(o.sessions) {
		if session.silentTickCount++; session.silentTickCount > 7 {
			session.conn.Close()
			o.HandleClose(session.conn, nil)
		}
	}
}

func (o *mockOrigin) assignShares() {
	for share, holder := range o.holders {
		home := slices.IndexFunc(o.sessions, func(s *mockSession) bool { return s.serverIndex == share%testServerCount })
		switch {
		case holder == nil && len(o.sessions) > 0:
			o.holders[share] = o.sessions[max(home, 0)]
		case home >= 0 && holder != o.sessions[home] && holder.revokedEpochs[share] == 0:
			holder.revokedEpochs[share] = holder.epoch + 1
		}
	}
	for _, session := range o.sessions {
		session.epoch++
		state := &wire.ShareState{Epoch: session.epoch}
		for share, holder := range o.holders {
			state.Shares = append(state.Shares, wire.Share{
				PermitCount: (o.fleet.budget + share) / testShareCount, IsHeld: holder == session && session.revokedEpochs[share] == 0,
			})
		}
		session.conn.Send(state)
	}
}

// request is a Fetch and its outcome.
type request struct {
	wire.Fetch
	reply             wire.FetchReply
	sentAt, repliedAt time.Duration
}

func (r *request) getLatency() time.Duration { return r.repliedAt - r.sentAt }

// testClient stands for a cache node.
type testClient struct {
	fleet   *testFleet
	region  string
	process *rpctest.Process
	links   [testServerCount]*rpc.Link
	pending map[uint64]*request
	lastID  uint64
	// onReply is optional.
	onReply func(*request)
}

// sendFetch fills in the defaults of fetch and sends it to the key's server, or
// to the next one if that is down or stalled.
func (c *testClient) sendFetch(fetch wire.Fetch) *request {
	c.lastID++
	fetch.ID, fetch.Region = c.lastID, c.region
	if fetch.Mode == 0 {
		fetch.Mode = wire.FetchOrigin
	}
	if fetch.Timeout == 0 {
		fetch.Timeout = testTimeout
	}
	if fetch.Required.LogID == 0 {
		fetch.Required.LogID = testLogID
	}
	sent := &request{Fetch: fetch, sentAt: c.fleet.world.GetElapsed()}
	index := keyspace.HashKey(fetch.Key) % testServerCount
	if c.links[index].GetState() != rpc.LinkUp {
		index = (index + 1) % testServerCount
	}
	if c.links[index].Send(&fetch) {
		c.pending[fetch.ID] = sent
	}
	return sent
}

func (c *testClient) fetchKey(key string) *request { return c.sendFetch(wire.Fetch{Key: []byte(key)}) }

// handleReply checks what holds for every reply under any fault.
func (c *testClient) handleReply(message wire.Message) {
	f := c.fleet
	reply, _ := message.(*wire.FetchReply)
	answered := c.pending[reply.ID]
	if answered == nil {
		f.tb.Fatalf("reply %d answers no pending fetch", reply.ID)
	}
	delete(c.pending, reply.ID)
	answered.reply, answered.repliedAt = *reply, f.world.GetElapsed()
	answered.reply.Value = nil
	switch evidence := reply.Evidence; {
	case (reply.Status == wire.FetchRefused || reply.Status == wire.FetchDeclined) && reply.RetryAfter > 0 && reply.Reason != "":
	case reply.Status != wire.FetchHit || !reply.IsFromOrigin || !slices.Equal(reply.Value, f.getValue(string(answered.Key))):
		f.tb.Fatalf("reply for %q = %+v, expected its value or a refusal", answered.Key, answered.reply)
	case evidence.LogID != answered.Required.LogID || evidence.AsOf < answered.Required.Index:
		f.tb.Fatalf("evidence = %+v, expected at least %v", evidence, answered.Required)
	case answered.sentAt-evidence.Age > f.readTimes[reply.Version-1]:
		f.tb.Fatalf("Age = %v for a fetch sent at %v, but the origin read was at %v", evidence.Age, answered.sentAt, f.readTimes[reply.Version-1])
	}
	if c.onReply != nil {
		c.onReply(answered)
	}
}

// offerLoad calls send rate times a second, at random instants, for duration.
func (c *testClient) offerLoad(rate float64, duration time.Duration, send func()) {
	world := c.fleet.world
	for offset := time.Duration(0); offset < duration; offset += time.Millisecond {
		world.Schedule(offset, func() {
			for elapsed := world.Random().ExpFloat64(); elapsed < rate/1000; elapsed += world.Random().ExpFloat64() {
				send()
			}
		})
	}
}

// offerUniqueKeys offers keys of family that never recur.
func (c *testClient) offerUniqueKeys(rate float64, duration time.Duration, family string, isLowPriority bool) {
	c.offerLoad(rate, duration, func() {
		c.sendFetch(wire.Fetch{Key: fmt.Appendf(nil, "%s:%s:%d", family, c.region, c.lastID), IsLowPriority: isLowPriority})
	})
}

type testFleet struct {
	// countListRows is optional, and gives the RowCount of the mock origin's reply.
	countListRows func(key string) int

	tb    testing.TB
	world *rpctest.World
	// budget is the configured one, and budgetInForce follows changes at run time.
	budget, budgetInForce int
	kind                  originKind
	origin                *rpctest.Process
	processes             [testServerCount]*rpctest.Process
	servers               [testServerCount]*Server

	// originServer and originSettings belong to originProduction.
	originServer   *origin.Server
	originSettings []byte

	head          keyspace.Index
	originRefusal string
	getLatency    func() time.Duration
	getValue      func(key string) []byte
	// The audit spans restarts of the origin. A result's version is the read's index plus 1.
	readTimes []time.Duration
	readKeys  []string
	// scannedRowCount is the number of rows that scans have asked the backend for.
	scannedRowCount int
	// clientCount makes the clients' addresses distinct.
	clientCount int
}

// newTestFleet starts the processes.
func newTestFleet(tb testing.TB, kind originKind, seed uint64, budget int) *testFleet {
	f := &testFleet{
		tb: tb, world: rpctest.NewWorld(seed), budget: budget, budgetInForce: budget, kind: kind,
		getLatency: func() time.Duration { return time.Millisecond },
		getValue:   func(key string) []byte { return []byte(key) },
	}
	f.startOrigin()
	for index := range testServerCount {
		f.startServer(index)
	}
	return f
}

// startTestFleet returns a fleet whose servers are ready.
func startTestFleet(tb testing.TB, budget int) *testFleet {
	f := newTestFleet(tb, originMock, 1, budget)
	f.world.Run(1200 * time.Millisecond)
	return f
}

func getServerAddress(index int) rpc.Address {
	return rpc.Address{Region: "r0", HostPort: fmt.Sprint("admission:", index)}
}

func (f *testFleet) startOrigin() {
	f.origin = f.world.Start(originAddress)
	if f.kind == originProduction {
		f.startProductionOrigin()
		return
	}
	mock := &mockOrigin{fleet: f, process: f.origin}
	f.origin.Listen(mock)
	rpc.Repeat(f.origin, 100*time.Millisecond, mock.closeSilentSessions)
}

func (f *testFleet) startServer(index int) {
	process := f.world.Start(getServerAddress(index))
	server, err := NewServer(process, Options{
		Origins: []rpc.Address{originAddress}, ServerIndex: index, Servers: make([]rpc.Address, testServerCount), FamilyWeights: map[string]int{"price": 4, "stock": 4},
	})
	if err != nil {
		f.tb.Fatal(err)
	}
	process.Listen(server)
	f.processes[index], f.servers[index] = process, server
}

// startClient returns a connected client.
func (f *testFleet) startClient(region string) *testClient {
	f.clientCount++
	process := f.world.Start(rpc.Address{Region: region, HostPort: fmt.Sprint("cache:", f.clientCount)})
	c := &testClient{fleet: f, region: region, process: process, pending: map[uint64]*request{}}
	for index := range c.links {
		c.links[index] = rpc.NewLink(process, getServerAddress(index), rpc.LinkCallbacks{OnMessage: c.handleReply})
	}
	f.world.Run(100 * time.Millisecond)
	return c
}

func (f *testFleet) recordRead(key string) {
	f.readTimes, f.readKeys = append(f.readTimes, f.world.GetElapsed()), append(f.readKeys, key)
	f.checkLastSecond()
}

// checkLastSecond checks the reads of the second that ends now, both ends included.
func (f *testFleet) checkLastSecond() {
	if readCount := len(f.listRecentReads(time.Second + 1)); readCount > f.budgetInForce {
		f.tb.Fatalf("origin got %d reads in the second before %v, expected at most %d", readCount, f.world.GetElapsed(), f.budgetInForce)
	}
}

// getPeakReadCount returns the most reads in any interval of this length, both ends included.
func (f *testFleet) getPeakReadCount(interval time.Duration) int {
	peak, first := 0, 0
	for last, at := range f.readTimes {
		for at-f.readTimes[first] > interval {
			first++
		}
		peak = max(peak, last-first+1)
	}
	return peak
}

// listRecentReads returns the keys that the origin read in the last interval.
func (f *testFleet) listRecentReads(interval time.Duration) []string {
	start := f.world.GetElapsed() - interval
	return f.readKeys[sort.Search(len(f.readTimes), func(index int) bool { return f.readTimes[index] > start }):]
}

func (f *testFleet) getUtilization(interval time.Duration) float64 {
	return float64(len(f.listRecentReads(interval))) / interval.Seconds() / float64(f.budget)
}

func (f *testFleet) checkReadCount(expected int) {
	f.tb.Helper()
	if len(f.readKeys) != expected {
		f.tb.Fatalf("origin read count = %d, expected %d", len(f.readKeys), expected)
	}
}

func (f *testFleet) checkHit(answered *request, maxLatency time.Duration) {
	f.tb.Helper()
	if answered.reply.Status != wire.FetchHit || answered.getLatency() > maxLatency {
		f.tb.Fatalf("reply for %q = %+v after %v, expected a hit within %v", answered.Key, answered.reply, answered.getLatency(), maxLatency)
	}
}

func (f *testFleet) checkRefusal(answered *request, cause refusal, maxLatency time.Duration) {
	f.tb.Helper()
	if answered.reply.Reason != refusals[cause].reason || answered.getLatency() > maxLatency {
		f.tb.Fatalf("reply = %+v after %v, expected %q within %v", answered.reply, answered.getLatency(), refusals[cause].reason, maxLatency)
	}
}

// checkIdle checks that no server has leaked a lease, a result or a permit.
func (f *testFleet) checkIdle() {
	f.tb.Helper()
	freeCount := 0
	for _, s := range f.servers {
		if s.leases.sizeBytes != 0 || len(s.leases.byKey) != 0 || s.queue.root.leaseCount != 0 || s.results.sizeBytes != 0 || len(s.results.byKey) != 0 {
			f.tb.Fatalf("idle server holds %d leases, %d waiters and %d results", len(s.leases.byKey), len(s.leases.waiters), len(s.results.byKey))
		}
		freeCount += s.permits.freeCount
	}
	if freeCount != f.budget {
		f.tb.Fatalf("freeCount = %d, expected %d", freeCount, f.budget)
	}
}
