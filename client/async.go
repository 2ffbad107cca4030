package client

import (
	"context"
	"sync"
)

// resultsPool holds *[]KeyResult.
var resultsPool = sync.Pool{New: func() any { return new([]KeyResult) }}

// StartMGet is MGet without the wait, for a process that reads hundreds of thousands of
// keys per second. It needs no goroutine per call and allocates no results. It does not retain keys.
//
// handle is called exactly once, on another goroutine. The results and their values are
// valid only until it returns. The handlers of other calls may wait for it, so it should not block.
func (c *Client) StartMGet(ctx context.Context, keys []string, handle func(results []KeyResult), options ...ReadOption) {
	call, err := c.prepareCall(ctx, &request{readOptions: mergeReadOptions(options)}, keys, handle)
	if err != nil {
		go reportFailure(handle, len(keys), err)
		return
	}
	if ctx.Done() == nil {
		call.executor.PostAsync(&call.start)
		return
	}
	var posted sync.WaitGroup
	posted.Add(1)
	call.stopCancellation = context.AfterFunc(ctx, func() {
		posted.Wait()
		call.cancelOperations(ctx.Err())
	})
	call.executor.PostAsync(&call.start)
	posted.Done()
}

func reportFailure(handle func([]KeyResult), keyCount int, err error) {
	results := resultsPool.Get().(*[]KeyResult)
	*results = appendFailures((*results)[:0], keyCount, err)
	handle(*results)
	resultsPool.Put(results)
}

func (c *call) runHandler() {
	results := resultsPool.Get().(*[]KeyResult)
	*results = c.appendResults((*results)[:0])
	c.handle(*results)
	clear(*results)
	resultsPool.Put(results)
	c.client.selectLimiter(&c.request).finishCall(len(c.keySizes))
	// A cancellation that has started still refers to the operations.
	if c.stopCancellation == nil || c.stopCancellation() {
		c.handle, c.stopCancellation = nil, nil
		c.release()
	}
}
