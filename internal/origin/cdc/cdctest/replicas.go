package cdctest

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/host"
)

// replica is one running origin replica.
type replica struct {
	Origin
	loop *rpc.Loop
	// stop may be called more than once.
	stop func()
}

var replicaAddresses = []origin.ReplicaAddress{{Name: "origin", Address: originAddress}, {Name: "origin-1", Address: rpc.Address{Region: "r0", HostPort: "origin-1:1"}}}

// startReplica starts the origin on directory. It has replicas if they are listed.
func (h *harness) startReplica(replicas []origin.ReplicaAddress, index int, directory string) *replica {
	r, address := new(replica), replicaAddresses[index].Address
	r.stop = h.startRole(address, func(loop *rpc.Loop) (_ rpc.Handler, _ func() error, err error) {
		r.loop = loop
		r.Origin, err = h.database.StartOrigin(loop, host.Options{
			Options: origin.Options{
				Address: address.HostPort, Replicas: replicas, ReplicaIndex: index, LockID: uint64(index + 1), Logs: []rpc.Address{logAddress}, Budget: 100_000,
				OnFatal: h.reportFatal, Logger: h.logger.With("replica", index), Registerer: prometheus.NewRegistry(),
			},
			FS: h.disk, Directory: directory, InlineLimit: 4 << 10, GetWallTime: time.Now,
		})
		return r.Origin, func() error { return r.Close() }, err
	})
	return r
}

// addStandby restarts the origin as the first of two replicas. The second starts on an empty directory.
func (h *harness) addStandby() (first, second *replica) {
	h.stopOrigin()
	first = h.startReplica(replicaAddresses, 0, "/origin")
	h.awaitActive(first)
	second = h.startReplica(replicaAddresses, 1, "/origin-1")
	second.awaitEligible()
	return first, second
}

func (r *replica) awaitEligible() {
	retryUntilSuccess("the wait for an eligible replica", func() (err error) {
		r.loop.Do(func() { err = r.CheckAvailable() })
		if r.GetBackend().IsActive() {
			return errors.New("the replica is active")
		}
		return err
	})
}

// awaitActive makes r the replica that the harness reads from.
func (h *harness) awaitActive(r *replica) {
	h.backend = r.GetBackend()
	h.awaitAvailable()
}

// pause holds the replica's turns, so that it neither hears the log nor reaches it. Its connections to the database stay open.
func (h *harness) pause(r *replica) (resume func()) {
	paused, resumed := make(chan struct{}), make(chan struct{})
	go r.loop.Do(func() {
		close(paused)
		<-resumed
	})
	<-paused
	resume = sync.OnceFunc(func() { close(resumed) })
	h.stops = append(h.stops, resume)
	return resume
}

// awaitSequenced returns once each answer so far is one that a client could have got.
func (r *replica) awaitSequenced() {
	var committed, sequenced uint64
	r.loop.Do(func() { committed = r.GetStatus(false).Origin.CommittedIndex })
	retryUntilSuccess("the wait for the log", func() error {
		if r.loop.Do(func() { sequenced = r.GetStatus(false).Origin.SequencedIndex }); sequenced < committed {
			return fmt.Errorf("the log has index %d, expected %d", sequenced, committed)
		}
		return nil
	})
}

func checkTakeover(h *harness) {
	h.loadUnstreamedRows(4)
	first, second := h.addStandby()
	h.commitRows("price", 2, 1, "streamed")
	h.expectValue("price:{1}", "initial")
	h.expectValue("price:{2}", "streamed")
	open := h.begin()
	requireNoError(open.SetRows("stock", 1, largeRowCount, largeValue))
	h.expectValue("stock:{1}", "initial")
	first.awaitSequenced()

	resume := h.pause(first)
	h.commitRows("price", 3, 1, "missed")
	h.awaitActive(second)
	requireNoError(open.Commit())
	h.expectUnchanged("price:{1}")
	h.expectUnchanged("price:{2}")
	h.expectValue("price:{3}", "missed")
	h.expectValue("stock:{1}", largeValue)
	h.expectGapCount(0)

	resume()
	first.awaitEligible()
	second.awaitSequenced()
	second.stop()
	h.commitRows("price", 4, 1, "missed")
	h.awaitActive(first)
	for _, key := range []string{"price:{1}", "price:{2}", "price:{3}", "stock:{1}"} {
		h.expectUnchanged(key)
	}
	h.expectValue("price:{4}", "missed")
	h.expectGapCount(0)
}

// checkTakeoverOfUnappliedCommits leaves the successor an invisible commit and a part of a large one, both from before the cursor's anchor.
func checkTakeoverOfUnappliedCommits(h *harness) {
	first, second := h.addStandby()
	h.backend.ChangeLimits(func(l *cdc.Limits) { l.SpillBytes, l.BacklogWindowBytes = lowSpillBytes, 0 })
	invisible := h.begin()
	requireNoError(invisible.SetRows("stock", 1, 1, "revealed"))
	reveal, err := invisible.CommitInvisibly()
	requireNoError(err)
	h.commitRows("price", 1, largeRowCount, largeValue)
	h.commitRows("price", 2, 1, "later")
	h.expectValue("price:{1}", largeValue)
	h.expectValue("price:{2}", "later")
	first.awaitSequenced()
	time.Sleep(2 * cdc.IdleMarkerInterval) // Both replicas confirm their cursors.

	h.pause(first)
	h.awaitActive(second)
	h.expectValue("stock:{1}", absent)
	requireNoError(reveal())
	h.expectValue("stock:{1}", "revealed")
	h.expectLargeTransactionStored()
}

func checkFence(h *harness) {
	first, second := h.addStandby()
	applyWrite := func(r *replica, value string) func() []origin.Outcome {
		return r.GetBackend().ApplyWrites([]origin.Write{{Key: []byte("price:{1}"), Value: []byte(value)}})
	}
	write := func(r *replica, value string) {
		retryUntilSuccess("a write", func() error {
			if outcome := applyWrite(r, value)()[0]; outcome.Status != wire.WriteSequenced {
				return errors.New(outcome.Reason)
			}
			return nil
		})
	}
	write(first, "first")
	resume := h.pause(first)
	h.awaitActive(second)
	write(second, "second")
	applyWrite(first, "deposed")
	h.expectValue("price:{1}", "second")

	session := h.backend.AwaitSession()
	resume()
	first.awaitEligible()
	if h.expectUnchanged("price:{1}"); h.backend.AwaitSession() != session {
		failf("the successor has another session after its predecessor has resumed, expected it to be undisturbed")
	}
}
