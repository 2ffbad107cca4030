package simulated

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/status"
	"example.com/lodestar/internal/verify/testsize"
)

func TestHungSyncIsVisibleWhileItHangs(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	var isHanging, isReported, isAcknowledged atomic.Bool
	resumed := make(chan struct{})
	resumeDisk := sync.OnceFunc(func() { close(resumed) })
	defer resumeDisk()
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isHanging.Load() && operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".log") {
			<-resumed
		}
		return nil
	}))
	createDatabase(t, fs, testDirectory, testDataset)
	logLoop, loop, registry := startLoop(t), startLoop(t), prometheus.NewRegistry()
	log := &mockLog{head: keyspace.Offset{LogID: testLogID}, onCommit: func(keyspace.Record) {}}
	log.leader = &mockReplica{log: log, env: logLoop, isLeader: true}
	o, err := Start(loop, host.Options{GetWallTime: time.Now, FS: fs, Directory: testDirectory, OnDiskStall: func(error) { isReported.Store(true) }, Options: origin.Options{
		Logs: []rpc.Address{serveOnLoopback(t, logLoop, log.leader)}, Budget: 1, Logger: discardLogger, Registerer: registry, OnFatal: func(err error) { t.Error(err) },
	}})
	requireNoError(t, err)
	t.Cleanup(func() {
		loop.Close()
		requireNoError(t, o.Close())
	})
	readStallSeconds := func() float64 {
		families, err := registry.Gather()
		requireNoError(t, err)
		for _, family := range families {
			if family.GetName() == "lodestar_origin_disk_stall_seconds" {
				return family.GetMetric()[0].GetGauge().GetValue()
			}
		}
		return -1
	}
	waitUntilInTurn(t, loop, func() bool { return o.CheckAvailable() == nil })

	isHanging.Store(true)
	address := serveOnLoopback(t, loop, o)
	logLoop.Do(func() {
		var link *rpc.Link
		link = rpc.NewLink(logLoop, address, rpc.LinkCallbacks{
			OnConnect: func() { link.Send(&wire.Write{ID: 1, Key: []byte("key")}) },
			OnMessage: func(message wire.Message) {
				isAcknowledged.Store(message.(*wire.WriteReply).Status == wire.WriteSequenced)
			},
		})
	})
	var process status.Process
	waitUntilInTurn(t, loop, func() bool {
		process = o.GetStatus(false)
		return isReported.Load() && o.CheckAvailable() != nil
	})
	if seconds := readStallSeconds(); process.State != status.StateNotReady || !strings.Contains(process.Reason, "disk is stalled") || seconds < 1 || isAcknowledged.Load() {
		t.Fatalf("state = %s (%s), metric = %v, acknowledged = %v, expected a stall of a pending write", process.State, process.Reason, seconds, isAcknowledged.Load())
	}

	resumeDisk()
	waitUntilInTurn(t, loop, func() bool { return isAcknowledged.Load() && o.CheckAvailable() == nil })
	if seconds := readStallSeconds(); seconds != 0 {
		t.Errorf("metric = %v after the stall, expected 0", seconds)
	}
}
