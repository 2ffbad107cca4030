package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/multiplex"
	"example.com/lodestar/internal/placement"
	"example.com/lodestar/internal/security/auth"
)

const (
	testPartitionCount = keyspace.PartitionCount(64)
	localRoundTrip     = 2 * time.Millisecond
	regionRoundTrip    = 60 * time.Millisecond
	freshLimit         = 250 * time.Millisecond
	// settleTime is enough for a client to notice any change of the fleet.
	settleTime = 2 * time.Second
)

// testNode is a fake cache node behind the real protocol server.
type testNode struct {
	*frontendtest.Node
	name        string
	bufferLimit *frontend.BufferLimit
	server      *native.Server
	// Tests set authenticator and tlsConfig before a client connects.
	authenticator *auth.Authenticator
	tlsConfig     *tls.Config
	// maxVersion, unless 0, makes the node one of an earlier release.
	maxVersion native.Version
	// isPaused holds back all bytes in both directions, as SIGSTOP does.
	isPaused     atomic.Bool
	segmentCount atomic.Int64 // socket writes that clients made

	mutex           sync.Mutex
	running, alive  context.Context
	shutDown, crash context.CancelFunc
}

func newTestNode(member wire.Member) *testNode {
	node := &testNode{Node: frontendtest.NewNode(member), name: member.Name, bufferLimit: frontend.NewBufferLimit(16 << 20)}
	node.server = native.NewServer(node.Node, node.bufferLimit, slog.New(slog.DiscardHandler))
	node.authenticator = auth.NewAuthenticator(auth.AccessWrite)
	node.start()
	return node
}

func (n *testNode) start() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.alive, n.crash = context.WithCancel(context.Background())
	n.running, n.shutDown = context.WithCancel(context.Background())
}

func (n *testNode) getContexts() (running, alive context.Context) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.running, n.alive
}

// serveConn does the RESP server's part of the upgrade.
func (n *testNode) serveConn(socket net.Conn) {
	defer socket.Close()
	running, alive := n.getContexts()
	defer context.AfterFunc(alive, func() { _ = socket.Close() })()
	conn := socket
	if n.tlsConfig != nil {
		conn = tls.Server(conn, n.tlsConfig)
	}
	commands := make([]byte, 256)
	size, err := conn.Read(commands)
	version := native.Version2
	for version < native.LatestVersion && !strings.HasSuffix(string(commands[:size]), native.FormatUpgradeCommand(version)) {
		version++
	}
	authCommand, isUpgrade := strings.CutSuffix(string(commands[:size]), native.FormatUpgradeCommand(version))
	if err != nil || !isUpgrade {
		return
	}
	if n.maxVersion != 0 && version > n.maxVersion {
		_, _ = io.WriteString(conn, "-ERR native protocol version is 5, expected 2 to 4\r\n")
		_, _ = conn.Read(commands)
		version = n.maxVersion
	}
	grant, replies := n.authenticator.GetAnonymousGrant(), native.UpgradeReply
	if lines := strings.Split(authCommand, "\r\n"); len(lines) > 1 {
		grant, replies = n.authenticator.GetGrant(lines[4], lines[6]), "+OK\r\n"+replies
	}
	if grant.GetAccess() == auth.AccessNone {
		_, _ = io.WriteString(conn, "-WRONGPASS invalid username-password pair\r\n")
	} else if _, err := io.WriteString(conn, replies); err == nil {
		multiplex.Serve(conn, func(stream multiplex.Stream) multiplex.Handler {
			return n.server.Adopt(running, stream, grant, int(version))
		})
	}
}

// virtualFleet connects clients in r0 to nodes through delayed pipes, inside a
// synctest bubble, so that tests can assert exact routes and latencies.
type virtualFleet struct {
	t     *testing.T
	nodes []*testNode
	// byAddress holds *testNode.
	byAddress  sync.Map
	placement  *placement.Map
	goroutines sync.WaitGroup
}

// startFleet returns a fleet whose node r<i>-<j> is nodes[i*nodesPerRegion+j].
func startFleet(t *testing.T, regionCount, nodesPerRegion int) *virtualFleet {
	fleet := &virtualFleet{t: t}
	for index := range regionCount * nodesPerRegion {
		fleet.addNode(fmt.Sprint("r", index/nodesPerRegion), index%nodesPerRegion)
	}
	fleet.publishPlacement(1, fleet.nodes)
	t.Cleanup(func() {
		for _, node := range fleet.nodes {
			node.isPaused.Store(false)
			node.crash()
		}
		fleet.goroutines.Wait()
	})
	return fleet
}

func (f *virtualFleet) addNode(region string, index int) {
	name := fmt.Sprint(region, "-", index)
	node := newTestNode(wire.Member{Name: name, Region: region, RESPAddr: name + ":7400"})
	f.nodes = append(f.nodes, node)
	f.byAddress.Store(name+":7400", node)
}

func newPlacement(epoch uint64, owners []*testNode) *placement.Map {
	placementMap := &placement.Map{Epoch: epoch, PartitionCount: testPartitionCount}
	indexesByRegion := map[string][]placement.NodeIndex{}
	for index, node := range owners {
		member := node.GetMember()
		placementMap.Nodes = append(placementMap.Nodes, placement.Node{Member: member, IsAlive: true})
		if indexesByRegion[member.Region] == nil {
			placementMap.Regions = append(placementMap.Regions, placement.Region{Name: member.Region})
		}
		indexesByRegion[member.Region] = append(indexesByRegion[member.Region], placement.NodeIndex(index))
	}
	for index := range placementMap.Regions {
		region := &placementMap.Regions[index]
		indexes := indexesByRegion[region.Name]
		for partition := range int(testPartitionCount) {
			region.Owners = append(region.Owners, indexes[partition%len(indexes)])
			region.Successors = append(region.Successors, placement.NoNode)
		}
	}
	return placementMap
}

