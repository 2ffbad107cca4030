package reads

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/bench/load"
)

const (
	// valkey-benchmark replaces the placeholder with 12 digits, so it cannot name the base data set's keys.
	stockKey        = "key:__rand_int__"
	stockValueBytes = 100
	// stockRequestRate sizes a run: valkey-benchmark takes a request count.
	stockRequestRate = 80_000
)

func init() {
	harness.Register(harness.Benchmark{Name: "stock", Summary: "The one-core reads again, sent by valkey-benchmark, which checks no value", Run: compareWithStockClient})
}

// compareWithStockClient writes --items keys to each RESP server, and reads them uniformly.
func compareWithStockClient(ctx context.Context, env *harness.Env) error {
	program, err := env.FindPeerProgram("valkey-benchmark")
	if err != nil {
		return err
	}
	fleetConfig := env.NewFleetConfig()
	fleetConfig.Items = 1
	return runTestbed(ctx, env, 1, fleetConfig, func(b *testbed) error {
		b.targets = slices.DeleteFunc(b.targets, func(t *target) bool { return t.protocol != load.RESP })
		runProgram := func(t *target, commandCount uint64, depth int, arguments ...string) error {
			host, port, _ := net.SplitHostPort(t.Address)
			output, err := exec.CommandContext(ctx, program, append([]string{
				"-h", host, "-p", port, "-q", "--threads", strconv.Itoa(b.threadCount), "-r", fmt.Sprint(env.Items),
				"-n", fmt.Sprint(commandCount), "-P", strconv.Itoa(depth),
			}, arguments...)...).CombinedOutput()
			if err != nil {
				return fmt.Errorf("valkey-benchmark: %w: %s", err, output[max(len(output)-300, 0):])
			}
			return nil
		}
		for _, t := range b.targets {
			err := t.runResumed(ctx, func() error {
				err := runProgram(t, env.Items, pipelineDepth, "--sequential", "-d", strconv.Itoa(stockValueBytes), "-t", "set")
				if err != nil || t.fleet == nil {
					return err
				}
				return t.fleet.WaitUntil(ctx, func() error {
					if entryCount := t.getMetric(ctx, entriesMetric); entryCount < float64(env.Items) {
						return fmt.Errorf("%s holds %v entries, expected %d", t.name, entryCount, env.Items)
					}
					return nil
				})
			})
			if err != nil {
				return err
			}
		}
		for _, request := range []shape{pipelinedGet, pageGet, singleGet} {
			depth, words := request.keyCount, []string{string(request.command), stockKey}
			if request.command == load.MultiGet {
				depth, words = 1, append(words[:1], slices.Repeat([]string{stockKey}, request.keyCount)...)
			}
			requestCount := uint64(stockRequestRate * env.Duration.Seconds())
			keyCount := float64(requestCount) * float64(request.keyCount)
			var contenders []harness.Contender
			for _, t := range b.targets {
				contenders = append(contenders, harness.Contender{Name: t.name, Measure: func(ctx context.Context) (figures []harness.Figure, err error) {
					err = t.runResumed(ctx, func() error {
						startedAt, cpuTime := time.Now(), t.GetCPUTime()
						err := runProgram(t, requestCount*uint64(depth), depth, words...)
						figures = getThroughputFigures(keyCount, time.Since(startedAt), t.GetCPUTime()-cpuTime)
						return err
					})
					return figures, err
				}})
			}
			results, err := env.Compare(ctx, request.name, contenders...)
			if err != nil {
				return err
			}
			b.printRatios(results)
		}
		return nil
	})
}
