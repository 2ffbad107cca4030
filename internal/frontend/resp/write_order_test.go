package resp

import (
	"fmt"
	"testing"
)

func TestWriteDoesNotOvertakeOneThatWaitsForARead(t *testing.T) {
	f, client := startHoldingFixture(t)
	client.send("GET a", "SET a 1", "SET b 2", "GET c", "DEL c d", "GET b", "GET e")
	reads := f.takeExpected("read a, read c, read e")
	f.node.Complete(reads[1:]...)
	client.send("GET f")
	f.node.Complete(f.takeExpected("read f")...)
	f.node.Complete(reads[0])
	f.node.Complete(f.takeExpected("set a, set b, delete c, delete d")...)
	f.node.Complete(f.takeExpected("read b")...)
	client.expect("nil", "+OK", "+OK", "nil", ":0", "2", "nil", "nil")
}

func TestWaitingWritesStartUpToOneThatAwaitsItsRead(t *testing.T) {
	f, client := startHoldingFixture(t)
	client.send("GET a", "GET c", "DEL a b c d")
	reads := f.takeExpected("read a, read c")
	f.node.Complete(reads[0])
	f.node.Complete(f.takeExpected("delete a, delete b")...)
	client.send("GET e")
	f.node.Complete(f.takeExpected("read e")...)
	f.node.Complete(reads[1])
	f.node.Complete(f.takeExpected("delete c, delete d")...)
	client.expect("nil", "nil", ":0", "nil")
}

func TestEveryReadBehindAWriteWaitsForIt(t *testing.T) {
	node, handler := startScriptedConnection("SET a 1\r\nGET a\r\nGET a\r\nGET b\r\n")
	handler.ServeStream()
	requests := node.TakeHeld(t, node.GetHeldCount())
	if actual := describeRequests(requests); actual != "set a, read b" {
		t.Errorf("submitted requests = %q, expected the write and the read of b", actual)
	}
}

func TestWaitingWritesOfOneKeyStartTogether(t *testing.T) {
	node, handler := startScriptedConnection("GET a\r\nSET a 1\r\nDEL b\r\nSET b 2\r\nSET c 3\r\n")
	handler.ServeStream()
	node.Complete(node.TakeHeld(t, 1)...)
	handler.ServeStream()
	if actual, expected := describeRequests(node.TakeHeld(t, node.GetHeldCount())), "set a, delete b, set b, set c"; actual != expected {
		t.Errorf("submitted requests = %q, expected %q", actual, expected)
	}
}

// Each round of requests takes a round trip to the origin, and all share one request timeout.
func TestIndependentKeysOfAPipelineShareRoundTrips(t *testing.T) {
	const keyCount, expectedRoundCount = 20, 3
	var pipeline []byte
	for index := range keyCount {
		pipeline = fmt.Appendf(pipeline, "SET k%[1]d 1\r\nGET k%[1]d\r\nSET k%[1]d 2\r\n", index)
	}
	node, handler := startScriptedConnection(string(pipeline))
	node.SetReturnsState(true)
	roundCount, requestCount := 0, 0
	for handler.ServeStream(); node.GetHeldCount() > 0; handler.ServeStream() {
		roundCount++
		requestCount += node.GetHeldCount()
		node.Complete(node.TakeHeld(t, node.GetHeldCount())...)
	}
	if requestCount < 2*keyCount {
		t.Fatalf("request count = %d, expected at least the %d writes", requestCount, 2*keyCount)
	}
	if roundCount > expectedRoundCount {
		t.Errorf("round count = %d for %d keys, expected at most %d", roundCount, keyCount, expectedRoundCount)
	}
}

func TestWriteDoesNotWaitForThoseOfAnotherShard(t *testing.T) {
	node, handler := startScriptedConnection("GET a\r\nSET a 1\r\nSET b 2\r\nSET {a}c 3\r\n")
	handler.(soleConnection).server.options.ShardCount = 2
	handler.ServeStream()
	if actual, expected := describeRequests(node.TakeHeld(t, node.GetHeldCount())), "read a, set b"; actual != expected {
		t.Errorf("submitted requests = %q, expected %q", actual, expected)
	}
}
