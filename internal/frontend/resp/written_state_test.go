package resp

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/knownissue"
	"example.com/lodestar/internal/verify/testsize"
)

func makeWriteResult(version keyspace.Version, value string) frontend.Result {
	return frontend.Result{Status: frontend.StatusOK, Version: version, WrittenKind: keyspace.KindValue, Value: []byte(value)}
}

// startOvertakingWrites sends reads between two writes of b, and returns those writes, which are both in flight.
func startOvertakingWrites(f *fixture, client *testClient, reads ...string) (first, second *frontend.Request) {
	f.node.SetReturnsState(true)
	client.send(append(append([]string{"DEL a", "GET a", "SET a 2", "SET b 1"}, reads...), "SET b 2")...)
	f.node.Complete(f.takeExpected("delete a")...)
	writes := f.takeExpected("set a, set b, set b")
	f.node.Complete(writes[0])
	client.expect(":0", "nil", "+OK")
	return writes[1], writes[2]
}

func TestReadsBetweenWritesGetTheStoredState(t *testing.T) {
	f, client := startHoldingFixture(t)
	first, second := startOvertakingWrites(f, client, "MGET b b", "STRLEN b", "LS.GET b STRICT", "LS.GET b MINVERSION 7", "LS.GET b MINVERSION 8", "EXISTS b")
	second.Done(makeWriteResult(8, "2.00"))
	first.Done(makeWriteResult(7, "1.00"))
	client.expect("+OK", "[1.00 1.00]", ":4", "[1.00 :7 fresh peer]", "[1.00 :7 fresh peer]", "-ERR "+frontend.ReasonNoSuchVersion, ":1", "+OK")
	waitUntil(t, "only the connection holds memory", func() bool { return f.getClientBytes() == connectionBytes })
}

func TestOvertakenReadWithoutAStateIsRefused(t *testing.T) {
	testsize.SkipIfShort(t)
	for name, test := range map[string]struct {
		result   frontend.Result
		expected string
	}{
		"refused":   {frontendtest.Refuse(time.Second, "busy"), "-RETRYAFTER 1000 busy"},
		"unknown":   {frontend.Result{Status: frontend.StatusUnknown, Reason: "timeout"}, "-UNKNOWN timeout"},
		"no state":  {frontend.Result{Status: frontend.StatusOK, Version: 1}, "+OK"},
		"no memory": {makeWriteResult(1, largestValue), "+OK"},
	} {
		t.Run(name, func(t *testing.T) {
			f, client := startDroppingFixture(t)
			first, second := startOvertakingWrites(f, client, "GET b")
			f.node.SetHolding(false)
			first.Done(test.result)
			f.node.Complete(second)
			client.expect(test.expected, "-RETRYAFTER ..."+overwrittenRefusal.Reason, "+OK")
		})
	}
}

func TestReadBehindAWriteThatNeverReturnsAStateIsAnsweredAtItsRetry(t *testing.T) {
	for name, test := range map[string]struct {
		result   frontend.Result
		expected string
	}{
		"not decoded": {frontend.Result{Status: frontend.StatusOK, WrittenKind: keyspace.KindInvalidated}, "+OK"},
		"invalid":     {frontend.Result{Status: frontend.StatusInvalid, Reason: "rejected"}, "-ERR rejected"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, defaultLimitBytes)
			f.node.SetReturnsState(true)
			f.node.Put("b:1", "stored")
			f.node.SetInterceptor(func(request *frontend.Request) (frontend.Result, bool) {
				return test.result, string(request.Value) == "first"
			})
			readBetweenWrites := func(key string) string {
				client := f.connect()
				client.send("SET a:1 1", "GET a:1", "SET a:1 2", "SET "+key+" first", "GET "+key, "SET "+key+" stored")
				client.expect("+OK", "1", "+OK", test.expected)
				defer client.expect("+OK")
				return client.readReply()
			}
			var symptom error
			if reply := readBetweenWrites("b:1"); strings.HasSuffix(reply, overwrittenRefusal.Reason) {
				symptom = fmt.Errorf("the key's first such read = %q, expected the value", reply)
			}
			knownissue.ExpectFailure(t, symptom)
			if reply := readBetweenWrites("b:1"); reply != "stored" {
				t.Errorf("the later read = %q, expected the value", reply)
			}
			// The family's other keys still share a round trip.
			f.node.SetHolding(true)
			f.connect().send("SET a:1 1", "GET a:1", "SET a:1 2", "SET b:2 1", "GET b:2", "SET b:2 2")
			f.node.Complete(f.takeExpected("set a:1")...)
			f.node.Complete(f.takeExpected("set a:1, set b:2, set b:2")...)
		})
	}
}

