package gateway

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/router"
)

func (f *fixture) startSet(session *frontend.Session, key string) *frontend.Result {
	result := f.submit(frontend.Request{Operation: frontend.OperationSet, Key: []byte(key), Session: session})
	f.world.Run(time.Millisecond)
	return result
}

func (f *fixture) expectRelayedCount(expected int) {
	f.Helper()
	if len(f.operations) != expected {
		f.Fatalf("%d relayed writes are in flight, expected %d", len(f.operations), expected)
	}
}

// acknowledgeFirstWrite acknowledges the only write in flight, as a reply on connection.
func (f *fixture) acknowledgeFirstWrite(connection *router.Connection) {
	f.Helper()
	f.expectRelayedCount(1)
	sent := f.operations[0]
	if f.operations = nil; sent.Connection != nil {
		f.Fatal("the first write has a Connection, expected nil")
	}
	sent.Handler.HandleOutcome(&router.Outcome{Result: makeAnswer(startHead, 0), Connection: connection})
}

func TestRelayedWriteDoesNotOvertakeDirectOne(t *testing.T) {
	f, session := startFixture(t), new(frontend.Session)
	for range 2 {
		f.backend.Pause()
		direct := f.startSet(session, testKey)
		f.world.Run(600 * time.Millisecond)
		successor := f.startSet(session, testKey)
		f.expectRelayedCount(0)
		f.expectStatus(successor, frontend.StatusRefused)

		f.expectStatus(f.startSet(session, "other"), frontend.StatusRefused)
		f.startSet(new(frontend.Session), testKey)
		f.expectRelayedCount(1)
		f.operations = nil
		f.backend.Resume()
		f.world.Run(100 * time.Millisecond)
		f.expectStatus(direct, frontend.StatusOK)
		session = new(frontend.Session)
	}
}

func TestWritesOnADeadLinkDoNotBlockTheRelay(t *testing.T) {
	f := startFixture(t)
	f.backend.Pause()
	f.submit(frontend.Request{Operation: frontend.OperationSet, Key: []byte("large"), Value: make([]byte, 300<<10), Session: new(frontend.Session)})
	f.world.Run(600 * time.Millisecond)
	f.startSet(new(frontend.Session), testKey)
	f.expectRelayedCount(1)
}

func TestWriteIsRelayedOnceItsPredecessorIsUnknown(t *testing.T) {
	f, session := startFixture(t), new(frontend.Session)
	f.backend.Pause()
	direct := f.startSet(session, testKey)
	f.world.Run(600 * time.Millisecond)
	f.startSet(session, testKey)
	f.world.Run(400 * time.Millisecond)
	f.expectStatus(direct, frontend.StatusUnknown)
	f.expectStatus(f.startSet(session, testKey), frontend.StatusPending)
	f.expectRelayedCount(1)
}

func TestDirectWriteDoesNotOvertakeRelayedOne(t *testing.T) {
	f, session := startFixture(t), new(frontend.Session)
	f.backend.Pause()
	f.world.Run(600 * time.Millisecond)
	f.startSet(session, testKey)
	f.backend.Resume()
	f.world.Run(100 * time.Millisecond)
	for _, key := range []string{testKey, "other"} {
		successor := f.startSet(session, key)
		f.world.Run(100 * time.Millisecond)
		f.expectStatus(successor, frontend.StatusRefused)
	}
	f.expectRelayedCount(1)
	f.answerOperation(makeAnswer(startHead+1, 0))
	successor := f.startSet(session, testKey)
	f.world.Run(100 * time.Millisecond)
	f.expectStatus(successor, frontend.StatusOK)
}

func TestRelayedWritesOfOneKeyGoOneAtATime(t *testing.T) {
	f, session := startFixture(t), new(frontend.Session)
	f.backend.Pause()
	f.world.Run(600 * time.Millisecond)
	for index, result := range []*frontend.Result{f.startSet(session, testKey), f.startSet(session, testKey), f.startSet(session, testKey)} {
		f.expectRelayedCount(1)
		f.expectStatus(result, frontend.StatusPending)
		f.answerOperation(makeAnswer(startHead+1+keyspace.Index(index), 0))
		f.expectStatus(result, frontend.StatusOK)
	}
}

func TestRelayedWriteIsNotAcknowledgedWhileAnEarlierOneCanLand(t *testing.T) {
	for firstStatus, expected := range map[frontend.Status]frontend.Status{
		frontend.StatusOK: frontend.StatusOK, frontend.StatusRefused: frontend.StatusOK, frontend.StatusUnknown: frontend.StatusUnknown,
	} {
		f, session := startFixture(t), new(frontend.Session)
		f.backend.Pause()
		f.world.Run(600 * time.Millisecond)
		f.startSet(session, "initial")
		first, second := f.startSet(session, testKey), f.startSet(session, "other")
		f.acknowledgeFirstWrite(new(router.Connection))
		f.expectRelayedCount(2)
		slices.Reverse(f.operations)
		f.answerOperation(makeAnswer(startHead+1, 0))
		f.expectStatus(second, frontend.StatusPending)
		answer := makeAnswer(startHead+2, 0)
		answer.Status = firstStatus
		f.answerOperation(answer)
		f.expectStatus(first, firstStatus)
		f.expectStatus(second, expected)
	}
}

