package native

import (
	"fmt"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/knownissue"
)

const smallestNodeLimitBytes = 4 << 20

// startBulkRead sends a page of keyCount misses with the largest value, and waits until the unread replies block the server.
func startBulkRead(t *testing.T, keyCount int) (*Server, *testClient) {
	node, value, startedAt := newFakeNode(), make([]byte, keyspace.MaxValueBytes), time.Now()
	node.SetInterceptor(func(*frontend.Request) (frontend.Result, bool) {
		return frontend.Result{Status: frontend.StatusOK, Exists: true, Version: 1, Value: value}, true
	})
	server := newTestServer(node, smallestNodeLimitBytes)
	server.ReadClock = func() clock.Instant { return clock.Instant(time.Hour + time.Since(startedAt)) }
	client, reads := connectPipe(t, server), make([]Request, keyCount)
	for index := range reads {
		reads[index] = Request{ID: uint64(index), Key: []byte(strconv.Itoa(index)), Timeout: time.Second}
	}
	client.send(encodePage(reads...))
	synctest.Wait()
	return server, client
}

func (c *testClient) countRefusals(keyCount int) (refusedCount int) {
	for keyCount > 0 {
		for _, result := range c.readResults() {
			if keyCount--; result.Status != frontend.StatusOK {
				refusedCount++
			}
		}
	}
	return refusedCount
}

func TestBulkReadIsNotRefusedForItsOwnReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, client := startBulkRead(t, 20)
		for index := range 20 {
			synctest.Wait()
			if usedBytes := server.bufferLimit.GetUsedBytes(); usedBytes > smallestNodeLimitBytes/2 {
				t.Fatalf("used bytes = %d, expected at most half of %d", usedBytes, smallestNodeLimitBytes)
			}
			if refusedCount := client.countRefusals(1); refusedCount != 0 {
				t.Fatalf("frame %d: refused count = %d, expected 0", index, refusedCount)
			}
		}
	})
}

func TestDroppedValueIsRefused(t *testing.T) {
	for name, prepare := range map[string]func(*Server){
		"after its deadline":               func(*Server) { time.Sleep(time.Second) },
		"if other clients hold the memory": func(server *Server) { server.bufferLimit.Release(-smallestNodeLimitBytes) },
	} {
		synctest.Test(t, func(t *testing.T) {
			server, client := startBulkRead(t, 20)
			prepare(server)
			if refusedCount := client.countRefusals(20); refusedCount != 19 {
				t.Errorf("%s: refused count = %d, expected 19", name, refusedCount)
			}
		})
	}
}

func TestVanishedClientReleasesItsDroppedReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, client := startBulkRead(t, 20)
		requireNoError(t, client.conn.Close())
		synctest.Wait()
		requireEmptyLimit(t, server)
	})
}

func TestSmallestNodeHoldsTheMissesOfOneCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newFakeNode()
		node.SetHolding(true)
		client := connectPipe(t, newTestServer(node, smallestNodeLimitBytes))
		var symptom error
		for index := 0; index < keyspace.MaxKeysPerCommand && symptom == nil; index++ {
			client.send(encodeRequests(newRead(uint64(index), fmt.Sprintf("%0250d", index))))
			if synctest.Wait(); node.GetHeldCount() == index {
				symptom = fmt.Errorf("pending miss count = %d, expected %d", index, keyspace.MaxKeysPerCommand)
			}
		}
		knownissue.ExpectFailure(t, symptom)
	})
}
