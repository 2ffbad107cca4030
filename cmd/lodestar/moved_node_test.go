package main

import (
	"net"
	"net/http"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"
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

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	requireSuccess(t, listener.Close())
	startChild(t, append(node.Argv, "--data-dir", directory, "--rpc-port", strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))...)
	startedAt := time.Now()
	expectValue(t, node, "catalog:1", "after")
	t.Logf("the node answered after %v", time.Since(startedAt))
	up.stopWithSignal(syscall.SIGTERM, "")
}
