// Package client is the Go client of a Lodestar fleet.
//
// A Client routes each key to its owner in the client's region, batches the
// requests of concurrent callers, and moves reads to another node or region when
// a node fails or stalls. It keeps no cache, and it never resends a write that
// may have reached a node.
package client

import (
	"bytes"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
)

// Client is safe for concurrent use. Share one per process.
type Client struct {
	options   Options
	startedAt time.Time
	// callPool holds *call.
	callPool sync.Pool
	// lifetime ends in Close.
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// credentials authenticate new connections.
	credentials atomic.Pointer[native.Credentials]

	// submissions is a stack of the callers' and connections' requests, newest first.
	submissions atomic.Pointer[submission]
	// mutex guards the fields below, and all links, calls and operations. It is
	// never held during blocking I/O. Release it with unlock.
	mutex    sync.Mutex
	isClosed bool
	// links includes retired links until they have closed.
	links   []*link
	routes  routeTable
	hotKeys hotKeyDetector
	// busyLinkCount counts the links that had requests at the last tick.
	busyLinkCount int
	// parked holds the operations that wait because every connected node is stalled.
	parked            []*operation
	outage            outage
	pendingKeyCount   int
	pendingWriteBytes int
	callCount         uint
	hedgeCredit       int
	callPeak          flow.PeakTracker
	// awaitingLinks have nothing in flight, and hold a batch back for further calls.
	awaitingLinks []*link
	schedule      batchSchedule
	duplicates    duplicateFinder
	calls         callList
	// finishedCalls is a stack of the calls whose callers unlock wakes.
	finishedCalls *call
}

// New connects to the fleet. ctx bounds only this call. New fails if no address
// in options.Addrs answers. The error matches *AuthError if one rejects the credentials.
func New(ctx context.Context, options Options) (*Client, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	c := &Client{options: options, startedAt: time.Now()}
	c.SetCredentials(options.Username, options.Password)
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.schedule.timer = time.NewTimer(math.MaxInt64)
	c.goroutines.Go(c.runBatchTimer)
	if err := c.connect(ctx); err != nil {
		_ = c.Close()
		return nil, err
	}
	return c, nil
}

// Get reads one key. An absent key is a Result with Exists false, not an error.
func (c *Client) Get(ctx context.Context, key string, options ...ReadOption) (Result, error) {
	call := c.newCall(frontend.OperationRead)
	call.readOptions = mergeReadOptions(options)
	result := c.runSingleCall(ctx, call, key)
	return result.Result, result.Err
}

// MGet reads keys concurrently and returns one KeyResult for each, in order,
// also when ctx ends first. The error is the first KeyResult.Err that is not nil.
// The keys are read independently, not from one snapshot.
func (c *Client) MGet(ctx context.Context, keys []string, options ...ReadOption) ([]KeyResult, error) {
	call, results := c.newCall(frontend.OperationRead), make([]KeyResult, len(keys))
	call.readOptions = mergeReadOptions(options)
	c.runCall(ctx, call, keys, results)
	c.recycleCall(call)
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
	if err := keyspace.CheckValueSize(len(value)); err != nil {
		return WriteResult{}, err
	}
	return c.writeKey(ctx, frontend.OperationSet, key, bytes.Clone(value))
}

// Delete deletes key at the origin. Its errors are those of Set.
func (c *Client) Delete(ctx context.Context, key string) (WriteResult, error) {
	return c.writeKey(ctx, frontend.OperationDelete, key, nil)
}

func (c *Client) writeKey(ctx context.Context, kind frontend.Operation, key string, value []byte) (WriteResult, error) {
	call := c.newCall(kind)
	call.value = value
	result := c.runSingleCall(ctx, call, key)
	existed := kind == frontend.OperationDelete && result.Exists
	return WriteResult{Version: result.Version, Node: result.Node, Existed: existed}, result.Err
}

// Close fails the pending operations and closes all connections. It returns nil.
func (c *Client) Close() error {
	c.mutex.Lock()
	c.isClosed = true
	c.releaseParked()
	c.unlock()
	c.cancel()
	c.goroutines.Wait()
	return nil
}