func TestKeysWithoutAStateShareRoundTrips(t *testing.T) {
	node, handler := startScriptedConnection("SET a 1\r\nGET a\r\nSET a 2\r\nSET b 1\r\nGET b\r\nSET b 2\r\n")
	node.SetInterceptor(func(request *frontend.Request) (frontend.Result, bool) {
		return frontend.Result{Status: frontend.StatusOK, WrittenKind: keyspace.KindInvalidated}, request.Operation == frontend.OperationSet
	})
	roundCount := 0
	for handler.ServeStream(); node.GetHeldCount() > 0; handler.ServeStream() {
		roundCount++
		node.Complete(node.TakeHeld(t, node.GetHeldCount())...)
	}
	var symptom error
	if roundCount > 3 {
		symptom = fmt.Errorf("round count = %d, expected at most 3", roundCount)
	}
	knownissue.ExpectFailure(t, symptom)
}

func TestReadsBetweenRefusedWritesAreAnswered(t *testing.T) {
	f := startFixture(t, defaultLimitBytes)
	f.node.Put("a", "old a")
	f.node.Put("b", "old b")
	f.node.SetInterceptor(func(request *frontend.Request) (frontend.Result, bool) {
		return frontendtest.Refuse(time.Second, "busy"), request.Operation != frontend.OperationRead
	})
	client := f.connect()
	client.send("SET a 1", "GET a", "SET a 2", "SET b 1", "GET b", "SET b 2")
	client.expect("-RETRYAFTER ...", "old a", "-RETRYAFTER ...", "-RETRYAFTER ...", "old b", "-RETRYAFTER ...")
}

// Another client may have received a later version between the write's commit and the read's arrival.
func TestReadThatArrivesAfterItsWriteWasSentGoesToTheNode(t *testing.T) {
	f, client := startHoldingFixture(t)
	client.send("SET k 1")
	write := f.takeExpected("set k")[0]
	version := f.node.Execute(write).Version
	f.node.Put("k", "foreign")
	client.send("GET k", "SET k 2", "GET marker")
	f.node.Complete(f.takeExpected("read marker")...)
	f.node.SetHolding(false)
	write.Done(makeWriteResult(version, "1"))
	client.expect("+OK", "foreign", "+OK", "nil")
}

func TestWriteDoesNotOvertakeAReadThatTheNodeHas(t *testing.T) {
	f, client := startHoldingFixture(t, abortAtShutdown)
	f.node.SetReturnsState(true)
	client.send("SET a 1", "SET b 1", "GET a", "GET b", "SET a 2", "SET b 2")
	writes := f.takeExpected("set a, set b")
	writes[1].Done(frontendtest.Refuse(time.Second, "busy"))
	read := f.takeExpected("read b")
	f.node.Complete(writes[0])
	f.node.Complete(f.takeExpected("set a")...)
	client.send("GET marker")
	f.node.Complete(f.takeExpected("read marker")...)
	f.node.Complete(read...)
	f.node.Complete(f.takeExpected("set b")...)
	client.expect("+OK", "-RETRYAFTER 1000 busy", "1", "nil", "+OK", "+OK", "nil")
}

func TestDrainTimeoutFailsAnOvertakenRead(t *testing.T) {
	f, client := startHoldingFixture(t, abortAtShutdown)
	first, second := startOvertakingWrites(f, client, "GET b")
	f.cancel()
	client.expect("-UNKNOWN ...", "-RETRYAFTER ...", "-UNKNOWN ...")
	client.expectEOF()
	f.node.Complete(first, second)
}
