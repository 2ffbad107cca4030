package postgres

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"example.com/lodestar/internal/admission"
	"example.com/lodestar/internal/cache"
	"example.com/lodestar/internal/changelog"
	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/verify/testsize"
)

const (
	testPartitionCount = 4
	testTimeout        = 2 * time.Minute
	// absent is the expected value of a key without one.
	absent = "(absent)"

	productsSchema = `
		CREATE TABLE products (id bigint PRIMARY KEY, price numeric(10, 2), name text NOT NULL DEFAULT '');
		INSERT INTO products SELECT id, id, 'item ' || id FROM generate_series(1, 100) id`
)

var (
	priceTable   = config.PostgresTable{Keys: "price:{*}", Table: "products", KeyColumn: "id", ValueColumn: "price", Writes: config.WritesAll}
	catalogTable = config.PostgresTable{Keys: "catalog:{*}", Table: "products", KeyColumn: "id", Columns: allColumns, Writes: config.WritesAll}
	allColumns   = []string{"*"}

	logAddress, originAddress, admissionAddress = newAddress("log"), newAddress("origin"), newAddress("admission")
)

func newAddress(name string) rpc.Address { return rpc.Address{Region: "r0", HostPort: name + ":1"} }

// testFleet is one process of each role, in this process, in front of a server of its own.
type testFleet struct {
	*testing.T
	server *postgrestest.Server
	config *config.Postgres
	budget int
	// replicaCount is 0 for a single origin.
	replicaCount int
	// rewarms is off by default, because tests count the origin's queries.
	rewarms bool
	disk    *vfs.MemFS
	// originDisk, unless nil, wraps disk for the origin.
	originDisk vfs.FS
	// listeners maps each address to the loopback address that serves it.
	listeners sync.Map
	// backends has one for each start of an origin.
	backends           []*cdc.Backend
	hasDefaultTimeouts atomic.Bool
	mayBeAwaited       atomic.Pointer[awaitedStandbyFilter]

	origin    *Origin
	backend   *cdc.Backend
	connector *connector
	node      *cache.Node
	nodeLoop  *rpc.Loop
	logLoop   *rpc.Loop
	// stopOrigin and stopNode may be called more than once.
	stopOrigin, stopNode func()
	// lastResults holds the latest answer for each key.
	lastResults map[string]frontend.Result
}

// newFleet starts the server and runs schema. The caller then calls start.
func newFleet(t *testing.T, schema string, settings ...string) *testFleet {
	return newFleetAtLeast(t, minServerVersion, schema, settings...)
}

func newFleetAtLeast(t *testing.T, minVersion int, schema string, settings ...string) *testFleet {
	t.Parallel()
	f := &testFleet{T: t, server: postgrestest.StartAtLeastForTest(t, minVersion, settings...), budget: 10_000, disk: vfs.NewMem(), lastResults: map[string]frontend.Result{}}
	f.config = &config.Postgres{URL: f.server.GetURL()}
	f.execute(schema)
	return f
}

func startFleet(t *testing.T, schema string, tables ...config.PostgresTable) *testFleet {
	return newFleet(t, schema).start(tables...)
}

func (f *testFleet) requireNoError(err error) {
	if f.Helper(); err != nil {
		f.Fatal(err)
	}
}

func (f *testFleet) setUpDatabase() {
	problems, err := FindProblems(f.Context(), f.config)
	f.requireNoError(err)
	f.requireNoError(ApplyStatements(f.Context(), f.config, f.server.GetURL(), problems.OmitAdvisory()))
}

func (f *testFleet) start(tables ...config.PostgresTable) *testFleet {
	f.config.Tables = tables
	f.setUpDatabase()
	logID := keyspace.NewLogID(7, true)
	f.requireNoError(Create(f.disk, "/origin", 0))
	_, err := rowstore.BindLog(f.disk, "/origin", logID)
	f.requireNoError(err)
	f.requireNoError(changelog.Create(f.disk, "/log", changelog.CreateOptions{LogID: logID, PartitionCount: testPartitionCount, ReplicaCount: 1}))
	f.startRole(logAddress, func(loop *rpc.Loop, logger *slog.Logger) (handler rpc.Handler, _ func(), err error) {
		f.logLoop = loop
		loop.Do(func() {
			handler, err = changelog.NewReplica(loop, changelog.Options{
				FS: f.disk, Directory: "/log", Replicas: []rpc.Address{logAddress}, GetWallTime: time.Now, OnFailure: f.reportFatal,
				InitialNodes: 1, Logger: logger, Registerer: prometheus.NewRegistry(),
			})
		})
		return handler, func() {}, err
	})
	f.startOrigin()
	f.startRole(admissionAddress, func(loop *rpc.Loop, logger *slog.Logger) (handler rpc.Handler, _ func(), err error) {
		loop.Do(func() {
			handler, err = admission.NewServer(loop, admission.Options{Origins: f.listOriginAddresses(), Servers: make([]rpc.Address, 1), Logger: logger, Registerer: prometheus.NewRegistry()})
		})
		return handler, func() {}, err
	})
	f.startNode()
	return f
}

