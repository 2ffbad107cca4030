package writelink

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/network/originlink"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
)

// mockReplica is a fixture's origin with an activation.
type mockReplica struct {
	*fixture
	announcer originlink.Announcer
}

func (r *mockReplica) HandleClose(conn rpc.Conn, _ error) { r.announcer.HandleClose(conn) }

func (r *mockReplica) HandleMessage(conn rpc.Conn, message wire.Message) {
	if _, isQuery := message.(*wire.ActivationQuery); isQuery {
		r.announcer.HandleQuery(conn)
	}
	r.fixture.HandleMessage(conn, message)
}

// announceEpoch ends the activation if epoch is 0.
func (r *mockReplica) announceEpoch(epoch wire.OriginEpoch) {
	r.origin.Do(func() { r.announcer.Announce(wire.Activation{IsActive: epoch > 0, Epoch: epoch}) })
}

// startReplicas returns a writer and two replicas, of which the first is active in epoch 1.
func startReplicas(t *testing.T) (f *fixture, first, second *mockReplica) {
	f = &fixture{T: t, world: rpctest.NewWorld(1), statuses: map[byte]frontend.Status{}}
	var addresses []rpc.Address
	var replicas []*mockReplica
	for index := range 2 {
		address := rpc.Address{Region: fmt.Sprint("r", index), HostPort: fmt.Sprint("origin:", index)}
		replica := &mockReplica{fixture: &fixture{T: t, answer: acceptWrite, origin: f.world.Start(address)}}
		replica.origin.Listen(replica)
		addresses, replicas = append(addresses, address), append(replicas, replica)
	}
	replicas[0].announceEpoch(1)
	f.client = f.world.Start(rpc.Address{Region: "r1", HostPort: "node:1"})
	f.writer = New(f.client, addresses, time.Second, Callbacks{
		OnSequenced: func(write Write, _ *wire.WriteReply) { f.statuses[write.Request.Key[0]] = frontend.StatusOK },
		OnFailure:   func(request *frontend.Request, result frontend.Result) { f.statuses[request.Key[0]] = result.Status },
	})
	rpc.Repeat(f.client, flow.WheelResolution, func() { f.writer.HandleTick(f.client.Now()) })
	f.world.Run(time.Second)
	return f, replicas[0], replicas[1]
}

func TestWritesCrossAHandoverOnceAndInOrder(t *testing.T) {
	f, first, second := startReplicas(t)
	f.writeKeys("ab", 100*time.Millisecond)
	first.answer = announceExit
	f.writeKeys("cd", 100*time.Millisecond)
	first.announceEpoch(0)
	f.writeKeys("ef", 300*time.Millisecond)
	second.announceEpoch(2)
	f.writeKeys("gh", 200*time.Millisecond)
	f.expectStatus("abcdefgh", frontend.StatusOK)
	first.expectApplied("ab")
	second.expectApplied("cdefgh")
}

func TestWritesToASupersededReplicaAreNotSentAgain(t *testing.T) {
	f, first, second := startReplicas(t)
	first.answer = func(byte) *wire.WriteReply { return nil }
	f.writeKeys("ab", 100*time.Millisecond)
	second.announceEpoch(2)
	f.world.Run(200 * time.Millisecond)
	f.expectStatus("ab", frontend.StatusUnknown)
	// The first replica still reports that it is active, also on its new connection.
	f.writeKeys("cd", time.Second)
	f.writeKeys("ef", time.Second)
	f.expectStatus("cdef", frontend.StatusOK)
	first.expectApplied("ab")
	second.expectApplied("cdef")
}

func TestAcknowledgementsThatFollowTheSuccessorsActivationCount(t *testing.T) {
	f, first, second := startReplicas(t)
	f.writeKeys("ab", 10*time.Millisecond)
	second.announceEpoch(2)
	f.world.Run(time.Second)
	f.expectStatus("ab", frontend.StatusOK)
	first.expectApplied("ab")
	second.expectApplied("")
}

func TestAStandbyGetsNoWrite(t *testing.T) {
	f, first, second := startReplicas(t)
	first.origin.Kill()
	f.world.Run(100 * time.Millisecond)
	f.writeKeys("a", 2*time.Second)
	f.expectStatus("a", frontend.StatusRefused)
	second.expectApplied("")
}
