package postgres

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/clock"
)

// slotCreationProbeInterval is the period at which each host of url is probed while a slot is created.
const slotCreationProbeInterval = time.Second

// createSlot waits for the server's open write transactions, however long they take. No marker runs yet, so probes end the wait if the server hangs or is replaced.
func (s *session) createSlot(slot string) error {
	if err := s.recordRoles(); err != nil {
		return err
	}
	watching, stopWatching := context.WithCancel(s.ctx)
	defer stopWatching()
	watchers, ctx := errgroup.WithContext(watching)
	watchers.Go(func() error { return s.watchServer(ctx) })
	for _, host := range s.standbyPolicy.Load().hosts {
		watchers.Go(func() error { return s.watchForRival(ctx, host) })
	}
	_, err := s.control.ExecParams(ctx, "SELECT pg_create_logical_replication_slot($1, 'pgoutput') WHERE "+resetRoleCondition, encodeArguments(slot), nil, nil, nil).Close()
	isInterrupted := ctx.Err() != nil
	stopWatching()
	if watchErr := watchers.Wait(); isInterrupted {
		return watchErr
	}
	return err
}

// recordRoles stands in for the standbyMonitor. It follows the session's server, which the lineage has accepted, and records
// which hosts are standbys beside it. A failover to one of those during the creation then needs no withdrawal.
func (s *session) recordRoles() error {
	if s.isFenced() {
		return nil
	}
	if err := s.recordFollowed(); err != nil {
		return err
	}
	view := &standbyView{
		primary: s.server.serverIdentity, policy: s.standbyPolicy.Load(), listing: new(senderListing),
		reports: map[string]*hostReport{s.server.endpoint.formatHost(): {probeResult: s.server}},
	}
	var awaited []string
	if err := s.lineage.applyChange(func(l *lineage) { awaited = l.standbys.listAwaited() }); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, defaultHostTimeout)
	defer cancel()
	var queries sync.WaitGroup
	for _, host := range view.policy.hosts {
		if address := host.formatHost(); view.reports[address] == nil && slices.Contains(awaited, address) {
			report, reader := new(hostReport), &hostReader{config: s.config, host: host}
			view.reports[address] = report
			queries.Go(func() {
				defer reader.disconnect()
				*report = *reader.readReport(ctx)
			})
		}
	}
	queries.Wait()
	return s.lineage.applyChange(func(l *lineage) {
		l.standbys.recordPrimary(view.primary)
		for address := range view.reports {
			l.standbys.recordReport(address, view)
		}
	})
}

// watchServer returns once ctx has ended, or the session's server has not replied for statementTimeout. A rejected login is a reply.
func (s *session) watchServer(ctx context.Context) error {
	for repliedAt := time.Now(); ; {
		if err := clock.Sleep(ctx, slotCreationProbeInterval); err != nil {
			return err
		}
		reached := probeEndpoint(ctx, s.config, s.server.endpoint)
		switch {
		case reached.serverIdentity == s.server.serverIdentity || isLoginRejected(reached.err):
			repliedAt = time.Now()
		case reached.err == nil:
			return errOtherServer
		case time.Since(repliedAt) > statementTimeout:
			return fmt.Errorf("the server has not replied for %v: %w", statementTimeout, reached.err)
		}
	}
}

// watchForRival returns once ctx has ended, or host shows a later timeline than that of the session's server, or a second primary.
func (s *session) watchForRival(ctx context.Context, host endpoint) error {
	for {
		if err := clock.Sleep(ctx, slotCreationProbeInterval); err != nil {
			return err
		}
		reached := probeEndpoint(ctx, s.config, host)
		if err := s.lineage.runTransaction(func(l *lineage) error { return l.checkUnrivaled(&s.server, &reached) }); err != nil {
			return err
		}
	}
}
