package history

import (
	"reflect"
	"testing"
	"testing/synctest"
	"time"
)

var testNodes = []Node{{Name: "a", Region: "r0"}, {Name: "b", Region: "r1"}}

func newRead(scheduled, latency time.Duration, outcome Outcome) Operation {
	// Sent equals Received, so any latency comes from Scheduled.
	return Operation{Scheduled: scheduled, Sent: scheduled + latency, Received: scheduled + latency, Node: 1, Outcome: outcome, Source: SourceLocal}
}

func getWindow(h *History, from, to time.Duration) Filter {
	return Filter{From: h.Start().Add(from), To: h.Start().Add(to)}
}

func TestOperationIsCompactAndPointerFree(t *testing.T) {
	operationType := reflect.TypeFor[Operation]()
	if operationType.Size() != 80 {
		t.Errorf("size is %d, expected 80", operationType.Size())
	}
	for field := range operationType.Fields() {
		if kind := field.Type.Kind(); kind < reflect.Int || kind > reflect.Uint64 {
			t.Errorf("field %s is a %v, expected an integer", field.Name, kind)
		}
	}
}

func TestParseKey(t *testing.T) {
	if key, err := ParseKey("catalog:{42}"); err != nil || key != NewKey(2, 42) {
		t.Errorf("ParseKey = %v, %v, expected catalog:{42}", key, err)
	}
	for _, text := range []string{"", "price", "price:42", "price:{042}", "price:{-1}", "other:{1}"} {
		if key, err := ParseKey(text); err == nil {
			t.Errorf("ParseKey(%q) = %v, expected an error", text, key)
		}
	}
}

func TestMetrics(t *testing.T) {
	otherRegion, fromOrigin := newRead(0, 0, OutcomeOK), newRead(0, time.Second, OutcomeOK)
	otherRegion.Node, fromOrigin.Source = 2, SourceOrigin
	tests := []struct {
		name      string
		operation Operation
		expected  Counts
	}{
		{"at the latency limit", newRead(0, FreshLatency, OutcomeOK), Counts{Reads: 1, Fresh: 1, Local: 1, Answered: 1, AnsweredInTime: 1}},
		{"past the latency limit", newRead(0, FreshLatency+1, OutcomeOK), Counts{Reads: 1, Late: 1, Answered: 1}},
		{"memory of another region", otherRegion, Counts{Reads: 1, Fresh: 1, Answered: 1, AnsweredInTime: 1}},
		{"slow miss", fromOrigin, Counts{Reads: 1, Late: 1, FromOrigin: 1, Answered: 1}},
		{"marked-stale", newRead(0, 0, OutcomeStale), Counts{Reads: 1, Stale: 1, Answered: 1, AnsweredInTime: 1, RefusedPromptly: 1}},
		{"refused promptly", newRead(0, RefusalLatency, OutcomeRefused), Counts{Reads: 1, Refused: 1, Answered: 1, AnsweredInTime: 1, RefusedPromptly: 1}},
		{"refused slowly", newRead(0, RefusalLatency+1, OutcomeRefused), Counts{Reads: 1, Refused: 1, Answered: 1, AnsweredInTime: 1}},
		{"refused in time", newRead(0, ReplyDeadline, OutcomeRefused), Counts{Reads: 1, Refused: 1, Answered: 1}},
		{"refused late", newRead(0, ReplyDeadline+1, OutcomeRefused), Counts{Reads: 1, Refused: 1}},
		{"timeout", newRead(0, 0, OutcomeUnknown), Counts{Reads: 1, Failed: 1}},
		{"unsent", newRead(0, 0, OutcomeUnsent), Counts{Reads: 1, Unsent: 1}},
		{"acknowledged write", Operation{Kind: KindSet, Outcome: OutcomeOK}, Counts{Writes: 1, Acknowledged: 1}},
		{"refused write", Operation{Kind: KindDelete, Outcome: OutcomeRefused}, Counts{Writes: 1, RefusedWrites: 1}},
		{"unknown write", Operation{Kind: KindSet, Outcome: OutcomeUnknown}, Counts{Writes: 1, UnknownWrites: 1}},
		{"unsent write", Operation{Kind: KindSet}, Counts{Writes: 1}},
		{"retry", Operation{Class: ClassRetry, Outcome: OutcomeOK}, Counts{}},
	}
	for _, test := range tests {
		h := New(testNodes)
		h.Append(test.operation)
		if scored, live := h.Score(Filter{}).Counts, h.GetTotals("r0"); scored != test.expected || live != test.expected || h.GetTotals("r1") != (Counts{}) {
			t.Errorf("%s: scored counts %v, live counts %v, expected %v", test.name, scored, live, test.expected)
		}
	}
}

