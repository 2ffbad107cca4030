package logconsumer

import (
	"testing"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
)

type stubHost struct{ Host }

func (stubHost) ApplyRecords([]byte) error { return nil }

func (stubHost) HandleProgress() {}

func TestSourceStaysWhileItReplaysQueue(t *testing.T) {
	world := rpctest.NewWorld(1)
	env := world.Start(rpc.Address{HostPort: "node"})
	source, other := &replica{headReceivedAt: env.Now()}, new(replica)
	consumer := Consumer{env: env, host: stubHost{}, source: source, nearest: source, fallbackUntil: clock.Never}
	expectSwitch := func(description string, expected bool) {
		t.Helper()
		if actual := consumer.shouldSwitchSource(other, env.Now()); actual != expected {
			t.Errorf("shouldSwitchSource = %v %s, expected %v", actual, description, expected)
		}
	}
	world.Run(2 * replicaTimeout)
	consumer.applyRecords(&wire.Records{Records: []byte{0}})
	expectSwitch("while records arrive", false)
	world.Run(4 * replicaTimeout)
	expectSwitch("after the records stopped", true)
	world.Run(OutageDuration)
	consumer.applyRecords(&wire.Records{Records: []byte{0}})
	expectSwitch("after OutageDuration without a head", true)
	consumer.countReplaySwitch(true)
	expectSwitch("after the same time with the next source", false)
}
