package resp

import (
	"testing"
	"time"

	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/keyspace"
)

// The second read has the highest version, but its value is dropped and it ends
// as a refusal. The third must still not go below the first.
func TestRefusedReloadKeepsEarlierVersion(t *testing.T) {
	for name, test := range map[string]struct {
		freeBytes int64
		refuse    func(*fixture)
	}{
		"by the node": {7 * keyspace.MaxValueBytes / 4, func(f *fixture) { f.takeExpected("read k")[0].Done(frontendtest.Refuse(time.Second, "busy")) }},
		"for memory":  {keyspace.MaxValueBytes, func(*fixture) {}},
		"at shutdown": {7 * keyspace.MaxValueBytes / 4, func(f *fixture) { f.takeExpected("read k"); f.cancel() }},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, smallestLimitBytes, abortAtShutdown)
			f.node.SetHolding(true)
			client := f.connect()
			otherClientsBytes := int(smallestLimitBytes - f.bufferLimit.GetUsedBytes() - test.freeBytes)
			if !f.bufferLimit.Reserve(otherClientsBytes) {
				t.Fatalf("Reserve(%d) failed", otherClientsBytes)
			}
			defer f.bufferLimit.Release(otherClientsBytes)
			client.send("STRLEN k", "GET k", "STRLEN k", "GET marker")
			requests := f.takeExpected("read k, read k, read k, read marker")
			requests[2].Done(makeResult(7, "old"))
			requests[1].Done(makeResult(9, largestValue))
			// The server takes its results before it executes the second marker.
			client.send("GET marker")
			f.node.Complete(requests[3], f.takeExpected("read marker")[0])
			requests[0].Done(makeResult(8, "newer"))
			test.refuse(f)
			client.expect(":5", "-RETRYAFTER ...", ":5")
		})
	}
}