func (f *virtualFleet) publishPlacement(epoch uint64, owners []*testNode) {
	f.placement = newPlacement(epoch, owners)
	for _, node := range f.nodes {
		node.SetPlacement(f.placement)
	}
}

func (f *virtualFleet) getOwnerName(region, key string) string {
	return f.placement.Nodes[f.placement.FindRegion(region).Owners[testPartitionCount.LocateKey([]byte(key))]].Name
}

// putKey stores value on every node, under a key that owner owns in its region.
func (f *virtualFleet) putKey(family string, owner *testNode, value string) string {
	for item := 0; ; item++ {
		if key := fmt.Sprintf("%s:{%d}", family, item); f.getOwnerName(owner.GetMember().Region, key) == owner.name {
			for _, node := range f.nodes {
				node.Put(key, value)
			}
			return key
		}
	}
}

// putKeys stores count keys on every node. Each is its own value.
func (f *virtualFleet) putKeys(count int) []string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprintf("item:{%d}", index)
		for _, node := range f.nodes {
			node.Put(keys[index], keys[index])
		}
	}
	return keys
}

func (f *virtualFleet) countSubmissions() (count int) {
	for _, node := range f.nodes {
		count += node.GetCounts().SubmittedRequests
	}
	return count
}

func (f *virtualFleet) connectClient(options Options) *Client {
	f.t.Helper()
	options.Dial = f.dial
	if options.Addrs == nil {
		options.Addrs = []string{"r0-0:7400"}
	}
	client, err := New(f.t.Context(), options)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = client.Close() })
	return client
}

func (f *virtualFleet) dial(_ context.Context, _, hostPort string) (net.Conn, error) {
	value, isKnown := f.byAddress.Load(hostPort)
	if !isKnown {
		return nil, errors.New("no such host")
	}
	node := value.(*testNode)
	if running, alive := node.getContexts(); running.Err() != nil || alive.Err() != nil {
		return nil, errors.New("connection refused")
	}
	delay := localRoundTrip / 2
	if node.GetMember().Region != "r0" {
		delay = regionRoundTrip / 2
	}
	clientEnd, clientRelay := net.Pipe()
	serverEnd, serverRelay := net.Pipe()
	f.goroutines.Go(func() { node.serveConn(serverEnd) })
	f.relay(serverRelay, clientRelay, delay, node, &node.segmentCount)
	f.relay(clientRelay, serverRelay, delay, node, new(atomic.Int64))
	return clientEnd, nil
}

func (f *virtualFleet) relay(destination, source net.Conn, delay time.Duration, node *testNode, segmentCount *atomic.Int64) {
	type segment struct {
		data      []byte
		deliverAt time.Time
	}
	segments := make(chan segment, 1024)
	f.goroutines.Go(func() {
		defer close(segments)
		for buffer := make([]byte, 64<<10); ; {
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			segmentCount.Add(1)
			segments <- segment{bytes.Clone(buffer[:size]), time.Now().Add(delay)}
		}
	})
	f.goroutines.Go(func() {
		defer destination.Close()
		for next := range segments {
			for time.Sleep(time.Until(next.deliverAt)); node.isPaused.Load(); {
				time.Sleep(5 * time.Millisecond)
			}
			_, _ = destination.Write(next.data) // The reader of the other direction sees a closed pipe.
		}
	})
}

// startAsync runs operation in a goroutine, and returns a function that waits for it.
func startAsync[T any](operation func() (T, error)) func() (T, error) {
	wait := sync.OnceValues(operation)
	done := make(chan struct{})
	go func() {
		defer close(done)
		_, _ = wait()
	}()
	return func() (T, error) {
		<-done
		return wait()
	}
}

func requireErrorType[E error](t *testing.T, err error) E {
	t.Helper()
	typed, isMatch := errors.AsType[E](err)
	if !isMatch {
		t.Fatalf("error = %v (%T), expected %T", err, err, typed)
	}
	return typed
}

func requireAnswerFrom(t *testing.T, client *Client, key string, expectedNode string) {
	t.Helper()
	if result, err := client.Get(t.Context(), key); err != nil || result.Node != expectedNode {
		t.Fatalf("Get(%q) = %+v, %v, expected an answer from %s", key, result, err, expectedNode)
	}
}

func requireNothingPending(t *testing.T, client *Client) {
	t.Helper()
	client.driver.Do(func(clock.Instant) {
		if counts := client.driver.Router.GetStatistics(); counts.PendingKeyCount != 0 || counts.PendingWriteBytes != 0 || counts.BusyLinkCount != 0 {
			t.Errorf("statistics = %+v, expected no pending key, write byte or attempt", counts)
		}
	})
}

// newRefusal returns a refusal with the code that a node gives to reason.
func newRefusal(retryAfter time.Duration, reason string) frontend.Result {
	refusal := frontendtest.Refuse(retryAfter, reason)
	refusal.Code = map[string]RefusalCode{
		frontend.ReasonNoOrigin: RefusalNoOrigin, frontend.ReasonNoHead: RefusalNoHead,
		frontend.ReasonNameInUse: RefusalNoLease, frontend.ReasonOverBudget: RefusalOverBudget,
	}[reason]
	return refusal
}
