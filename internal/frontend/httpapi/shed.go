package httpapi

import (
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/rawsocket"
)

// maxCheapBatchBytes is the size, about two pages, up to which a batch's hits cost little more than its refusal.
const maxCheapBatchBytes = 1 << 10

// shouldShed reports the wait of request, whose body has been read, to the shedder, and returns its verdict (I9).
// Most of a small request's cost precedes this, so the caller still answers its hits.
func (h *handler) shouldShed(request *http.Request, size int) bool {
	c, now := getConnection(request), clock.Now()
	// A pipelined request's wait for the earlier ones is no wait for the process.
	inputDelay := min(rawsocket.GetInputAge(c.Conn), now.Sub(c.respondedAt))
	return h.shedder.ShouldShedInput(now, inputDelay+max(h.readerQueue.getDelay(), h.turnQueue.getDelay()), size)
}

func makeOverloadRefusal() frontend.Result {
	return frontend.Result{Status: frontend.StatusRefused, Code: frontend.RefusalOverloaded, RetryAfter: flow.LatencyTarget/2 + rand.N(flow.LatencyTarget), Reason: "overloaded"}
}

// nodeQueue measures the requests that wait for a reader or for the node's turn. Each has
// a goroutine, so unlike in a RESP server they do not delay the reading of the sockets.
type nodeQueue struct{ waitingCount, lastWait atomic.Int64 }

func (q *nodeQueue) measureWait(receivedAt clock.Instant, wait func()) {
	q.waitingCount.Add(1)
	wait()
	q.lastWait.Store(int64(clock.Now().Sub(receivedAt)))
	q.waitingCount.Add(-1)
}

func (q *nodeQueue) getDelay() time.Duration {
	if q.waitingCount.Load() == 0 {
		return 0
	}
	return time.Duration(q.lastWait.Load())
}
