package checker

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/history"
)

var (
	testNodes   = []history.Node{{Name: "a", Region: "r0"}, {Name: "b", Region: "r1"}}
	testOptions = Options{
		Dataset:       dataset.Dataset{Items: 10, PriceBytes: 32, StockBytes: 16, CatalogBytes: 256},
		StaleFamilies: []string{"catalog"},
		Audits:        []Audit{{Budget: 100}},
	}
	priceKey, catalogKey, newKey = history.NewKey(0, 1), history.NewKey(2, 1), history.NewKey(0, 10)
)

// Digests of written values.
const x, y history.Digest = 0x11, 0x13

// builder builds an operation. The default is a fresh reply from node a for priceKey.
type builder operation

func newBuilder(kind history.Kind, sentMillis, receivedMillis int, version keyspace.Version, digest history.Digest) builder {
	return builder{
		Sent: time.Duration(sentMillis) * time.Millisecond, Received: time.Duration(receivedMillis) * time.Millisecond,
		Key: priceKey, Kind: kind, Node: 1, Outcome: history.OutcomeOK, Version: version, Digest: digest,
	}
}

func newGet(sent, received int, version keyspace.Version, digest history.Digest) builder {
	return newBuilder(history.KindGet, sent, received, version, digest)
}

func newStrictGet(sent, received int, version keyspace.Version, digest history.Digest) builder {
	return newBuilder(history.KindStrictGet, sent, received, version, digest)
}

func newSet(sent, received int, version keyspace.Version, digest history.Digest) builder {
	return newBuilder(history.KindSet, sent, received, version, digest)
}

func newDelete(sent, received int, version keyspace.Version) builder {
	return newBuilder(history.KindDelete, sent, received, version, history.Absent)
}

func (b builder) onNodeB() builder                                { b.Node = 2; return b }
func (b builder) withKey(key history.Key) builder                 { b.Key = key; return b }
func (b builder) withOutcome(outcome history.Outcome) builder     { b.Outcome = outcome; return b }
func (b builder) withClass(class history.Class) builder           { b.Class = class; return b }
func (b builder) withMinVersion(version keyspace.Version) builder { b.MinVersion = version; return b }
func (b builder) sentEarlier(duration time.Duration) builder      { b.Sent -= duration; return b }

func (b builder) onConnection(connection, position uint32) builder {
	b.Connection, b.Position = connection, position
	return b
}

func getBaseDigest(key history.Key) history.Digest {
	value, _ := testOptions.Dataset.AppendValue(nil, key.Append(nil))
	return history.DigestValue(value)
}

func checkOperations(builders []builder) Report {
	h := history.New(testNodes)
	for _, b := range builders {
		h.Append(operation(b))
	}
	return Check(h, testOptions)
}

func getViolatedPromises(report Report) (promises []Promise) {
	for _, verdict := range report.Verdicts {
		if !verdict.Holds() {
			promises = append(promises, verdict.Promise)
		}
	}
	return promises
}

