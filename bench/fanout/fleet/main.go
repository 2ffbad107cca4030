// Command fleet serves one region of mock nodes, with the real RESP and native servers and a
// constant value of 100 bytes, while it runs its arguments with a seed address appended.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"net"
	"os"
	"os/exec"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/frontend/resp"
	"example.com/lodestar/internal/placement"
)

var hit = frontend.Result{Status: frontend.StatusOK, Exists: true, Version: 1, Value: make([]byte, 100)}

type constantNode struct{ *frontendtest.Node }

func (n constantNode) NewLocalReader() frontend.LocalReader { return n }

func (constantNode) ReadLocal(_ clock.Instant, keys [][]byte, results []frontend.Result) int {
	for index := range keys {
		results[index] = hit
	}
	return len(keys)
}

func main() {
	nodeCount := flag.Int("nodes", 135, "number of nodes")
	flag.Parse()
	placementMap := &placement.Map{Epoch: 1, PartitionCount: 4096, Regions: []placement.Region{{Name: "r0"}}}
	for partition := range int(placementMap.PartitionCount) {
		region := &placementMap.Regions[0]
		region.Owners = append(region.Owners, placement.NodeIndex(partition%*nodeCount))
		region.Successors = append(region.Successors, placement.NoNode)
	}
	for index := range *nodeCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			log.Fatal(err)
		}
		member := wire.Member{Name: fmt.Sprint("node-", index), Region: "r0", RESPAddr: listener.Addr().String()}
		placementMap.Nodes = append(placementMap.Nodes, placement.Node{Member: member, IsAlive: true})
		node, bufferLimit, logger := constantNode{frontendtest.NewNode(member)}, frontend.NewBufferLimit(32<<20), slog.Default()
		node.SetPlacement(placementMap)
		server := resp.NewServer(resp.Options{
			Node: node, BufferLimit: bufferLimit, Logger: logger, Registerer: prometheus.NewRegistry(), AdoptNative: native.NewServer(node, bufferLimit, logger).Adopt,
		})
		go func() { log.Fatal(server.Serve(context.Background(), listener)) }()
	}
	command := exec.Command(flag.Arg(0), append(flag.Args()[1:], placementMap.Nodes[0].RESPAddr)...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	if err := command.Run(); err != nil {
		log.Fatal(err)
	}
}
