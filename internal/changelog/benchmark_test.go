package changelog

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/netem"
	"example.com/lodestar/internal/network/rpc"
)

const benchmarkPartitionCount keyspace.PartitionCount = 4096

// socketCluster is three replicas on loopback sockets and real files, one per
// region, with roundTrip between regions. Run its benchmarks with -benchtime 1x.
type socketCluster struct {
	b           *testing.B
	addresses   []rpc.Address
	directories [3]string
	listeners   [3]net.Listener
	loops       [3]*rpc.Loop
	replicas    [3]*Replica
}

func startSocketCluster(b *testing.B) *socketCluster {
	c := &socketCluster{b: b}
	for rank := range c.replicas {
		c.directories[rank] = b.TempDir()
		requireNoError(b, Create(vfs.Default, c.directories[rank], CreateOptions{LogID: testLogID, PartitionCount: benchmarkPartitionCount, ReplicaIndex: rank, ReplicaCount: 3}))
		c.openListener(rank, "127.0.0.1:0")
		c.addresses = append(c.addresses, rpc.Address{Region: fmt.Sprintf("r%d", rank), HostPort: c.listeners[rank].Addr().String()})
	}
	for rank := range c.replicas {
		c.startReplica(rank)
	}
	for rank := range c.replicas {
		c.waitUntilReady(rank)
	}
	return c
}

func (c *socketCluster) openListener(rank int, hostPort string) {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", hostPort)
	requireNoError(c.b, err)
	c.listeners[rank] = listener
	c.b.Cleanup(func() { _ = listener.Close() })
}

func (c *socketCluster) startReplica(rank int) {
	loop, listener := c.startLoop(rank), c.listeners[rank]
	var replica *Replica
	var err error
	loop.Do(func() {
		replica, err = NewReplica(loop, Options{
			FS: vfs.Default, Directory: c.directories[rank], Replicas: c.addresses, ReplicaIndex: rank,
			GetWallTime: time.Now, OnFailure: func(err error) { c.b.Error(err) },
		})
	})
	requireNoError(c.b, err)
	c.loops[rank], c.replicas[rank] = loop, replica
	go func() { _ = loop.Serve(listener, replica) }()
}

func (c *socketCluster) stopReplica(rank int) {
	requireNoError(c.b, c.listeners[rank].Close())
	c.loops[rank].Close()
	requireNoError(c.b, c.replicas[rank].Close())
}

func (c *socketCluster) waitUntilReady(rank int) {
	c.waitUntil(c.loops[rank], func() bool { return c.replicas[rank].CheckReady() == nil })
}

func (c *socketCluster) startLoop(rank int) *rpc.Loop {
	network := netem.NewNetwork(c.addresses[rank].Region, roundTrip, "")
	loop := rpc.NewLoop(network.Dial, slog.New(slog.DiscardHandler))
	c.b.Cleanup(func() {
		loop.Close()
		network.Close()
	})
	return loop
}

func (c *socketCluster) waitUntil(loop *rpc.Loop, condition func() bool) {
	c.b.Helper()
	for deadline, isDone := time.Now().Add(2*time.Minute), false; !isDone; time.Sleep(time.Millisecond) {
		if loop.Do(func() { isDone = condition() }); time.Now().After(deadline) {
			c.b.Fatal("timeout after 2m")
		}
	}
}

// publishAtRate publishes total records to replica 0, open loop in batches of
// 2 ms, and returns each batch's latency from its scheduled time. At most 32 MiB
// are in flight, so a rate beyond capacity measures capacity.
func (c *socketCluster) publishAtRate(rate, total int) (latencies []time.Duration) {
	const interval = 2 * time.Millisecond
	loop, batchSize := c.startLoop(0), rate/int(time.Second/interval)
	var link *rpc.Link
	var state wire.PublishState
	var start clock.Instant
	loop.Do(func() {
		link = rpc.NewLink(loop, c.addresses[0], rpc.LinkCallbacks{
			OnConnect: func() { link.Send(&wire.Publish{}) },
			OnMessage: func(message wire.Message) {
				received, _ := message.(*wire.PublishState)
				if state = *received; start != 0 && (state.IsRejected || !state.IsLeader) {
					c.b.Errorf("publishing was interrupted: %+v", state)
				}
				for (len(latencies)+1)*batchSize <= int(state.Committed.Index) {
					latencies = append(latencies, loop.Now().Sub(start.Add(time.Duration(len(latencies))*interval)))
				}
			},
		})
	})
	c.waitUntil(loop, func() bool { return state.IsLeader })
	loop.Do(func() { start = loop.Now() })
	for batch := 0; batch*batchSize < total; batch++ {
		publish := buildPublish(keyspace.Index(batch*batchSize+1), batchSize)
		time.Sleep(start.Add(time.Duration(batch) * interval).Sub(clock.Now()))
		for isSent := false; !isSent && !c.b.Failed(); {
			loop.Do(func() { isSent = (batch-len(latencies))*len(publish.Records) < 32<<20 && link.Send(publish) })
			if !isSent {
				time.Sleep(time.Millisecond)
			}
		}
	}
	c.waitUntil(loop, func() bool { return int(state.Committed.Index) >= total || c.b.Failed() })
	loop.Close()
	return latencies
}

