package compatibility

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/redis/rueidis"

	"example.com/lodestar/examples/go/connect"
)

func init() { logging.Disable() }

func makeSettings(t *testing.T, v variant, target endpoint) connect.Settings {
	settings := connect.Settings{
		Addresses: append([]string{}, target.Addresses...), IsCluster: v.IsCluster, Protocol: v.Protocol,
		Username: target.Username, Password: target.Password,
	}
	if target.CAFile != "" {
		var err error
		if settings.TLS, err = connect.LoadTLSConfig(target.CAFile); err != nil {
			t.Fatal(err)
		}
	}
	return settings
}

func startGoRedis(t *testing.T, v variant, target endpoint) driver {
	var client redis.UniversalClient
	s, ctx := makeSettings(t, v, target), t.Context()
	options := &redis.UniversalOptions{Addrs: s.Addresses, Protocol: s.Protocol, Username: s.Username, Password: s.Password, TLSConfig: s.TLS}
	switch {
	case v.Profile == profileDocumented:
		client = connect.NewGoRedis(s)
	case v.IsCluster:
		client = redis.NewClusterClient(options.Cluster())
	default:
		client = redis.NewClient(options.Simple())
	}
	t.Cleanup(func() { _ = client.Close() })
	return func(operation string, arguments ...string) (any, error) {
		switch operation {
		case "get":
			value, err := client.Get(ctx, arguments[0]).Result()
			if errors.Is(err, redis.Nil) {
				return nil, nil
			}
			return value, err
		case "set":
			return client.Set(ctx, arguments[0], arguments[1], 0).Result()
		case "setWithExpiry":
			return client.Set(ctx, arguments[0], arguments[1], time.Minute).Result()
		case "del":
			return client.Del(ctx, arguments...).Result()
		case "mget":
			return client.MGet(ctx, arguments...).Result()
		case "transaction":
			transaction := client.TxPipeline()
			var reads []*redis.StringCmd
			for command := range slices.Chunk(arguments, 2) {
				if command[0] == "set" {
					transaction.Set(ctx, command[1], command[1], 0)
				} else {
					reads = append(reads, transaction.Get(ctx, command[1]))
				}
			}
			_, err := transaction.Exec(ctx)
			var values []string
			for _, read := range reads {
				values = append(values, read.Val())
			}
			return values, err
		case "pipeline":
			pipeline := client.Pipeline()
			for _, key := range arguments {
				pipeline.Set(ctx, key, key, 0)
				pipeline.Get(ctx, key)
			}
			replies, err := pipeline.Exec(ctx)
			var values []string
			for index := 1; index < len(replies); index += 2 {
				values = append(values, replies[index].(*redis.StringCmd).Val())
			}
			return values, err
		}
		var command []any
		for _, argument := range arguments {
			command = append(command, argument)
		}
		return client.Do(ctx, command...).Result()
	}
}

func makeRueidisOption(s connect.Settings) rueidis.ClientOption {
	return rueidis.ClientOption{
		InitAddress: s.Addresses, ForceSingleClient: !s.IsCluster, Username: s.Username, Password: s.Password, TLSConfig: s.TLS,
		AlwaysRESP2: s.Protocol == 2, DisableCache: s.Protocol == 2,
	}
}

func startRueidis(t *testing.T, v variant, target endpoint) driver {
	var client rueidis.Client
	settings, ctx := makeSettings(t, v, target), t.Context()
	create := func() (rueidis.Client, error) { return rueidis.NewClient(makeRueidisOption(settings)) }
	if v.Profile == profileDocumented {
		create = func() (rueidis.Client, error) { return connect.NewRueidis(settings) }
	}
	return func(operation string, arguments ...string) (value any, err error) {
		if client == nil {
			created, err := create()
			if err != nil {
				return nil, err
			}
			client = created
			t.Cleanup(client.Close)
		}
		var command rueidis.Completed
		switch operation {
		case "get":
			command = client.B().Get().Key(arguments[0]).Build()
		case "set":
			command = client.B().Set().Key(arguments[0]).Value(arguments[1]).Build()
		case "setWithExpiry":
			command = client.B().Set().Key(arguments[0]).Value(arguments[1]).Ex(time.Minute).Build()
		case "del":
			command = client.B().Del().Key(arguments...).Build()
		case "raw":
			command = client.B().Arbitrary(arguments[0]).Keys(arguments[1]).Args(arguments[2:]...).Build()
		case "mget":
			messages, err := rueidis.MGet(client, ctx, arguments)
			values := make([]any, len(arguments))
			for index, key := range arguments {
				if message := messages[key]; err == nil && !message.IsNil() {
					values[index], err = message.ToAny()
				}
			}
			return values, err
		case "pipeline":
			var commands rueidis.Commands
			for _, key := range arguments {
				commands = append(commands, client.B().Set().Key(key).Value(key).Build(), client.B().Get().Key(key).Build())
			}
			values := make([]any, len(arguments))
			for index, reply := range client.DoMulti(ctx, commands...) {
				if values[index/2], err = reply.ToAny(); err != nil {
					break
				}
			}
			return values, err
		}
		if value, err = client.Do(ctx, command).ToAny(); rueidis.IsRedisNil(err) {
			return nil, nil
		}
		return value, err
	}
}
