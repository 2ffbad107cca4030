package resp

import (
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
)

// refuseAfterReplyHasBegun sends commands that read the large values a and b. The second read of b is refused.
func refuseAfterReplyHasBegun(t *testing.T, commandLines ...string) *testClient {
	f, client := startDroppingFixture(t)
	readCounts := map[string]int{}
	f.node.SetHolding(false)
	f.node.SetInterceptor(func(request *frontend.Request) (frontend.Result, bool) {
		key := string(request.Key)
		if readCounts[key]++; readCounts[key] == 1 {
			return makeResult(1, largestValue), true
		} else if key == "b" {
			return frontendtest.Refuse(time.Second, "no head"), true
		}
		return makeResult(2, key), true
	})
	client.send(commandLines...)
	return client
}

func (c *testClient) expectLines(expectedLines ...string) {
	c.t.Helper()
	for _, expected := range expectedLines {
		if line := c.readLine(); line != expected {
			c.t.Fatalf("line = %.100q, expected %q", line, expected)
		}
	}
}

func TestRefusalIsNeverAnElementOfMGET(t *testing.T) {
	client := refuseAfterReplyHasBegun(t, "PING", "MGET a b c", "GET d", "PING")
	client.expectLines("+PONG", "*3", "$1", "a")
	client.expectEOF()

	client = refuseAfterReplyHasBegun(t, "MULTI", "MGET a b", "PING", "EXEC")
	client.expectLines("+OK", "+QUEUED", "+QUEUED", "*2", "*2", "$1", "a")
	client.expectEOF()
}

func TestRefusalIsAnElementWhereClientsExpectErrors(t *testing.T) {
	refuseAfterReplyHasBegun(t, "LS.MGET a b", "PING").expect("[[a :2 fresh peer] -RETRYAFTER 1000 no head]", "+PONG")
	refuseAfterReplyHasBegun(t, "MULTI", "GET a", "GET b", "EXEC", "PING").expect("+OK", "+QUEUED", "+QUEUED", "[a -RETRYAFTER 1000 no head]", "+PONG")
}

func TestReplyThatHasBegunGetsATimeoutForEachSecondRead(t *testing.T) {
	f, client := startDroppingFixture(t)
	client.send("MGET a b")
	for _, request := range f.takeExpected("read a, read b") {
		request.Done(makeResult(1, largestValue))
	}
	f.takeExpected("read a")[0].Done(makeResult(1, "a"))
	later := f.takeExpected("read b")[0]
	if usedTime := later.ReadyAt.Sub(later.ReceivedAt); usedTime != 0 || later.Deadline != 0 {
		t.Errorf("the second read has Deadline %v and has used %v of its timeout, expected 0 and 0", later.Deadline, usedTime)
	}
	later.Done(makeResult(1, "b"))
	client.expect("[a b]")
}
