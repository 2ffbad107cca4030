package gateway

import (
	"testing"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
	"example.com/lodestar/internal/router"
)

// laterLogID is that of a log that replaces testLogID.
const laterLogID = testLogID + 2

var logReplacedRefusal = frontend.Result{Status: frontend.StatusRefused, Code: frontend.RefusalLogReplaced}

// sidecarRouter is a ready router.
type sidecarRouter struct{ shardCount keyspace.ShardCount }

func (r *sidecarRouter) GetShardCount() keyspace.ShardCount { return r.shardCount }
func (*sidecarRouter) IsReady(int) bool                     { return true }
func (*sidecarRouter) CheckStartup() (bool, error)          { return true, nil }

func startSidecarFixture(t *testing.T) (*fixture, *sidecarRouter) {
	f, r := &fixture{T: t, world: rpctest.NewWorld(1)}, &sidecarRouter{shardCount: 1}
	f.process = f.world.Start(rpc.Address{Region: "r0", HostPort: "sidecar"})
	f.process.Do(func() { f.proxy = NewSidecar(f.process, r, f.makeProxyOptions()).proxy })
	f.world.Run(time.Second)
	return f, r
}

func makeAnswerOfLog(logID keyspace.LogID, index keyspace.Index) frontend.Result {
	answer := makeAnswer(index, 0)
	answer.Evidence.LogID = logID
	return answer
}

// expectNextRead starts a read of testKey, which must have the floor expected. Without a floor it must be strict.
func (f *fixture) expectNextRead(expected keyspace.Offset) *frontend.Result {
	f.Helper()
	count, result := len(f.operations), f.submit(frontend.Request{AllowsStale: true})
	if len(f.operations) != count+1 {
		f.Fatalf("the read started %d operations, expected 1", len(f.operations)-count)
	}
	if sent := f.operations[count]; sent.Floor != expected || sent.IsStrict != (expected == keyspace.Offset{}) {
		f.Fatalf("floor = %v and IsStrict = %t, expected floor %v", sent.Floor, sent.IsStrict, expected)
	}
	return result
}

func TestSidecarReadsAreStrictUntilOneGivesAHead(t *testing.T) {
	f, _ := startSidecarFixture(t)
	f.expectNextRead(keyspace.Offset{})
	f.answerOperation(frontend.Result{Status: frontend.StatusRefused, Code: frontend.RefusalNoHead})
	first := f.submit(frontend.Request{Key: []byte("other")})
	answer := makeAnswer(5, 0)
	answer.Evidence.AsOf = startHead
	f.answerOperation(answer)
	f.expectStatus(first, frontend.StatusOK)

	// An earlier process may have returned any version up to the head.
	lagging := f.expectNextRead(keyspace.Offset{LogID: testLogID, Index: startHead})
	answer = makeAnswer(startHead-1, 0)
	answer.IsStale = true
	f.answerOperation(answer)
	f.expectStatus(lagging, frontend.StatusRefused)
}

func TestSidecarAcknowledgementIsAFloorButNoHead(t *testing.T) {
	f, _ := startSidecarFixture(t)
	written := f.submit(frontend.Request{Operation: frontend.OperationSet})
	f.submit(frontend.Request{Key: []byte("other")})
	f.answerOperation(makeAnswer(200, 0))
	f.expectStatus(written, frontend.StatusOK)
	f.expectNextRead(keyspace.Offset{})
	f.answerOperation(makeAnswer(startHead, 0))
	f.expectNextRead(keyspace.Offset{LogID: testLogID, Index: 200})
}

func TestSidecarFollowsOnlyALaterLog(t *testing.T) {
	f, _ := startSidecarFixture(t)
	f.expectNextRead(keyspace.Offset{})
	delayed := f.submit(frontend.Request{Key: []byte("other")})
	delayedOperation := f.operations[1]
	f.operations = f.operations[:1]
	f.answerOperation(makeAnswer(startHead, 0))

	retried := f.expectNextRead(keyspace.Offset{LogID: testLogID, Index: startHead})
	f.answerOperation(logReplacedRefusal)
	f.answerOperation(makeAnswerOfLog(laterLogID, 300))
	f.expectStatus(retried, frontend.StatusOK)

	f.operations = append(f.operations, delayedOperation)
	f.answerOperation(makeAnswer(startHead, 0))
	f.expectStatus(delayed, frontend.StatusRefused)
	f.world.Run(2 * time.Second)

	// A gateway that still follows the earlier log refuses the strict read too.
	refused := f.expectNextRead(keyspace.Offset{LogID: laterLogID, Index: 300})
	f.answerOperation(logReplacedRefusal)
	f.answerOperation(logReplacedRefusal)
	f.expectStatus(refused, frontend.StatusRefused)
}

