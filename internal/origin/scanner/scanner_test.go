package scanner

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/network/rpc/rpctest"
	"example.com/lodestar/internal/status"
	"example.com/lodestar/internal/verify/testsize"
)

const (
	testRowCount = 1000
	testRate     = 100
	stepInterval = 100 * time.Millisecond
)

// testOrigin is the host, source and permits of a Scanner. A row's version is the index of its last record, plus 1.
type testOrigin struct {
	*testing.T
	world   *rpctest.World
	process *rpctest.Process
	scanner *Scanner

	rowsPerSecond        int
	valueBytes           int
	indexes              map[string]keyspace.Index
	committed, sequenced keyspace.Index
	readRowCount         int
	failure              error
	progress             status.OriginScan
	lastStreamID         uint64
}

func startOrigin(t *testing.T) *testOrigin {
	o := &testOrigin{T: t, world: rpctest.NewWorld(1), rowsPerSecond: testRate, indexes: map[string]keyspace.Index{}}
	o.restart()
	return o
}

func (o *testOrigin) restart() {
	o.process = o.world.Start(rpc.Address{Region: "r0", HostPort: "origin:1"})
	o.scanner = New(o.process, Options{
		Host: o, Source: o, Permits: o, ScannedRows: prometheus.NewCounter(prometheus.CounterOpts{Name: "rows"}), Logger: slog.New(slog.DiscardHandler),
	})
}

func (*testOrigin) CheckReady() error                     { return nil }
func (*testOrigin) GetBudget() int                        { return 40_000 }
func (*testOrigin) AcquirePermits(_, _ int)               {}
func (*testOrigin) UsePermits(_, count int) (int, func()) { return count, func() {} }
func (*testOrigin) EstimateRows(string) (uint64, error)   { return testRowCount, nil }
func (o *testOrigin) GetSequenced() keyspace.Index        { return o.sequenced }
func (o *testOrigin) GetCommitted() keyspace.Offset {
	return keyspace.Offset{LogID: 1, Index: o.committed}
}

func formatKey(item int) string { return fmt.Sprint("price:", item) }

func (o *testOrigin) ScanPage(query PageQuery, page *Page) ([]byte, error) {
	item, _ := strconv.Atoi(string(query.Cursor))
	for end := min(item+query.MaxRowCount, testRowCount); item < end && page.HasRoom(); item++ {
		o.readRowCount++
		index := o.indexes[formatKey(item)]
		page.AddRow(&keyspace.Entry{Key: []byte(formatKey(item)), Value: make([]byte, o.valueBytes), Version: keyspace.Version(index + 1), Kind: keyspace.KindValue}, index)
	}
	if item == testRowCount {
		return nil, o.failure
	}
	return []byte(strconv.Itoa(item)), o.failure
}

func (o *testOrigin) commit(key string, kind keyspace.Kind) {
	o.committed++
	o.sequenced, o.indexes[key] = o.committed, o.committed
	o.scanner.RecordCommit(wire.AppendRecord(nil, &keyspace.Record{Entry: keyspace.Entry{Key: []byte(key), Kind: kind}, Index: o.committed}))
}

// testStream is a node's stream of all keys, and its connection.
type testStream struct {
	rpc.Conn
	origin  *testOrigin
	request wire.ScanRequest
	keys    map[string]bool
	isEnded bool
}

func (o *testOrigin) newStream() *testStream {
	o.lastStreamID++
	return &testStream{origin: o, keys: map[string]bool{}, request: wire.ScanRequest{
		ScanID: 1, StreamID: o.lastStreamID, PartitionCount: 2, Partitions: []keyspace.Partition{0, 1}, MaxBytes: maxChunkBytes,
	}}
}

func (*testStream) GetBufferedBytes() int { return 0 }

func (s *testStream) Close() { s.isEnded = true }

// Send checks each entry against its evidence.
func (s *testStream) Send(message wire.Message) {
	o, chunk := s.origin, message.(*wire.ScanChunk)
	s.request.Position, s.isEnded = chunk.Position, chunk.IsLast
	var entry keyspace.Entry
	for entries := bytes.Join(chunk.Entries, nil); len(entries) > 0; {
		entries, _, _ = wire.ParseRankedEntry(entries, &entry)
		s.keys[string(entry.Key)] = true
		if index := o.indexes[string(entry.Key)]; entry.Version != keyspace.Version(index+1) || index > min(o.sequenced, chunk.Evidence.WrittenAt) {
			o.Fatalf("%s has version %d and the evidence %+v, but its record is %d and the log is at %d", entry.Key, entry.Version, chunk.Evidence, index, o.sequenced)
		}
	}
	if chunk.HasMore {
		o.scanner.HandleRequest(s, &s.request)
	}
}

