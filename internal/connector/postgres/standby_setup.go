package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin/cdc"
)

// checkStandbyPrivilege asks for the grant even without a standby, because the first one would otherwise stop all reads.
func checkStandbyPrivilege(ctx context.Context, conn *pgconn.PgConn, settings *config.Postgres, role string, problems *mapping.Problems) error {
	hasPrivilege, err := queryText(ctx, conn, "SELECT pg_has_role('pg_read_all_stats', 'USAGE')")
	if hasPrivilege == "f" && !settings.IsFenced() {
		problems.Add(mapping.Problem{
			Description: fmt.Sprintf("role %s may not see what standbys have flushed, which it must unless failover is %q", role, config.FailoverFenced),
			Statement:   "GRANT pg_read_all_stats TO " + role, IsAdvisory: true,
		})
	}
	return err
}

// ClassifyStandbys fails unless settings say of each physical standby whether it may be promoted. It returns a description of each.
func ClassifyStandbys(ctx context.Context, settings *config.Postgres) (notes []string, _ error) {
	if settings.IsFenced() {
		return nil, nil
	}
	policy, err := newStandbyPolicy(settings)
	if err != nil {
		return nil, err
	}
	conn, err := connectToPrimary(ctx, settings, setupApplicationName, querySettings)
	if err != nil {
		return nil, err
	}
	defer closeConnection(conn)
	primary := queryIdentity(ctx, conn, endpoint{})
	reader, err := newSenderReader(ctx, conn)
	if err := cmp.Or(primary.err, err); err != nil {
		return nil, err
	}
	var senders walSenders
	var streamingHosts []string
	view := &standbyView{primary: primary.serverIdentity, reports: map[string]*hostReport{}}
	detachedCount, seenRuns := 0, map[int64]bool{primary.StartUnixMicro: true}
	for _, host := range policy.hosts {
		if len(policy.hosts) == 1 {
			break // It is the primary.
		}
		report := readSettledReport(ctx, settings, host)
		if view.reports[host.formatHost()] = report; report.err == nil && seenRuns[report.StartUnixMicro] {
			continue
		}
		seenRuns[report.StartUnixMicro] = true
		if err := report.checkStreaming(primary.serverIdentity); err != nil {
			detachedCount++
			notes = append(notes, fmt.Sprintf("Host %v of url acknowledges no marker, so reads are refused unless it is withdrawn or a former primary: %s", host, strings.Join(strings.Fields(err.Error()), " ")))
			continue
		}
		senders, streamingHosts = append(senders, report.Senders...), append(streamingHosts, host.formatHost())
		notes = append(notes, fmt.Sprintf("Host %v of url is a promotable standby, so reads are refused while it is down, unless it is withdrawn.", host))
	}
	listing, err := reader.readListing(ctx)
	if err != nil {
		return nil, err
	}
	view.listing = listing
	var failures []error
	for _, address := range streamingHosts {
		report := view.reports[address]
		if err := view.checkUpstream(report); err != nil {
			failures = append(failures, err)
		} else if view.classifyUpstream(report) == upstreamUnknown {
			notes = append(notes, fmt.Sprintf("Host %s of url streams from %v, which is not a known address of a host of url. If that is a standby, add it to url.", address, report.getUpstream()))
		}
	}
	for _, name := range policy.unpromotable {
		notes = append(notes, fmt.Sprintf("Standby %q must never be promoted, and delays nothing.", name))
	}
	return notes, errors.Join(errors.Join(failures...), checkSenderCount(slices.Concat(listing.Senders, senders), streamingHosts, policy), checkIdleSlotCount(listing.Slots, detachedCount, policy))
}

const classificationHint = "add the host of each standby that may be promoted to url, and the name of any other to unpromotable_standbys"

// checkSenderCount takes the senders of the primary and of streamingHosts.
func checkSenderCount(senders walSenders, streamingHosts []string, policy *standbyPolicy) error {
	names := senders.omitNames(policy.unpromotable).listNames()
	switch {
	case len(names) > len(streamingHosts):
		return fmt.Errorf("the standbys %q are attached, but of url only the hosts %q stream: %s", names, streamingHosts, classificationHint)
	case len(names) < len(streamingHosts):
		return fmt.Errorf("the hosts %q of url stream, but only the standbys %q are attached: a standby in url is promotable, so neither it nor its upstream standby may be in unpromotable_standbys", streamingHosts, names)
	default:
		return nil
	}
}

// checkIdleSlotCount allows an idle slot for each of the detachedCount hosts that do not stream.
func checkIdleSlotCount(slots []physicalSlot, detachedCount int, policy *standbyPolicy) error {
	var names []string
	for _, slot := range slots {
		if slot.IsIdle && !slices.Contains(policy.unpromotable, slot.Name) {
			names = append(names, slot.Name)
		}
	}
	if len(names) > detachedCount {
		return fmt.Errorf("the physical slots %q are inactive, but %d hosts of url are detached: %s", names, detachedCount, classificationHint)
	}
	return nil
}

// readSettledReport gives a standby the time to replay the set-up's grants.
func readSettledReport(ctx context.Context, settings *config.Postgres, host endpoint) *hostReport {
	reader := &hostReader{config: settings, host: host}
	defer reader.disconnect()
	for deadline := time.Now().Add(cdc.EvidenceTimeout); ; {
		report := reader.readReport(ctx)
		lacksGrant := report.IsStandby && !report.CanSeeReceiver || hasCode(report.err, codeInsufficientPrivilege, classInvalidAuthorization)
		if !lacksGrant || time.Now().After(deadline) || clock.Sleep(ctx, rediscoveryInterval) != nil {
			return report
		}
	}
}