func (f *testFleet) reportFatal(cause error) { f.Errorf("a role failed: %v", cause) }

// startRole serves the handler that create returns, and returns a function that stops it.
func (f *testFleet) startRole(address rpc.Address, create func(*rpc.Loop, *slog.Logger) (rpc.Handler, func(), error)) func() {
	logger := slog.New(slog.NewTextHandler(f.Output(), nil)).With("role", address.HostPort)
	loop := rpc.NewLoop(func(ctx context.Context, _, hostPort string) (net.Conn, error) {
		target, isListening := f.listeners.Load(hostPort)
		if !isListening {
			return nil, syscall.ECONNREFUSED
		}
		return new(net.Dialer).DialContext(ctx, "tcp", target.(string))
	}, logger)
	listener, err := new(net.ListenConfig).Listen(f.Context(), "tcp", "127.0.0.1:0")
	f.requireNoError(err)
	handler, release, err := create(loop, logger)
	f.requireNoError(err)
	f.listeners.Store(address.HostPort, listener.Addr().String())
	go func() { _ = loop.Serve(listener, handler) }()
	stop := sync.OnceFunc(func() {
		f.listeners.Delete(address.HostPort)
		_ = listener.Close()
		loop.Close()
		release()
	})
	f.Cleanup(stop)
	return stop
}

func (f *testFleet) startOrigin() {
	r := f.startReplica(0)
	f.origin, f.backend, f.connector, f.stopOrigin = r.Origin, r.GetBackend(), r.connector, r.stop
}

func (f *testFleet) startReplica(index int) *testReplica {
	r, name := new(testReplica), getReplicaName(index)
	stopRole := f.startRole(newAddress(name), func(loop *rpc.Loop, logger *slog.Logger) (_ rpc.Handler, _ func(), err error) {
		r.Origin, err = Start(loop, host.Options{
			Options: origin.Options{
				Address: newAddress(name).HostPort, Replicas: f.listReplicas(), ReplicaIndex: index, LockID: uint64(index + 1),
				Logs: []rpc.Address{logAddress}, Budget: f.budget, OnFatal: f.reportFatal, Logger: logger, Registerer: prometheus.NewRegistry(),
			},
			FS: cmp.Or[vfs.FS](f.originDisk, f.disk), Directory: "/" + name, InlineLimit: 4 << 10, GetWallTime: time.Now,
		}, new(*f.config))
		return r.Origin, func() {
			if err := r.Close(); err != nil {
				f.Error(err)
			}
		}, err
	})
	f.backends = append(f.backends, r.GetBackend())
	f.applyTimeouts()
	r.stop = func() {
		setMinRequestTimeout(r.GetBackend(), 0) // The role's end waits for its requests.
		stopRole()
	}
	f.Cleanup(r.stop)
	return r
}

func (f *testFleet) startNode() {
	plan, err := cache.PlanMemory(256 << 20)
	f.requireNoError(err)
	if !f.rewarms {
		plan.MaxRewarmCount = 0
	}
	address := newAddress("cache")
	f.stopNode = f.startRole(address, func(loop *rpc.Loop, logger *slog.Logger) (_ rpc.Handler, _ func(), err error) {
		var node *cache.Node
		loop.Do(func() {
			node, err = cache.New(loop, cache.Options{
				Member: wire.Member{Name: "cache", Region: address.Region, RPCAddr: address.HostPort}, PartitionCount: testPartitionCount,
				Origins: f.listOriginAddresses(), Logs: []rpc.Address{logAddress}, Admissions: []rpc.Address{admissionAddress},
				Memory: plan, RequestTimeout: raisedTimeout, TransferRate: 64 << 20, FS: f.disk, DataDirectory: "/cache",
				Logger: logger, Registerer: prometheus.NewRegistry(), OnFatal: f.reportFatal,
			})
		})
		f.node, f.nodeLoop = node, loop
		return node, func() { node.Close() }, err
	})
	f.waitUntil("the node is ready", f.node.IsReady)
}