func TestFilter(t *testing.T) {
	h := New(testNodes)
	h.Append(
		Operation{Scheduled: time.Second - 1, Node: 1, Client: ClientCluster},
		Operation{Scheduled: time.Second, Node: 2, Region: 1, Key: NewKey(0, 7)},
		Operation{Scheduled: 2 * time.Second},
		Operation{Scheduled: time.Second, Class: ClassCrawler},
	)
	tests := []struct {
		filter        Filter
		expectedCount int64
	}{
		{Filter{}, 3},
		{getWindow(h, time.Second, 2*time.Second), 1},
		{Filter{Regions: []string{"r0"}}, 2},
		{Filter{Nodes: []string{"a"}}, 2}, // With the read from its region that no node answered
		{Filter{Nodes: []string{testNodes[1].Name}}, 1},
		{Filter{Clients: []ClientKind{ClientCluster}}, 1},
		{Filter{Classes: []Class{ClassCrawler}}, 1},
		{Filter{MatchKey: func(key Key) bool { return key.Item() == 7 }}, 1},
	}
	for _, test := range tests {
		if count := h.Score(test.filter).Counts[Reads]; count != test.expectedCount {
			t.Errorf("filter %+v selects %d reads, expected %d", test.filter, count, test.expectedCount)
		}
	}
}

func TestWholePages(t *testing.T) {
	h := New(testNodes)
	for pageIndex := range 1000 { // More than one chunk in some shards.
		page := make([]Operation, 100)
		for index := range page {
			page[index] = newRead(0, 0, OutcomeOK)
			page[index].PageIndex = uint8(index + 1)
		}
		if pageIndex%4 == 0 {
			page[0].Outcome, page[99].Outcome = OutcomeStale, OutcomeRefused
		}
		h.Append(page...)
		h.Append(newRead(0, 0, OutcomeRefused))
	}
	if score := h.Score(Filter{}); score.Pages != 1000 || score.GetWholePageShare() != 0.75 {
		t.Errorf("%d of %d pages are whole, expected 750 of 1000", score.WholePages, score.Pages)
	}
}

func TestLatencyQuantiles(t *testing.T) {
	h := New(testNodes)
	for millis := range 999 {
		h.Append(newRead(0, time.Duration(millis+1)*time.Millisecond, OutcomeOK))
	}
	h.Append(newRead(0, 0, OutcomeUnsent))
	score := h.Score(Filter{})
	for actual, expected := range map[time.Duration]time.Duration{score.P50: 500 * time.Millisecond, score.P99: 990 * time.Millisecond, score.P999: 999 * time.Millisecond} {
		if actual < expected || actual > expected+expected/128 {
			t.Errorf("quantile is %v, expected at most 0.8%% above %v", actual, expected)
		}
	}
	if score.MaxSendDelay != 999*time.Millisecond {
		t.Errorf("MaxSendDelay = %v, expected 999ms", score.MaxSendDelay)
	}
	h.Append(newRead(0, 0, OutcomeUnknown))
	if p999 := h.Score(Filter{}).P999; p999 != Unbounded {
		t.Errorf("P999 = %v with 2 of 1001 reads unanswered, expected Unbounded", p999)
	}
}

func TestWorstSecondAndRecovery(t *testing.T) {
	h := New(testNodes)
	for millis := range 10_000 {
		outcome := OutcomeOK
		if millis >= 1700 && millis < 2300 || millis >= 5000 && millis < 5100 {
			outcome = OutcomeRefused
		}
		h.Append(newRead(time.Duration(millis)*time.Millisecond, 0, outcome))
	}
	score := h.Score(getWindow(h, time.Second, 10*time.Second))
	if share, start := score.GetWorstSecond(Fresh); share != 0.4 || start != 300*time.Millisecond {
		t.Errorf("worst second has share %v at %v, expected 0.4 at 300ms", share, start)
	}
	for share, expected := range map[float64]time.Duration{0.99: 4100 * time.Millisecond, 0.9: 1200 * time.Millisecond, 0.4: 0} {
		if elapsed, isReached := score.FindRecovery(Fresh, share); !isReached || elapsed != expected {
			t.Errorf("FindRecovery(%v) = %v, %v, expected %v", share, elapsed, isReached, expected)
		}
	}
	for _, end := range []time.Duration{5500 * time.Millisecond, 12 * time.Second} {
		if elapsed, isReached := h.Score(getWindow(h, 0, end)).FindRecovery(Fresh, 0.99); isReached {
			t.Errorf("window that ends at %v recovers after %v, expected no recovery", end, elapsed)
		}
	}
}

func TestFindLongestGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := New(testNodes)
		for seconds, outcome := range map[int]Outcome{2: OutcomeOK, 3: OutcomeRefused, 5: OutcomeOK, 6: OutcomeOK} {
			h.Append(Operation{Kind: KindSet, Outcome: outcome, Received: time.Duration(seconds) * time.Second})
		}
		time.Sleep(time.Minute)
		for end, expected := range map[time.Duration]time.Duration{7 * time.Second: 3 * time.Second, 10 * time.Second: 4 * time.Second} {
			if gap := h.FindLongestGap(getWindow(h, time.Second, end), Acknowledged); gap != expected {
				t.Errorf("gap until %v is %v, expected %v", end, gap, expected)
			}
		}
	})
}
