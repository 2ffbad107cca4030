package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/cdc"
)

const (
	probeApplicationName = "lodestar-probe"
	// discoveryTimeout is how long the selection of a primary waits for the other endpoints.
	discoveryTimeout = 750 * time.Millisecond
	// rediscoveryInterval is the period at which the endpoints that have replied are probed meanwhile.
	rediscoveryInterval = 100 * time.Millisecond
)

// identityQuery reads the timeline from the control file, in which a promotion records it before the server takes writes.
// The next checkpoint moves it to another field. The order of the select list ensures that no primary shows an earlier timeline, even during either event.
const identityQuery = `
SELECT pg_is_in_recovery() AS isStandby, NOT ` + readOnlyCondition + ` AS isWritable,
	greatest((pg_control_recovery()).min_recovery_end_timeline, (pg_control_checkpoint()).timeline_id) AS timeline,
	system_identifier AS systemID, (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::int8 AS startUnixMicro,
	(extract(epoch FROM pg_last_xact_replay_timestamp()) * 1000000)::int8 AS replayedUnixMicro, (extract(epoch FROM now()) * 1000000)::int8 AS nowUnixMicro
FROM pg_control_system()`

const publicationCommentQuery = "SELECT obj_description(oid, 'pg_publication') FROM pg_publication WHERE pubname = $1"

var errNoReply = errors.New("no reply")

// serverIdentity identifies one run of one server, and the history that it has.
type serverIdentity struct {
	SystemID       int64
	Timeline       uint32
	StartUnixMicro int64
}

func (s serverIdentity) hasSameTimeline(other serverIdentity) bool {
	return s.SystemID == other.SystemID && s.Timeline == other.Timeline
}

// probeResult describes the server behind an endpoint, unless err is set.
type probeResult struct {
	serverIdentity
	IsWritable bool
	// ReplayedUnixMicro is the time of the last commit that this run replayed as a standby or from an archive, or 0.
	ReplayedUnixMicro int64
	NowUnixMicro      int64
	endpoint          endpoint
	// publicationComment may hold an operator's confirmation. Only discoverPrimary reads it.
	publicationComment string
	err                error
}

func (r *probeResult) String() string {
	return fmt.Sprintf("%v (timeline %d of system %d)", r.endpoint, r.Timeline, r.SystemID)
}

// openProbeConnection connects to the server behind target, whether or not it takes writes.
func openProbeConnection(ctx context.Context, c *config.Postgres, target endpoint) (*pgconn.PgConn, error) {
	return connect(ctx, c, c.URL, probeApplicationName, querySettings, target.restrictOptions, func(options *pgconn.Config) { options.ValidateConnect = nil })
}

func queryIdentity(ctx context.Context, conn *pgconn.PgConn, target endpoint) probeResult {
	result := probeResult{endpoint: target}
	if err := queryObject(ctx, conn, &result, identityQuery); err != nil {
		return probeResult{endpoint: target, err: fmt.Errorf("identify the server at %v: %w", target, err)}
	}
	return result
}

func probeEndpoint(ctx context.Context, c *config.Postgres, target endpoint) probeResult {
	conn, err := openProbeConnection(ctx, c, target)
	if err != nil {
		return probeResult{endpoint: target, err: err}
	}
	defer closeConnection(conn)
	result := queryIdentity(ctx, conn, target)
	if result.err == nil {
		result.publicationComment, result.err = queryText(ctx, conn, publicationCommentQuery, c.GetSlot())
	}
	return result
}

// discoverPrimary probes endpoints concurrently, and passes their results to selectPrimary. It fails only once each has a result.
func discoverPrimary(ctx context.Context, c *config.Postgres, endpoints []endpoint, selectPrimary func([]probeResult) (probeResult, error)) (probeResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type update struct {
		index  int
		result probeResult
	}
	results, updates := make([]probeResult, len(endpoints)), make(chan update)
	for index, target := range endpoints {
		results[index].err = errNoReply
		go func() {
			for err := error(nil); err == nil; err = clock.Sleep(ctx, rediscoveryInterval) {
				select {
				case updates <- update{index, probeEndpoint(ctx, c, target)}:
				case <-ctx.Done():
				}
			}
		}()
	}
	timeout := time.After(discoveryTimeout)
	for pendingCount := len(endpoints); ; {
		select {
		case received := <-updates:
			if errors.Is(results[received.index].err, errNoReply) {
				pendingCount--
			}
			results[received.index] = received.result
		case <-timeout:
			timeout = nil
		case <-ctx.Done():
			return probeResult{}, context.Cause(ctx)
		}
		if pendingCount > 0 && timeout != nil {
			continue
		}
		if primary, err := selectPrimary(results); err == nil || pendingCount == 0 || errors.Is(err, cdc.ErrStore) {
			return primary, err
		}
	}
}

// findLatestPrimary selects from results alone.
func findLatestPrimary(results []probeResult) (probeResult, error) {
	var seen lineage
	seen.recordTimelines(results...)
	return seen.findPrimary(results)
}

// connectToPrimary connects to the primary with the latest timeline among the URL's hosts. It is for callers without a session.
func connectToPrimary(ctx context.Context, c *config.Postgres, applicationName string, settings map[string]string) (*pgconn.PgConn, error) {
	endpoints, err := resolveEndpoints(ctx, c)
	if err != nil {
		return nil, err
	}
	primary := probeResult{endpoint: endpoints[0]}
	if len(endpoints) > 1 {
		if primary, err = discoverPrimary(ctx, c, endpoints, findLatestPrimary); err != nil {
			return nil, err
		}
	}
	return connect(ctx, c, c.URL, applicationName, settings, primary.endpoint.restrictOptions, requirePrimary)
}