// runScan renews the scan for duration, while each of streams polls until its end.
func (o *testOrigin) runScan(duration time.Duration, streams ...*testStream) {
	for range duration / stepInterval {
		o.process.Do(func() {
			o.progress, _ = o.scanner.RenewScan(status.WarmRequest{ScanID: 1, RowsPerSecond: o.rowsPerSecond})
			for _, s := range streams {
				if !s.isEnded {
					o.scanner.HandleRequest(s, &s.request)
				}
			}
		})
		o.world.Run(stepInterval)
	}
}

func (s *testStream) expectEnd(expectedKeyCount int) {
	s.origin.Helper()
	if !s.isEnded || s.request.Position.HasGap || len(s.keys) != expectedKeyCount {
		s.origin.Fatalf("the stream has %d keys at %+v with isEnded = %v, expected %d and an end without a gap", len(s.keys), s.request.Position, s.isEnded, expectedKeyCount)
	}
}

func (s *testStream) expectGap() {
	s.origin.Helper()
	if !s.isEnded || !s.request.Position.HasGap {
		s.origin.Fatalf("the stream has %d keys at %+v with isEnded = %v, expected an end with a gap", len(s.keys), s.request.Position, s.isEnded)
	}
}

func (o *testOrigin) expectReadRows(maxCount int) {
	o.Helper()
	if o.readRowCount > maxCount {
		o.Fatalf("%d rows were read, expected at most %d", o.readRowCount, maxCount)
	}
}

func TestStreamsShareOnePassAndABriefSilenceLeavesNoGap(t *testing.T) {
	o := startOrigin(t)
	first, second := o.newStream(), o.newStream()
	o.runScan(500*time.Millisecond, first)
	o.runScan(3*time.Second, first, second)
	o.runScan(2*time.Second, first)
	o.runScan(6*time.Second, first, second)
	first.expectEnd(testRowCount)
	second.expectEnd(testRowCount)
	o.expectReadRows(testRowCount)
}

func TestStreamThatMissesRowsHasAGap(t *testing.T) {
	o := startOrigin(t)
	steady, silent, late, afterEnd := o.newStream(), o.newStream(), o.newStream(), o.newStream()
	o.runScan(2*time.Second, steady, silent)
	o.runScan(4*time.Second, steady, late)
	o.runScan(6*time.Second, steady, silent, late)
	o.runScan(10*time.Second, afterEnd)
	steady.expectEnd(testRowCount)
	for _, s := range []*testStream{silent, late, afterEnd} {
		s.expectGap()
	}
	o.expectReadRows(testRowCount)
}

func TestAnotherPassStartsOnlyIfNoStreamGetsAllRows(t *testing.T) {
	o := startOrigin(t)
	lost, restarted, withoutDonor := o.newStream(), o.newStream(), o.newStream()
	withoutDonor.request.NeedsAllRows = true
	o.runScan(3*time.Second, lost)
	o.runScan(8*time.Second, restarted)
	o.runScan(30*time.Second, restarted, withoutDonor)
	restarted.expectEnd(testRowCount)
	withoutDonor.expectEnd(testRowCount)
	if o.progress.RestartCount != 2 {
		t.Errorf("restart count is %d, expected 2", o.progress.RestartCount)
	}
}

func TestScanResumes(t *testing.T) {
	for name, interrupt := range map[string]func(*testOrigin){
		"after a restart": (*testOrigin).restart,
		"after a pause":   func(o *testOrigin) { o.process.Do(func() { o.scanner.PauseScan(1) }) },
		"after its lease": func(*testOrigin) {},
	} {
		t.Run(name, func(t *testing.T) {
			o := startOrigin(t)
			ahead, behind, late := o.newStream(), o.newStream(), o.newStream()
			o.runScan(3*time.Second, ahead, behind)
			o.runScan(500*time.Millisecond, ahead, late)
			interrupt(o)
			o.world.Run(time.Minute)
			o.readRowCount = len(behind.keys)
			o.runScan(500*time.Millisecond, late, ahead)
			o.runScan(10*time.Second, late, ahead, behind)
			ahead.expectEnd(testRowCount)
			behind.expectEnd(testRowCount)
			late.expectGap()
			// The origin learns that a stream has a page only from its next request.
			o.expectReadRows(testRowCount + testRate/int(time.Second/pageInterval))
		})
	}
}

