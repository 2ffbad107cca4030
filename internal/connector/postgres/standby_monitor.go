package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/cdc"
)

const (
	// The delay between two listings doubles within these bounds while a request waits and no standby advances.
	minListingDelay = 500 * time.Microsecond
	maxListingDelay = 16 * time.Millisecond
	// missingStandbyDelay is the lag from which a standby counts as missing, and writes are refused before they are sent.
	missingStandbyDelay = cdc.EvidenceTimeout / 2
)

var errMissingStandby = errors.New("a promotable standby does not acknowledge markers, and may have been promoted")

// standbyMonitor finds the position that every promotable standby has flushed from one run of the primary.
//
// A promotion ends the standby's WAL receiver before its first commit. So a standby that has flushed
// a marker was not promoted when that marker was requested. Any failure can only withhold this evidence.
type standbyMonitor struct {
	config  *config.Postgres
	primary probeResult
	lineage *lineageStore
	// getPolicy may return another policy at each call. requestMarker makes the primary write WAL soon.
	getPolicy     func() *standbyPolicy
	requestMarker func()
	// listingDemand and probeDemand start runListings' and runProbes' next round.
	listingDemand, probeDemand chan struct{}
	// recordedAt belongs to applyListing. It is when the set last saw a listing, on a clock that counts suspensions.
	recordedAt clock.Instant

	mutex                         sync.Mutex // guards the fields below
	listing                       *senderListing
	listedAt                      time.Time
	requestedLSN, acknowledgedLSN pglogrepl.LSN
	// advanced is closed and replaced when acknowledgedLSN rises.
	advanced chan struct{}
	// pendingLSN is a position that the primary had at pendingSince. behind lists the standbys that lack it.
	pendingLSN   pglogrepl.LSN
	pendingSince time.Time
	behind       []standbyProgress
	// hostFailures holds the reason why each host of url failed its last probe.
	hostFailures map[string]error
}

func newStandbyMonitor(c *config.Postgres, primary probeResult, stored *lineageStore, getPolicy func() *standbyPolicy, requestMarker func()) *standbyMonitor {
	return &standbyMonitor{
		config: c, primary: primary, lineage: stored, getPolicy: getPolicy, requestMarker: requestMarker,
		listingDemand: make(chan struct{}, 1), probeDemand: make(chan struct{}, 1), advanced: make(chan struct{}), hostFailures: map[string]error{},
	}
}

func signalDemand(demand chan struct{}) {
	select {
	case demand <- struct{}{}:
	default:
	}
}

// awaitLSN returns nil once every promotable standby has flushed lsn.
func (m *standbyMonitor) awaitLSN(ctx context.Context, lsn pglogrepl.LSN, deadline time.Time) error {
	timeout := time.NewTimer(time.Until(deadline))
	defer timeout.Stop()
	for {
		m.mutex.Lock()
		isAcknowledged, isNew, advanced := m.acknowledgedLSN >= lsn, lsn > m.requestedLSN, m.advanced
		m.requestedLSN = max(m.requestedLSN, lsn)
		m.mutex.Unlock()
		if isAcknowledged {
			return nil
		}
		if isNew {
			signalDemand(m.listingDemand)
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

// runListings returns what ended it. It lists the senders without a request too, so that a new standby joins.
func (m *standbyMonitor) runListings(ctx context.Context, reader *senderReader) error {
	for delay := minListingDelay; ; delay = min(2*delay, maxListingDelay) {
		listing, err := reader.readListing(ctx)
		if err != nil {
			return err
		}
		hasAdvanced, isAwaited, err := m.applyListing(listing)
		if err != nil {
			return err
		}
		if hasAdvanced {
			delay = minListingDelay
		}
		if isAwaited {
			if err := clock.Sleep(ctx, delay); err != nil {
				return err
			}
			continue
		}
		delay = minListingDelay / 2
		select {
		case <-m.listingDemand:
		case <-time.After(cdc.IdleMarkerInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// applyListing raises acknowledgedLSN, after any change of the set is durable.
func (m *standbyMonitor) applyListing(listing *senderListing) (hasAdvanced, isAwaited bool, _ error) {
	var requirements []standbyProgress
	var acknowledged pglogrepl.LSN
	err := m.lineage.applyChange(func(l *lineage) {
		// Until its first marker, the server may have another history, whose standbys do not matter.
		if policy := m.getPolicy(); l.followed == m.primary.serverIdentity {
			if clock.Now().Sub(m.recordedAt) > cdc.EvidenceTimeout || m.recordedAt == 0 {
				l.standbys.recordUnobservedSlots(m.primary.serverIdentity, listing)
			}
			m.recordedAt = clock.Now()
			l.standbys.recordPrimary(m.primary.serverIdentity, m.primary.endpoint.formatHost())
			l.standbys.recordListing(listing, policy)
			acknowledged, requirements = listing.FlushedLSN, l.standbys.listProgress(listing, policy)
		}
	})
	if err != nil {
		return false, false, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if acknowledged == 0 {
		return false, m.requestedLSN > m.acknowledgedLSN, nil
	}
	for _, progress := range requirements {
		acknowledged = min(acknowledged, progress.acknowledgedLSN)
		if errors.Is(progress.cause, errStandbyUnverified) {
			signalDemand(m.probeDemand)
		}
	}
	if hasAdvanced = acknowledged > m.acknowledgedLSN; hasAdvanced {
		close(m.advanced)
		m.acknowledgedLSN, m.advanced = acknowledged, make(chan struct{})
	}
	if acknowledged >= m.pendingLSN || len(m.behind) == 0 {
		m.pendingLSN, m.pendingSince = listing.FlushedLSN, time.Now()
	}
	m.listing, m.listedAt, m.behind = listing, time.Now(), nil
	for _, progress := range requirements {
		if progress.acknowledgedLSN < m.pendingLSN {
			m.behind = append(m.behind, progress)
		}
	}
	return hasAdvanced, m.requestedLSN > m.acknowledgedLSN, nil
}

// listMissing returns the standbys that have been behind for over delay. A nil monitor has none.
func (m *standbyMonitor) listMissing(delay time.Duration) (missing []standbyProgress) {
	if m == nil {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.listedAt.Sub(m.pendingSince) < delay {
		return nil
	}
	for _, progress := range m.behind {
		if failure := m.hostFailures[progress.target]; failure != nil {
			progress.cause = fmt.Errorf("%w: %w", progress.cause, failure)
		}
		missing = append(missing, progress)
	}
	return missing
}

// checkStandbys returns an error that names the missing standbys and the remedy, if there are any.
func (m *standbyMonitor) checkStandbys() error {
	if err := m.describeMissing(); err != nil {
		return fmt.Errorf("%w\nrepair it, or make sure that it is not promoted and run: lodestar standby withdraw NAME_OR_HOST", err)
	}
	return nil
}

func (m *standbyMonitor) describeMissing() (failures error) {
	for _, progress := range m.listMissing(missingStandbyDelay) {
		failures = errors.Join(failures, fmt.Errorf("%q: %w", progress.target, progress.cause))
	}
	if failures == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errMissingStandby, failures)
}
