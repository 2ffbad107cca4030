package fleet

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestClientsLeaveDescriptorsForPeers(t *testing.T) {
	const nodeName, descriptorCount = "cache-r0-0", 256
	acquireFleetSlot(t)
	f := &operatedFleet{T: t, directory: t.TempDir()}
	_, f.processes = startUp(t, f.directory, "--regions", "1", "--nodes-per-region", "1", "--items", "1000", "--partitions", "8")
	f.stopProcess(nodeName)
	node := f.processes[nodeName]
	node.Argv = append([]string{"prlimit", fmt.Sprintf("--nofile=%d:%[1]d", descriptorCount)}, node.Argv...)
	f.processes[nodeName] = node
	f.startProcess(nodeName)
	f.waitUntilReady()

	for index := range descriptorCount {
		conn, err := net.Dial("tcp", node.RESPAddr)
		requireSuccess(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		requireSuccess(t, conn.SetDeadline(time.Now().Add(waitTimeout)))
		_, _ = io.WriteString(conn, "PING\r\n") // A refused connection may already be closed.
		if _, err := bufio.NewReader(conn).ReadString('\n'); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("connection %d got no reply, expected PONG or a refusal", index)
		}
	}
	descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", f.processes[nodeName].PID))
	if err != nil || len(descriptors) > descriptorCount*3/4 {
		t.Fatalf("the node has %d of %d descriptors open, with error %v, expected a quarter to be free", len(descriptors), descriptorCount, err)
	}
	f.waitUntilReady()
}