func TestStreamBeforeTheResumedPositionHasAGap(t *testing.T) {
	o := startOrigin(t)
	ahead, behind := o.newStream(), o.newStream()
	o.runScan(2*time.Second, ahead, behind)
	o.runScan(time.Second, ahead)
	o.restart()
	o.failure = errors.New("the database is down")
	o.runScan(2*time.Second, ahead)
	o.runScan(time.Second, ahead, behind)
	if o.progress.Failure != o.failure.Error() {
		t.Errorf("the reported failure is %q, expected %q", o.progress.Failure, o.failure)
	}
	o.failure = nil
	o.runScan(10*time.Second, ahead, behind)
	ahead.expectEnd(testRowCount)
	behind.expectGap()
}

// startWithBufferedRows returns a stream whose next 100 rows have been read.
func startWithBufferedRows(t *testing.T) (*testOrigin, *testStream) {
	o := startOrigin(t)
	s := o.newStream()
	o.runScan(2*time.Second, s)
	o.world.Run(time.Second)
	return o, s
}

func TestRowThatChangedAfterItsPageIsOmitted(t *testing.T) {
	o := startOrigin(t)
	fast, slow := o.newStream(), o.newStream()
	o.runScan(2*time.Second, fast, slow)
	o.runScan(time.Second, fast)
	o.runScan(stepInterval, slow)
	o.runScan(time.Second, fast)
	o.commit(formatKey(len(slow.keys)+50), keyspace.KindInvalidated)
	// The blocks before that row's are dropped first.
	o.scanner.scan.streams.recordRequest(&slow.request)
	o.runScan(stepInterval, fast)
	o.runScan(10*time.Second, fast, slow)
	slow.expectEnd(testRowCount - 1)
	if o.runScan(time.Second, o.newStream()); len(o.scanner.scan.pass.changes) != 0 {
		t.Errorf("%d changes remain, expected none", len(o.scanner.scan.pass.changes))
	}
}

func TestRowThatChangesWhileItsPageIsReadIsOmitted(t *testing.T) {
	o := startOrigin(t)
	o.process.GetCompletionDelay = func() time.Duration { return time.Second }
	s := o.newStream()
	o.runScan(1500*time.Millisecond, s)
	o.commit(formatKey(0), keyspace.KindInvalidated)
	o.process.GetCompletionDelay = func() time.Duration { return 0 }
	o.runScan(12*time.Second, s)
	s.expectEnd(testRowCount - 1)
}

func TestBufferedRowsAreReadAgainAfterADiscard(t *testing.T) {
	o, s := startWithBufferedRows(t)
	o.commit("price", keyspace.KindDiscarded)
	o.indexes[formatKey(len(s.keys)+50)] = o.committed
	o.runScan(10*time.Second, s)
	s.expectEnd(testRowCount)
}

func TestBufferedRowsAreReadAgainAfterTooManyChanges(t *testing.T) {
	testsize.SkipIfShort(t)
	o, s := startWithBufferedRows(t)
	for item := range maxChangeCount + 1 {
		o.commit(formatKey(item), keyspace.KindInvalidated)
	}
	o.runScan(10*time.Second, s)
	s.expectEnd(testRowCount)
}

func TestRowWaitsUntilItIsSequenced(t *testing.T) {
	o := startOrigin(t)
	o.commit(formatKey(5), keyspace.KindInvalidated)
	o.sequenced = 0
	s := o.newStream()
	o.runScan(3*time.Second, s)
	o.sequenced = o.committed
	o.runScan(10*time.Second, s)
	s.expectEnd(testRowCount)
}

func TestLargeRowsStayWithinTheBuffer(t *testing.T) {
	testsize.SkipIfShort(t)
	o := startOrigin(t)
	o.valueBytes = 200 << 10
	s := o.newStream()
	o.runScan(stepInterval, s)
	o.runScan(5 * time.Second)
	o.expectReadRows((maxBufferedBytes + maxPageBytes) / o.valueBytes)
	o.runScan(10*time.Second, s)
	s.expectEnd(testRowCount)
}

func TestInvalidPartitionsCloseTheConnection(t *testing.T) {
	o := startOrigin(t)
	for _, partitions := range [][]keyspace.Partition{{0, 0}, {1, 0}, {2}} {
		s := o.newStream()
		s.request.Partitions = partitions
		if o.runScan(stepInterval, s); !s.isEnded {
			t.Errorf("a request for the partitions %v of 2 was answered, expected a closed connection", partitions)
		}
	}
}

func (*testOrigin) CheckNotStandby() error { return nil }