func TestValidHistories(t *testing.T) {
	base, catalogBase := getBaseDigest(priceKey), getBaseDigest(catalogKey)
	const unknown, stale, invalid = history.OutcomeUnknown, history.OutcomeStale, history.OutcomeInvalid
	for name, builders := range map[string][]builder{
		"initial states":                          {newGet(0, 1, 1, base), newGet(0, 1, 0, history.Absent).withKey(newKey)},
		"old version 1 ns inside the bound":       {newSet(0, 10, 5, x), newGet(2010, 9000, 1, base).onNodeB().sentEarlier(1)},
		"bound counts from the acknowledgement":   {newSet(0, 5000, 5, x), newGet(6000, 6001, 1, base).onNodeB()},
		"unseen unknown write starts no bound":    {newSet(0, 10, 0, x).withOutcome(unknown), newGet(9000, 9001, 1, base)},
		"marked-stale catalog":                    {newSet(0, 10, 5, x).withKey(catalogKey), newGet(9000, 9001, 1, catalogBase).withKey(catalogKey).onNodeB().withOutcome(stale)},
		"keys are independent":                    {newSet(0, 10, 5, x), newGet(9000, 9001, 1, catalogBase).withKey(catalogKey)},
		"read sent at the instant of a reply":     {newSet(0, 10, 5, x), newGet(10, 20, 1, base)},
		"concurrent reads in any order":           {newSet(0, 99, 5, x), newGet(1, 20, 5, x), newGet(19, 30, 1, base)},
		"connections are independent":             {newSet(0, 99, 5, x).onConnection(1, 0), newGet(0, 99, 1, base).onConnection(2, 1)},
		"write below an earlier pipelined read":   {newSet(0, 99, 6, y).onNodeB(), newGet(0, 99, 6, y).onConnection(1, 0), newSet(0, 99, 5, x).onConnection(1, 1)},
		"read before the acknowledgement":         {newSet(5, 99, 5, x), newGet(0, 5, 5, x)},
		"concurrent writes in any order":          {newSet(0, 10, 6, x), newSet(10, 20, 5, y)},
		"first write of a new key is version 1":   {newSet(0, 10, 1, x).withKey(newKey), newGet(20, 30, 1, x).withKey(newKey)},
		"delete and re-create":                    {newDelete(0, 1, 2), newGet(2, 3, 2, history.Absent), newSet(4, 5, 9, x), newGet(6, 7, 9, x)},
		"unknown write applies after a later one": {newSet(0, 10, 0, x).withOutcome(unknown), newSet(20, 30, 5, y), newGet(9000, 9001, 6, x), newGet(9002, 9003, 6, x)},
		"two unknown deletes make two versions":   {newDelete(50, 51, 0).withOutcome(unknown), newDelete(0, 1, 0).withOutcome(unknown), newGet(5, 6, 2, history.Absent), newGet(60, 61, 3, history.Absent)},
		"refused write is not seen":               {newSet(0, 10, 0, x).withOutcome(history.OutcomeRefused), newGet(20, 30, 1, base)},
		"failed reads say nothing":                {newSet(0, 10, 5, x), newGet(9000, 9001, 0, 0).withOutcome(history.OutcomeRefused), newGet(9000, 9001, 0, 0).withOutcome(unknown)},
		"STRICT concurrent with a write":          {newSet(0, 10, 5, x), newStrictGet(10, 20, 1, base).onNodeB()},
		"STRICT returns the acknowledged write":   {newSet(0, 10, 5, x), newStrictGet(11, 20, 5, x).onNodeB()},
		"STRICT is bound by writes, not reads":    {newSet(0, 99, 5, x), newGet(1, 2, 5, x), newStrictGet(10, 20, 1, base).onNodeB()},
		"MINVERSION is met exactly":               {newSet(0, 10, 5, x), newGet(20, 30, 5, x).withMinVersion(5)},
		"MINVERSION does not exist":               {newSet(0, 10, 5, x), newGet(20, 30, 0, 0).withMinVersion(6).withOutcome(invalid)},
	} {
		if report := checkOperations(builders); !report.Holds() {
			t.Errorf("%s: expected no violation, got\n%v", name, report)
		}
	}
}

