package audit

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/gomodule/redigo/redis"
)

const (
	maxRedisConnectionCount = 16
	redisIdleTimeout        = time.Minute
)

// Redis is a cache-aside Redis or Redis Cluster. The audit sends it only GET, and what connects.
type Redis struct {
	seed      url.URL
	keyPrefix string

	mutex sync.Mutex // guards pools
	pools map[string]*redis.Pool
}

// ConnectRedis checks that the server of a redis:// or rediss:// URL answers. No error contains the URL's password.
func ConnectRedis(ctx context.Context, serverURL, keyPrefix string) (*Redis, error) {
	seed, err := url.Parse(serverURL)
	if err != nil || seed.Scheme != "redis" && seed.Scheme != "rediss" || seed.Host == "" {
		return nil, errors.New("the URL is invalid, expected redis://[[USER]:PASSWORD@]HOST[:PORT][/DATABASE], or rediss:// for TLS")
	}
	r := &Redis{seed: *seed, keyPrefix: keyPrefix, pools: map[string]*redis.Pool{}}
	ctx, cancel := context.WithTimeout(ctx, cacheTimeout)
	defer cancel()
	if _, err := r.readKeys(ctx, [][]byte{[]byte("lodestar:audit")}); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Close closes the connections.
func (r *Redis) Close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, pool := range r.pools {
		_ = pool.Close() // It returns no error.
	}
}

func (*Redis) getName() cacheName { return cacheName{kind: "redis"} }

func (r *Redis) getPool(address string) *redis.Pool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.pools[address] == nil {
		serverURL := r.seed
		serverURL.Host = address
		r.pools[address] = &redis.Pool{
			MaxIdle: maxRedisConnectionCount, MaxActive: maxRedisConnectionCount, Wait: true, IdleTimeout: redisIdleTimeout,
			DialContext: func(ctx context.Context) (redis.Conn, error) {
				return redis.DialURLContext(ctx, serverURL.String(), redis.DialReadTimeout(cacheTimeout), redis.DialWriteTimeout(cacheTimeout))
			},
		}
	}
	return r.pools[address]
}

func (r *Redis) readKeys(ctx context.Context, keys [][]byte) ([]reply, error) {
	return r.readKeysAt(ctx, r.seed.Host, keys, true)
}

// readKeysAt sends one pipeline. If followsMoved is set, it sends another to each node that a reply names.
func (r *Redis) readKeysAt(ctx context.Context, address string, keys [][]byte, followsMoved bool) ([]reply, error) {
	results, err := r.sendPipeline(ctx, address, keys)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", address, err)
	}
	replies, movedIndexes := make([]reply, len(keys)), map[string][]int{}
	for index, result := range results {
		switch result := result.(type) {
		case nil:
			replies[index].failure = verdictUncached
		case []byte:
			replies[index] = reply{exists: true, value: result, isForeign: true, server: address}
		default:
			switch words := strings.Split(fmt.Sprint(result), " "); {
			case words[0] == "WRONGTYPE":
				replies[index].failure = verdictFailed
			case words[0] == "MOVED" && len(words) == 3 && followsMoved:
				movedIndexes[words[2]] = append(movedIndexes[words[2]], index)
			default:
				return nil, fmt.Errorf("%s: GET %q: %v", address, r.keyPrefix+string(keys[index]), result)
			}
		}
	}
	for owner, indexes := range movedIndexes {
		var movedKeys [][]byte
		for _, index := range indexes {
			movedKeys = append(movedKeys, keys[index])
		}
		movedReplies, err := r.readKeysAt(ctx, owner, movedKeys, false)
		if err != nil {
			return nil, err
		}
		for position, index := range indexes {
			replies[index] = movedReplies[position]
		}
	}
	return replies, nil
}

func (r *Redis) sendPipeline(ctx context.Context, address string, keys [][]byte) ([]any, error) {
	conn, err := r.getPool(address).GetContext(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	for _, key := range keys {
		if err := conn.Send("GET", r.keyPrefix+string(key)); err != nil {
			return nil, err
		}
	}
	return redis.Values(redis.DoContext(conn, ctx, ""))
}
