package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/cdc"
)

const (
	// The delay between two queries of a server doubles within these bounds while a request waits for it.
	minPollDelay = 500 * time.Microsecond
	maxPollDelay = 16 * time.Millisecond
	// missingStandbyDelay is the lag from which a standby counts as missing, and writes are refused before they are sent.
	missingStandbyDelay = cdc.EvidenceTimeout / 2
	// hostRetryInterval is the longest delay before the next login to a host that does not stream.
	hostRetryInterval = 250 * time.Millisecond
	// primaryHostInterval replaces it for the primary's other addresses and for former primaries, while nothing suggests a change.
	// It is also the period of the logins to the address of a standby that streams.
	primaryHostInterval = 2 * time.Second
)

var errMissingStandby = errors.New("a promotable standby does not acknowledge markers, and may have been promoted")

// standbyMonitor finds the position that every promotable standby has flushed from one run of the primary.
//
// A server leaves recovery before its first commit. So a standby that replies after a marker that it is
// in recovery was not promoted when that marker was requested. Any failure can only withhold this evidence.
type standbyMonitor struct {
	config  *config.Postgres
	primary probeResult
	lineage *lineageStore
	// getPolicy may return another policy at each call, with the same hosts. requestMarker makes the primary write WAL soon.
	getPolicy     func() *standbyPolicy
	requestMarker func()
	// slotCopies may be nil.
	slotCopies *slotCopies
	// These belong to readListing. recordedAt is when the set last saw a listing, on a clock that counts suspensions.
	recordedAt clock.Instant
	// sampled, the primary's position at sampledAt, is the next recent.
	recent, sampled positionSample
	sampledAt       time.Time
	// connections describes the senders and receivers since stableLSN.
	connections string
	stableLSN   pglogrepl.LSN

	mutex sync.Mutex // guards the fields below, and is taken after that of lineage
	// listing is the last one that the set has seen, or nil.
	listing                       *senderListing
	reports                       map[string]*hostReport
	requestedLSN, acknowledgedLSN pglogrepl.LSN
	// woken and advanced are closed and replaced, to repeat each query and when acknowledgedLSN rises.
	woken, advanced chan struct{}
	// pendingLSN is a position that the primary had at pendingSince. behind lists the standbys that lack it.
	pendingLSN   pglogrepl.LSN
	pendingSince time.Time
	behind       []standbyProgress
	// isCounted is set once each host has replied or failed since stableLSN, or if the primary has no sender that it could have.
	isCounted bool
	// isUnconstrained is set while no standby is awaited. Commits are then served without a listing, up to servedLSN.
	isUnconstrained bool
	servedLSN       pglogrepl.LSN
	warnings        []string
}

func newStandbyMonitor(c *config.Postgres, primary probeResult, stored *lineageStore, getPolicy func() *standbyPolicy, requestMarker func()) *standbyMonitor {
	m := &standbyMonitor{
		config: c, primary: primary, lineage: stored, getPolicy: getPolicy, requestMarker: requestMarker,
		reports: map[string]*hostReport{}, woken: make(chan struct{}), advanced: make(chan struct{}),
	}
	for _, address := range getPolicy().listAddresses() {
		m.reports[address] = &hostReport{probeResult: probeResult{err: errNoReply}}
	}
	m.reports[primary.endpoint.formatHost()] = &hostReport{probeResult: primary}
	return m
}

// awaitLSN returns nil once every promotable standby has flushed lsn, which the primary has.
func (m *standbyMonitor) awaitLSN(ctx context.Context, lsn pglogrepl.LSN, deadline time.Time) error {
	timeout := time.NewTimer(time.Until(deadline))
	defer timeout.Stop()
	for {
		m.mutex.Lock()
		isAcknowledged, advanced := m.acknowledgedLSN >= lsn, m.advanced
		if lsn > m.requestedLSN {
			m.requestedLSN = lsn
			m.wakePollersLocked()
		}
		m.mutex.Unlock()
		if isAcknowledged {
			return nil
		}
		select {
		case <-advanced:
		case <-timeout.C:
			return cmp.Or(m.checkStandbys(), cdc.ErrBehind)
		case <-ctx.Done():
			return cdc.ErrDisconnected
		}
	}
}

// serveUnconstrained reports whether no standby is awaited. One that joins later is then promotable only once it has lsn.
func (m *standbyMonitor) serveUnconstrained(lsn pglogrepl.LSN) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isUnconstrained {
		m.servedLSN = max(m.servedLSN, lsn)
	}
	return m.isUnconstrained
}

// wakePollers repeats each query at once.
func (m *standbyMonitor) wakePollers() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.wakePollersLocked()
}

func (m *standbyMonitor) wakePollersLocked() {
	close(m.woken)
	m.woken = make(chan struct{})
}

