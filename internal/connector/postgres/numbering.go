package postgres

import (
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
)

const (
	// maxVersionsPerLog exceeds what one log assigns: it is 14 years of 150,000 writes/s.
	maxVersionsPerLog = 1 << 46
	reserveTimeout    = 30 * time.Second
	// clockOffset is added to the Unix time in microseconds. It exceeds the 2^47 that each of 31 runs of an earlier release added.
	clockOffset = 1 << 52
	// maxClockStart keeps a log's versions below 2^53, above which JavaScript rounds integers.
	maxClockStart = 1<<53 - maxVersionsPerLog
	// maxClockDisagreement is how much the two clocks may differ. It exceeds the time between their readings.
	maxClockDisagreement = reserveTimeout
)

// Each reservation is recorded in large objects, which any role may create, and which standbys, backups and dumps keep.
const (
	recordPrefix = "lodestar versions start after "
	// timedRecordFormat has the fields of a reservation. Earlier releases read and write a record with only the first.
	timedRecordFormat = recordPrefix + "%d at %d"
)

// recordsQuery returns the text of each record. It reads no large object of another role, which would be an error.
const recordsQuery = `
WITH owned AS MATERIALIZED (
	SELECT oid FROM pg_largeobject_metadata WHERE lomowner = (SELECT oid FROM pg_roles WHERE rolname = current_user))
SELECT record FROM owned, encode(lo_get(oid, 0, 128), 'escape') record WHERE starts_with(record, '` + recordPrefix + `')`

const databaseClockQuery = "SELECT (extract(epoch FROM clock_timestamp()) * 1000000)::int8"

// reservation is the start of a log, with the later of the two clocks at that time. That is 0 in a record without it.
type reservation struct{ start, unixMicro int64 }

// computeStart returns an index above the versions of the logs up to last, which is zero if there is no record.
//
// No origin assigns a version per microsecond, so starts advance with the clock. Unless both clocks are wrong they
// thus do not depend on the records, which vacuumlo, a restore or a change of the role can hide, nor on the number of logs.
func computeStart(last reservation, unixMicro int64) int64 {
	advance := unixMicro - last.unixMicro
	switch maxSkew := 2 * maxClockDisagreement.Microseconds(); {
	case last.unixMicro == 0 || advance < -maxSkew:
		advance = maxVersionsPerLog
	case advance <= 0:
		advance = maxSkew // The record's clock was ahead by an accepted amount, so at most this much time has passed.
	}
	return max(last.start+advance, clockOffset+unixMicro)
}

// findLastReservation returns the record with the highest start, in its most complete form.
func findLastReservation(rows [][][]byte) (last reservation) {
	for _, row := range rows {
		var r reservation
		_, err := fmt.Sscanf(string(row[0]), timedRecordFormat, &r.start, &r.unixMicro)
		if r.start > last.start || r.start == last.start && err == nil {
			last = r
		}
	}
	return last
}

// reserveVersions returns an index above every version that an earlier log of this database has assigned.
func reserveVersions(ctx context.Context, database *config.Postgres, now time.Time) (keyspace.Index, error) {
	ctx, cancel := context.WithTimeout(ctx, reserveTimeout+maxClockDisagreement)
	defer cancel()
	conn, err := Connect(ctx, database)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	results, err := conn.Exec(ctx, recordsQuery+";"+databaseClockQuery).ReadAll()
	if err != nil {
		return 0, err
	}
	databaseUnixMicro, err := strconv.ParseInt(string(results[1].Rows[0][0]), 10, 64)
	if err != nil {
		return 0, err
	}
	next, databaseTime := reservation{unixMicro: max(now.UnixMicro(), databaseUnixMicro)}, time.UnixMicro(databaseUnixMicro)
	disagreement := now.Sub(databaseTime).Abs()
	if disagreement > maxClockDisagreement || clockOffset+next.unixMicro > maxClockStart {
		return 0, fmt.Errorf("the time is %v here and %v in PostgreSQL, expected both within %v of each other and before %v: correct the clock",
			now.UTC(), databaseTime.UTC(), maxClockDisagreement, time.UnixMicro(maxClockStart-clockOffset).UTC())
	}
	// Either clock may be the correct one. A log that began before both reached next.unixMicro could overlap its successor.
	select {
	case <-time.After(disagreement):
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	next.start = computeStart(findLastReservation(results[0].Rows), next.unixMicro)
	records := [][]byte{fmt.Append(nil, recordPrefix, next.start), fmt.Appendf(nil, timedRecordFormat, next.start, next.unixMicro)}
	if _, err = conn.ExecParams(ctx, "SELECT lo_from_bytea(0, $1), lo_from_bytea(0, $2)", records, nil, nil, nil).Close(); err != nil {
		return 0, err
	}
	shareOwnObjects(ctx, conn, slog.Default())
	return keyspace.Index(next.start), nil
}
