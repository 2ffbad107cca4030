package bulk

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/bench/harness"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/loadgen"
	"example.com/lodestar/internal/verify/loadgen/schedule"
)

const (
	// A worker also draws the writes of the other shards, so there are more workers with more shards.
	writeWorkersPerShard = 2
	// Each connection sends one batch per writeBatchInterval, as a busy cache node does.
	writeBatchInterval = 5 * time.Millisecond
	// maxWritesPerTurn keeps turns short, because a turn's output is written when it ends.
	maxWritesPerTurn = 4096
	// The last acknowledged value of one in sampleDivisor keys is kept for a read-back.
	sampleDivisor  = 256
	valuePoolBytes = 1 << 20
)

// popularitySeed is the same for all shards' loads, on any machine, so that they add up to one distribution.
const popularitySeed = 1

// writeResult describes the writes of one run. Latency counts from the scheduled send time.
type writeResult struct {
	sentCount, acknowledgedCount, refusedCount uint64
	latencies                                  history.Histogram
	// last is the highest offset that was acknowledged.
	last keyspace.Offset
}

// add includes the counts and latencies of other.
func (r *writeResult) add(other *writeResult) {
	r.sentCount += other.sentCount
	r.acknowledgedCount += other.acknowledgedCount
	r.refusedCount += other.refusedCount
	r.latencies.Merge(&other.latencies)
}

// writeLoad sends one shard's part of a fleet's writes to its origin, open loop, as cache nodes would.
type writeLoad struct{ workers []*writeWorker }

type writeWorker struct {
	loop    *rpc.Loop
	links   []*rpc.Link
	shard   keyspace.Shard
	base    dataset.Dataset
	drawKey func(*rand.Rand) uint64
	random  *rand.Rand
	values  []byte

	startedAt clock.Instant
	write     wire.Write
	result    *writeResult
	// pendingSamples is by write ID, and samples by key.
	pendingSamples map[uint64]keyspace.Entry
	samples        map[string]keyspace.Entry
}

// startWriteLoad connects to the origin of shard. The connections last until the scope of env ends.
func startWriteLoad(ctx context.Context, env *harness.Env, fleet *harness.Fleet, shard keyspace.Shard, base dataset.Dataset, connectionCount int) (*writeLoad, error) {
	load, drawKey := new(writeLoad), loadgen.NewZipfSampler(base.CountKeys(), harness.ZipfExponent, popularitySeed)
	workerCount := writeWorkersPerShard * int(shard.GetCount())
	for range workerCount {
		loop, err := startNodeLoop(env, fleet, pki.RoleOrigin)
		if err != nil {
			return nil, err
		}
		w := &writeWorker{
			loop: loop, shard: shard, base: base, drawKey: drawKey, random: rand.New(rand.NewPCG(rand.Uint64(), 0)),
			values: make([]byte, valuePoolBytes+keyspace.MaxValueBytes), pendingSamples: map[uint64]keyspace.Entry{}, samples: map[string]keyspace.Entry{},
		}
		_, _ = rand.NewChaCha8([32]byte{}).Read(w.values) // never fails
		w.loop.Do(func() {
			for range max(connectionCount/workerCount, 1) {
				w.links = append(w.links, rpc.NewLink(w.loop, getRPCAddress(getServer(fleet, pki.RoleOrigin, shard)), rpc.LinkCallbacks{OnMessage: w.handleReply}))
			}
		})
		if err := waitInLoop(ctx, w.loop, w.checkLinks); err != nil {
			return nil, err
		}
		load.workers = append(load.workers, w)
	}
	return load, nil
}

func (w *writeWorker) checkLinks() error {
	for _, link := range w.links {
		if link.GetState() != rpc.LinkUp {
			return errors.New("a connection to the origin is not up")
		}
	}
	return nil
}