func TestFaultyHistories(t *testing.T) {
	base, catalogBase := getBaseDigest(priceKey), getBaseDigest(catalogKey)
	const unknown, stale = history.OutcomeUnknown, history.OutcomeStale
	staleness, monotonic, durability := []Promise{BoundedStaleness}, []Promise{MonotonicPerNode}, []Promise{Durability}
	tests := []struct {
		name                string
		builders            []builder
		expectedPromises    []Promise
		expectedDescription string
	}{
		{"exactly 2 s after an acknowledgement", []builder{newSet(0, 10, 5, x), newGet(2010, 2011, 1, base).onNodeB()}, staleness, "sent 2s after"},
		{"2 s after a read", []builder{newSet(0, 9, 0, x).withOutcome(unknown), newGet(5, 10, 5, x), newGet(2010, 2011, 1, base).onNodeB()}, staleness, "sent 2s after"},
		{"later write does not restart the bound", []builder{newSet(0, 10, 5, x), newSet(1990, 2000, 6, y), newGet(2010, 2011, 1, base).onNodeB()}, staleness, "sent 2s after"},
		{"2 s after a marked-stale read", []builder{newSet(0, 9000, 5, x).withKey(catalogKey), newGet(5, 10, 5, x).withKey(catalogKey).withOutcome(stale), newGet(2010, 2011, 1, catalogBase).withKey(catalogKey).onNodeB()}, staleness, "sent 2s after"},
		{"deleted value", []builder{newDelete(0, 10, 5), newGet(3000, 3001, 1, base).onNodeB()}, staleness, "after a newer version"},
		{"cached absence", []builder{newSet(0, 10, 5, x).withKey(newKey), newGet(3000, 3001, 0, history.Absent).withKey(newKey).onNodeB()}, staleness, "after a newer version"},
		{"marked-stale price", []builder{newGet(0, 1, 1, base).withOutcome(stale)}, staleness, "does not allow"},

		{"below the node's write", []builder{newSet(0, 10, 5, x), newGet(11, 12, 1, base)}, monotonic, "before the read was sent"},
		{"below the node's read", []builder{newSet(0, 10, 5, x).onNodeB(), newGet(1, 5, 5, x), newGet(6, 7, 1, base)}, monotonic, "before the read was sent"},
		{"marked-stale goes backwards", []builder{newSet(0, 10, 5, x).withKey(catalogKey), newGet(11, 12, 1, catalogBase).withKey(catalogKey).withOutcome(stale)}, monotonic, "before the read was sent"},
		{"below a pipelined read", []builder{newSet(0, 99, 5, x).onNodeB(), newGet(1, 5, 5, x).onConnection(1, 0), newGet(1, 5, 1, base).onConnection(1, 1)}, monotonic, "same connection"},
		{"below a pipelined write", []builder{newSet(0, 5, 5, x).onConnection(1, 7), newGet(0, 5, 1, base).onConnection(1, 9)}, monotonic, "same connection"},

		{"bytes differ from the write", []builder{newSet(0, 10, 5, x), newGet(1, 5, 5, y)}, durability, "two contents"},
		{"absent at a set", []builder{newSet(0, 10, 5, x), newGet(11, 12, 5, history.Absent)}, durability, "two contents"},
		{"value at a delete", []builder{newDelete(0, 10, 5), newGet(11, 12, 5, x)}, durability, "two contents"},
		{"two unknown writes share a version", []builder{newSet(0, 1, 0, x).withOutcome(unknown), newSet(0, 1, 0, y).withOutcome(unknown), newGet(2, 3, 5, x), newGet(4, 5, 5, y)}, durability, "two contents"},
		{"another key's base value", []builder{newGet(0, 1, 1, catalogBase)}, durability, "differs from the base"},
		{"base key absent at version 1", []builder{newGet(0, 1, 1, history.Absent)}, durability, "differs from the base"},
		{"base key absent at version 0", []builder{newGet(0, 1, 0, history.Absent)}, durability, "at version 0"},
		{"value at version 0", []builder{newGet(0, 1, 0, x).withKey(newKey)}, durability, "differs from the base"},
		{"version from nowhere", []builder{newGet(0, 1, 5, x)}, durability, "no client wrote"},
		{"base value at a later version", []builder{newGet(0, 1, 5, base)}, durability, "no client wrote"},
		{"absence from nowhere", []builder{newGet(0, 1, 5, history.Absent)}, durability, "no delete"},
		{"refused set is seen", []builder{newSet(0, 1, 0, x).withOutcome(history.OutcomeRefused), newGet(2, 3, 5, x)}, durability, "not applied"},
		{"unsent set is seen", []builder{newSet(0, 1, 0, x).withOutcome(history.OutcomeUnsent), newGet(2, 3, 5, x)}, durability, "not applied"},
		{"refused delete is seen", []builder{newDelete(0, 1, 0).withOutcome(history.OutcomeRefused), newGet(2, 3, 5, history.Absent)}, durability, "no delete"},
		{"unknown set applies twice", []builder{newSet(0, 1, 0, x).withOutcome(unknown), newGet(2, 3, 5, x), newGet(4, 5, 6, x)}, durability, "applied twice"},
		{"unknown delete applies twice", []builder{newDelete(0, 1, 0).withOutcome(unknown), newGet(2, 3, 5, history.Absent), newGet(4, 5, 6, history.Absent)}, durability, "no delete"},
		{"acknowledged set applies twice", []builder{newSet(0, 1, 5, x), newGet(2, 3, 6, x)}, durability, "second version"},
		{"version is reused", []builder{newSet(0, 10, 5, x), newSet(0, 10, 5, y)}, durability, "two writes"},
		{"write keeps the base version", []builder{newSet(0, 10, 1, x)}, durability, "initial"},
		{"write below an earlier write", []builder{newSet(0, 10, 6, x), newSet(11, 20, 5, y).onNodeB()}, durability, "known before"},
		{"write below an earlier read", []builder{newSet(0, 99, 6, x), newGet(1, 2, 6, x), newSet(11, 20, 5, y).onNodeB()}, durability, "known before"},
		{"read precedes its write", []builder{newGet(0, 1, 5, x), newSet(2, 3, 5, x)}, durability, "known before"},
		{"read precedes its unknown write", []builder{newGet(0, 1, 5, x), newSet(2, 3, 0, x).withOutcome(unknown)}, durability, "known before"},
		{"lost write", []builder{newSet(0, 10, 5, x), newStrictGet(20, 30, 1, base).onNodeB().withClass(history.ClassReadBack)}, []Promise{Durability, Strict}, "missing after the load"},

		{"STRICT below an acknowledged write", []builder{newSet(0, 10, 5, x), newStrictGet(11, 12, 1, base).onNodeB()}, []Promise{Strict}, "STRICT read"},
		{"below MINVERSION", []builder{newGet(0, 1, 1, base).withMinVersion(2)}, []Promise{MinVersion}, "below its MINVERSION"},
		{"marked-stale MINVERSION", []builder{newGet(0, 1, 1, catalogBase).withKey(catalogKey).withMinVersion(1).withOutcome(stale)}, []Promise{MinVersion}, "marked stale"},
		{"ERR for a version that exists", []builder{newSet(0, 10, 5, x), newGet(11, 12, 0, 0).withMinVersion(5).withOutcome(history.OutcomeInvalid)}, []Promise{MinVersion}, "got ERR"},
	}
	for _, test := range tests {
		report := checkOperations(test.builders)
		if !slices.Equal(getViolatedPromises(report), test.expectedPromises) || !strings.Contains(report.String(), test.expectedDescription) {
			t.Errorf("%s: expected violations of %v with %q, got\n%v", test.name, test.expectedPromises, test.expectedDescription, report)
		}
	}
}

func TestVerdictExplainsViolations(t *testing.T) {
	builders := []builder{newSet(0, 10, 5, x), newSet(20, 30, 6, y)}
	for range 10 {
		builders = append(builders, newGet(2500, 2501, 5, x).onNodeB())
	}
	report := checkOperations(builders)
	expected := "bounded staleness   VIOLATED (10 violations, 10 checked)" + strings.Repeat(`
  price:{1}: a fresh read was sent 2.47s after a newer version was known
    0.020000s-0.030000s set price:{1} -> ok version=6 digest=0000000000000013 node=a client=r0 class=main
    2.500000s-2.501000s get price:{1} -> ok version=5 digest=0000000000000011 node=b client=r0 class=main`, maxExampleCount)
	if actual := report.Verdicts[BoundedStaleness].String(); actual != expected {
		t.Errorf("verdict is\n%s\nexpected\n%s", actual, expected)
	}
	if report.MaxStaleness != 2470*time.Millisecond {
		t.Errorf("MaxStaleness = %v, expected 2.47s", report.MaxStaleness)
	}
}
