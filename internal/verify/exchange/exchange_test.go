package exchange

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/verify/checker"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/testsize"
)

var testNodes = []history.Node{{Name: "a", Region: "r0"}}

// startExchanges starts a generator for each run ID. The history of generator i starts i hours earlier.
func startExchanges(t *testing.T, runIDs ...string) (exchanges []*Exchange) {
	var servers []*httptest.Server
	var addrs []string
	for range runIDs {
		server := httptest.NewUnstartedServer(nil)
		servers, addrs = append(servers, server), append(addrs, server.Listener.Addr().String())
	}
	for index, server := range servers {
		start := time.Now().Add(-time.Duration(index) * time.Hour)
		e := New(Options{History: history.NewSampled(testNodes, history.Sampling{Start: start}), Addrs: addrs, Index: index, RunID: runIDs[index], Client: new(http.Client)})
		server.Config.Handler, exchanges = e, append(exchanges, e)
		server.Start()
		t.Cleanup(server.Close)
	}
	return exchanges
}

func gatherAll(t *testing.T, exchanges []*Exchange) (histories []*history.History) {
	var group errgroup.Group
	for _, e := range exchanges {
		gathered := history.New(testNodes)
		histories = append(histories, gathered)
		group.Go(func() error {
			if err := e.MeasureClocks(t.Context()); err != nil {
				return err
			}
			return e.GatherOperations(t.Context(), gathered)
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	return histories
}

func TestEachKeyReachesOneCheckerInItsTime(t *testing.T) {
	exchanges := startExchanges(t, "run", "run", "run")
	const keyCount = 3000
	for index, e := range exchanges {
		for item := range uint64(keyCount) {
			// Generator 0 reads version 9 first. Generator 1 reads version 8 a minute later, whatever
			// its clock says, and generator 2 reads version 7 at the same time as generator 0.
			sent := e.options.History.Now() + time.Duration(index%2)*time.Minute
			read := history.Operation{Sent: sent, Received: sent + 10*time.Second, Key: history.NewKey(0, item), Node: 1, Outcome: history.OutcomeOK, Version: 9}
			for range index {
				read.Version--
			}
			e.options.History.Append(read)
		}
	}
	var total checker.Report
	for index, gathered := range gatherAll(t, exchanges) {
		report := checker.CheckOrder(gathered, checker.Options{})
		if count := report.Verdicts[checker.MonotonicPerNode].CheckedCount; count < keyCount/2 {
			t.Errorf("checker %d has %d operations, expected about %d", index, count, keyCount)
		}
		total.Merge(report)
	}
	if verdict := total.Verdicts[checker.MonotonicPerNode]; verdict.CheckedCount != 3*keyCount || verdict.ViolationCount != keyCount {
		t.Errorf("%v, expected %d violations in %d reads", verdict, keyCount, 3*keyCount)
	}
	if uncertainty, startSkew := exchanges[0].GetClockError(); uncertainty <= 0 || uncertainty > 5*time.Second || (startSkew-2*time.Hour).Abs() > 5*time.Second {
		t.Errorf("clock error = %v and %v, expected a round trip and 2 h", uncertainty, startSkew)
	}
}

func TestOperationsAreWidenedByTheClockError(t *testing.T) {
	exchanges := startExchanges(t, "run", "run")
	for item := range uint64(20) {
		exchanges[1].options.History.Append(history.Operation{Sent: time.Second, Received: 2 * time.Second, Key: history.NewKey(0, item)})
	}
	exchanges[0].offsets = []offsetRange{{}, {-40 * time.Millisecond, 30 * time.Millisecond}}
	exchanges[1].offsets = make([]offsetRange, 2)
	gathered := history.New(testNodes)
	var group errgroup.Group
	group.Go(func() error { return exchanges[0].GatherOperations(t.Context(), gathered) })
	group.Go(func() error { return exchanges[1].GatherOperations(t.Context(), history.New(testNodes)) })
	if err := group.Wait(); err != nil || gathered.GetTotals()[history.Reads] == 0 {
		t.Fatalf("GatherOperations = %v with %v, expected some reads", err, gathered.GetTotals())
	}
	gathered.Visit(history.Filter{}, func(o *history.Operation) {
		if o.Sent != 960*time.Millisecond || o.Received != 2030*time.Millisecond {
			t.Errorf("operation lasts from %v to %v, expected 960ms to 2.03s", o.Sent, o.Received)
		}
	})
}

func TestGeneratorsOfDifferentRunsAreRefused(t *testing.T) {
	testsize.SkipIfShort(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if err := startExchanges(t, "first", "second")[0].MeasureClocks(ctx); err == nil || !strings.Contains(err.Error(), "same arguments") {
		t.Fatalf("MeasureClocks = %v, expected a mismatch", err)
	}
}

func TestIncompleteStreamIsAnError(t *testing.T) {
	if err := readOperations(strings.NewReader(""), offsetRange{}, history.New(testNodes)); err == nil {
		t.Error("readOperations accepted a stream without its end")
	}
	exchanges := startExchanges(t, "run", "run")
	if err := exchanges[0].MeasureClocks(t.Context()); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := exchanges[0].GatherOperations(ctx, history.New(testNodes)); err == nil {
		t.Error("GatherOperations succeeded although a generator's load has not ended")
	}
}
