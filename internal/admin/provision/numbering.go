package provision

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/postgres"
)

const (
	// maxVersionsPerLog exceeds what one log assigns: it is 14 years of 150,000 writes/s.
	maxVersionsPerLog = 1 << 46
	reserveTimeout    = 30 * time.Second
)

// reserveStatement records each start in a large object, which any role may create, and which standbys, backups and dumps keep.
//
// The first argument of greatest suffices while the database has the previous record, whatever the clock says. The second
// suffices if a restore has erased that record and the clock is right: no origin assigns a version per microsecond.
// Its step is twice the first's, so that it is the greater one whenever the clock is about right.
const reserveStatement = `
WITH records AS MATERIALIZED (
	SELECT oid FROM pg_largeobject_metadata WHERE lomowner = (SELECT oid FROM pg_roles WHERE rolname = current_user)),
earlier AS (SELECT substring(encode(lo_get(oid, 0, 64), 'escape') FROM '^' || $1::text || '([0-9]+)$')::bigint AS start FROM records),
next AS (SELECT greatest(max(start) + $2::bigint, $3::bigint + (count(start) + 1) * 2 * $2::bigint) AS start FROM earlier)
SELECT start, lo_from_bytea(0, convert_to($1::text || start, 'UTF8')) FROM next`

const recordPrefix = "lodestar versions start after "

// reserveVersions returns an index above every version that an earlier log of this database has assigned.
func reserveVersions(ctx context.Context, database *config.Postgres, now time.Time) (keyspace.Index, error) {
	ctx, cancel := context.WithTimeout(ctx, reserveTimeout)
	defer cancel()
	conn, err := postgres.Connect(ctx, database)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	arguments := [][]byte{[]byte(recordPrefix), fmt.Append(nil, maxVersionsPerLog), fmt.Append(nil, now.UnixMicro())}
	result := conn.ExecParams(ctx, reserveStatement, arguments, nil, nil, nil).Read()
	if result.Err != nil {
		return 0, result.Err
	}
	start, err := strconv.ParseUint(string(result.Rows[0][0]), 10, 64)
	return keyspace.Index(start), err
}
