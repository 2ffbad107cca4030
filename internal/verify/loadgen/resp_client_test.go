package loadgen

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/testsize"
)

// fakeRESPNode answers pages with base values.
type fakeRESPNode struct {
	history.Node
	pageCount, writeCount, connectionCount atomic.Int64
	// isDown closes a connection at its next command, and isSilent ignores commands.
	isDown, isSilent atomic.Bool
}

// startFakeRESPNodes maps all slots to the first node that is neither down nor silent.
func startFakeRESPNodes(t *testing.T, regions ...string) (nodes []*fakeRESPNode) {
	for index, region := range regions {
		nodes = append(nodes, &fakeRESPNode{Node: history.Node{Name: strconv.Itoa(index), Region: region}})
	}
	for _, node := range nodes {
		node.Addr = listenForCommands(t, func(arguments []string) string {
			if node.isSilent.Load() {
				<-t.Context().Done()
			}
			if arguments[0] == "LS.SET" {
				node.writeCount.Add(1)
			}
			if node.isDown.Load() {
				return ""
			}
			return node.buildReply(arguments, nodes)
		})
	}
	return nodes
}

func (n *fakeRESPNode) buildReply(arguments []string, nodes []*fakeRESPNode) string {
	switch arguments[0] {
	case "CLUSTER":
		owner := nodes[slices.IndexFunc(nodes, func(other *fakeRESPNode) bool {
			return other == n || other.Region == n.Region && !other.isDown.Load() && !other.isSilent.Load()
		})]
		_, port, _ := net.SplitHostPort(owner.Addr)
		return "*1\r\n*3\r\n:0\r\n:16383\r\n*3\r\n$9\r\n127.0.0.1\r\n:" + port + "\r\n$1\r\nx\r\n"
	case "CLIENT":
		return "+OK\r\n"
	case "PING":
		n.connectionCount.Add(1)
		return "+PONG\r\n"
	case "LS.MGET":
		n.pageCount.Add(1)
		reply := fmt.Sprintf("*%d\r\n", len(arguments)-1)
		for _, key := range arguments[1:] {
			value, _ := testOptions.Dataset.AppendValue(nil, []byte(key))
			reply += fmt.Sprintf("*4\r\n$%d\r\n%s\r\n:1\r\n$5\r\nfresh\r\n$5\r\nlocal\r\n", len(value), value)
		}
		return reply
	default:
		return "-RETRYAFTER 5 busy\r\n"
	}
}

func connectRESPClients(t *testing.T, clients string, timeout time.Duration, nodes []*fakeRESPNode) *Generator {
	options := testOptions
	options.Nodes, options.Sample, options.Timeout, options.ExplainsMisses = nil, new(Sample), timeout, true
	for _, node := range nodes {
		options.Nodes = append(options.Nodes, node.Node)
	}
	if err := options.Clients.UnmarshalText([]byte(clients)); err != nil {
		t.Fatal(err)
	}
	return startGenerator(t, options, &fakeFleet{})
}

func waitForIncrease(t *testing.T, counter *atomic.Int64) {
	t.Helper()
	for expected, deadline := counter.Load()+20, time.Now().Add(time.Minute); counter.Load() < expected; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("count is %d, expected %d", counter.Load(), expected)
		}
	}
}

