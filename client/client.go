// Package client is the Go client of a Lodestar fleet.
//
// A Client sends each call to a gateway of its region or, if there is none, each key
// to its owner. It batches the requests of concurrent callers, and moves reads elsewhere
// when a server fails or stalls. It keeps no cache unless Options.NearCacheBytes is set,
// and it never resends a write that may have reached a server.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/router"
)

const (
	// startupPollInterval is the period with which New checks the first connections.
	startupPollInterval = 5 * time.Millisecond
	// deadlineMargin is how long after a context's deadline a server stops working on its call.
	deadlineMargin = 50 * time.Millisecond
	maxDeadline    = time.Duration(math.MaxInt64) - deadlineMargin
)

// Client is safe for concurrent use. Share one per process.
type Client struct {
	options Options
	// startedAt is the zero of the driver's clock.
	startedAt time.Time
	driver    *router.Driver
	// callPool holds *call.
	callPool sync.Pool
	// selectExecutor returns the executor for a new call.
	selectExecutor func() *router.Executor
	// operationSetPools holds *operationSet, by executor. They cannot share a pool, because a turn may use a set after returning it.
	operationSetPools         []sync.Pool
	readLimiter, writeLimiter callLimiter
	timeoutError              error
	// nearCache is nil unless Options.NearCacheBytes is set.
	nearCache *nearCache
}

// New connects to the fleet. ctx bounds only this call. New fails if no address
// in options.Addrs answers. The error matches *AuthError if one rejects the credentials.
func New(ctx context.Context, options Options) (*Client, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	c := &Client{options: options, startedAt: time.Now(), timeoutError: newTimeoutError(options.Timeout)}
	if options.NearCacheBytes > 0 {
		c.nearCache = newNearCache(options.NearCacheBytes, c.readClock)
	}
	waitForTurn := func() { c.selectExecutor().PostAndWait(func(clock.Instant) {}) }
	c.callPool.New, c.readLimiter.waitForTurn, c.writeLimiter.waitForTurn = c.newCall, waitForTurn, waitForTurn
	ctx, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	startupDeadline, _ := ctx.Deadline()
	c.driver = router.NewDriver(router.Config{
		Seeds: options.Addrs, Region: options.Region, UsesGateways: !options.BypassesGateways, StartupTimeout: time.Until(startupDeadline),
		Credentials: native.Credentials{Username: options.Username, Password: options.Password}, NeedsEvidence: c.nearCache != nil,
		Timeout: options.Timeout, MaxPendingKeys: options.MaxPendingKeys, MaxPendingWriteBytes: options.MaxPendingWriteBytes,
	}, router.DriverOptions{Dial: options.Dial, GetTLSConfig: func() *tls.Config { return options.TLSConfig }, Now: c.readClock})
	c.selectExecutor, c.operationSetPools = c.driver.SelectExecutor, make([]sync.Pool, len(c.driver.Executors))
	if err := c.waitForStartup(ctx); err != nil {
		c.driver.Close()
		return nil, fmt.Errorf("lodestar: %w", err)
	}
	return c, nil
}

func (c *Client) readClock() clock.Instant { return clock.Instant(time.Since(c.startedAt)) }

// waitForStartup waits for the first connection attempts, so that the first requests go to their owners.
func (c *Client) waitForStartup(ctx context.Context) (err error) {
	var hasEnded, hasPlacement bool
	for !hasEnded && ctx.Err() == nil {
		time.Sleep(startupPollInterval)
		c.driver.Do(func(clock.Instant) {
			hasEnded, err = c.driver.Router.CheckStartup()
			hasPlacement = c.driver.Router.HasPlacement()
		})
	}
	if rejection, isRejected := errors.AsType[*native.RejectionError](err); isRejected {
		return errors.Join(err, &AuthError{Reason: rejection.Line})
	}
	if err == nil && !hasPlacement {
		return fmt.Errorf("no address in Options.Addrs answered: %w", ctx.Err())
	}
	return err
}

// SetCredentials replaces Options.Username and Options.Password. The client then
// replaces its connections a few at a time, each after its last reply, so no
// operation fails. If nodes reject the new credentials, the remaining connections
// stay open. Call it after the nodes accept the new password, and some seconds
// before they revoke the old one.
func (c *Client) SetCredentials(username, password string) {
	c.driver.Do(func(clock.Instant) {
		c.driver.Router.SetCredentials(native.Credentials{Username: username, Password: password})
	})
}

// Get reads one key. An absent key is a Result with Exists false, not an error.
func (c *Client) Get(ctx context.Context, key string, options ...ReadOption) (Result, error) {
	result := c.runCall(ctx, &request{readOptions: mergeReadOptions(options)}, []string{key}, make([]KeyResult, 0, 1))[0]
	return result.Result, result.Err
}

// MGet reads keys concurrently and returns one KeyResult for each, in order,
// also when ctx ends first. The error is the first KeyResult.Err that is not nil.
// The keys are read independently, not from one snapshot.
func (c *Client) MGet(ctx context.Context, keys []string, options ...ReadOption) ([]KeyResult, error) {
	results := c.runCall(ctx, &request{readOptions: mergeReadOptions(options)}, keys, []KeyResult{})
	for index := range results {
		if err := results[index].Err; err != nil {
			return results, err
		}
	}
	return results, nil
}

// Set writes value through to the origin. It does not retain value. If the error
// is an *UnknownWriteError, the write may apply; after any other error it does not.
func (c *Client) Set(ctx context.Context, key string, value []byte) (WriteResult, error) {
	return c.writeKey(ctx, key, &request{kind: frontend.OperationSet, value: value})
}

// Delete deletes key at the origin. Its errors are those of Set.
func (c *Client) Delete(ctx context.Context, key string) (WriteResult, error) {
	return c.writeKey(ctx, key, &request{kind: frontend.OperationDelete})
}

func (c *Client) writeKey(ctx context.Context, key string, write *request) (WriteResult, error) {
	if err := keyspace.CheckValueSize(len(write.value)); err != nil {
		return WriteResult{}, err
	}
	result := c.runCall(ctx, write, []string{key}, make([]KeyResult, 0, 1))[0]
	existed := write.kind == frontend.OperationDelete && result.Exists
	return WriteResult{Version: result.Version, Node: result.Node, Existed: existed}, result.Err
}

// Close fails the pending operations and closes all connections. It returns nil.
func (c *Client) Close() error {
	c.driver.Close()
	if c.nearCache != nil {
		c.nearCache.copies.Clear()
	}
	return nil
}
