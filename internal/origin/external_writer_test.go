package origin

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
)

const (
	slowWriteDuration = time.Millisecond
	slowGroupWrites   = 100
	writeTimeout      = time.Second
)

// slowDatabase applies one write in each slowWriteDuration. It is the environment, the backend and the client of an externalWriter.
type slowDatabase struct {
	*rpctest.Process
	ExternalBackend
	rpc.Conn
	world  *rpctest.World
	writer *externalWriter
	// workDuration is that of the last work of Go.
	workDuration time.Duration
	// deadlines is indexed by a write's ID.
	deadlines                                  []clock.Instant
	acknowledgedCount, refusedCount, lateCount int
}

func newSlowDatabase() *slowDatabase {
	d := &slowDatabase{world: rpctest.NewWorld(1)}
	d.Process = d.world.Start(rpc.Address{HostPort: "origin:1"})
	server := &Server{external: d, metrics: newMetrics(nil)}
	server.env, server.publisher = &runEnv{Env: d}, new(publisher)
	d.writer = &externalWriter{server: server}
	return d
}

func (d *slowDatabase) Go(work, done func()) {
	d.workDuration = 0
	work()
	d.After(d.workDuration, done)
}

func (d *slowDatabase) ApplyWrites(writes []Write) func() []Outcome {
	for index := range writes {
		writes[index].IsPostponed = index >= slowGroupWrites
	}
	count := min(len(writes), slowGroupWrites)
	d.workDuration = time.Duration(count) * slowWriteDuration
	return func() []Outcome { return slices.Repeat([]Outcome{{Status: wire.WriteSequenced}}, count) }
}

func (d *slowDatabase) Send(message wire.Message) {
	switch reply := message.(*wire.WriteReply); {
	case d.Now() >= d.deadlines[reply.ID]:
		d.lateCount++
	case reply.Status == wire.WriteRefused:
		d.refusedCount++
	default:
		d.acknowledgedCount++
	}
}

// offerWrites sends count writes in each of stepCount periods of slowWriteDuration.
func (d *slowDatabase) offerWrites(stepCount, count int) {
	for range stepCount {
		d.Do(func() {
			for range count {
				d.deadlines = append(d.deadlines, d.Now().Add(writeTimeout))
				d.writer.queueWrite(d, &wire.Write{ID: uint64(len(d.deadlines) - 1), Key: []byte("key")})
			}
		})
		d.world.Run(slowWriteDuration)
	}
}

func TestQueueOfWritesThatStaysShortRefusesNone(t *testing.T) {
	d := newSlowDatabase()
	d.offerWrites(1, 300)
	d.offerWrites(5000, 1)
	if d.world.Run(writeTimeout); d.acknowledgedCount != len(d.deadlines) {
		t.Errorf("%d writes were refused and %d late, expected none", d.refusedCount, d.lateCount)
	}
}

func TestBurstOfWritesMayUseMostOfItsTimeout(t *testing.T) {
	d := newSlowDatabase()
	d.offerWrites(1, 900)
	if d.world.Run(writeTimeout); d.acknowledgedCount != len(d.deadlines) {
		t.Errorf("%d writes were refused and %d late, expected none", d.refusedCount, d.lateCount)
	}
}

func TestOverloadedWriterAnswersEachWriteInTime(t *testing.T) {
	for _, overloadFactor := range []int{2, 10} {
		d := newSlowDatabase()
		d.offerWrites(2000, overloadFactor)
		d.acknowledgedCount, d.lateCount = 0, 0
		const stepCount = 10_000
		if d.offerWrites(stepCount, overloadFactor); d.lateCount > 0 || d.acknowledgedCount < stepCount-slowGroupWrites {
			t.Errorf("at %d times the capacity, %d writes were acknowledged and %d late, expected %d and 0", overloadFactor, d.acknowledgedCount, d.lateCount, stepCount)
		}
	}
}
