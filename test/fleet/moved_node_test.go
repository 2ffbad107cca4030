package fleet

import (
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/lodestar/client"
)

// The copy has another lock, as the directory would on another machine. Waiting for max_stale would take 11 minutes.
func TestCrashedNodeAnswersEveryFamilyAtAnotherAddressWithACopyOfItsDisk(t *testing.T) {
	acquireFleetSlot(t)
	up, processes := startUp(t, t.TempDir(), "--regions", "1", "--items", "1000", "--partitions", "8")
	node, directory := processes["cache-r0-0"], t.TempDir()
	fetchUntilOK(t, node, http.MethodPut, "/v1/keys/catalog:1", "before")
	time.Sleep(time.Second) // The node reports its map with its next heartbeat.
	requireSuccess(t, syscall.Kill(node.PID, syscall.SIGKILL))
	waitUntil(t, "the node is reaped", func() bool { return syscall.Kill(node.PID, 0) != nil })
	requireSuccess(t, os.CopyFS(directory, os.DirFS(node.DataDir)))
	fetchUntilOK(t, processes["cache-r0-1"], http.MethodPut, "/v1/keys/catalog:1", "after")

	startAtAnotherAddress(t, node.Argv, directory)
	startedAt := time.Now()
	expectValue(t, node, "catalog:1", "after")
	t.Logf("the node answered after %v", time.Since(startedAt))
	up.stopWithSignal(syscall.SIGTERM, "")
}

func startAtAnotherAddress(t *testing.T, argv []string, directory string) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	requireSuccess(t, listener.Close())
	startChild(t, append(argv, "--data-dir", directory, "--rpc-port", strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))...)
}

// expectQualifiedName reads key through the Go client, from a node that reports NAME@ADDRESS.
func expectQualifiedName(t *testing.T, respAddress, key, namePrefix string) {
	t.Helper()
	connected, err := client.New(t.Context(), client.Options{Addrs: []string{respAddress}})
	requireSuccess(t, err)
	defer connected.Close()
	waitUntil(t, "a node answers under a qualified name", func() bool {
		result, err := connected.Get(t.Context(), key)
		return err == nil && strings.HasPrefix(result.Node, namePrefix) && strings.Contains(result.Node, "@127.0.0.1:")
	})
}

// No witness is left to show that the former holders have stopped.
func TestRegionAnswersEveryFamilyAtNewAddresses(t *testing.T) {
	acquireFleetSlot(t)
	up, processes := startUp(t, t.TempDir(), "--regions", "1", "--items", "1000", "--partitions", "8")
	nodes := []manifestEntry{processes["cache-r0-0"], processes["cache-r0-1"]}
	fetchUntilOK(t, nodes[0], http.MethodPut, "/v1/keys/catalog:1", "before")
	for _, node := range nodes {
		requireSuccess(t, syscall.Kill(node.PID, syscall.SIGKILL))
	}
	for _, node := range nodes {
		waitUntil(t, "the node is reaped", func() bool { return syscall.Kill(node.PID, 0) != nil })
		startAtAnotherAddress(t, node.Argv, t.TempDir())
	}
	for _, node := range nodes {
		expectValue(t, node, "catalog:1", "before")
	}
	expectQualifiedName(t, nodes[0].RESPAddr, "catalog:1", "cache-r0-")
	up.stopWithSignal(syscall.SIGTERM, "")
}
