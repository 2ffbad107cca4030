// Package httpread compares a node's HTTP reads with an empty net/http handler.
package httpread

import (
	"context"
	"fmt"
	"math/rand/v2"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/internal/verify/loadgen"
)

const (
	nodeName   = "cache-r0-0"
	rateFigure = "k requests per CPU-second"
)

var flags struct {
	Cores       int `default:"1" help:"Cores of each server."`
	Connections int `default:"64" help:"Connections, each with one request in flight."`
	BatchKeys   int `default:"24" help:"Keys of a batch read."`
}

func init() {
	harness.Register(harness.Benchmark{
		Name: "http", Summary: "HTTP reads and batch reads against an empty net/http handler", Flags: &flags, Run: runBenchmark,
	})
}

func runBenchmark(ctx context.Context, env *harness.Env) error {
	cores, _, err := env.ReserveCores(ctx, flags.Cores)
	if err != nil {
		return err
	}
	config := env.NewFleetConfig()
	fleet, err := env.StartFleet(ctx, config, map[string]harness.Cores{nodeName: cores})
	if err != nil {
		return err
	}
	node := fleet.GetServer(nodeName)
	node.Address = node.HTTPAddr
	reference, err := env.BuildProgram(ctx, "example.com/lodestar/bench/httpread/reference")
	if err != nil {
		return err
	}
	startReference := func(arguments ...string) (*harness.Server, error) {
		return env.StartServer(ctx, "reference", cores, func(_, port string) []string {
			// GOGC is that of a cache node.
			return append([]string{"env", "GOGC=400", reference, "--address", "127.0.0.1:" + port}, arguments...)
		})
	}
	empty, err := startReference()
	if err != nil {
		return err
	}
	constant, err := startReference("--constant")
	if err != nil {
		return err
	}
	data := config.GetDataset()
	keyCount := data.CountKeys()
	drawZipf := loadgen.NewZipfSampler(keyCount, harness.ZipfExponent, rand.Uint64())
	drawUniform := func(random *rand.Rand) uint64 { return random.Uint64N(keyCount) }
	newContender := func(name string, server *harness.Server, drawKey func(*rand.Rand) uint64, batchKeyCount int) harness.Contender {
		t := &traffic{address: server.Address, data: data, drawKey: drawKey, batchKeyCount: batchKeyCount, checksValues: server == node}
		return harness.Contender{Name: name, Measure: func(ctx context.Context) ([]harness.Figure, error) {
			startCPUTime := server.GetCPUTime()
			requestCount, err := t.run(ctx, flags.Connections, env.Duration)
			rate := float64(requestCount) / 1000 / (server.GetCPUTime() - startCPUTime).Seconds()
			return []harness.Figure{
				{Name: rateFigure, Value: rate},
				{Name: "k requests/s", Value: float64(requestCount) / 1000 / env.Duration.Seconds()},
				{Name: "k keys per CPU-second", Value: rate * float64(max(batchKeyCount, 1))},
			}, err
		}}
	}
	contenders := []harness.Contender{
		newContender("Empty handler", empty, drawZipf, 0),
		newContender("Handler with a constant reply", constant, drawZipf, 0),
		newContender("Lodestar, Zipf", node, drawZipf, 0),
		newContender("Lodestar, uniform", node, drawUniform, 0),
		newContender(fmt.Sprintf("Lodestar, batch of %d, Zipf", flags.BatchKeys), node, drawZipf, flags.BatchKeys),
	}
	results, err := env.Compare(ctx, "HTTP GET", contenders...)
	if err != nil {
		return err
	}
	for _, contender := range contenders[1:4] {
		fmt.Fprintf(env.Output, "%s: %.1f%% of the empty handler.\n", contender.Name,
			100*results.GetMedian(contender.Name, rateFigure)/results.GetMedian(contenders[0].Name, rateFigure))
	}
	fmt.Fprintln(env.Output)
	return nil
}
