package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/config"
)

const (
	hostApplicationName = "lodestar-standby-check"
	// hostQueryTimeout is the silence after which the connection to a host is replaced.
	hostQueryTimeout = maxDialOutage
)

// prepareReportStatement prepares the query of a hostReport. A replication connection lacks the extended protocol.
const prepareReportStatement = `
PREPARE report AS SELECT to_json(report) FROM (
	SELECT server.*, pg_has_role('pg_read_all_stats', 'USAGE') AS canSeeReceiver,
		receiver.pid AS receiverID, received_tli AS receivedTimeline, flushed_lsn - '0/0' AS flushedLSN, ` + sendersSubquery + ` AS senders,
		sender_host AS senderHost, sender_port AS senderPort,
		(SELECT (extract(epoch FROM clock_timestamp() - backend_start) * 1000000)::int8 FROM pg_stat_get_activity(receiver.pid) WHERE pid = receiver.pid) AS receiverAgeMicro,
		coalesce(CASE WHEN slot_name = current_setting('primary_slot_name') THEN nullif(slot_name, '') END,
			substring(conninfo FROM ' application_name=(\S*)'), substring(conninfo FROM ' fallback_application_name=(\S*)')) AS senderName
	FROM (` + identityQuery + `) server LEFT JOIN pg_stat_get_wal_receiver() receiver ON status = 'streaming') report`

// hostSettings select a replication connection, because a smart shutdown waits for any other kind, and max_connections limits it.
var hostSettings = extendQuerySettings(map[string]string{"replication": "database"})

var (
	errStandbyDetached = errors.New("it is not streaming from the primary")
	errStandbyBehind   = errors.New("it has not flushed the primary's WAL")
)

// standbyPolicy is what the config says about standbys. It is immutable.
type standbyPolicy struct {
	// hosts are those of url, by their addresses in that order.
	hosts        []endpoint
	unpromotable []string
	isFenced     bool
}

func newStandbyPolicy(c *config.Postgres) (*standbyPolicy, error) {
	options, err := parseURL(c, c.URL, probeApplicationName, nil)
	if err != nil {
		return nil, err
	}
	policy := &standbyPolicy{unpromotable: c.UnpromotableStandbys, isFenced: c.IsFenced()}
	for _, entry := range listHostEntries(options) {
		addOnce(&policy.hosts, endpoint{host: entry.Host, port: entry.Port})
	}
	return policy, nil
}

func (p *standbyPolicy) listAddresses() (addresses []string) {
	for _, host := range p.hosts {
		addresses = append(addresses, host.formatHost())
	}
	return addresses
}

// hostReport is what the server behind a host of url says about itself in one statement, unless err is set.
type hostReport struct {
	probeResult
	IsStandby, CanSeeReceiver bool
	// ReceiverID is the process ID of its WAL receiver. These four are 0 unless the server streams.
	ReceiverID, ReceiverAgeMicro int64
	ReceivedTimeline             uint32
	FlushedLSN                   pglogrepl.LSN
	// SenderName is the walSender.Name that the receiver asked for, up to the first space.
	SenderName string
	// SenderHost and SenderPort are where the receiver has connected, and upstreamAddresses adds what the origin resolves that to.
	SenderHost        string
	SenderPort        uint16
	upstreamAddresses []string
	// addresses are those that are known to lead to the server itself.
	addresses []string
	// Senders are those of the standbys that cascade from it.
	Senders walSenders
	// askedLSN is a position that the primary had before the query was sent.
	askedLSN pglogrepl.LSN
	// receiverUnixMicro is the earliest time on the origin's clock at which the receiver can have started.
	receiverUnixMicro int64
	// aliveUnixMicro is NowUnixMicro of the session's first report of the run, so that storing it takes few writes.
	aliveUnixMicro int64
	// hasFailedDial is guarded by the monitor's mutex.
	hasFailedDial bool
}

func (r *hostReport) getUpstream() endpoint { return endpoint{host: r.SenderHost, port: r.SenderPort} }

func (r *hostReport) isStandbyOf(primary serverIdentity) bool {
	return r.err == nil && r.IsStandby && r.SystemID == primary.SystemID
}

// checkStreaming returns nil if the server is in recovery, and receives the timeline of primary.
func (r *hostReport) checkStreaming(primary serverIdentity) error {
	switch {
	case r.err != nil:
		return r.err
	case !r.isStandbyOf(primary):
		return fmt.Errorf("%v is another primary, or of another system", &r.probeResult)
	case !r.CanSeeReceiver:
		return errHiddenSender
	case r.ReceivedTimeline != primary.Timeline:
		return errStandbyDetached
	default:
		return nil
	}
}

// hostReader asks one host of url for its reports. The connection stays with one server, even if the address moves.
type hostReader struct {
	config *config.Postgres
	host   endpoint
	// conn is nil until the first report, and after a failure.
	conn *pgconn.PgConn
	// addresses are those of the server behind conn.
	addresses []string
	resolver  upstreamResolver
	// slotCopies, unless nil, is updated with the first report after slotCopyDueAt.
	slotCopies    *slotCopies
	slotCopyDueAt time.Time
}

func (r *hostReader) readReport(ctx context.Context) *hostReport {
	report := &hostReport{probeResult: probeResult{endpoint: r.host}}
	if err := r.queryReport(ctx, report); err != nil {
		r.disconnect()
		return &hostReport{probeResult: probeResult{endpoint: r.host, err: fmt.Errorf("the origin cannot query it: %w", err)}}
	}
	report.addresses, report.upstreamAddresses = r.addresses, r.resolver.resolveUpstream(ctx, report.getUpstream())
	return report
}

func (r *hostReader) queryReport(ctx context.Context, report *hostReport) (err error) {
	statement, readsSlotCopy := "EXECUTE report", r.slotCopies != nil && time.Now().After(r.slotCopyDueAt)
	if readsSlotCopy {
		statement = formatSlotCopyQuery(r.config.GetSlot()) + "; " + statement
	}
	isLogin := r.conn == nil
	if isLogin {
		r.conn, err = connect(ctx, r.config, r.config.URL, hostApplicationName, hostSettings, r.host.restrictOptions, func(options *pgconn.Config) {
			options.ValidateConnect, options.AfterConnect = nil, nil // A standby runs no login trigger.
		})
		if err != nil {
			return err
		}
		statement = "SELECT to_json(server) FROM (" + serverAddressesQuery + ") server; " + prepareReportStatement + "; " + statement
	}
	ctx, cancel := context.WithTimeout(ctx, hostQueryTimeout)
	defer cancel()
	results, err := r.conn.Exec(ctx, statement).ReadAll()
	if err != nil {
		return err
	}
	if isLogin {
		var server serverAddresses
		if err := json.Unmarshal(results[0].Rows[0][0], &server); err != nil {
			return err
		}
		r.addresses = server.listAddresses(r.conn)
	}
	if readsSlotCopy {
		r.slotCopies.recordResult(r.host.formatHost(), string(results[len(results)-2].Rows[0][0]))
		r.slotCopyDueAt = time.Now().Add(slotCopyPollInterval)
	}
	return json.Unmarshal(results[len(results)-1].Rows[0][0], report)
}

func (r *hostReader) disconnect() {
	if r.conn != nil {
		closeConnection(r.conn)
		r.conn = nil
	}
}