func (f *testFleet) waitUntil(description string, condition func() bool) {
	f.Helper()
	timeout := testTimeout
	if testsize.IsRaceEnabled {
		timeout *= 3 // A large transaction then takes over 40 s.
	}
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("not within %v: %s", timeout, description)
		}
	}
}

func (f *testFleet) connect() *pgconn.PgConn {
	conn, err := pgconn.Connect(f.Context(), f.server.GetURL())
	f.requireNoError(err)
	f.Cleanup(func() { closeConnection(conn) }) // The garbage collector would otherwise end its transaction.
	return conn
}

// execute runs statements on a new connection, and returns the first value of the last one.
func (f *testFleet) execute(statements string) string {
	f.Helper()
	conn := f.connect()
	defer closeConnection(conn)
	return f.executeOn(conn, statements)
}

func (f *testFleet) executeOn(conn *pgconn.PgConn, statements string) string {
	f.Helper()
	results, err := conn.Exec(f.Context(), statements).ReadAll()
	f.requireNoError(err)
	if len(results) == 0 || len(results[len(results)-1].Rows) == 0 {
		return ""
	}
	return string(results[len(results)-1].Rows[0][0])
}

// pauseBackend stops the one backend of the test's server that condition selects, and returns a function that resumes it.
func (f *testFleet) pauseBackend(condition string) func() {
	return f.pauseProcess(condition, func() int {
		pid, _ := strconv.Atoi(f.execute("SELECT pid FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND " + condition))
		return pid
	})
}

// pauseProcess calls findProcessID until that returns a running backend.
func (f *testFleet) pauseProcess(condition string, findProcessID func() int) func() {
	conn := f.connect()
	defer closeConnection(conn)
	var pid int
	f.waitUntil("a backend has "+condition, func() bool {
		pid = findProcessID()
		return pid > 0 && f.stopWaitingBackend(conn, pid)
	})
	resume := sync.OnceFunc(func() { _ = syscall.Kill(pid, syscall.SIGCONT) })
	f.Cleanup(resume)
	return resume
}

// stopWaitingBackend returns false if the backend has exited. One that stopped outside a wait could hold an internal lock, and so block the whole server.
func (f *testFleet) stopWaitingBackend(conn *pgconn.PgConn, pid int) (isStopped bool) {
	resume := func() { _ = syscall.Kill(pid, syscall.SIGCONT) }
	f.waitUntil("the backend has stopped in a wait", func() bool {
		if syscall.Kill(pid, syscall.SIGSTOP) != nil {
			return true
		}
		timer := time.AfterFunc(time.Second, resume)
		isWaiting := f.executeOn(conn, fmt.Sprint("SELECT wait_event_type IN ('Activity', 'Client', 'IPC') FROM pg_stat_activity WHERE pid = ", pid)) == "t"
		if isStopped = timer.Stop() && isWaiting; !isStopped {
			resume()
		}
		return isStopped
	})
	return isStopped
}

func (f *testFleet) submit(request frontend.Request) frontend.Result {
	results := make(chan frontend.Result, 1)
	request.ReceivedAt, request.Done = clock.Now(), func(result frontend.Result) { results <- result }
	if isWrite := request.Operation == frontend.OperationSet || request.Operation == frontend.OperationDelete; !isWrite || f.hasDefaultTimeouts.Load() {
		request.Deadline = request.ReceivedAt.Add(nodeTimeout)
	}
	f.node.Submit(&request)
	return <-results
}

func (f *testFleet) submitUntilAccepted(request frontend.Request) (result frontend.Result) {
	f.Helper()
	f.waitUntil(fmt.Sprintf("%q is not refused", request.Key), func() bool {
		result = f.submit(request)
		return result.Status != frontend.StatusRefused
	})
	return result
}

func formatValue(result frontend.Result) string {
	if !result.Exists {
		return absent
	}
	return string(result.Value)
}

