package provision

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/knownissue"
)

const eraseRecordsStatement = "SELECT lo_unlink(oid) FROM pg_largeobject_metadata WHERE lomowner = 'shop'::regrole"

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

func TestVersionsRiseAfterAWrongClockAndErasedRecords(t *testing.T) {
	database := startDatabase(t)
	erased := reserveAt(t, database, time.Now().AddDate(1, 0, 0))
	runSQL(t, database, eraseRecordsStatement)
	var symptom error
	if start := reserveAt(t, database, time.Now()); start <= erased {
		symptom = fmt.Errorf("the log starts after %d, expected above %d", start, erased)
	}
	knownissue.ExpectFailure(t, symptom)
}
