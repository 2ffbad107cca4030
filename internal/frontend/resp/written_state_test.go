package resp

import (
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/keyspace"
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

func TestReadsBetweenRefusedWritesAreAnswered(t *testing.T) {
	f := startFixture(t, defaultBudgetBytes)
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
	f, client := startHoldingFixture(t, func(options *Options) { options.DrainTimeout = time.Millisecond })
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
	f, client := startHoldingFixture(t, func(options *Options) { options.DrainTimeout = time.Millisecond })
	first, second := startOvertakingWrites(f, client, "GET b")
	f.cancel()
	client.expect("-UNKNOWN ...", "-RETRYAFTER ...", "-UNKNOWN ...")
	client.expectEOF()
	f.node.Complete(first, second)
}