func TestRESPClientsResendReadsToAnotherNode(t *testing.T) {
	for clients, secondRegion := range map[string]string{"standalone=1": "r0", "cluster=3": "r0", "failover=3": "r1"} {
		t.Run(clients, func(t *testing.T) {
			nodes := startFakeRESPNodes(t, "r0", secondRegion)
			g := connectRESPClients(t, clients, time.Minute, nodes)
			offerLoad(t, g, Mix{ReadRate: 12_000}, 0)
			waitForIncrease(t, &nodes[0].pageCount)
			nodes[0].isDown.Store(true)
			waitForIncrease(t, &nodes[1].pageCount)
			if secondRegion != "r0" {
				nodes[0].isDown.Store(false)
				waitForIncrease(t, &nodes[0].pageCount)
			}
			g.Stop()
			counts, expectedCount := g.History().GetTotals(), int64(keysPerPage)*(nodes[0].pageCount.Load()+nodes[1].pageCount.Load())
			if check := g.GetReplyCheck(); counts[history.Reads] != expectedCount || check != (ReplyCheck{CheckedCount: expectedCount}) {
				t.Errorf("counts are %v and the reply check is %+v, expected %d right answers", counts, check, expectedCount)
			}
		})
	}
}

func TestRESPClientLeavesASilentNodeAfterItsTimeout(t *testing.T) {
	testsize.SkipIfShort(t)
	nodes := startFakeRESPNodes(t, "r0", "r0")
	g := connectRESPClients(t, "cluster=1", 2*time.Second, nodes)
	nodes[0].isSilent.Store(true)
	offerLoad(t, g, Mix{ReadRate: 2400}, 0)
	waitForIncrease(t, &nodes[1].pageCount)
	g.Stop()
	if counts := g.History().GetTotals(); counts[history.Failed] == 0 || counts[history.Late] == 0 {
		t.Errorf("counts are %v, expected reads that timed out and reads that were resent late", counts)
	}
}

func TestRESPClientNeverResendsAWrite(t *testing.T) {
	nodes := startFakeRESPNodes(t, "r0", "r0")
	g := connectRESPClients(t, "standalone=1", time.Minute, nodes)
	nodes[0].isDown.Store(true)
	offerLoad(t, g, Mix{WriteRate: 500}, 0)
	waitForIncrease(t, &nodes[1].writeCount)
	g.Stop()
	counts := g.History().GetTotals()
	if counts[history.UnknownWrites] == 0 || counts[history.UnknownWrites]+nodes[1].writeCount.Load() != counts[history.Writes] {
		t.Errorf("counts are %v and the second node got %d writes, expected it to get all but the unknown ones", counts, nodes[1].writeCount.Load())
	}
}

func TestClientsHaveTheirOwnConnectionsToTheGateways(t *testing.T) {
	nodes := startFakeRESPNodes(t, "r0", "r0", "r0")
	nodes[1].IsGateway, nodes[2].IsGateway = true, true
	g := connectRESPClients(t, "standalone=300", time.Minute, nodes)
	for index, expectedCount := range []int64{0, 300, 300} {
		if count := nodes[index].connectionCount.Load(); count != expectedCount {
			t.Errorf("node %d has %d connections, expected %d", index, count, expectedCount)
		}
	}
	g.OfferClientBurst(history.NewKey(0, 1), 1000, time.Now())
	if err := g.Flush(t.Context()); err != nil {
		t.Fatal(err)
	}
	const expected = "500 refused: burst get, standalone client in r0"
	if misses := g.TakeMisses(); len(misses) != 2 || !strings.HasPrefix(misses[1], expected) || !strings.HasSuffix(misses[1], "busy") {
		t.Errorf("misses are %q, expected %q for each gateway, with the reason", misses, expected)
	}
}

func TestGeneratorsOfARegionDivideItsClients(t *testing.T) {
	var clients ClientCounts
	if err := clients.UnmarshalText([]byte("native=4, cluster=3")); err != nil {
		t.Fatal(err)
	}
	if kinds := fmt.Sprintf("%v %v", clients.listKinds(0, 2), clients.listKinds(1, 2)); kinds != "[native native cluster cluster] [native native cluster]" {
		t.Errorf("the two generators have %s", kinds)
	}
	for _, text := range []string{"", "none=1", "native=0", "redis=3"} {
		if err := clients.UnmarshalText([]byte(text)); err == nil {
			t.Errorf("UnmarshalText(%q) = nil, expected an error", text)
		}
	}
}
