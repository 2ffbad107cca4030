// Package bulk measures the paths that move many entries at once: recovery from a
// donor, log replay, writes, snapshots and exports.
package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/client"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
	"example.com/lodestar/internal/verify/localcluster"
)

const (
	// nodePartitionCount is the number of partitions on a node of the reference fleet.
	nodePartitionCount = 32
	sampleKeyCount     = 100_000
	sampleBatchSize    = 1000
)

// sample maps keys to their expected values.
type sample map[string][]byte

func sampleBaseData(base dataset.Dataset) sample {
	expected := sample{}
	for range sampleKeyCount {
		key := dataset.AppendKey(nil, rand.IntN(len(dataset.Families)), rand.Uint64N(base.Items))
		expected[string(key)], _ = base.AppendValue(nil, key)
	}
	return expected
}

func (s sample) listKeys() []string { return slices.Collect(maps.Keys(s)) }

// checkNode returns an error unless node holds every key of base, and answers
// each key of expected from its own memory.
func checkNode(ctx context.Context, node *harness.Server, base dataset.Dataset, expected sample) (err error) {
	metrics, err := node.ScrapeMetrics(ctx)
	if err != nil {
		return err
	}
	if entryCount := uint64(metrics["lodestar_store_entries"]); entryCount != base.CountKeys() {
		return fmt.Errorf("%s has %d entries, expected %d", node.Name, entryCount, base.CountKeys())
	}
	reader, err := client.New(ctx, client.Options{Addrs: []string{node.Address}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	for keys := range slices.Chunk(expected.listKeys(), sampleBatchSize) {
		results, err := reader.MGet(ctx, keys)
		if err != nil {
			return err
		}
		for index, result := range results {
			// The client hedges a slow read to another node.
			isLocal := result.Source == client.SourceLocal || result.Node != node.Name
			if result.Err != nil || !isLocal || !bytes.Equal(result.Value, expected[keys[index]]) {
				return fmt.Errorf("%s answered %q with %+v, expected the local value %x", node.Name, keys[index], result, expected[keys[index]])
			}
		}
	}
	return nil
}

// waitUntilLocal waits until node is ready, warm and current. A status request costs
// the node a sixth of a scrape of its metrics.
func waitUntilLocal(ctx context.Context, fleet *harness.Fleet, node *harness.Server) error {
	operator, err := fleet.LoadOperator()
	if err != nil {
		return err
	}
	statusClient := operator.NewStatusClient()
	return localcluster.Poll(ctx, func() error {
		process := statusClient.FetchProcess(ctx, status.Member{HTTPAddr: node.HTTPAddr}, false)
		if cache := process.Cache; process.State != status.StateReady || cache.ProofAgeSeconds == nil || *cache.ProofAgeSeconds >= 1 {
			return fmt.Errorf("%s is %s without a recent proof: %s", node.Name, process.State, process.Reason)
		}
		return nil
	}, node.CheckUnexpectedExit)
}

// restartUntilWarm starts a stopped node, and returns the time until it is warm.
func restartUntilWarm(ctx context.Context, fleet *harness.Fleet, node *harness.Server) (time.Duration, error) {
	startedAt := time.Now()
	if err := node.Start(); err != nil {
		return 0, err
	}
	err := waitUntilLocal(ctx, fleet, node)
	return time.Since(startedAt), err
}

// getServer returns the first server of role in shard.
func getServer(fleet *harness.Fleet, role pki.Role, shard keyspace.Shard) *harness.Server {
	return fleet.GetServer(config.FormatServerName(role, shard, 0))
}

// getLogReplica returns the preferred leader, which the nodes of region r0 follow.
func getLogReplica(fleet *harness.Fleet) *harness.Server {
	return getServer(fleet, pki.RoleLog, 0)
}
