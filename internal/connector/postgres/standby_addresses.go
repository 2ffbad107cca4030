package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/clock"
)

// An open connection stays with its server, so only a new one shows that an address of url has moved.

// otherAddressTimeout is the silence after which a second address of the primary counts as down. No proof expires within it.
const otherAddressTimeout = missingStandbyDelay

// listPrimaryAddresses returns the hosts of url, other than the session's, whose last reply was from the primary.
func (m *standbyMonitor) listPrimaryAddresses() (hosts []endpoint) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for address, report := range m.reports {
		if address != m.primary.endpoint.formatHost() && report.serverIdentity == m.primary.serverIdentity && !report.hasFailedDial {
			hosts = append(hosts, report.endpoint)
		}
	}
	return hosts
}

// recordFailedDial removes host from listPrimaryAddresses until its next reply.
func (m *standbyMonitor) recordFailedDial(host endpoint) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reports[host.formatHost()].hasFailedDial = true
}

// dialOtherAddresses starts a new connection to each other address of the primary in dials.
// One fails if it reaches another server that takes writes, times out or is canceled. The origin does not depend on an address that is down.
func (s *session) dialOtherAddresses(dials *errgroup.Group) {
	for _, host := range s.standbys.listPrimaryAddresses() {
		dials.Go(func() error {
			ctx, cancel := context.WithTimeout(s.ctx, otherAddressTimeout)
			defer cancel()
			conn, err := connect(ctx, s.config, s.config.URL, probeApplicationName, querySettings, host.restrictOptions, requirePrimary,
				func(options *pgconn.Config) { options.AfterConnect = nil })
			if err == nil {
				defer closeConnection(conn)
				err = s.checkSameServer(ctx, conn)
			}
			isMoved := errors.Is(err, errOtherServer)
			if err != nil && !isMoved {
				s.standbys.recordFailedDial(host)
			}
			if isMoved || errors.Is(err, context.DeadlineExceeded) || err != nil && ctx.Err() != nil {
				return fmt.Errorf("check by a new connection that %v still leads to the primary: %w", host, err)
			}
			return nil
		})
	}
}

// watchStandbyAddress returns an error once ctx has ended, or the address of host leads to a rival of the primary while pollHost keeps its connection to a standby.
func (m *standbyMonitor) watchStandbyAddress(ctx context.Context, host endpoint) error {
	for {
		if err := clock.Sleep(ctx, primaryHostInterval); err != nil {
			return err
		}
		m.mutex.Lock()
		isConnected := m.reports[host.formatHost()].checkStreaming(m.primary.serverIdentity) == nil
		m.mutex.Unlock()
		if !isConnected {
			continue
		}
		reached := probeEndpoint(ctx, m.config, host)
		if err := m.lineage.runTransaction(func(l *lineage) error { return l.checkUnrivaled(&m.primary, &reached) }); err != nil {
			return err
		}
	}
}
