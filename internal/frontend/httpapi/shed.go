package httpapi

import (
	"math/rand/v2"
	"net/http"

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
	return h.shedder.ShouldShedInput(clock.Now(), rawsocket.GetInputAge(getConnection(request).Conn), size)
}

func makeOverloadRefusal() frontend.Result {
	return frontend.Result{Status: frontend.StatusRefused, Code: frontend.RefusalOverloaded, RetryAfter: flow.LatencyTarget/2 + rand.N(flow.LatencyTarget), Reason: "overloaded"}
}
