package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/cdc"
)

const (
	// hostProbeInterval is the period at which runProbes looks for a reason to probe.
	hostProbeInterval = 250 * time.Millisecond
	// unlistedProbeInterval is the period of the probes for which no request waits.
	unlistedProbeInterval = 2 * time.Second
	// upstreamLookupTimeout bounds the delay of a probe by a host name that only the standby can resolve.
	upstreamLookupTimeout = 500 * time.Millisecond
)

// receiverQuery derives the name that sendersQuery shows for this server. A receiver lists its parameters in conninfo
// unquoted and in libpq's order. After a change of timeline, conninfo is primary_conninfo as it was written instead.
const receiverQuery = `
SELECT pg_is_in_recovery() AS isStandby, pg_has_role('pg_read_all_stats', 'USAGE') AS canSeeReceiver, received_tli AS timeline, flushed_lsn - '0/0' AS flushedLSN,
	sender_host AS senderHost, sender_port AS senderPort,
	coalesce(nullif(current_setting('primary_slot_name'), ''), (regexp_match(conninfo, ' application_name=(.*) fallback_application_name='))[1],
		btrim((regexp_match(conninfo, '\mapplication_name\s*=\s*(''[^'']*''|[^\s&]+)'))[1], ''''), nullif(current_setting('cluster_name'), ''), 'walreceiver')::name AS name
FROM (SELECT) single LEFT JOIN pg_stat_wal_receiver ON status = 'streaming'`

var errUnpromotableHost = errors.New("a standby in url is promotable: remove it from url or from unpromotable_standbys")

// hostReport is what one address of a host in url says about its server.
type hostReport struct {
	probeResult
	receiver struct {
		IsStandby, CanSeeReceiver bool
		// Timeline and FlushedLSN are 0 unless it streams.
		Timeline   uint32
		FlushedLSN pglogrepl.LSN
		Name       string
		// SenderHost and SenderPort are where the receiver has connected.
		SenderHost string
		SenderPort uint16
	}
	// senderAddresses are those to which SenderHost resolves at the origin.
	senderAddresses []string
}

func probeReceiver(ctx context.Context, c *config.Postgres, target endpoint) (report hostReport) {
	conn, err := openProbeConnection(ctx, c, target)
	if err != nil {
		return hostReport{probeResult: probeResult{endpoint: target, err: err}}
	}
	defer closeConnection(conn)
	if report.probeResult = queryIdentity(ctx, conn, target); report.err == nil {
		report.err = queryObject(ctx, conn, &report.receiver, receiverQuery)
	}
	if upstream := (endpoint{host: report.receiver.SenderHost, port: report.receiver.SenderPort}); upstream.host != "" {
		report.senderAddresses = []string{upstream.String()}
		if network, _ := pgconn.NetworkAddress(upstream.host, upstream.port); network != "unix" {
			ctx, cancel := context.WithTimeout(ctx, upstreamLookupTimeout)
			defer cancel()
			addresses, _ := net.DefaultResolver.LookupHost(ctx, upstream.host) // checkUpstream rejects an unresolved host.
			for _, upstream.address = range addresses {
				report.senderAddresses = append(report.senderAddresses, upstream.String())
			}
		}
	}
	return report
}

// checkUpstream fails if the server may cascade, so that the senders of its name in listing may all belong to other standbys.
// Any standby can have a default name, so such a name alone does not show that the server streams from the primary.
func (r *hostReport) checkUpstream(listing *senderListing) error {
	hasDefaultName := slices.ContainsFunc(listing.selectSenders(r.receiver.Name), func(sender walSender) bool { return sender.HasDefaultName && !sender.HasSlot })
	if !hasDefaultName || r.receiver.SenderHost == "" || slices.ContainsFunc(r.senderAddresses, func(address string) bool { return slices.Contains(listing.primaryAddresses, address) }) {
		return nil
	}
	return fmt.Errorf("it has the default name %q and streams from %v, which is not a known address of the primary %q, so another standby could acknowledge for it: "+
		"give it its own slot or application_name, or remove it from url if it cascades", r.receiver.Name, endpoint{host: r.receiver.SenderHost, port: r.receiver.SenderPort}, listing.primaryAddresses)
}

