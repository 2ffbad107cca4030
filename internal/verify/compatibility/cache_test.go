package compatibility

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"example.com/lodestar/examples/go/connect"
	"example.com/lodestar/internal/verify/testsize"
)

const cachingError = "set DisableCache"

// checkNothingIsCached changes a key between reads. Each read must return its current
// value, or an error that contains allowedError if that is not empty.
func checkNothingIsCached(t *testing.T, server *faultyServer, allowedError string, read func() (any, error)) {
	t.Helper()
	for index := range 3 {
		expected := fmt.Sprint("value", index)
		server.node.Put("key", expected)
		value, err := read()
		if err == nil && value != expected || err != nil && (allowedError == "" || !strings.Contains(err.Error(), allowedError)) {
			t.Fatalf("read %d = %v with error %v, expected %q or error %q", index, value, err, expected, allowedError)
		}
	}
}

func TestScriptingClientsCacheNothing(t *testing.T) {
	allowedErrors := map[string]string{"redis-py": "client-side caching", "node-redis": "disable client-side caching"}
	for _, v := range listVariants([]string{"redis-py", "node-redis"}, profileCaching) {
		if v.Protocol == 3 {
			t.Run(v.String(), func(t *testing.T) {
				server := startFaultyServer(t, false)
				client := startDriver(t, v, server.endpoint)
				allowedError := allowedErrors[v.client]
				if v.client == "redis-py" && v.IsCluster {
					// RedisCluster reports any error reply during its handshake like this.
					allowedError = "Cluster mode is not enabled"
				}
				checkNothingIsCached(t, server, allowedError, func() (any, error) { return client("get", "key") })
			})
		}
	}
}

func TestGoRedisCachesNothing(t *testing.T) {
	isCacheable := func(string, []string) bool { return true }
	for mode, allowedError := range map[redis.TrackingMode]string{
		redis.TrackingModePlain: "", redis.TrackingModeOptOut: "", redis.TrackingModeOptIn: cachingError,
	} {
		server, config := startFaultyServer(t, false), &redis.ClientSideCacheConfig{MaxEntries: 10}
		addresses := server.endpoint.Addresses
		for _, client := range []redis.UniversalClient{
			redis.NewClient(&redis.Options{
				Addr: addresses[0], ClientSideCacheConfig: config, ClientSideCacheTrackingMode: mode, ClientSideCacheable: isCacheable,
			}),
			redis.NewClusterClient(&redis.ClusterOptions{
				Addrs: addresses, ClientSideCacheConfig: config, ClientSideCacheTrackingMode: mode, ClientSideCacheable: isCacheable,
			}),
		} {
			t.Run(fmt.Sprintf("%T/%v", client, mode), func(t *testing.T) {
				defer client.Close()
				checkNothingIsCached(t, server, allowedError, func() (any, error) { return client.Get(t.Context(), "key").Result() })
			})
		}
	}
}

func TestRueidisCachesNothing(t *testing.T) {
	for _, isCluster := range []bool{false, true} {
		server, ctx := startFaultyServer(t, false), t.Context()
		option := makeRueidisOption(makeSettings(t, variant{IsCluster: isCluster, Protocol: 3}, server.endpoint))
		client, err := rueidis.NewClient(option)
		requireNoError(t, err)
		defer client.Close()
		buildGet := func() rueidis.Cacheable { return client.B().Get().Key("key").Cache() }
		checkNothingIsCached(t, server, cachingError, func() (any, error) { return client.DoCache(ctx, buildGet(), time.Hour).ToAny() })
		checkNothingIsCached(t, server, cachingError, func() (any, error) { return client.DoMultiCache(ctx, rueidis.CT(buildGet(), time.Hour))[0].ToAny() })
		checkNothingIsCached(t, server, cachingError, func() (any, error) {
			values, err := client.DoCache(ctx, client.B().Mget().Key("key", "{key}absent").Cache(), time.Hour).AsStrSlice()
			return strings.Join(values, ""), err
		})
		checkNothingIsCached(t, server, cachingError, func() (any, error) {
			return client.DoCache(ctx, buildGet().ToStaticTTL(), time.Hour).ToAny()
		})

		documented, err := connect.NewRueidis(makeSettings(t, variant{IsCluster: isCluster, Protocol: 3}, server.endpoint))
		requireNoError(t, err)
		defer documented.Close()
		checkNothingIsCached(t, server, "", func() (any, error) { return documented.DoCache(ctx, buildGet(), time.Hour).ToAny() })
		checkNothingIsCached(t, server, "", func() (any, error) { return client.Do(ctx, client.B().Get().Key("key").Build()).ToAny() })

		option.ClientTrackingOptions = []string{"BCAST"}
		if _, err := rueidis.NewClient(option); err == nil || !strings.Contains(err.Error(), "disable client-side caching") {
			t.Errorf("error with BCAST = %v, expected one that says to disable client-side caching", err)
		}
	}
}

// rueidis gives the reply of one DoCache to each caller that arrives before that reply, however late it is.
func TestRueidisLateCallerGetsNoReplacedValue(t *testing.T) {
	testsize.SkipIfShort(t)
	server, ctx := startFaultyServer(t, false), t.Context()
	server.node.Put("key", delayedValue)
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: server.endpoint.Addresses})
	requireNoError(t, err)
	defer client.Close()
	read := func() (string, error) {
		return client.DoCache(ctx, client.B().Get().Key("key").Cache(), time.Hour).ToString()
	}
	firstEnded := make(chan struct{})
	go func() {
		defer close(firstEnded)
		_, _ = read() // Only the later call is judged.
	}()
	select {
	case <-server.delayStarted:
	case <-firstEnded:
	}
	server.node.Put("key", "current")
	time.Sleep(2 * time.Second)
	if value, err := read(); value != "current" && (err == nil || !strings.Contains(err.Error(), cachingError)) {
		t.Errorf("DoCache 2 s after the write = %q with error %v, expected the current value or an error that names DisableCache", value, err)
	}
}