// socketConsumer counts its records and queries the head every 100 ms.
type socketConsumer struct {
	loop          *rpc.Loop
	through       keyspace.Index
	recordCount   int
	provedAt      clock.Instant
	maxProofAge   time.Duration
	headLatencies []time.Duration
}

// startConsumer subscribes to the partitions that equal remainder modulo stride.
func (c *socketCluster) startConsumer(rank, stride, remainder int, after keyspace.Index) *socketConsumer {
	consumer := &socketConsumer{loop: c.startLoop(rank)}
	request := &wire.Subscribe{After: keyspace.Offset{LogID: testLogID, Index: after}}
	for partition := remainder; partition < int(benchmarkPartitionCount); partition += stride {
		request.Partitions = append(request.Partitions, keyspace.Partition(partition))
	}
	consumer.loop.Do(func() {
		var link *rpc.Link
		link = rpc.NewLink(consumer.loop, c.addresses[rank], rpc.LinkCallbacks{
			OnConnect: func() { link.Send(request) },
			OnMessage: func(message wire.Message) { consumer.handleMessage(c.b, message) },
		})
		time.AfterFunc(time.Duration(remainder)*100*time.Millisecond/time.Duration(stride), func() {
			rpc.Repeat(consumer.loop, 100*time.Millisecond, func() { link.Send(&wire.HeadQuery{ID: uint64(consumer.loop.Now())}) })
		})
	})
	return consumer
}

func (c *socketConsumer) handleMessage(b *testing.B, message wire.Message) {
	switch message := message.(type) {
	case *wire.HeadReply:
		if c.provedAt != 0 {
			c.maxProofAge = max(c.maxProofAge, c.loop.Now().Sub(c.provedAt))
			c.headLatencies = append(c.headLatencies, c.loop.Now().Sub(clock.Instant(message.ID)))
		}
		c.provedAt = clock.Instant(message.ID)
	case *wire.Records:
		var record keyspace.Record
		for remainder := message.Records; len(remainder) > 0; c.recordCount++ {
			var err error
			if remainder, err = wire.ParseRecord(remainder, &record); err != nil || record.Index <= c.through || record.Slot != getTestSlot(record.Index) {
				b.Errorf("record %d after %d is invalid: %v", record.Index, c.through, err)
			}
			c.through = record.Index
		}
		c.through = message.Through
	default:
		b.Errorf("received %T", message)
	}
}

// startFleet starts the consumers of one region of the reference fleet: 135 with 30 or 31 partitions each.
func (c *socketCluster) startFleet(rank int) (consumers []*socketConsumer) {
	for remainder := range 135 {
		consumers = append(consumers, c.startConsumer(rank, 135, remainder, 0))
	}
	return consumers
}

// waitForRecords waits until consumers have passed total, and returns their record count and head latencies.
func (c *socketCluster) waitForRecords(consumers []*socketConsumer, total int) (recordCount int, headLatencies []time.Duration) {
	for _, consumer := range consumers {
		c.waitUntil(consumer.loop, func() bool { return int(consumer.through) >= total })
		consumer.loop.Do(func() {
			recordCount, headLatencies = recordCount+consumer.recordCount, append(headLatencies, consumer.headLatencies...)
		})
	}
	return recordCount, headLatencies
}

func reportLatencies(b *testing.B, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	for _, percentile := range []int{50, 99, 100} {
		b.ReportMetric(latencies[(len(latencies)-1)*percentile/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percentile))
	}
}