// expectValue reads key with STRICT, which covers every earlier commit. It also
// checks that the version is above the last one if the value changed, and never below.
func (f *testFleet) expectValue(key, expected string) frontend.Result {
	f.Helper()
	result := f.submitUntilAccepted(frontend.Request{Key: []byte(key), IsStrict: true})
	if value := formatValue(result); result.Status != frontend.StatusOK || value != expected {
		f.Fatalf("%s is %.200q with status %d, expected %.200q", key, value, result.Status, expected)
	}
	if last, isKnown := f.lastResults[key]; isKnown && (result.Version < last.Version || result.Version == last.Version && formatValue(last) != expected) {
		f.Fatalf("%s is %.200q at version %d, after %.200q at version %d", key, expected, result.Version, formatValue(last), last.Version)
	}
	f.lastResults[key] = result
	return result
}

func (f *testFleet) expectRefusal(key string) frontend.Result {
	f.Helper()
	defer f.useDefaultTimeouts()()
	result := f.submit(frontend.Request{Key: []byte(key)})
	if result.Status != frontend.StatusRefused {
		f.Fatalf("%s is %.200q with status %d, expected a refusal", key, formatValue(result), result.Status)
	}
	return result
}

// write sets key, or deletes it if value is absent.
func (f *testFleet) write(key, value string, expected frontend.Status) frontend.Result {
	f.Helper()
	request := frontend.Request{Operation: frontend.OperationSet, Key: []byte(key), Value: []byte(value)}
	if value == absent {
		request.Operation, request.Value = frontend.OperationDelete, nil
	}
	if expected == frontend.StatusUnknown {
		defer f.useDefaultTimeouts()()
	}
	result := f.submitUntilAccepted(request)
	if result.Status != expected {
		f.Fatalf("write of %.200q to %s has status %d (%s), expected %d", value, key, result.Status, result.Reason, expected)
	}
	return result
}

func (f *testFleet) expectGapCount(expected float64) {
	if f.Helper(); testutil.ToFloat64(f.backend.Metrics.Gaps) != expected {
		f.Fatalf("gap count is %v, expected %v", testutil.ToFloat64(f.backend.Metrics.Gaps), expected)
	}
}

// getCommittedIndex returns the index of the origin's last record.
func (f *testFleet) getCommittedIndex() keyspace.Index {
	f.waitUntil("the origin has reopened its store for writing", func() (isReady bool) {
		f.origin.env.Do(func() { isReady = f.origin.CheckReady() == nil })
		return isReady
	})
	view, err := f.backend.OpenView()
	f.requireNoError(err)
	defer view.Close()
	return view.Committed
}

// expectOnlyAGap reads key until it has its final value, which it must after 2 s, and checks that the only records are one gap's.
func (f *testFleet) expectOnlyAGap(key, initial, final string) {
	f.Helper()
	staleAt := time.Now().Add(2 * time.Second)
	f.waitUntil(key+" is "+final, func() bool {
		if time.Now().After(staleAt) {
			initial = final
		}
		result := f.submit(frontend.Request{Key: []byte(key)})
		value := formatValue(result)
		if result.Status == frontend.StatusOK && value != initial && value != final {
			f.Fatalf("%s is %q, expected %q or %q", key, value, initial, final)
		}
		return result.Status == frontend.StatusOK && value == final
	})
	f.expectValue(key, final)
	f.expectGapCount(1)
	if count := f.getCommittedIndex(); count != keyspace.SlotCount {
		f.Fatalf("record count is %d, expected only the %d of a gap", count, keyspace.SlotCount)
	}
}

func skipReservation([]byte) error { return nil }

func (f *testFleet) getMapping(family string) *mapping.Family {
	return getMapping(f.backend.GetFamilies()[family])
}

func (f *testFleet) setSpillBytes(byteCount int) {
	f.backend.ChangeLimits(func(l *cdc.Limits) { l.SpillBytes = byteCount })
}

// readAtOrigin reads key past the cache and admission.
func (f *testFleet) readAtOrigin(key string) (origin.Row, error) {
	result := f.backend.ReadRows([][]byte{[]byte(key)}, skipReservation)[0]
	return result.Row, result.Err
}

// expectInvalidKey checks that a read of key fails with a reason that contains expected.
func (f *testFleet) expectInvalidKey(key, expected string) {
	f.Helper()
	if result := f.submitUntilAccepted(frontend.Request{Key: []byte(key)}); result.Status != frontend.StatusInvalid || !strings.Contains(result.Reason, expected) {
		f.Fatalf("%s has status %d (%s), expected an error that names %s", key, result.Status, result.Reason, expected)
	}
}
