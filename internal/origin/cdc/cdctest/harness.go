package cdctest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/admission"
	"example.com/lodestar/internal/changelog"
	"example.com/lodestar/internal/format/snapshot"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/verify/testsize"
)

const (
	partitionCount = 4
	retryTimeout   = time.Minute
	// raceSlowdown is below the 15 times more CPU that a large transaction takes under the race detector, where Pebble records a stack for each read.
	raceSlowdown = 5
	// absent is the value of a key without a row.
	absent = ""
)

var logAddress, originAddress = rpc.Address{Region: "r0", HostPort: "log:1"}, rpc.Address{Region: "r0", HostPort: "origin:1"}

// failure is the panic that ends a check.
type failure struct{ err error }

func failf(format string, arguments ...any) { panic(failure{fmt.Errorf(format, arguments...)}) }

func requireNoError(err error) {
	if err != nil {
		panic(failure{err})
	}
}

// harness is one log replica, admission server and origin in front of a Database.
type harness struct {
	database Database
	logger   *slog.Logger
	disk     vfs.FS
	// listeners maps each address to the loopback address that serves it.
	listeners sync.Map
	stops     []func()

	backend *cdc.Backend
	// stopOrigin may be called more than once.
	stopOrigin func()
	// lastRows holds the latest answer for each key.
	lastRows map[string]observedRow
}

type observedRow struct {
	value   string
	version keyspace.Version
}

func (h *harness) startRoles() {
	logID := keyspace.NewLogID(7, true)
	requireNoError(h.database.CreateStore(h.disk, "/origin"))
	_, err := rowstore.BindLog(h.disk, "/origin", logID)
	requireNoError(err)
	requireNoError(changelog.Create(h.disk, "/log", changelog.CreateOptions{LogID: logID, PartitionCount: partitionCount, ReplicaCount: 1}))
	h.startRole(logAddress, func(loop *rpc.Loop) (handler rpc.Handler, _ func() error, err error) {
		loop.Do(func() {
			handler, err = changelog.NewReplica(loop, changelog.Options{
				FS: h.disk, Directory: "/log", Replicas: []rpc.Address{logAddress}, GetWallTime: time.Now, OnFailure: h.reportFatal,
				InitialNodes: 1, Logger: h.logger, Registerer: prometheus.NewRegistry(),
			})
		})
		return handler, nil, err
	})
	h.startOrigin()
	h.startRole(rpc.Address{Region: "r0", HostPort: "admission:1"}, func(loop *rpc.Loop) (handler rpc.Handler, _ func() error, err error) {
		loop.Do(func() {
			handler, err = admission.NewServer(loop, admission.Options{Origins: []rpc.Address{originAddress}, Servers: make([]rpc.Address, 1), Logger: h.logger, Registerer: prometheus.NewRegistry()})
		})
		return handler, nil, err
	})
	h.awaitAvailable()
}

// reportFatal only logs, because the role's requests then fail.
func (h *harness) reportFatal(cause error) { h.logger.Error("a role failed", "error", cause) }

func (h *harness) startOrigin() {
	started := h.startReplica(nil, 0, "/origin")
	h.backend, h.stopOrigin = started.GetBackend(), started.stop
}

// startRole serves the handler that create returns. release may be nil.
func (h *harness) startRole(address rpc.Address, create func(*rpc.Loop) (_ rpc.Handler, release func() error, _ error)) (stop func()) {
	loop := rpc.NewLoop(func(ctx context.Context, _, hostPort string) (net.Conn, error) {
		target, isListening := h.listeners.Load(hostPort)
		if !isListening {
			return nil, syscall.ECONNREFUSED
		}
		return new(net.Dialer).DialContext(ctx, "tcp", target.(string))
	}, h.logger)
	handler, release, err := create(loop)
	requireNoError(err)
	listener, err := new(net.ListenConfig).Listen(loop.GetContext(), "tcp", "127.0.0.1:0")
	requireNoError(err)
	h.listeners.Store(address.HostPort, listener.Addr().String())
	go func() { _ = loop.Serve(listener, handler) }() // It returns nil once the listener is closed.
	stop = sync.OnceFunc(func() {
		h.listeners.Delete(address.HostPort)
		_ = listener.Close()
		if loop.Close(); release != nil {
			requireNoError(release())
		}
	})
	h.stops = append(h.stops, stop)
	return stop
}

