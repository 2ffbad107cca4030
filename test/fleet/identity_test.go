package fleet

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/lodestar/client"
)

func TestEveryInterfaceReportsOneIdentity(t *testing.T) {
	acquireFleetSlot(t)
	up, processes := startUp(t, t.TempDir(), "--regions", "1", "--nodes-per-region", "1", "--gateways-per-region", "1", "--items", "1000", "--partitions", "8")
	identities := map[string]bool{}
	for _, name := range []string{"cache-r0-0", "gateway-r0-0"} {
		process := processes[name]
		fetchUntilOK(t, process, http.MethodGet, "/v1/keys/price:%7B1%7D", "")
		fetch := func(method, path string) (identity, body string) {
			request, err := http.NewRequestWithContext(t.Context(), method, "http://"+process.HTTPAddr+path, nil)
			requireSuccess(t, err)
			response, err := http.DefaultClient.Do(request)
			requireSuccess(t, err)
			defer func() { _ = response.Body.Close() }()
			content, err := io.ReadAll(response.Body)
			requireSuccess(t, err)
			return response.Header.Get("Lodestar-Node"), string(content)
		}
		identity, _ := fetch(http.MethodGet, "/v1/keys/a")
		if identities[identity] = true; !regexp.MustCompile("^" + name + `@127\.0\.0\.1:\d+#[0-9a-f]{16}$`).MatchString(identity) {
			t.Fatalf("Lodestar-Node is %q, expected %s@127.0.0.1:RPC_PORT#INSTANCE", identity, name)
		}
		writeIdentity, _ := fetch(http.MethodDelete, "/v1/keys/a")
		batchIdentity, _ := fetch(http.MethodGet, "/v1/batch?key=a")
		_, status := fetch(http.MethodGet, "/v1/status")
		_, metrics := fetch(http.MethodGet, "/metrics")
		stock := redis.NewClient(&redis.Options{Addr: process.RESPAddr})
		qualifiedName, _, _ := strings.Cut(identity, "#")
		nodeID := fmt.Sprintf("%.20x", sha256.Sum256([]byte(qualifiedName)))
		for source, pair := range map[string][2]string{
			"DELETE": {writeIdentity, identity}, "batch": {batchIdentity, identity},
			"status":        {status, fmt.Sprintf(`"identity":%q`, identity)},
			"metrics":       {metrics, fmt.Sprintf("lodestar_node_info{identity=%q} 1", identity)},
			"INFO":          {stock.Info(t.Context()).Val(), "node:" + identity + "\r\n"},
			"CLUSTER MYID":  {stock.ClusterMyID(t.Context()).Val(), nodeID},
			"CLUSTER NODES": {stock.ClusterNodes(t.Context()).Val(), nodeID + " " + process.RESPAddr},
		} {
			if !strings.Contains(pair[0], pair[1]) {
				t.Errorf("%s of %s is %.300q, expected it to contain %q", source, name, pair[0], pair[1])
			}
		}
		requireSuccess(t, stock.Close())
	}
	connected, err := client.New(t.Context(), client.Options{Addrs: []string{processes["cache-r0-0"].RESPAddr}})
	requireSuccess(t, err)
	defer connected.Close()
	if result, err := connected.Get(t.Context(), "price:{1}"); err != nil || !identities[result.Node] {
		t.Errorf("Result.Node is %q (%v), expected one of %v", result.Node, err, identities)
	}
	up.stopWithSignal(syscall.SIGTERM, "")
}

func TestRestartWithAnEmptyDiskKeepsTheIdentity(t *testing.T) {
	acquireFleetSlot(t)
	up, processes := startUp(t, t.TempDir(), "--regions", "1", "--nodes-per-region", "1", "--gateways-per-region", "1", "--items", "1000", "--partitions", "8")
	for _, name := range []string{"gateway-r0-0", "cache-r0-0"} {
		process := processes[name]
		fetchIdentity := func() string {
			fetchUntilOK(t, process, http.MethodGet, "/v1/keys/price:%7B1%7D", "")
			var status struct{ Identity string }
			requireSuccess(t, json.Unmarshal([]byte(fetchUntilOK(t, process, http.MethodGet, "/v1/status", "")), &status))
			return status.Identity
		}
		formerIdentity := fetchIdentity()
		requireSuccess(t, syscall.Kill(process.PID, syscall.SIGKILL))
		waitUntil(t, "the process is reaped", func() bool { return syscall.Kill(process.PID, 0) != nil })
		startChild(t, append(process.Argv, "--data-dir", t.TempDir())...)
		if identity := fetchIdentity(); identity != formerIdentity || identity == "" {
			t.Errorf("the identity of %s is %q after the restart, expected %q", name, identity, formerIdentity)
		}
	}
	up.stopWithSignal(syscall.SIGTERM, "")
}
