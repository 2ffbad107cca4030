package resp

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/verify/knownissue"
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

func TestOtherClientsCannotTakeTheMemoryOfAReplyThatHasBegun(t *testing.T) {
	f, client := startDroppingFixture(t)
	values := map[string]string{"a": largestValue[:900_000], "b": largestValue, "c": largestValue[:950_000]}
	f.node.SetInterceptor(func(request *frontend.Request) (frontend.Result, bool) {
		return makeResult(1, values[string(request.Key)]), true
	})
	client.send("MGET a b c")
	f.node.Complete(f.takeExpected("read a, read b, read c")...)
	reload := f.takeExpected("read a")
	f.bufferLimit.Release(-smallestLimitBytes)
	defer f.bufferLimit.Release(smallestLimitBytes)
	f.node.SetHolding(false)
	f.node.Complete(reload...)
	client.expectLines("*3")
	client.expect(values["a"], values["b"], values["c"])
}

func TestRefusedSecondReadOfMGETKeepsTheConnection(t *testing.T) {
	client := refuseAfterReplyHasBegun(t, "MGET a b", "PING")
	var symptom error
	for line := ""; line != "+PONG\r\n" && symptom == nil; {
		line, symptom = client.reader.ReadString('\n')
	}
	knownissue.ExpectFailure(t, symptom)
}

// The node may complete each request as late as the request timeout after its ReceivedAt.
func TestReplyLargerThanTheMemoryEndsWithinTheTimeout(t *testing.T) {
	const readDuration = 50 * time.Millisecond
	f, client := startDroppingFixture(t)
	keys := makeKeys(4)
	client.send("MGET " + strings.Join(keys, " "))
	requests := f.node.TakeHeld(t, len(keys))
	receivedAt, extension := requests[0].ReceivedAt, time.Duration(0)
	for _, request := range requests {
		request.Done(makeResult(1, largestValue))
	}
	for range keys {
		request := f.node.TakeHeld(t, 1)[0]
		extension = request.ReceivedAt.Sub(receivedAt)
		time.Sleep(readDuration)
		request.Done(makeResult(1, "v"))
	}
	client.expect("[v v v v]")
	var symptom error
	if extension >= readDuration {
		symptom = fmt.Errorf("the last read's timeout ends %v after the command's, expected that the node's time is not added", extension)
	}
	knownissue.ExpectFailure(t, symptom)
}
