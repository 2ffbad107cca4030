package checker

import (
	"testing"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/history"
)

func newTestHistory(builders ...builder) *history.History {
	h := history.New(testNodes)
	for _, b := range builders {
		h.Append(operation(b))
	}
	return h
}

func TestPriorVersionExcusesOnlyEarlierWrites(t *testing.T) {
	for name, test := range map[string]struct {
		operations   []builder
		priorVersion keyspace.Version
		holds        bool
	}{
		"earlier write":           {[]builder{newGet(0, 1, 7, x)}, 7, true},
		"later unexplained write": {[]builder{newGet(0, 1, 8, x)}, 7, false},
		"two contents":            {[]builder{newGet(0, 1, 7, x), newGet(2, 3, 7, y)}, 7, false},
		"wrong base value":        {[]builder{newGet(0, 1, 1, x)}, 7, false},
		"write below the bound":   {[]builder{newSet(0, 1, 7, x)}, 7, false},
	} {
		options := testOptions
		options.PriorVersions = []keyspace.Version{test.priorVersion}
		if report := CheckKeys(newTestHistory(test.operations...), options); report.Holds() != test.holds {
			t.Errorf("%s: holds = %v, expected %v\n%v", name, report.Holds(), test.holds, report)
		}
	}
}

func TestCheckOrderNeedsNoWrites(t *testing.T) {
	if report := CheckOrder(newTestHistory(newGet(0, 1, 7, x), newGet(2, 3, 8, y)), testOptions); !report.Holds() {
		t.Errorf("rising versions are reported:\n%v", report)
	}
	if report := CheckOrder(newTestHistory(newGet(0, 1, 8, x), newGet(2, 3, 7, y)), testOptions); report.Verdicts[MonotonicPerNode].ViolationCount != 1 {
		t.Errorf("falling versions are not reported:\n%v", report)
	}
}
