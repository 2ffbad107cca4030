package bulk

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/bench/load"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/localcluster"
)

var recoveryFlags struct {
	Cores        int             `default:"1" help:"Cores of the sender, and of the recipient."`
	TransferRate config.ByteSize `default:"16GiB" help:"The donor's cache.transfer_rate. The default does not limit it, as Valkey has no limit."`
	RegionRTT    time.Duration   `name:"region-rtt" help:"Round trip between Lodestar's donor and recipient."`
	FromDisk     bool            `help:"Lodestar's recipient keeps its snapshots, and loads those instead."`
	Peer         bool            `default:"true" negatable:"" help:"Measure Valkey too."`
}

func init() {
	harness.Register(harness.Benchmark{
		Name: "recovery", Summary: "An empty node becomes warm from one donor, beside a Valkey replica's diskless full sync",
		Flags: &recoveryFlags, Run: runRecovery,
	})
}

// recovery holds what the contenders share.
type recovery struct {
	env                         *harness.Env
	senderCores, recipientCores harness.Cores
	base                        dataset.Dataset
	expected                    sample
}

func runRecovery(ctx context.Context, env *harness.Env) error {
	cores, _, err := env.ReserveCores(ctx, 2*recoveryFlags.Cores)
	if err != nil {
		return err
	}
	config := env.NewFleetConfig()
	config.Regions, config.Partitions = 2, nodePartitionCount
	config.TransferRate, config.RegionRTT.Duration = recoveryFlags.TransferRate, recoveryFlags.RegionRTT
	r := &recovery{env: env, senderCores: cores[:recoveryFlags.Cores], recipientCores: cores[recoveryFlags.Cores:], base: config.GetDataset()}
	r.expected = sampleBaseData(r.base)
	fleet, err := env.StartFleet(ctx, config, map[string]harness.Cores{"cache-r0-0": r.senderCores, "cache-r1-0": r.recipientCores})
	if err != nil {
		return err
	}
	// A stopped recipient writes no snapshot during the other contender's runs.
	if err := fleet.GetServer("cache-r1-0").Kill(ctx); err != nil {
		return err
	}
	contenders := []harness.Contender{{Name: "Lodestar", Measure: func(ctx context.Context) ([]harness.Figure, error) {
		return r.measureLodestar(ctx, fleet)
	}}}
	if recoveryFlags.Peer {
		// The values are incompressible, so compression would only slow Valkey down.
		primary, err := env.StartValkey(ctx, r.senderCores, "--repl-diskless-sync", "yes", "--repl-diskless-sync-delay", "0", "--rdbcompression", "no")
		if err == nil {
			err = load.Fill(ctx, primary.Address, load.RESP, r.base)
		}
		if err != nil {
			return err
		}
		contenders = append(contenders, env.NewScopedContender("Valkey", func(ctx context.Context) ([]harness.Figure, error) {
			return r.measureValkey(ctx, primary)
		}))
	}
	_, err = env.Compare(ctx, fmt.Sprintf("%d entries", r.base.CountKeys()), contenders...)
	return err
}

func (r *recovery) makeFigures(elapsed, senderCPU, recipientCPU time.Duration) []harness.Figure {
	return []harness.Figure{
		{Name: "Sender CPU, ns/entry", Value: getNanosecondsEach(senderCPU, r.base.CountKeys())},
		{Name: "Recipient CPU, ns/entry", Value: getNanosecondsEach(recipientCPU, r.base.CountKeys())},
		{Name: "Start to warm, s", Value: elapsed.Seconds()},
	}
}

func (r *recovery) measureLodestar(ctx context.Context, fleet *harness.Fleet) ([]harness.Figure, error) {
	donor, recipient := fleet.GetServer("cache-r0-0"), fleet.GetServer("cache-r1-0")
	if !recoveryFlags.FromDisk {
		if err := recipient.WipeDisk(); err != nil {
			return nil, err
		}
	}
	initialCPU := donor.GetCPUTime()
	elapsed, err := restartUntilWarm(ctx, fleet, recipient)
	if err != nil {
		return nil, err
	}
	figures := r.makeFigures(elapsed, donor.GetCPUTime()-initialCPU, recipient.GetCPUTime())
	return figures, errors.Join(checkNode(ctx, recipient, r.base, r.expected), recipient.Kill(ctx))
}

func (r *recovery) measureValkey(ctx context.Context, primary *harness.Server) ([]harness.Figure, error) {
	primaryClient := redis.NewClient(&redis.Options{Addr: primary.Address})
	defer primaryClient.Close()
	initialCPU, err := getCPUTimeWithChildren(ctx, primaryClient)
	if err != nil {
		return nil, err
	}
	host, port, err := net.SplitHostPort(primary.Address)
	if err != nil {
		return nil, err
	}
	replica, err := r.env.StartValkey(ctx, r.recipientCores, "--repl-diskless-load", "flush-before-load")
	if err != nil {
		return nil, err
	}
	replicaClient := redis.NewClient(&redis.Options{Addr: replica.Address})
	defer replicaClient.Close()
	startedAt := time.Now()
	if err := replicaClient.Do(ctx, "REPLICAOF", host, port).Err(); err != nil {
		return nil, err
	}
	err = localcluster.Poll(ctx, func() error {
		keyCount, err := replicaClient.DBSize(ctx).Uint64() // an error while the replica loads
		if err == nil && keyCount != r.base.CountKeys() {
			return fmt.Errorf("the replica has %d keys, expected %d", keyCount, r.base.CountKeys())
		}
		return err
	}, replica.CheckUnexpectedExit)
	if err != nil {
		return nil, err
	}
	elapsed, replicaCPU := time.Since(startedAt), replica.GetCPUTime()
	for keys := range slices.Chunk(r.expected.listKeys(), sampleBatchSize) {
		values, err := replicaClient.MGet(ctx, keys...).Result()
		if err != nil {
			return nil, err
		}
		for index, value := range values {
			if expected := string(r.expected[keys[index]]); value != expected {
				return nil, fmt.Errorf("the replica answered %q with %x, expected %x", keys[index], value, expected)
			}
		}
	}
	// A child's time counts once the primary has reaped it.
	err = localcluster.Poll(ctx, func() error {
		if info := primaryClient.InfoMap(ctx, "persistence"); info.Item("Persistence", "rdb_bgsave_in_progress") != "0" {
			return errors.Join(errors.New("the primary's child is still running"), info.Err())
		}
		return nil
	}, primary.CheckUnexpectedExit)
	finalCPU, infoErr := getCPUTimeWithChildren(ctx, primaryClient)
	return r.makeFigures(elapsed, finalCPU-initialCPU, replicaCPU), errors.Join(err, infoErr)
}

// getCPUTimeWithChildren includes the child process that sends a full sync.
func getCPUTimeWithChildren(ctx context.Context, server *redis.Client) (total time.Duration, err error) {
	info := server.InfoMap(ctx, "cpu")
	for _, name := range []string{"used_cpu_sys", "used_cpu_user", "used_cpu_sys_children", "used_cpu_user_children"} {
		seconds, err := strconv.ParseFloat(info.Item("CPU", name), 64)
		if err != nil {
			return 0, errors.Join(fmt.Errorf("read %s from INFO: %w", name, err), info.Err())
		}
		total += time.Duration(seconds * float64(time.Second))
	}
	return total, nil
}