func TestSidecarThatOnlyWritesFollowsALaterLog(t *testing.T) {
	f, _ := startSidecarFixture(t)
	for _, logID := range []keyspace.LogID{testLogID, laterLogID} {
		written := f.submit(frontend.Request{Operation: frontend.OperationSet})
		f.answerOperation(makeAnswerOfLog(logID, 200))
		f.expectStatus(written, frontend.StatusOK)
	}
}

func TestSidecarKeepsTheOrderOfWritesWhileItLearnsTheShardCount(t *testing.T) {
	f, r := startSidecarFixture(t)
	write := frontend.Request{Operation: frontend.OperationSet, Session: new(frontend.Session)}
	f.submit(write)
	r.shardCount = 4
	f.submit(write)
	if len(f.operations) != 1 {
		t.Fatalf("%d writes are in flight, expected the second to wait for the first one's connection", len(f.operations))
	}
}

func TestWritesBehindAStalledGatewayWaitAndTakeAnotherInOrder(t *testing.T) {
	f, _ := startSidecarFixture(t)
	session, stalled, other := new(frontend.Session), new(router.Connection), new(router.Connection)
	write := func(value string) *frontend.Result {
		return f.submit(frontend.Request{Operation: frontend.OperationSet, Value: []byte(value), Session: session})
	}
	acknowledge := func(value string, pinned, connection *router.Connection) {
		t.Helper()
		if len(f.operations) != 1 || string(f.operations[0].Value) != value || f.operations[0].Connection != pinned {
			t.Fatalf("operations = %+v, expected only the write of %q on connection %p", f.operations, value, pinned)
		}
		sent := f.operations[0]
		f.operations = nil
		sent.Handler.HandleOutcome(&router.Outcome{Result: makeAnswer(200, 0), Connection: connection})
	}
	results := []*frontend.Result{write("first"), write("second")}
	acknowledge("first", nil, stalled)
	f.stalledConnection = stalled
	results = append(results, write("third"), write("fourth"))
	acknowledge("second", stalled, stalled)
	acknowledge("third", nil, other)
	acknowledge("fourth", other, other)
	for _, result := range results {
		f.expectStatus(result, frontend.StatusOK)
	}
}

func TestGatewayHonoursAClientsFloor(t *testing.T) {
	f := startFixture(t)
	f.startHotFill()
	f.answerOperation(makeAnswer(startHead, 0))
	above := f.submit(frontend.Request{Floor: keyspace.Offset{LogID: testLogID, Index: 200}})
	f.expectStatus(above, frontend.StatusPending)
	f.answerOperation(makeAnswer(199, 0))
	f.expectStatus(above, frontend.StatusRefused)
	if other := f.submit(frontend.Request{Floor: keyspace.Offset{LogID: laterLogID, Index: 1}}); other.Code != frontend.RefusalLogReplaced {
		t.Errorf("result = %+v for a floor of another log, expected log_replaced", *other)
	}
}

func TestGatewayGivesEachReadItsOwnAge(t *testing.T) {
	const age, delay = 300 * time.Millisecond, 100 * time.Millisecond
	f := startFixture(t)
	first := f.read()
	f.startHotFill()
	f.world.Run(delay)
	joined := f.read()
	f.answerOperation(makeAnswer(startHead, age))
	f.world.Run(delay)
	for index, result := range []*frontend.Result{first, joined, f.read()} {
		if expected := makeAnswer(startHead, age+time.Duration(index)*delay).Evidence; result.Evidence != expected {
			t.Errorf("evidence of read %d = %+v, expected %+v", index, result.Evidence, expected)
		}
	}
}
