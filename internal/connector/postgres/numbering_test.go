package postgres

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
	"example.com/lodestar/internal/keyspace"
)

const eraseRecordsStatement = "SELECT lo_unlink(oid) FROM pg_largeobject_metadata WHERE lomowner = 'shop'::regrole"

func requireNoError(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func runSQL(t *testing.T, database *config.Postgres, statements string) {
	conn, err := Connect(t.Context(), database)
	requireNoError(t, err)
	defer conn.Close(t.Context())
	requireNoError(t, conn.Exec(t.Context(), statements).Close())
}

// startDatabase returns the settings of a role without privileges. It and another role each own an unrelated large object.
func startDatabase(t *testing.T) *config.Postgres {
	t.Parallel()
	server := postgrestest.StartForTest(t)
	runSQL(t, &config.Postgres{URL: server.GetURL()}, "CREATE ROLE shop LOGIN; SELECT lo_create(0)")
	database := &config.Postgres{URL: server.GetURLFor("shop")}
	runSQL(t, database, `SELECT lo_from_bytea(0, '\xff00')`)
	return database
}

func reserveAt(t *testing.T, database *config.Postgres, now time.Time) keyspace.Index {
	start, err := reserveVersions(t.Context(), database, now)
	requireNoError(t, err)
	return start
}

func TestVersionsRiseWithoutRecordsAndStayExactAsDoubles(t *testing.T) {
	database := startDatabase(t)
	var previous keyspace.Index
	for index := range 70 {
		if index == 3 {
			runSQL(t, database, eraseRecordsStatement)
		}
		start := reserveAt(t, database, time.Now())
		if start <= previous || start > 1<<53-maxVersionsPerLog {
			t.Errorf("log %d starts after %d, expected above %d with room below 2^53", index, start, previous)
		}
		previous = start
	}
}

func TestVersionsRiseAboveARecordWithoutClocks(t *testing.T) {
	const recorded = 8_000_000_000_000_000
	database := startDatabase(t)
	runSQL(t, database, fmt.Sprintf("SELECT lo_from_bytea(0, 'lodestar versions start after %d')", recorded))
	if start := reserveAt(t, database, time.Now()); start < recorded+maxVersionsPerLog {
		t.Fatalf("the log starts after %d, expected at least %d", start, recorded+maxVersionsPerLog)
	}
}

// A start from a wrong clock would be known only from its record, which can be erased.
func TestWrongClockReservesNoVersions(t *testing.T) {
	database, now := startDatabase(t), time.Now()
	for _, clock := range []time.Time{now.Add(-5 * time.Minute), now.Add(5 * time.Minute), now.AddDate(30, 0, 0), time.Unix(0, 0)} {
		if start, err := reserveVersions(t.Context(), database, clock); err == nil || !strings.Contains(err.Error(), "correct the clock") {
			t.Errorf("with the clock at %v, reserveVersions = %d, %v, expected an error about the clock", clock, start, err)
		}
	}
	if start := reserveAt(t, database, time.Now()); int64(start) > clockOffset+time.Now().UnixMicro() {
		t.Errorf("the log starts after %d, expected no start ahead of the clock", start)
	}
}

func TestVersionsRiseAfterAnAcceptedSkew(t *testing.T) {
	database, skew := startDatabase(t), maxClockDisagreement*2/3
	firstReleaseStart := keyspace.Index(time.Now().UnixMicro()) // That release left no record.
	ahead := reserveAt(t, database, time.Now().Add(skew))
	start := reserveAt(t, database, time.Now())
	if limit := clockOffset + time.Now().Add(3*maxClockDisagreement).UnixMicro(); ahead < firstReleaseStart+maxVersionsPerLog || start <= ahead || int64(start) > limit {
		t.Errorf("the logs start after %d and %d, expected them to rise from %d to at most %d", ahead, start, firstReleaseStart+maxVersionsPerLog, limit)
	}
}

// A log may assign up to one version per microsecond, from the time at which its start was returned.
func TestVersionsRiseAboveALogFromAFastClock(t *testing.T) {
	t.Parallel()
	const skew = time.Second
	for name, statement := range map[string]string{"with records": "SELECT 1", "without records": eraseRecordsStatement} {
		t.Run(name, func(t *testing.T) {
			database := startDatabase(t)
			firstStart := reserveAt(t, database, time.Now().Add(skew))
			time.Sleep(skew)
			runSQL(t, database, statement)
			highestVersion := firstStart + keyspace.Index(skew.Microseconds())
			if start := reserveAt(t, database, time.Now()); start < highestVersion {
				t.Errorf("the second log starts after %d, expected at least %d", start, highestVersion)
			}
		})
	}
}

func TestStartRisesAfterBothClocksWereAhead(t *testing.T) {
	now := time.Now()
	for _, skew := range []time.Duration{time.Second, time.Hour} {
		last := reservation{start: clockOffset + now.Add(skew).UnixMicro(), unixMicro: now.Add(skew).UnixMicro()}
		if start, minimum := computeStart(last, now.UnixMicro()), last.start+maxClockDisagreement.Microseconds(); start < minimum {
			t.Errorf("after a skew of %v, computeStart = %d, expected at least %d", skew, start, minimum)
		}
	}
}

// The records are those of runs in which both clocks were ahead.
func TestVersionsRiseAfterEachLostOriginDisk(t *testing.T) {
	database, now := startDatabase(t), time.Now()
	for _, recordedAt := range []time.Time{now.Add(5 * time.Minute), now.AddDate(30, 0, 0)} {
		previous := keyspace.Index(clockOffset + recordedAt.UnixMicro())
		runSQL(t, database, "SELECT lo_from_bytea(0, '"+fmt.Sprintf(timedRecordFormat, previous, recordedAt.UnixMicro())+"')")
		if start := reserveAt(t, database, time.Now()); start < previous+maxVersionsPerLog {
			t.Fatalf("after a record of %v the log starts after %d, expected at least %d", recordedAt, start, previous+maxVersionsPerLog)
		}
	}
}

func TestVersionsRiseAfterARestoreErasedTheLastRecord(t *testing.T) {
	database := startDatabase(t)
	reserveAt(t, database, time.Now())
	runSQL(t, database, "SELECT pg_logical_emit_message(false, 'padding', repeat('x', 100000000))")
	erased, erasedAt := reserveAt(t, database, time.Now()), time.Now()
	runSQL(t, database, "SELECT lo_unlink(oid) FROM (SELECT oid FROM pg_largeobject_metadata ORDER BY oid DESC LIMIT 2) newest")
	minimum := erased + keyspace.Index(time.Since(erasedAt).Microseconds())
	if start := reserveAt(t, database, time.Now()); start < minimum {
		t.Fatalf("the log starts after %d, expected at least %d", start, minimum)
	}
}