func TestRelayedResultIsNotHeldPastItsDeadline(t *testing.T) {
	f, session := startFixture(t), new(frontend.Session)
	f.backend.Pause()
	f.world.Run(600 * time.Millisecond)
	f.startSet(session, "initial")
	f.startSet(session, testKey)
	f.acknowledgeFirstWrite(new(router.Connection))
	urgent := f.submit(frontend.Request{Operation: frontend.OperationSet, Key: []byte("other"), Session: session, Deadline: f.GetNow().Add(100 * time.Millisecond)})
	f.world.Run(time.Millisecond)
	slices.Reverse(f.operations)
	f.answerOperation(makeAnswer(startHead+1, 0))
	f.expectStatus(urgent, frontend.StatusOK)
}

func TestOrderedWritesOfDifferentKeysAreRelayedOneAtATime(t *testing.T) {
	f, session := startFixture(t), new(frontend.Session)
	f.backend.Pause()
	f.world.Run(600 * time.Millisecond)
	var results []*frontend.Result
	for _, key := range []string{"a", "b", "c"} {
		results = append(results, f.submit(frontend.Request{Operation: frontend.OperationSet, Key: []byte(key), Session: session}))
		f.world.Run(time.Millisecond)
	}
	for index, result := range results {
		f.expectRelayedCount(1)
		f.answerOperation(makeAnswer(startHead+1+keyspace.Index(index), 0))
		f.expectStatus(result, frontend.StatusOK)
	}
}

func TestQueuedWriteWithoutTimeForItsRoundTripIsRefused(t *testing.T) {
	f, session := startFixture(t), new(frontend.Session)
	f.backend.Pause()
	f.world.Run(600 * time.Millisecond)
	f.startSet(session, testKey)
	queued := f.startSet(session, testKey)
	f.world.Run(600 * time.Millisecond)
	recent := f.startSet(session, testKey)
	f.answerOperation(makeAnswer(startHead+1, 0))
	f.expectStatus(queued, frontend.StatusRefused)
	f.answerOperation(makeAnswer(startHead+2, 0))
	f.expectStatus(recent, frontend.StatusOK)
}

func TestRelayedWriteOfAGoClientWaitsForAnAbandonedOne(t *testing.T) {
	f, session := startFixture(t), new(frontend.Session)
	f.backend.Pause()
	f.world.Run(600 * time.Millisecond)
	f.startSet(session, testKey)
	f.startSet(session, "other")
	f.expectRelayedCount(1)
	urgent := f.submit(frontend.Request{Operation: frontend.OperationSet, Session: session, Deadline: f.GetNow().Add(100 * time.Millisecond)})
	f.world.Run(time.Millisecond)
	f.expectStatus(urgent, frontend.StatusRefused)
}

func TestRelayedWritesInFlightShareOneConnection(t *testing.T) {
	f, session, connection := startFixture(t), new(frontend.Session), new(router.Connection)
	f.backend.Pause()
	f.world.Run(600 * time.Millisecond)
	keys := []string{"a", "b", "a", "c"}
	for _, key := range keys {
		f.startSet(session, key)
	}
	f.acknowledgeFirstWrite(connection)
	f.expectRelayedCount(3)
	for index, sent := range f.operations {
		if string(sent.Key) != keys[index+1] || sent.Connection != connection {
			t.Errorf("write %d has key %q and connection %p, expected %q and %p", index, sent.Key, sent.Connection, keys[index+1], connection)
		}
	}

	// After a refusal, the route changes only once no write is in flight.
	f.answerOperation(frontend.Result{Status: frontend.StatusRefused})
	f.startSet(session, "d")
	f.answerOperation(makeAnswer(startHead+1, 0))
	f.expectRelayedCount(1)
	f.answerOperation(makeAnswer(startHead+2, 0))
	f.acknowledgeFirstWrite(connection)
}

// A RESP server withholds the writes behind SET k, GET k until that SET is acknowledged.
func TestWithheldWritesUseTheConnectionOfTheirPredecessor(t *testing.T) {
	for name, test := range map[string]struct {
		// arrivalDelay counts from the first write, which is acknowledged after 300 ms.
		arrivalDelay  time.Duration
		expectedCount int
	}{
		"received before the acknowledgement": {0, 3},
		"received after it":                   {350 * time.Millisecond, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f, session, connection := startFixture(t), new(frontend.Session), new(router.Connection)
			f.backend.Pause()
			f.world.Run(600 * time.Millisecond)
			receivedAt := f.GetNow().Add(test.arrivalDelay)
			f.startSet(session, "a")
			f.world.Run(300 * time.Millisecond)
			f.acknowledgeFirstWrite(connection)
			f.world.Run(100 * time.Millisecond)
			for _, key := range []string{"a", "b", "b"} {
				f.gateway.Submit(&frontend.Request{Operation: frontend.OperationSet, Key: []byte(key), Session: session, ReceivedAt: receivedAt, Done: func(frontend.Result) {}})
			}
			f.world.Run(time.Millisecond)
			f.expectRelayedCount(test.expectedCount)
			for range test.expectedCount {
				if usesConnection, expected := f.operations[0].Connection == connection, test.expectedCount > 1; usesConnection != expected {
					t.Errorf("usesConnection = %t, expected %t", usesConnection, expected)
				}
				f.answerOperation(makeAnswer(startHead+1, 0))
			}
			f.world.Run(time.Second + tickInterval)
			if count := len(f.gateway.shards[0].writer.relay.idleSessions); count != 0 {
				t.Errorf("%d idle sessions remain after the request timeout, expected 0", count)
			}
		})
	}
}
