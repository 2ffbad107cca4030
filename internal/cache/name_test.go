package cache

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// setRPCAddress publishes a map in which the first node has address.
func (f *testFleet) setRPCAddress(address string) {
	next := *f.backend.placement
	next.Epoch++
	next.Nodes = slices.Clone(next.Nodes)
	next.Nodes[0].RPCAddr = address
	f.backend.placement = &next
}

func TestNodeWithoutItsNameIsNotReady(t *testing.T) {
	f := startFleet(t, 1)
	own := f.backend.placement.Nodes[0]
	f.nodes[own.Name].process.Kill()
	node := f.startNode(own.Name, f.nodes[own.Name].disk)
	f.setRPCAddress("holder:1")
	f.run(5 * time.Second)
	if err := node.CheckReady(); err == nil || !strings.Contains(err.Error(), "holder:1") {
		t.Fatalf("readiness = %v, expected an error that names the holder", err)
	}
	f.setRPCAddress(own.RPCAddr)
	f.waitUntil(5*time.Second, "the node is ready", func() bool { return node.CheckReady() == nil })
}
