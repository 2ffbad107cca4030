package resp

import (
	"strings"
	"testing"

	"example.com/lodestar/internal/frontend"
)

func TestQueueStartAdvancesInAPipelineThatNeverRunsEmpty(t *testing.T) {
	const writeCount, valueBytes = 1200, 10 << 10
	node, handler := startScriptedConnection(strings.Repeat(encodeCommand("SET", "k", strings.Repeat("v", valueBytes)), 2*writeCount))
	var writes []frontend.Request
	for len(writes) < writeCount {
		handler.ServeStream()
		for _, request := range node.TakeHeld(t, node.GetHeldCount()) {
			writes = append(writes, frontend.Request{QueueStartedAt: request.QueueStartedAt})
			request.Done(frontend.Result{Status: frontend.StatusOK})
		}
	}
	// The middle write could have been in the sender's buffer from the start.
	first, middle, last := writes[0].QueueStartedAt, writes[writeCount/2].QueueStartedAt, writes[writeCount-1].QueueStartedAt
	if middle != first || last <= first {
		t.Errorf("QueueStartedAt = %v, %v and %v for the first, middle and last write, expected only the last to be later", first, middle, last)
	}
}
