package simulated

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/origin/host"
)

func startLoop(b testing.TB) *rpc.Loop {
	loop := rpc.NewLoop(func(ctx context.Context, _, hostPort string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", hostPort)
	}, discardLogger)
	b.Cleanup(loop.Close)
	return loop
}

func serveOnLoopback(b testing.TB, loop *rpc.Loop, handler rpc.Handler) rpc.Address {
	listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
	requireNoError(b, err)
	b.Cleanup(func() { requireNoError(b, listener.Close()) })
	go func() { _ = loop.Serve(listener, handler) }()
	return rpc.Address{Region: "r0", HostPort: listener.Addr().String()}
}

func waitUntilInTurn(b testing.TB, env rpc.Env, condition func() bool) {
	deadline := time.Now().Add(30 * time.Second)
	for isMet := false; !isMet; time.Sleep(10 * time.Millisecond) {
		env.Do(func() { isMet = condition() })
		if time.Now().After(deadline) {
			b.Fatal("condition is unmet after 30s")
		}
	}
}

// startDiskOrigin starts an origin on a real disk and sockets, with a mock log
// that commits after 60 ms.
func startDiskOrigin(b *testing.B, base dataset.Dataset) (*Origin, rpc.Address) {
	directory := b.TempDir()
	createDatabase(b, vfs.Default, directory, base)
	logLoop, originLoop := startLoop(b), startLoop(b)
	log := &mockLog{head: keyspace.Offset{LogID: testLogID}, commitDelay: 60 * time.Millisecond, onCommit: func(keyspace.Record) {}}
	log.leader = &mockReplica{log: log, env: logLoop, isLeader: true}
	o, err := Start(originLoop, host.Options{GetWallTime: time.Now, FS: vfs.Default, Directory: directory, InlineLimit: 4096, Options: origin.Options{
		Logs: []rpc.Address{serveOnLoopback(b, logLoop, log.leader)}, Budget: 1, Logger: discardLogger, OnFatal: func(err error) { b.Error(err) },
	}})
	requireNoError(b, err)
	b.Cleanup(func() {
		originLoop.Close()
		requireNoError(b, o.Close())
	})
	waitUntilInTurn(b, originLoop, func() bool { return o.CheckReady() == nil })
	return o, serveOnLoopback(b, originLoop, o)
}

// BenchmarkWrites offers writes open loop, at Zipf 0.99, for the duration of
// -benchtime. Latency counts from the scheduled send time.
func BenchmarkWrites(b *testing.B) {
	for _, test := range []struct{ rate, items int }{{150e3, 1e6}, {150e3, 667e6}, {300e3, 667e6}, {600e3, 667e6}} {
		b.Run(fmt.Sprintf("rate=%d/items=%d", test.rate, test.items), func(b *testing.B) {
			base := testDataset
			base.Items = uint64(test.items)
			o, address := startDiskOrigin(b, base)
			loop := startLoop(b)
			var startedAt clock.Instant
			getSendTime := func(id uint64) clock.Instant {
				return startedAt.Add(time.Duration(float64(id) / float64(test.rate) * float64(time.Second)))
			}
			latencies := make([]time.Duration, 0, 64<<20) // growing it would delay the generator
			var refusedCount uint64
			var link *rpc.Link
			loop.Do(func() {
				link = rpc.NewLink(loop, address, rpc.LinkCallbacks{OnMessage: func(message wire.Message) {
					if reply, isWrite := message.(*wire.WriteReply); isWrite && reply.Status == wire.WriteSequenced {
						latencies = append(latencies, loop.Now().Sub(getSendTime(reply.ID)))
					} else {
						refusedCount++
					}
				}})
			})
			waitUntilInTurn(b, loop, func() bool {
				startedAt = loop.Now()
				return link.GetState() == rpc.LinkUp
			})
			write, random, values := new(wire.Write), rand.New(rand.NewPCG(1, 2)), make([]byte, 1<<20)
			_, _ = rand.NewChaCha8([32]byte{}).Read(values)
			for b.Loop() {
				loop.Do(func() {
					// A turn's output is written when it ends, so turns are kept short.
					for endID := write.ID + 4096; write.ID < endID && getSendTime(write.ID) <= loop.Now(); write.ID++ {
						// This inverts the continuous approximation of the distribution.
						item := uint64(math.Pow(1+random.Float64()*(math.Pow(float64(test.items), 0.01)-1), 100)) - 1
						familyIndex := random.IntN(len(dataset.Families))
						write.Key = dataset.AppendKey(write.Key[:0], familyIndex, item)
						write.Value = values[random.IntN(len(values)/2):][:base.GetValueSize(familyIndex)]
						link.Send(write)
					}
				})
				time.Sleep(500 * time.Microsecond)
			}
			waitUntilInTurn(b, loop, func() bool { return uint64(len(latencies))+refusedCount == write.ID })
			slices.Sort(latencies)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(len(latencies))/b.Elapsed().Seconds(), "acknowledged/s")
			b.ReportMetric(100*float64(refusedCount)/float64(write.ID), "refused-%")
			for name, quantile := range map[string]float64{"p50-ms": 0.5, "p99.9-ms": 0.999, "max-ms": 1} {
				b.ReportMetric(latencies[int(quantile*float64(len(latencies)-1))].Seconds()*1000, name)
			}
			total := o.database.GetMetrics().Total()
			b.ReportMetric(total.WriteAmp(), "write-amplification")
		})
	}
}