// sendWrites offers the shard's part of rate writes per second for duration, and waits for every reply.
func (l *writeLoad) sendWrites(ctx context.Context, rate int, duration time.Duration) (*writeResult, error) {
	var group errgroup.Group
	for _, w := range l.workers {
		group.Go(func() error { return w.sendWrites(ctx, float64(rate)/float64(len(l.workers)), duration) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	total := new(writeResult)
	for _, w := range l.workers {
		total.add(w.result)
		if w.result.last.Index > total.last.Index {
			total.last = w.result.last
		}
	}
	return total, nil
}

// getSample returns the last acknowledged values of some of the written keys.
func (l *writeLoad) getSample() sample {
	expected, versions := sample{}, map[string]keyspace.Version{}
	for _, w := range l.workers {
		for key, entry := range w.samples {
			if entry.Version > versions[key] {
				expected[key], versions[key] = entry.Value, entry.Version
			}
		}
	}
	return expected
}

// getSendTime uses that a write's ID is its scheduled time, in nanoseconds from the start.
func (w *writeWorker) getSendTime(id uint64) clock.Instant { return w.startedAt.Add(time.Duration(id)) }

func (w *writeWorker) sendWrites(ctx context.Context, rate float64, duration time.Duration) error {
	w.loop.Do(func() { w.startedAt, w.write.ID, w.result = w.loop.Now(), 0, new(writeResult) })
	var dueTimes []time.Duration
	stream := schedule.NewStream(rate, func(scheduled time.Duration) { dueTimes = append(dueTimes, scheduled) })
	loadContext, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	schedule.Run(loadContext, time.Now(), []*schedule.Stream{stream}, func(time.Duration) {
		for turn := range slices.Chunk(dueTimes, maxWritesPerTurn) {
			w.loop.Do(func() {
				for _, scheduled := range turn {
					w.write.ID = max(w.write.ID+1, uint64(scheduled))
					w.sendWrite()
				}
			})
		}
		dueTimes = dueTimes[:0]
	})
	return waitInLoop(ctx, w.loop, func() error {
		if replyCount := w.result.acknowledgedCount + w.result.refusedCount; replyCount != w.result.sentCount {
			return fmt.Errorf("%d writes have a reply, expected %d", replyCount, w.result.sentCount)
		}
		return nil
	})
}

func (w *writeWorker) sendWrite() {
	write, keyIndex := &w.write, w.drawKey(w.random)
	write.Key = dataset.AppendKeyAt(write.Key[:0], keyIndex)
	if !w.shard.ContainsKey(write.Key) {
		return
	}
	w.result.sentCount++
	write.Value = w.values[w.random.IntN(valuePoolBytes):][:w.base.GetValueSize(int(keyIndex%uint64(len(dataset.Families))))]
	if keyspace.HashKey(write.Key)%sampleDivisor == 0 {
		w.pendingSamples[write.ID] = keyspace.Entry{Key: []byte(string(write.Key)), Value: write.Value}
	}
	phase := w.getSendTime(write.ID).Sub(w.startedAt) % writeBatchInterval
	w.links[int(phase)*len(w.links)/int(writeBatchInterval)].Send(write) // a lost write shows as a missing reply
}

func (w *writeWorker) handleReply(message wire.Message) {
	reply, isWriteReply := message.(*wire.WriteReply)
	if !isWriteReply {
		return
	}
	entry, isSampled := w.pendingSamples[reply.ID]
	delete(w.pendingSamples, reply.ID)
	if reply.Status != wire.WriteSequenced {
		w.result.refusedCount++
		return
	}
	w.result.acknowledgedCount++
	w.result.latencies.Add(w.loop.Now().Sub(w.getSendTime(reply.ID)))
	if reply.WrittenAt.Index > w.result.last.Index {
		w.result.last = reply.WrittenAt
	}
	if entry.Version = reply.Version; isSampled && entry.Version > w.samples[string(entry.Key)].Version {
		w.samples[string(entry.Key)] = entry
	}
}
