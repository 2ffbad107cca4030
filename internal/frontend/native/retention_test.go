package native

import (
	"testing"
	"testing/synctest"

	"example.com/lodestar/internal/frontend/frontendtest"
)

func TestPooledLookupKeepsNoSentValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &frontendtest.CopyingNode{Node: newFakeNode()}
		client := connectPipe(t, newTestServer(node, defaultLimitBytes))
		client.send(encodePage(newRead(1, "a"), newRead(2, "b")))
		client.readResults()
		synctest.Wait()
		frontendtest.RequireUnreachable(t, "sent values", node.GetValues()...)
	})
}
