package main

import (
	"compress/gzip"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/daemon/heaplimit"
	"example.com/lodestar/internal/origin/simulated"
	"example.com/lodestar/internal/verify/loadgen"
	"example.com/lodestar/internal/verify/scenario"
)

// A generator touches its heap before the load, because page faults and collections delay its calls.
const (
	// heapLeadTime is how long before the load the touching ends, at the latest.
	heapLeadTime = 300 * time.Millisecond
)

type verifyLoadCommand struct {
	config.OperatorFlags `embed:""`
	Plan                 string               `required:"" type:"existingfile" help:"File with the load, the marks and the targets."`
	Start                int64                `required:"" placeholder:"UNIX_TIME" help:"When the load starts on every generator."`
	Nodes                []nodeAddress        `required:"" placeholder:"NAME=REGION@HOST:PORT[/SHARD]" help:"Every cache node, with its RESP address and the index of its shard."`
	Gateways             []nodeAddress        `placeholder:"NAME=REGION@HOST:PORT" help:"Every gateway, with its RESP address."`
	Sidecars             []nodeAddress        `placeholder:"NAME=REGION@HOST:PORT" help:"Every sidecar, with its machine and its RESP port on loopback. A generator uses those of its own machine."`
	Clients              loadgen.ClientCounts `placeholder:"KIND=N,..." help:"Each region's clients: native, standalone, cluster, failover and sidecar. The default is one native client per generator."`
	Generators           []nodeAddress        `required:"" placeholder:"NAME=REGION@HOST:PORT" help:"Every generator, with the address at which it serves its sampled operations to the others."`
	PreloadedItems       uint64               `required:"" help:"Number of items, from item 0, that the nodes hold."`
	LoadScale            float64              `default:"1" help:"Factor on every rate in the plan."`
	Seed                 uint64               `default:"1" help:"Seed of the keys' popularity."`

	Name        string `required:"" group:"This generator" help:"Its name in --generators."`
	Output      string `required:"" group:"This generator" type:"path" help:"File for its result, as gzipped JSON, which verify-merge reads."`
	Certificate string `group:"This generator" type:"existingfile" help:"Any server.pem of the fleet. It is required if clients.tls is true."`
}

func (c *verifyLoadCommand) Run(ctx context.Context) error {
	operator, err := c.Load()
	if err != nil {
		return err
	}
	plan, err := scenario.LoadPlan(c.Plan)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(c.Generators, func(generator nodeAddress) bool { return generator.Name == c.Name })
	if index < 0 {
		return fmt.Errorf("--name is %q, expected a name in --generators", c.Name)
	}
	output, err := os.Create(c.Output)
	if err != nil {
		return err
	}
	defer output.Close()
	listener, err := c.listenForGenerators(c.Generators[index].Addr, operator.Fleet)
	if err != nil {
		return err
	}
	defer listener.Close()
	readRate := plan.Load.ReadRate * c.LoadScale / float64(len(c.Generators))
	go heaplimit.KeepFloor(ctx, scenario.ComputeHeapFloor(readRate, plan.GetDuration()), time.Unix(c.Start, 0).Add(-heapLeadTime))
	fleet := operator.Fleet
	nodes, nodeError := convertNodes(c.Nodes, fleet.GetShardCount())
	gateways, gatewayError := convertNodes(c.Gateways, 1)
	sidecars, sidecarError := convertNodes(c.Sidecars, 1)
	generators, generatorError := convertNodes(c.Generators, 1)
	if err := errors.Join(nodeError, gatewayError, sidecarError, generatorError); err != nil {
		return err
	}
	for _, gateway := range gateways {
		gateway.IsGateway = true
		nodes = append(nodes, gateway)
	}
	for _, sidecar := range sidecars {
		sidecar.IsSidecar = true
		nodes = append(nodes, sidecar)
	}
	result, err := scenario.RunPart(ctx, scenario.PartOptions{
		PlanRun: scenario.PlanRun{
			Start: time.Unix(c.Start, 0), Nodes: nodes, Generators: generators, OriginBudget: fleet.Origin.Budget, Clients: c.Clients,
			Dataset: simulated.NewBase(fleet.Origin.Simulated.BaseData), PreloadedItems: c.PreloadedItems,
			StaleFamilies: slices.Sorted(maps.Keys(fleet.GetMaxStaleByFamily())), LoadScale: c.LoadScale, Seed: c.Seed,
		},
		Plan: plan, Index: index, Listener: listener, AuditSources: scenario.ListAuditSources(fleet),
		TLS: operator.TLS, Token: operator.Token, HTTPClient: operator.HTTPClient, Progress: os.Stdout,
	})
	if result == nil {
		return err
	}
	compressor := gzip.NewWriter(output)
	return errors.Join(err, json.NewEncoder(compressor).Encode(result), compressor.Close(), output.Close())
}

func (c *verifyLoadCommand) listenForGenerators(addr string, fleet *config.Fleet) (net.Listener, error) {
	host, port, _ := net.SplitHostPort(addr) // nodeAddress has checked it.
	if !config.IsLoopback(host) {
		addr = ":" + port
	}
	if !fleet.Clients.TLS {
		return net.Listen("tcp", addr)
	}
	certificate, err := tls.LoadX509KeyPair(c.Certificate, c.Certificate)
	if err != nil {
		return nil, fmt.Errorf("--certificate is %q, expected a server.pem: %w", c.Certificate, err)
	}
	return tls.Listen("tcp", addr, &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS13})
}
