package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
	reader, err := newSenderReader(ctx, conn)
	if err != nil {
		return nil, err
	}
	reports, silentHosts, err := probeListedStandbys(ctx, settings)
	if err != nil {
		return nil, err
	}
	listing, err := reader.readListing(ctx)
	if err != nil {
		return nil, err
	}
	names := listing.listNames()
	if len(silentHosts) == 0 { // An idle slot may be a silent host's.
		names = append(names, listing.listIdleSlots()...)
	}
	for _, address := range silentHosts {
		notes = append(notes, fmt.Sprintf("Host %s of url does not reply. Unless it is withdrawn or a former primary, reads are refused until it streams from the primary.", address))
	}
	var listedNames []string
	var problems error
	for _, report := range reports {
		listedNames = append(listedNames, report.receiver.Name)
		if err := report.checkUpstream(listing); err != nil {
			problems = errors.Join(problems, fmt.Errorf("host %s of url: %w", report.endpoint.formatHost(), err))
		}
	}
	found, err := classifyNames(names, listedNames, listing, policy)
	return append(notes, found...), errors.Join(problems, err)
}

// classifyNames takes the names of the standbys in url as listedNames, with an element for each server.
func classifyNames(names, listedNames []string, listing *senderListing, policy *standbyPolicy) (notes []string, problems error) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(names, listedNames, policy.promotable)))) {
		listedCount := len(slices.DeleteFunc(slices.Clone(listedNames), func(listed string) bool { return listed != name }))
		senderCount := len(listing.selectSenders(name))
		switch isUnpromotable := slices.Contains(policy.unpromotable, name); {
		case isUnpromotable && listedCount > 0:
			problems = errors.Join(problems, fmt.Errorf("standby %q: %w", name, errUnpromotableHost))
		case isUnpromotable:
			notes = append(notes, fmt.Sprintf("Standby %q must never be promoted, and delays nothing.", name))
		case (listedCount == 0 || senderCount > listedCount) && !slices.Contains(policy.promotable, name):
			problems = errors.Join(problems, fmt.Errorf("standby %q is not in url: add its host to url, or its name to promotable_standbys or unpromotable_standbys", name))
		case senderCount < max(listedCount, 1):
			notes = append(notes, fmt.Sprintf("Standby %q is promotable, and does not stream from the primary itself. Unless it is withdrawn, reads are refused until it does.", name))
		case senderCount > 1:
			notes = append(notes, fmt.Sprintf("%d promotable standbys are named %q. Give each its own slot or application_name, or none can be withdrawn before it stops.", senderCount, name))
		default:
			notes = append(notes, fmt.Sprintf("Standby %q is promotable, so reads are refused while it is down, unless it is withdrawn.", name))
		}
	}
	return notes, problems
}

// probeListedStandbys returns the report of each standby in url, and the hosts that do not reply.
func probeListedStandbys(ctx context.Context, settings *config.Postgres) (reports []hostReport, silentHosts []string, _ error) {
	endpoints, err := resolveEndpoints(ctx, settings)
	var seen []serverIdentity
	var repliedHosts []string
	for _, target := range endpoints {
		report := probeReceiver(ctx, settings, target)
		// The standby may not yet have replayed the set-up's grant.
		for deadline := time.Now().Add(cdc.EvidenceTimeout); report.receiver.IsStandby && !report.receiver.CanSeeReceiver && time.Now().Before(deadline) && clock.Sleep(ctx, rediscoveryInterval) == nil; {
			report = probeReceiver(ctx, settings, target)
		}
		if report.err != nil {
			addOnce(&silentHosts, target.formatHost())
			continue
		}
		if repliedHosts = append(repliedHosts, target.formatHost()); report.receiver.IsStandby && !slices.Contains(seen, report.serverIdentity) {
			seen, reports = append(seen, report.serverIdentity), append(reports, report)
		}
	}
	return reports, slices.DeleteFunc(silentHosts, func(address string) bool { return slices.Contains(repliedHosts, address) }), err
}