func (h *harness) stopRoles() {
	for _, stop := range slices.Backward(h.stops) {
		stop()
	}
}

// retryUntilSuccess is for refusals, which the contract allows for a while.
func retryUntilSuccess(description string, attempt func() error) {
	timeout := retryTimeout
	if testsize.IsRaceEnabled {
		timeout *= raceSlowdown
	}
	for deadline := time.Now().Add(timeout); ; time.Sleep(10 * time.Millisecond) {
		err := attempt()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			failf("%s failed for %v: %w", description, timeout, err)
		}
	}
}

// awaitAvailable returns once the store has every visible commit, and each family is readable.
func (h *harness) awaitAvailable() {
	retryUntilSuccess("the wait for a marker", func() error {
		if _, err := h.backend.AwaitEvidence(); err != nil {
			return err
		}
		return h.backend.CheckAvailable()
	})
}

func (h *harness) begin() Transaction {
	t, err := h.database.Begin()
	requireNoError(err)
	return t
}

func (h *harness) commitRows(family string, firstID, count int, value string) {
	t := h.begin()
	requireNoError(t.SetRows(family, firstID, count, value))
	requireNoError(t.Commit())
}

// readRow reads key as a miss does. It fails if the version falls, or stays although the value has changed.
func (h *harness) readRow(key string) (row observedRow) {
	retryUntilSuccess("the read of "+key, func() error {
		result := h.backend.ReadRows([][]byte{[]byte(key)}, func([]byte) error { return nil })[0]
		row = observedRow{string(result.Row.Value), result.Row.Version}
		return result.Err
	})
	if last, isKnown := h.lastRows[key]; isKnown && (row.version < last.version || row.version == last.version && row.value != last.value) {
		failf("%s is %.40q at version %d, after %.40q at version %d", key, row.value, row.version, last.value, last.version)
	}
	h.lastRows[key] = row
	return row
}

// exportRows makes an export, and returns the rows of each partition.
func (h *harness) exportRows(rowsPerSecond int) map[string]observedRow {
	const directory = "/export"
	retryUntilSuccess("the export", func() error {
		_, err := h.backend.Export(context.Background(), host.ExportOptions{OutputDirectory: directory, PartitionCount: partitionCount, Preload: 1, RowsPerSecond: rowsPerSecond})
		if !errors.Is(err, host.ErrUnavailable) {
			requireNoError(err)
		}
		return err
	})
	rows := map[string]observedRow{}
	for partition := range keyspace.Partition(partitionCount) {
		reader, err := snapshot.Open(h.disk, directory, partition)
		requireNoError(err)
		for block, err := reader.ReadBlock(nil); !errors.Is(err, io.EOF); block, err = reader.ReadBlock(nil) {
			for requireNoError(err); len(block) > 0; {
				var entry keyspace.Entry
				block, _, err = wire.ParseRankedEntry(block, &entry)
				requireNoError(err)
				rows[string(entry.Key)] = observedRow{string(entry.Value), entry.Version}
			}
		}
		requireNoError(reader.Close())
	}
	return rows
}

func (h *harness) expectValue(key, expected string) keyspace.Version {
	row := h.readRow(key)
	if row.value != expected {
		failf("%s is %.40q, expected %.40q", key, row.value, expected)
	}
	return row.version
}

// expectUnchanged checks that key has the value and the version of its last read.
func (h *harness) expectUnchanged(key string) {
	if last := h.lastRows[key]; h.expectValue(key, last.value) != last.version {
		failf("%s has version %d, expected it to keep %d", key, h.lastRows[key].version, last.version)
	}
}

// expectGapCount counts since the start of the current origin.
func (h *harness) expectGapCount(expected float64) {
	if count := testutil.ToFloat64(h.backend.Metrics.Gaps); count != expected {
		failf("gap count is %v, expected %v", count, expected)
	}
}
