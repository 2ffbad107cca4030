// Package lists times the read of a list with its children, through each interface of a gateway.
package lists

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/client"
	"example.com/lodestar/internal/format/keylist"
)

var flags struct {
	Lengths []int `default:"4,100,4000" help:"Children of a list."`
	Callers int   `default:"16" help:"Concurrent callers."`
}

func init() {
	harness.Register(harness.Benchmark{Name: "lists", Summary: "a list with its children in RESP, HTTP and the Go client", Flags: &flags, IsLong: true, Run: run})
}

// listCount lists of each length are read, with a Zipf distribution.
const listCount = 500

// reader returns the number of children that have a value.
type reader func(ctx context.Context, key string) (int, error)

func formatKey(length, index int) string { return fmt.Sprintf("list:%d:%d", length, index) }

func measure(ctx context.Context, duration time.Duration, length int, read reader) ([]harness.Figure, error) {
	var mutex sync.Mutex
	var latencies []time.Duration
	var failure error
	var callers sync.WaitGroup
	startedAt := time.Now()
	for caller := range flags.Callers {
		callers.Go(func() {
			indexes := rand.NewZipf(rand.New(rand.NewPCG(uint64(caller), 0)), 1.1, 1, listCount-1)
			for err := error(nil); err == nil && time.Since(startedAt) < duration; {
				var count int
				sentAt := time.Now()
				if count, err = read(ctx, formatKey(length, int(indexes.Uint64()))); err == nil && count != length {
					err = fmt.Errorf("a list has %d children with values, expected %d", count, length)
				}
				mutex.Lock()
				latencies, failure = append(latencies, time.Since(sentAt)), errors.Join(failure, err)
				mutex.Unlock()
			}
		})
	}
	callers.Wait()
	slices.Sort(latencies)
	return []harness.Figure{
		{Name: "lists/s", Value: float64(len(latencies)) / time.Since(startedAt).Seconds()},
		{Name: "p50 µs", Value: float64(latencies[len(latencies)/2].Microseconds())}, {Name: "p99 µs", Value: float64(latencies[len(latencies)*99/100].Microseconds())},
	}, failure
}

func countRESPValues(results []any) (count int) {
	for _, result := range results {
		if fields, isAnswer := result.([]any); isAnswer && fields[0] != nil {
			count++
		}
	}
	return count
}

func countValues(results []client.KeyResult) int {
	return len(slices.DeleteFunc(results, func(result client.KeyResult) bool { return !result.Exists }))
}

// interfaces holds a client for each protocol of one gateway.
type interfaces struct {
	redis   *redis.Client
	native  *client.Client
	http    *http.Client
	httpURL string
}

func (i *interfaces) readRESP(ctx context.Context, key string) (int, error) {
	reply, err := i.redis.Do(ctx, "LS.LIST", key).Slice()
	if err != nil {
		return 0, err
	}
	return countRESPValues(reply[4].([]any)), nil
}

func (i *interfaces) readRESPInTwoSteps(ctx context.Context, key string) (int, error) {
	value, err := i.redis.Get(ctx, key).Bytes()
	keys, decodeErr := keylist.Decode(value, true)
	if err != nil || decodeErr != nil {
		return 0, errors.Join(err, decodeErr)
	}
	arguments := []any{"LS.MGET"}
	for _, childKey := range keys {
		arguments = append(arguments, childKey)
	}
	results, err := i.redis.Do(ctx, arguments...).Slice()
	return countRESPValues(results), err
}

func (i *interfaces) readHTTP(ctx context.Context, key string) (int, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, i.httpURL+"/v1/lists/"+key, nil)
	if err != nil {
		return 0, err
	}
	response, err := i.http.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return bytes.Count(body, []byte(`"value":`)), err
}

func (i *interfaces) readNative(ctx context.Context, key string) (int, error) {
	list, err := i.native.GetList(ctx, key)
	return countValues(list.Children), err
}

func (i *interfaces) readNativeInTwoSteps(ctx context.Context, key string) (int, error) {
	list, err := i.native.Get(ctx, key)
	keys, decodeErr := keylist.Decode(list.Value, true)
	if err != nil || decodeErr != nil {
		return 0, errors.Join(err, decodeErr)
	}
	results, err := i.native.MGet(ctx, keys)
	return countValues(results), err
}

// writeLists stores ordinary values in the lists' format, which a reader cannot tell from those of a list family.
func (i *interfaces) writeLists(ctx context.Context, length int, itemCount uint64) error {
	for index := range listCount {
		keys := make([]string, length)
		for child := range keys {
			keys[child] = fmt.Sprintf("price:{%d}", uint64(index*length+child)%itemCount)
		}
		if _, err := i.native.Set(ctx, formatKey(length, index), keylist.Encode(keys)); err != nil {
			return err
		}
		if _, err := i.readNative(ctx, formatKey(length, index)); err != nil {
			return err
		}
	}
	return nil
}

func run(ctx context.Context, env *harness.Env) error {
	settings := env.NewFleetConfig()
	settings.NodesPerRegion, settings.GatewaysPerRegion = 2, 1
	fleet, err := env.StartFleet(ctx, settings, nil)
	if err != nil {
		return err
	}
	gateway := fleet.GetServer("gateway-r0-0")
	i := &interfaces{
		redis: redis.NewClient(&redis.Options{Addr: gateway.RESPAddr, PoolSize: flags.Callers}),
		http:  &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: flags.Callers}}, httpURL: "http://" + gateway.HTTPAddr,
	}
	env.AddCleanup(i.redis.Close)
	if i.native, err = client.New(ctx, client.Options{Addrs: []string{gateway.RESPAddr}, Region: gateway.Region}); err != nil {
		return err
	}
	env.AddCleanup(i.native.Close)
	for _, length := range flags.Lengths {
		newContender := func(name string, read reader) harness.Contender {
			return harness.Contender{Name: name, Measure: func(ctx context.Context) ([]harness.Figure, error) { return measure(ctx, env.Duration, length, read) }}
		}
		if err = i.writeLists(ctx, length, env.Items); err == nil {
			_, err = env.Compare(ctx, fmt.Sprintf("%d children, %d callers", length, flags.Callers),
				newContender("LS.LIST", i.readRESP), newContender("GET, LS.MGET", i.readRESPInTwoSteps), newContender("/v1/lists", i.readHTTP),
				newContender("GetList", i.readNative), newContender("Get, MGet", i.readNativeInTwoSteps))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
