package postgres

import (
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/task"
)

// BeginConfirmation implements cdc.Session. Its result returns nil once it is known that:
//   - every promotable standby has flushed the marker from the session's server, so none had been promoted;
//   - a new connection to the session's endpoint, begun after the call, reaches that server, and one to its other addresses in url no copy.
//
// Where the platform fences former primaries, the marker's commit is enough.
func (s *session) BeginConfirmation() cdc.Confirmation {
	if s.standbys == nil {
		return func(cdc.Snapshot, time.Time) error { return nil }
	}
	dialed := s.requestDial()
	return func(marker cdc.Snapshot, deadline time.Time) error {
		if err := s.standbys.awaitLSN(s.ctx, marker.(*observation).markerLSN, deadline); err != nil {
			return err
		}
		if err := cdc.AwaitEvent(s.ctx, task.System{}, dialed.done, deadline); err != nil {
			return err
		}
		return dialed.err
	}
}

// AwaitReplicated implements cdc.Stream. No commit gets a record, and so reaches a reader, before every promotable standby has it.
// That delays no request by more than a standby's round trip, since each waits for a later marker there.
func (s *stream) AwaitReplicated(anchor, end cdc.Sequence) error {
	monitor, history := s.session.standbys, s.session.core.History
	if monitor == nil || anchor <= history.GetCursor().Anchor.Sequence {
		return nil
	}
	// The stream has passed the cursor, so its server continues the history, and the standbys of that one count.
	isFirstCommit := !s.session.hasContinuity
	if isFirstCommit {
		if err := s.RecordContinuity(); err != nil {
			return err
		}
		monitor.wakePollers()
	}
	lsn := pglogrepl.LSN(end) // The anchor is where the commit record starts, and a standby can flush a part of a record.
	for keepaliveAt := time.Now(); !monitor.serveUnconstrained(lsn) && monitor.awaitLSN(s.session.ctx, lsn, time.Now().Add(cdc.IdleMarkerInterval)) != nil; {
		if s.session.ctx.Err() != nil {
			return cdc.ErrDisconnected
		}
		if err := monitor.checkStandbys(); err != nil && isFirstCommit {
			s.session.core.ReportUnavailable(err) // The status would otherwise keep the end of the previous session.
		}
		if time.Since(keepaliveAt) >= cdc.KeepaliveInterval {
			keepaliveAt = time.Now()
			s.SendKeepalive()
		}
		if err := history.CommitRequests(); err != nil {
			return err
		}
	}
	return nil
}

// isFenced reports whether "fenced" is in force. On the active replica only a reload changes the result, and only to true.
func (c *connector) isFenced() bool { return c.standbyPolicy.Load().isFenced }

// openSenderReader sets s.senders, unless the platform fences former primaries.
func (s *session) openSenderReader() error {
	if s.isFenced() || s.senders != nil {
		return nil
	}
	conn, err := s.openConnection(s.getApplicationName(), querySettings)
	if err == nil {
		s.senders, err = newSenderReader(s.ctx, conn)
	}
	return err
}

// createStandbyMonitor sets s.standbys, and returns a function that runs it until the session must end.
func (s *session) createStandbyMonitor() (run func() error, _ error) {
	if s.isFenced() {
		// The set would be outdated if the setting changed again.
		return func() error {
			<-s.ctx.Done()
			return nil
		}, s.lineage.applyChange(func(l *lineage) { l.standbys = standbySet{} })
	}
	if err := s.openSenderReader(); err != nil { // The session may have been prepared under "fenced".
		return nil, err
	}
	s.standbys = newStandbyMonitor(s.config, s.server, s.lineage, s.standbyPolicy.Load, s.core.RequestMarker)
	s.standbys.slotCopies = &s.slotCopies
	return func() error { return s.standbys.run(s.ctx, s.senders) }, nil
}

// areLoginsRejected makes an attempt of its own if the session has no dials.
func (s *session) areLoginsRejected() bool {
	if s.standbys == nil {
		_, _ = s.attemptLogin() // It updates lastRejection.
	}
	return s.lastRejection.Load() != nil
}

func (c *connector) registerStandbyMetrics(registerer prometheus.Registerer) {
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: "lodestar_postgres_missing_standbys", Help: "Promotable standbys that have not acknowledged a marker for a second."},
		func() float64 { return float64(len(c.getStandbyMonitor().listMissing())) })
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: "lodestar_postgres_standbys_without_slot", Help: "Promotable standbys whose promotion would discard the caches."},
		func() float64 { return float64(len(c.ListStandbysWithoutSlot())) })
}