// BenchmarkPublish publishes for 5 s while 135 consumers follow the leader.
func BenchmarkPublish(b *testing.B) {
	for _, rate := range []int{150_000, 300_000, 600_000, 1_500_000} {
		b.Run(fmt.Sprintf("rate=%d", rate), func(b *testing.B) {
			c := startSocketCluster(b)
			consumers, total := c.startFleet(0), 5*rate
			latencies := c.publishAtRate(rate, total)
			b.ReportMetric(float64(total)/(5*time.Second+latencies[len(latencies)-1]).Seconds(), "records/s")
			recordCount, headLatencies := c.waitForRecords(consumers, total)
			if recordCount != total {
				b.Fatalf("consumers received %d records, expected %d", recordCount, total)
			}
			reportLatencies(b, "commit", latencies)
			reportLatencies(b, "head", headLatencies)
		})
	}
}

// BenchmarkReplay replays 13 million records from a follower's files, which are
// in the page cache, while another consumer measures head latency.
func BenchmarkReplay(b *testing.B) {
	const total = 13_000_000
	c := startSocketCluster(b)
	c.publishAtRate(1_000_000, total)
	observer := c.startConsumer(1, 135, 0, total)
	c.waitUntil(observer.loop, func() bool { return len(observer.headLatencies) > 0 })
	for _, test := range []struct {
		name           string
		share          float64
		startConsumers func() []*socketConsumer
	}{
		{"quarter", 0.25, func() []*socketConsumer { return []*socketConsumer{c.startConsumer(1, 4, 0, 0)} }},
		{"node", 31.0 / 4096, func() []*socketConsumer { return []*socketConsumer{c.startConsumer(1, 135, 0, 0)} }},
		{"region", 1, func() []*socketConsumer { return c.startFleet(1) }},
	} {
		start := time.Now()
		recordCount, _ := c.waitForRecords(test.startConsumers(), total)
		b.ReportMetric(time.Since(start).Seconds(), test.name+"-s")
		if ratio := float64(recordCount) / total / test.share; ratio < 0.999 || ratio > 1.001 {
			b.Fatalf("%s: received %d records, expected a share of %v", test.name, recordCount, test.share)
		}
	}
	_, headLatencies := c.waitForRecords([]*socketConsumer{observer}, total)
	reportLatencies(b, "head", headLatencies)
}

// BenchmarkRestart times a follower's return to a log of 13 million records.
func BenchmarkRestart(b *testing.B) {
	const total = 13_000_000
	c := startSocketCluster(b)
	c.publishAtRate(1_000_000, total)
	observer := c.startConsumer(0, 135, 0, total)
	for _, disk := range []struct{ name, directory string }{{"intact", c.directories[2]}, {"empty", b.TempDir()}} {
		c.stopReplica(2)
		start := time.Now()
		c.directories[2] = disk.directory
		c.openListener(2, c.addresses[2].HostPort)
		c.startReplica(2)
		c.waitUntilReady(2)
		b.ReportMetric(time.Since(start).Seconds(), disk.name+"-s")
	}
	_, headLatencies := c.waitForRecords([]*socketConsumer{observer}, total)
	reportLatencies(b, "head", headLatencies)
}

// BenchmarkFailover reports the oldest proof at the survivors when the leader fails.
func BenchmarkFailover(b *testing.B) {
	for _, fault := range []string{"none", "kill", "pause"} {
		b.Run(fault, func(b *testing.B) {
			c := startSocketCluster(b)
			c.publishAtRate(150_000, 150_000)
			consumers := []*socketConsumer{c.startConsumer(1, 4, 0, 0), c.startConsumer(2, 4, 1, 0)}
			time.Sleep(time.Second)
			switch fault {
			case "kill":
				c.stopReplica(0)
			case "pause":
				c.loops[0].Do(func() { time.Sleep(2 * time.Second) })
			}
			time.Sleep(4 * time.Second) // includes the return of leadership after a pause
			var worst time.Duration
			for _, consumer := range consumers {
				consumer.loop.Do(func() { worst = max(worst, consumer.maxProofAge, consumer.loop.Now().Sub(consumer.provedAt)) })
			}
			b.ReportMetric(worst.Seconds()*1000, "proof-age-ms")
		})
	}
}