// checkStreaming returns nil if the server is a standby that has received WAL through one of its name's senders in listing.
func (r *hostReport) checkStreaming(primary serverIdentity, listing *senderListing, policy *standbyPolicy) error {
	senders := listing.selectSenders(r.receiver.Name)
	switch {
	case r.err != nil:
		return r.err
	case !r.receiver.IsStandby || r.SystemID != primary.SystemID:
		return fmt.Errorf("%v is another primary, or of another system", &r.probeResult)
	case !r.receiver.CanSeeReceiver:
		return errHiddenSender
	case slices.Contains(policy.unpromotable, r.receiver.Name):
		return fmt.Errorf("its name is %q, and %w", r.receiver.Name, errUnpromotableHost)
	case r.receiver.Timeline != primary.Timeline:
		return errStandbyDetached
	case len(senders) == 0:
		return fmt.Errorf("the primary has no standby named %q: it is catching up, or streams from another standby", r.receiver.Name)
	case r.receiver.FlushedLSN <= senders.getJoinedLSN():
		return errStandbyBehind
	default:
		return r.checkUpstream(listing)
	}
}

// runProbes asks the other hosts of url who they are. That identifies the standby behind a new WAL sender, and
// finds the successor while a standby is missing. No request depends on the absence of a reply.
func (m *standbyMonitor) runProbes(ctx context.Context) error {
	goroutines, ctx := errgroup.WithContext(ctx)
	var demands []chan struct{}
	// A silent host delays the probes of no other.
	for _, address := range m.getPolicy().hosts {
		if address != m.primary.endpoint.formatHost() {
			demand := make(chan struct{}, 1)
			demands = append(demands, demand)
			goroutines.Go(func() error { return m.runHostProbes(ctx, address, demand) })
		}
	}
	for {
		select {
		case <-m.probeDemand:
		case <-time.After(hostProbeInterval):
		case <-ctx.Done():
			return cmp.Or(goroutines.Wait(), ctx.Err())
		}
		for _, demand := range demands {
			signalDemand(demand)
		}
	}
}

func (m *standbyMonitor) runHostProbes(ctx context.Context, address string, demand chan struct{}) error {
	var probedAt time.Time
	for delay := cdc.MarkerInterval; ; {
		select {
		case <-demand:
		case <-ctx.Done():
			return nil
		}
		m.mutex.Lock()
		listing := m.listing
		m.mutex.Unlock()
		if listing == nil {
			continue
		}
		var isUnverified, mayHaveRejoined bool
		err := m.lineage.applyChange(func(l *lineage) {
			isUnverified = slices.Contains(l.standbys.listUnverifiedHosts(listing, m.getPolicy()), address)
			mayHaveRejoined = !isUnverified && l.standbys.mayHaveRejoined(l.standbys.findHost(address))
		})
		if err != nil {
			return err
		}
		if !isUnverified && len(m.listMissing(hostProbeInterval)) == 0 && (!mayHaveRejoined || time.Since(probedAt) < unlistedProbeInterval) {
			delay = cdc.MarkerInterval
			continue
		}
		m.requestMarker()
		if err := m.probeHost(ctx, address, listing); err != nil {
			return err
		}
		probedAt = time.Now()
		_ = clock.Sleep(ctx, delay) // The select returns.
		delay = min(2*delay, hostProbeInterval)
	}
}

// probeHost returns an error only if the origin must stop following the primary.
func (m *standbyMonitor) probeHost(ctx context.Context, address string, listing *senderListing) error {
	endpoints, failures := resolveEndpoints(ctx, m.config)
	var probes errgroup.Group
	results := make([]error, len(endpoints))
	for index, target := range endpoints {
		if target.formatHost() == address {
			probes.Go(func() error {
				report := probeReceiver(ctx, m.config, target)
				return m.lineage.runTransaction(func(l *lineage) error {
					results[index] = l.standbys.recordReport(&report, m.primary.serverIdentity, listing, m.getPolicy())
					return l.checkUnrivaled(&m.primary, &report.probeResult)
				})
			})
		}
	}
	err := probes.Wait()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hostFailures[address] = errors.Join(failures, errors.Join(results...))
	return err
}

// recordReport returns why report does not identify its host. listing precedes report.
func (s *standbySet) recordReport(report *hostReport, primary serverIdentity, listing *senderListing, policy *standbyPolicy) error {
	address := report.endpoint.formatHost()
	isFormerPrimary := !report.receiver.IsStandby && report.SystemID == primary.SystemID && report.Timeline < primary.Timeline
	if report.err == nil && (report.serverIdentity == primary || isFormerPrimary) {
		s.setHost(listedHost{address: address})
		return nil
	}
	err := report.checkStreaming(primary, listing, policy)
	if err == nil {
		name := report.receiver.Name
		s.recordStandbyHost(listedHost{address: address, name: name, senderIDs: listing.selectSenders(name).listIDs(), startUnixMicro: report.StartUnixMicro})
	}
	return err
}
