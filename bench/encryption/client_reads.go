package encryption

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/loadgen"
	"example.com/lodestar/internal/verify/loadgen/schedule"
)

const (
	maxItemCount    = 300_000
	connectionCount = 50
)

// target is a one-core node and a client of it.
type target struct {
	name     string
	server   *harness.Server
	client   *redis.Client
	data     dataset.Dataset
	drawItem func(*rand.Rand) uint64
}

func compareClientReads(ctx context.Context, env *harness.Env) error {
	measured, _, err := env.ReserveCores(ctx, 1)
	if err != nil {
		return err
	}
	plain, plainError := startTarget(ctx, env, "TCP", false, measured)
	secure, secureError := startTarget(ctx, env, "TLS and a token", true, measured)
	if err := errors.Join(plainError, secureError); err != nil {
		return err
	}
	for _, keyCount := range []int{1, 24} {
		_, err := env.Compare(ctx, fmt.Sprintf("Client reads, MGET of %d", keyCount),
			plain.newContender(keyCount, env.Duration), secure.newContender(keyCount, env.Duration))
		if err != nil {
			return err
		}
	}
	return nil
}

func startTarget(ctx context.Context, env *harness.Env, name string, isSecure bool, cores harness.Cores) (*target, error) {
	config := env.NewFleetConfig()
	config.Items, config.SecureClients = min(env.Items, maxItemCount), isSecure
	fleet, err := env.StartFleet(ctx, config, map[string]harness.Cores{"cache-r0-0": cores})
	if err != nil {
		return nil, err
	}
	t := &target{name: name, server: fleet.GetServer("cache-r0-0"), data: config.GetDataset()}
	t.drawItem = loadgen.NewZipfSampler(config.Items, harness.ZipfExponent, rand.Uint64())
	var tlsConfig *tls.Config
	var token string
	if isSecure {
		operator, err := fleet.LoadOperator()
		if err != nil {
			return nil, err
		}
		tlsConfig, token = operator.TLS, operator.Token
	}
	t.client = redis.NewClient(&redis.Options{Addr: t.server.Address, TLSConfig: tlsConfig, Password: token, PoolSize: connectionCount})
	env.AddCleanup(t.client.Close)
	return t, nil
}

func (t *target) newContender(keyCount int, duration time.Duration) harness.Contender {
	return harness.Contender{Name: t.name, Measure: func(ctx context.Context) ([]harness.Figure, error) {
		cpuTimeBefore := t.server.GetCPUTime()
		requestCount, err := schedule.MeasureClosedLoop(ctx, connectionCount, duration, func(_ int, random *rand.Rand) error {
			return t.readPage(ctx, random, keyCount)
		})
		microseconds := float64((t.server.GetCPUTime() - cpuTimeBefore).Microseconds())
		return []harness.Figure{
			{Name: "k requests/s", Value: float64(requestCount) / 1e3 / duration.Seconds()},
			{Name: "node CPU µs/request", Value: microseconds / float64(requestCount)},
		}, err
	}}
}

func (t *target) readPage(ctx context.Context, random *rand.Rand, keyCount int) error {
	keys := make([]string, keyCount)
	var item uint64
	for index := range keys {
		familyIndex := index % len(dataset.Families)
		if familyIndex == 0 {
			item = t.drawItem(random)
		}
		keys[index] = string(dataset.AppendKey(nil, familyIndex, item))
	}
	values, err := t.client.MGet(ctx, keys...).Result()
	for index, value := range values {
		if expected, _ := t.data.AppendValue(nil, []byte(keys[index])); value != string(expected) {
			return fmt.Errorf("value of %s is %q, expected %q", keys[index], value, expected)
		}
	}
	return err
}