// run returns what ended the monitor. A silent host delays the queries of no other server.
func (m *standbyMonitor) run(ctx context.Context, reader *senderReader) error {
	goroutines, ctx := errgroup.WithContext(ctx)
	goroutines.Go(func() error {
		return m.pollServer(ctx, func() (pglogrepl.LSN, error) { return m.readListing(ctx, reader) })
	})
	for _, host := range m.getPolicy().hosts {
		if host.formatHost() != m.primary.endpoint.formatHost() {
			goroutines.Go(func() error { return m.pollHost(ctx, host) })
			goroutines.Go(func() error { return m.watchStandbyAddress(ctx, host) })
		}
	}
	return goroutines.Wait()
}

// pollServer calls query while a request waits for more than the position that it returned, and otherwise at each cdc.IdleMarkerInterval.
func (m *standbyMonitor) pollServer(ctx context.Context, query func() (pglogrepl.LSN, error)) error {
	var previous pglogrepl.LSN
	for delay := minPollDelay; ; delay = min(2*delay, maxPollDelay) {
		m.mutex.Lock()
		woken := m.woken
		m.mutex.Unlock()
		position, err := query()
		if err != nil {
			return err
		}
		if position > previous {
			delay, previous = minPollDelay, position
		}
		m.mutex.Lock()
		isAwaited := m.requestedLSN > max(position, m.acknowledgedLSN)
		m.mutex.Unlock()
		if isAwaited {
			if err := clock.Sleep(ctx, delay); err != nil {
				return err
			}
			continue
		}
		delay = minPollDelay / 2
		select {
		case <-woken:
		case <-time.After(cdc.IdleMarkerInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// pollHost returns an error only if ctx has ended or the origin must stop following the primary.
// It replaces the connection to a server that does not stream, since the address may lead to another by now.
func (m *standbyMonitor) pollHost(ctx context.Context, host endpoint) error {
	reader := &hostReader{config: m.config, host: host, slotCopies: m.slotCopies}
	defer reader.disconnect()
	previous, retryDelay := new(hostReport), cdc.MarkerInterval
	return m.pollServer(ctx, func() (pglogrepl.LSN, error) {
		m.mutex.Lock()
		askedLSN := max(m.requestedLSN, cmp.Or(m.listing, new(senderListing)).FlushedLSN)
		m.mutex.Unlock()
		askedAt := time.Now()
		report := reader.readReport(ctx)
		report.askedLSN, report.receiverUnixMicro, report.aliveUnixMicro = askedLSN, askedAt.UnixMicro()-report.ReceiverAgeMicro, report.NowUnixMicro
		if report.StartUnixMicro == previous.StartUnixMicro {
			report.aliveUnixMicro = previous.aliveUnixMicro
		}
		previous = report
		if err := m.applyReport(report); err != nil {
			return 0, err
		}
		if report.checkStreaming(m.primary.serverIdentity) == nil {
			retryDelay = cdc.MarkerInterval
			return min(report.FlushedLSN, askedLSN), nil
		}
		reader.disconnect()
		err := clock.Sleep(ctx, retryDelay)
		retryDelay = min(2*retryDelay, hostRetryInterval)
		for start := time.Now(); err == nil && report.err == nil && !report.IsStandby && time.Since(start) < primaryHostInterval && m.isSettled(); {
			err = clock.Sleep(ctx, cdc.MarkerInterval)
		}
		return 0, err
	})
}

// isSettled reports whether a listing has shown that no standby is new or missing.
func (m *standbyMonitor) isSettled() bool {
	if len(m.listMissing()) > 0 {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isCounted
}

func (m *standbyMonitor) applyReport(report *hostReport) error {
	// A standby's control file shows the timeline that it streams only minutes later.
	reached := report.probeResult
	reached.Timeline = max(reached.Timeline, report.ReceivedTimeline)
	return m.lineage.runTransaction(func(l *lineage) error {
		l.standbys.recordWritable(m.primary.serverIdentity, &report.probeResult)
		if err := l.checkUnrivaled(&m.primary, &reached); err != nil {
			return err
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		address := report.endpoint.formatHost()
		previous := m.reports[address]
		if previous.StartUnixMicro != report.StartUnixMicro {
			l.standbys.recordLastReport(previous)
		}
		if previous.serverIdentity != report.serverIdentity || previous.ReceiverID != report.ReceiverID {
			m.wakePollersLocked() // The next listing records the change.
		}
		m.reports[address] = report
		m.advanceLocked(&l.standbys)
		return nil
	})
}

// readListing updates the set, and returns the position up to which the listing meets the requirements on the primary's senders.
func (m *standbyMonitor) readListing(ctx context.Context, reader *senderReader) (position pglogrepl.LSN, _ error) {
	m.mutex.Lock()
	reports := maps.Clone(m.reports)
	m.mutex.Unlock()
	listing, err := reader.readListing(ctx)
	if err != nil {
		return 0, err
	}
	if connections := describeConnections(listing, reports); connections != m.connections {
		m.connections, m.stableLSN = connections, listing.FlushedLSN
	}
	if elapsed := listing.listedAt.Sub(m.sampledAt); elapsed >= missingStandbyDelay/2 {
		current := positionSample{listing.FlushedLSN, listing.listedAt.UnixMicro()}
		if m.recent = m.sampled; elapsed >= missingStandbyDelay {
			m.recent = current
		}
		m.sampled, m.sampledAt = current, listing.listedAt
	}
	view := &standbyView{
		primary: m.primary.serverIdentity, primaryAddress: m.primary.endpoint.formatHost(), policy: m.getPolicy(),
		listing: listing, reports: reports, recent: m.recent, stableLSN: m.stableLSN,
	}
	var isFollowed bool
	err = m.lineage.applyChange(func(l *lineage) {
		// Until its stream has passed the cursor, the server may have another history, whose standbys do not matter.
		if isFollowed = l.followed == view.primary; !isFollowed {
			return
		}
		if clock.Now().Sub(m.recordedAt) > cdc.EvidenceTimeout || m.recordedAt == 0 {
			l.standbys.recordUnobservedSlots(view)
		}
		m.recordedAt = clock.Now()
		view.confirmed = m.lineage.confirmed
		l.standbys.recordView(view)
		m.lineage.confirmed = view.confirmed
	})
	if err != nil || !isFollowed {
		return 0, err
	}
	// The change of the set is durable before a marker counts.
	isCounted := view.isCounted()
	err = m.lineage.applyChange(func(l *lineage) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.listing == nil {
			m.servedLSN = listing.FlushedLSN // It covers what earlier sessions have served.
		}
		m.listing, m.isCounted, m.warnings, position = listing, isCounted, l.standbys.listWarnings(view), listing.FlushedLSN
		for _, progress := range l.standbys.listUnlistedProgress(listing) {
			position = min(position, progress.acknowledgedLSN)
		}
		m.advanceLocked(&l.standbys)
	})
	if !isCounted && listing.FlushedLSN == m.stableLSN {
		m.requestMarker() // Only later WAL shows which senders stream.
	}
	return position, err
}

// describeConnections has another result whenever a sender of the primary or a host's receiver starts or ends.
func describeConnections(listing *senderListing, reports map[string]*hostReport) string {
	var text []byte
	for _, sender := range listing.Senders {
		text = fmt.Appendln(text, sender.StartUnixMicro, sender.ProcessID, sender.Name)
	}
	for _, address := range slices.Sorted(maps.Keys(reports)) {
		text = fmt.Appendln(text, reports[address].StartUnixMicro, reports[address].ReceiverID)
	}
	return string(text)
}

func (v *standbyView) isCounted() bool {
	if len(v.listing.Senders.omitNames(v.policy.unpromotable)) == 0 {
		return true
	}
	for address, report := range v.reports {
		if address != v.primaryAddress && report.askedLSN <= v.stableLSN {
			return false
		}
	}
	return v.listing.FlushedLSN > v.stableLSN
}

// advanceLocked raises acknowledgedLSN to what the last listing and reports show.
func (m *standbyMonitor) advanceLocked(set *standbySet) {
	if m.listing == nil {
		return
	}
	requirements := set.listProgress(&standbyView{primary: m.primary.serverIdentity, policy: m.getPolicy(), listing: m.listing, reports: m.reports})
	acknowledged := m.listing.FlushedLSN
	for _, progress := range requirements {
		acknowledged = min(acknowledged, progress.acknowledgedLSN)
	}
	if acknowledged > m.acknowledgedLSN {
		close(m.advanced)
		m.acknowledgedLSN, m.advanced = acknowledged, make(chan struct{})
	}
	m.isUnconstrained = len(requirements) == 0
	set.recordProgress(requirements, max(m.servedLSN, m.acknowledgedLSN))
	if acknowledged >= m.pendingLSN || len(m.behind) == 0 {
		m.pendingLSN, m.pendingSince = m.listing.FlushedLSN, m.listing.listedAt
	}
	m.behind = slices.DeleteFunc(requirements, func(progress standbyProgress) bool { return progress.acknowledgedLSN >= m.pendingLSN })
}

// listMissing returns the standbys that have been behind for missingStandbyDelay. A nil monitor has none.
func (m *standbyMonitor) listMissing() []standbyProgress {
	if m == nil {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.listing == nil || m.listing.listedAt.Sub(m.pendingSince) < missingStandbyDelay {
		return nil
	}
	return m.behind
}

// listWarnings returns those of the last listing. A nil monitor has none.
func (m *standbyMonitor) listWarnings() []string {
	if m == nil {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.warnings
}

// checkStandbys returns an error that names the missing standbys and the remedy, if there are any.
func (m *standbyMonitor) checkStandbys() error {
	if err := m.describeMissing(); err != nil {
		return fmt.Errorf("%w\nrepair it, or make sure that it is not promoted and run: lodestar standby withdraw STANDBY", err)
	}
	return nil
}

func (m *standbyMonitor) describeMissing() (failures error) {
	for _, progress := range m.listMissing() {
		failures = errors.Join(failures, fmt.Errorf("%q: %w", progress.target, progress.cause))
	}
	if failures == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errMissingStandby, failures)
}
