package checker

import (
	"slices"
	"testing"

	"example.com/lodestar/internal/verify/history"
)

func newCommit(sent, received int, digest history.Digest) builder {
	b := newSet(sent, received, 0, digest).withOutcome(history.OutcomeCommitted)
	if b.Node = history.NoNode; digest == history.Absent {
		b.Kind = history.KindDelete
	}
	return b
}

func TestCommitsCountFromTheDatabase(t *testing.T) {
	base := getBaseDigest(priceKey)
	for name, test := range map[string]struct {
		builders []builder
		expected []Promise
	}{
		"old row inside the bound":    {[]builder{newCommit(0, 10, x), newGet(2010, 2011, 1, base).sentEarlier(1)}, nil},
		"commit that is read":         {[]builder{newCommit(0, 10, x), newGet(20, 21, 7, x), newStrictGet(3000, 3001, 7, x)}, nil},
		"concurrent commits":          {[]builder{newCommit(0, 10, x), newCommit(5, 20, y), newGet(3000, 3001, 2, x)}, nil},
		"delete that is read":         {[]builder{newCommit(0, 10, history.Absent), newGet(3000, 3001, 2, history.Absent)}, nil},
		"commit that is never read":   {[]builder{newCommit(0, 10, x), newGet(2010, 2011, 1, base)}, []Promise{BoundedStaleness}},
		"delete that is never read":   {[]builder{newCommit(0, 10, history.Absent), newGet(2010, 2011, 1, base)}, []Promise{BoundedStaleness}},
		"commit that is read late":    {[]builder{newCommit(0, 10, x), newGet(2010, 2011, 1, base), newGet(3000, 3001, 7, x)}, []Promise{BoundedStaleness}},
		"second commit is lost":       {[]builder{newCommit(0, 10, x), newCommit(20, 30, y), newGet(3000, 3001, 7, x)}, []Promise{BoundedStaleness}},
		"STRICT misses a commit":      {[]builder{newCommit(0, 10, x), newStrictGet(11, 12, 1, base)}, []Promise{Strict}},
		"value that nobody committed": {[]builder{newCommit(0, 10, x), newGet(20, 21, 7, y)}, []Promise{Durability}},
		"commit applied twice":        {[]builder{newCommit(0, 10, x), newGet(20, 21, 7, x), newGet(30, 31, 8, x)}, []Promise{Durability}},
		"versions against commit order": {
			[]builder{newCommit(0, 10, x), newCommit(20, 30, y), newGet(40, 41, 7, y), newGet(50, 51, 8, x)}, []Promise{Durability},
		},
	} {
		if report := checkOperations(test.builders); !slices.Equal(getViolatedPromises(report), test.expected) {
			t.Errorf("%s: report is\n%v\nexpected violations of %v", name, report, test.expected)
		}
	}
}
