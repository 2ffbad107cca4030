package admission

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
)

var (
	logAddress = rpc.Address{Region: "r0", HostPort: "log:1"}
	// idleHead is past every offset that a test requires.
	idleHead = keyspace.Offset{LogID: testLogID, Index: 1 << 40}
)

// originKind selects the implementation of the origin's half of the protocol.
type originKind string

const (
	originMock       originKind = "mock"
	originProduction originKind = "production"
)

// runWithEachOrigin runs test as a parallel subtest for each originKind.
func runWithEachOrigin(t *testing.T, name string, test func(*testing.T, originKind)) {
	t.Helper()
	for _, kind := range []originKind{originMock, originProduction} {
		t.Run(fmt.Sprintf("%s,origin=%s", name, kind), func(t *testing.T) {
			t.Parallel()
			test(t, kind)
		})
	}
}

func (f *testFleet) startProductionOrigin() {
	f.world.Start(logAddress).Listen(idleLog{})
	backend := &readOnlyBackend{fleet: f}
	server, err := origin.NewServer(f.origin, backend, origin.Options{
		Logs: []rpc.Address{logAddress}, Budget: f.budget, Latency: time.Millisecond, Auditor: backend, Settings: backend, Epochs: backend, ScanSource: backend,
		OnFatal: func(cause error) { f.tb.Fatal(cause) }, Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry(),
	})
	if err != nil {
		f.tb.Fatal(err)
	}
	f.origin.GetWorkDuration = func() time.Duration { return f.getLatency() }
	f.origin.Listen(server)
	f.originServer = server
}

// idleLog is a log leader whose head never moves.
type idleLog struct{}

func (idleLog) HandleClose(rpc.Conn, error) {}

func (idleLog) HandleMessage(conn rpc.Conn, message wire.Message) {
	if query, isQuery := message.(*wire.EpochQuery); isQuery {
		conn.Send(&wire.EpochReply{SentAt: query.SentAt, Head: idleHead})
		return
	}
	conn.Send(&wire.PublishState{Committed: idleHead, IsLeader: true})
}

// readOnlyBackend implements origin.Backend and origin.Auditor on a testFleet.
type readOnlyBackend struct{ fleet *testFleet }

func (*readOnlyBackend) LoadOutbox() (origin.Outbox, error) {
	return origin.Outbox{TrimPoint: idleHead}, nil
}

func (*readOnlyBackend) Commit([]origin.Write) ([]origin.Batch, error) {
	return nil, errors.ErrUnsupported
}

func (*readOnlyBackend) CommitNoOp() ([]origin.Batch, error) { return nil, nil }

func (*readOnlyBackend) LoadEpoch() (wire.OriginEpoch, origin.StoredHolder, error) {
	return 0, origin.StoredHolder{}, nil
}

func (*readOnlyBackend) SaveEpoch(origin.StoredHolder) error { return errors.ErrUnsupported }

func (*readOnlyBackend) EnableWrites() error { return nil }

func (*readOnlyBackend) TrimOutbox(keyspace.Index) error { return nil }

func (b *readOnlyBackend) ReadRow(key []byte) (origin.Row, error) {
	return origin.Row{Kind: keyspace.KindValue, Version: keyspace.Version(len(b.fleet.readTimes)), Value: b.fleet.getValue(string(key))}, nil
}

func (b *readOnlyBackend) LoadSettings() ([]byte, error) { return b.fleet.originSettings, nil }

func (b *readOnlyBackend) SaveSettings(encoded []byte) error {
	b.fleet.originSettings = encoded
	return nil
}

func (*readOnlyBackend) LoadLocalBudget() ([]byte, error) { return nil, nil }

func (*readOnlyBackend) SaveLocalBudget([]byte) error { return errors.ErrUnsupported }

func (b *readOnlyBackend) SetBudget(_ clock.Instant, budget int) {
	b.fleet.budgetInForce = budget
	b.fleet.checkLastSecond()
}

func (b *readOnlyBackend) RecordRead(_ clock.Instant, isShareHeld bool) bool {
	if !isShareHeld {
		b.fleet.tb.Fatal("read with a share that the session does not hold")
	}
	b.fleet.recordRead("")
	return true
}
