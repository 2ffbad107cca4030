package audit

import (
	"crypto/sha256"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// makeRow takes an empty value for an absent key.
func makeRow(value string, lastVersion keyspace.Version) status.RowSample {
	row := status.RowSample{LastVersion: lastVersion, History: "first"}
	if digest := sha256.Sum256([]byte(value)); value != "" {
		row.Exists, row.Value, row.Digest = true, []byte(value), digest[:]
	}
	return row
}

func makeReply(value string, version keyspace.Version) reply {
	return reply{exists: value != "", value: []byte(value), version: version}
}

func makeRedisReply(value string) reply {
	return reply{exists: true, value: []byte(value), isForeign: true}
}

func TestVerdicts(t *testing.T) {
	t.Parallel()
	afterGap, large := makeRow("a", 5), makeRow("a", 5)
	afterGap.History, large.Value = "second", nil
	failed := status.RowSample{Error: "locked"}
	for name, test := range map[string]struct {
		before, after status.RowSample
		reply         reply
		expected      verdict
	}{
		"equal":                        {makeRow("a", 5), makeRow("a", 5), makeReply("a", 5), verdictMatch},
		"both absent":                  {makeRow("", 0), makeRow("", 0), makeReply("", 0), verdictMatch},
		"only a digest":                {large, large, makeReply("a", 5), verdictMatch},
		"replaced value":               {makeRow("a", 5), makeRow("a", 5), makeReply("b", 4), verdictMismatch},
		"change that the stream lost":  {makeRow("a", 5), makeRow("a", 5), makeReply("b", 5), verdictMismatch},
		"delete that the stream lost":  {makeRow("", 0), makeRow("", 0), makeReply("b", 1), verdictMismatch},
		"insert that the stream lost":  {makeRow("a", 0), makeRow("a", 0), makeReply("", 0), verdictMismatch},
		"empty value is not absence":   {makeRow("", 0), makeRow("", 0), reply{exists: true}, verdictMismatch},
		"changed after the read":       {makeRow("a", 5), makeRow("b", 6), makeReply("a", 5), verdictChanged},
		"changed and changed back":     {makeRow("a", 5), makeRow("a", 7), makeReply("b", 6), verdictChanged},
		"created and deleted again":    {makeRow("", 0), makeRow("", 7), makeReply("b", 6), verdictChanged},
		"late change without a record": {makeRow("a", 5), makeRow("b", 5), makeReply("a", 5), verdictChanged},
		"behind a key that changes":    {makeRow("a", 5), makeRow("c", 9), makeReply("b", 4), verdictMismatch},
		"gap between the queries":      {makeRow("a", 5), afterGap, makeReply("b", 4), verdictUnverified},
		"first query failed":           {failed, makeRow("", 0), makeReply("b", 4), verdictUnverified},
		"second query failed":          {makeRow("", 0), failed, makeReply("", 0), verdictUnverified},
		"refusal":                      {makeRow("a", 5), makeRow("a", 5), reply{failure: verdictRefused}, verdictRefused},
		"Lodestar's JSON is exact":     {makeRow("1.50", 5), makeRow("1.50", 5), makeReply("1.5", 5), verdictMismatch},
		"stale in Redis":               {makeRow("a", 5), makeRow("a", 5), makeRedisReply("b"), verdictMismatch},
		"deleted row in Redis":         {makeRow("", 5), makeRow("", 5), makeRedisReply("b"), verdictMismatch},
		"changed back in Redis":        {makeRow("a", 5), makeRow("a", 7), makeRedisReply("b"), verdictChanged},
		"other JSON format in Redis":   {makeRow(`{"a":[19.90,20.0],"b":"é"}`, 5), makeRow(`{"a":[19.90,20.0],"b":"é"}`, 5), makeRedisReply(`{"b": "\u00e9", "a": [19.9, 20]}`), verdictMatch},
		"large number in Redis":        {makeRow("9007199254740993", 5), makeRow("9007199254740993", 5), makeRedisReply("9007199254740992"), verdictMismatch},
		"other magnitude in Redis":     {makeRow("100", 5), makeRow("100", 5), makeRedisReply("10.0"), verdictMismatch},
		"text after JSON in Redis":     {makeRow("1", 5), makeRow("1", 5), makeRedisReply("1 2"), verdictMismatch},
	} {
		if result := judgeReply(&test.before, &test.after, &test.reply); result != test.expected {
			t.Errorf("%s: verdict = %s, expected %s", name, result, test.expected)
		}
	}
}

func TestRateFollowsTheBudget(t *testing.T) {
	t.Parallel()
	a := New(Options{KeysPerSecond: 300, Logger: slog.New(slog.DiscardHandler)})
	for _, step := range []struct {
		origin   *status.Origin
		expected float64
	}{{&status.Origin{Budget: 40000}, 100}, {&status.Origin{Budget: 1200}, 10}, {nil, 10}, {&status.Origin{Budget: 1}, 1.0 / 3}} {
		a.adjustRate(status.NewFleet(time.Now(), []status.Process{{Member: status.Member{Role: pki.RoleOrigin}, Origin: step.origin}}))
		if rate := a.getSourceRate(); rate != step.expected {
			t.Errorf("rate of a source with the origin %+v = %v, expected %v", step.origin, rate, step.expected)
		}
	}
}

func TestSummaryPassesOnlyIfEachCacheWasJudged(t *testing.T) {
	t.Parallel()
	r := newResults(nil)
	expectCheck := func(expected string) {
		t.Helper()
		if err := r.buildSummary().Check(); (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
	us, eu := series{"price", cacheName{"lodestar", "us"}}, series{"price", cacheName{"lodestar", "eu"}}
	r.recordFailure(errors.New("403 Forbidden"))
	expectCheck("no reply was compared with the database\n403 Forbidden")
	r.recordResult(us, verdictMatch)
	r.recordResult(eu, verdictRefused)
	expectCheck(`no reply of ["eu"]`)
	r.recordResult(eu, verdictMatch)
	expectCheck("")
	r.recordResult(us, verdictMismatch)
	expectCheck("1 replies differed")
}
