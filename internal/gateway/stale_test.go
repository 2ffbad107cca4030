package gateway

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/knownissue"
)

const (
	testMaxStale = 10 * time.Minute
	// staleKey is of shard 1.
	staleKey = "catalog:{a}"
	// A node of a shard that is not ready can wait for a fresh answer until 30 ms before the router's deadline.
	unreadyShardTimeout = 200 * time.Millisecond
	staleReplyDelay     = unreadyShardTimeout - 30*time.Millisecond
	joinDelay           = 10 * time.Millisecond
)

func makeStaleAnswer(head keyspace.Offset, age time.Duration) frontend.Result {
	stale := makeAnswer(head.Index, age)
	stale.IsStale, stale.Evidence.LogID = true, head.LogID
	return stale
}

// checkJoinedWait returns an error if a read that joins another outlasts unreadyShardTimeout.
func (f *fixture) checkJoinedWait(head keyspace.Offset) error {
	request := frontend.Request{Key: []byte(staleKey), AllowsStale: true}
	f.submit(request)
	f.world.Run(joinDelay)
	joinedAt, joined := f.GetNow(), f.submit(request)
	for joined.Status == frontend.StatusPending {
		f.world.Run(f.operations[0].sentAt.Add(staleReplyDelay).Sub(f.GetNow()))
		f.answerOperation(makeStaleAnswer(head, time.Minute))
	}
	f.expectStatus(joined, frontend.StatusOK)
	if wait := f.GetNow().Sub(joinedAt); wait > unreadyShardTimeout {
		return fmt.Errorf("wait = %v, expected at most %v", wait, unreadyShardTimeout)
	}
	return nil
}

func TestReadThatSharesAMarkedStaleReplyEndsWithinTheBoundOfAnUnreadyShard(t *testing.T) {
	f, second := startShardedFixture(t, 1)
	f.nodeState = nodesNotReady
	if err := f.checkJoinedWait(second.head); err != nil {
		t.Error(err)
	}
}

func TestSidecarReadThatSharesAMarkedStaleReplyEndsWithinTheBoundOfAnUnreadyShard(t *testing.T) {
	f, _ := startSidecarFixture(t)
	f.read()
	f.answerOperation(makeAnswer(startHead, 0))
	knownissue.ExpectFailure(t, f.checkJoinedWait(keyspace.Offset{LogID: testLogID, Index: startHead}))
}

func TestJoinedReadTakesAMarkedStaleReplyOnlyWithinItsOwnBounds(t *testing.T) {
	for name, test := range map[string]struct {
		key                  string
		age, replyDelay      time.Duration
		isPlain, hasWallStep bool
		expected             frontend.Status
	}{
		"at max_stale":        {key: staleKey, age: testMaxStale - joinDelay, expected: frontend.StatusOK},
		"past max_stale":      {key: staleKey, age: testMaxStale - joinDelay + time.Millisecond},
		"unknown family":      {key: "reviews:{a}"},
		"plain read":          {key: staleKey, isPlain: true},
		"step of wall clock":  {key: staleKey, hasWallStep: true},
		"near fill's timeout": {key: staleKey, replyDelay: 900 * time.Millisecond},
	} {
		f := startFixture(t)
		first := f.submit(frontend.Request{Key: []byte(test.key), AllowsStale: true})
		if f.world.Run(joinDelay); test.hasWallStep {
			f.process.StepWallClock(time.Minute)
		}
		joined := f.submit(frontend.Request{Key: []byte(test.key), AllowsStale: !test.isPlain})
		f.world.Run(test.replyDelay)
		f.answerOperation(makeStaleAnswer(f.head, test.age))
		if !first.IsStale || joined.Status != test.expected || joined.IsStale != (test.expected == frontend.StatusOK) {
			t.Errorf("%s: results = %+v and %+v, expected a marked-stale one and status %d", name, first, joined, test.expected)
		}
	}
}
