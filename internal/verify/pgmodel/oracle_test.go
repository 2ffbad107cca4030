package pgmodel

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

func TestOracleAcceptsOnlyValuesWithinTheBound(t *testing.T) {
	newRead := func(value string, version, sentAtMS int64, isStrict bool) read {
		return read{key: "key", value: value, version: version, isStrict: isStrict, sentAt: time.UnixMilli(sentAtMS), repliedAt: time.UnixMilli(sentAtMS + 5)}
	}
	tests := []struct {
		reads    []read
		expected string
	}{
		{[]read{newRead("old", 1, 12_010, false), newRead("new", 2, 12_020, true)}, "<nil>"},
		{[]read{newRead("old", 1, 12_011, false)}, "was replaced"},
		{[]read{newRead("old", 1, 10_010, true)}, "<nil>"},
		{[]read{newRead("old", 1, 10_011, true)}, "was replaced"},
		{[]read{newRead("new", 2, 8990, false)}, "had not shown"},
		{[]read{newRead("other", 2, 10_000, false)}, "had not shown"},
		{[]read{newRead("unsampled", 2, 12_010, false)}, "<nil>"},
		{[]read{newRead("unsampled", 2, 12_011, false)}, "had not shown"},
		{[]read{newRead("unknown", 2, 10_000, false)}, "<nil>"},
		{[]read{newRead("unknown", 2, 12_011, false)}, "had not shown"},
		{[]read{newRead("new", 2, 10_000, false), newRead("old", 1, 10_100, false)}, "version decreased"},
		{[]read{newRead("old", 1, 10_000, false), newRead("new", 1, 10_100, false)}, "two values"},
	}
	for _, test := range tests {
		var o oracle
		keys := []string{"key"}
		o.recordUnknownWrite(keys, "unknown")
		o.recordValues(keys, []string{"old"}, time.UnixMilli(9000), time.UnixMilli(9010))
		o.recordUnsampledWrite(keys, "unsampled")
		o.recordValues(keys, []string{"new"}, time.UnixMilli(10_000), time.UnixMilli(10_010))
		for _, r := range test.reads {
			o.recordRead(r)
		}
		count, err := o.checkReads(time.UnixMilli(20_000))
		if !strings.Contains(fmt.Sprint(err), test.expected) || err == nil && count != len(test.reads) {
			t.Errorf("checked %d of %v with the error %v, expected %q", count, test.reads, err, test.expected)
		}
	}
}

func TestPlansUseEveryActionAndSurviveTheirText(t *testing.T) {
	steps := drawPlan(rand.New(rand.NewPCG(1, planStream)), 2000, 0, nil)
	for seed := range uint64(2 * len(directedActions)) {
		steps = append(steps, drawSeedPlan(seed)...)
	}
	for seed := range uint64(100) {
		steps = append(steps, drawReplicaPlan(seed)...)
	}
	drawn := steps.String()
	if parsed, err := parsePlan(drawn); err != nil || parsed.String() != drawn {
		t.Errorf("the parsed plan differs from the drawn one, with the error %v", err)
	}
	for _, a := range actions {
		for _, name := range append([]string{a.name}, a.related...) {
			if !strings.Contains(drawn, " "+name+"/") {
				t.Errorf("no step has the action %s", name)
			}
		}
	}
	for _, text := range []string{"change", "chnage/1", "change/1(change/2)", "export/1(change/2", "change/1)"} {
		if _, err := parsePlan(text); err == nil {
			t.Errorf("plan %q was accepted, expected an error", text)
		}
	}
}
