package postgres

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin/cdc"
)

// writerExitTimeout is how long a takeover's first write waits for the predecessor's write connection, before it is refused.
const writerExitTimeout = 250 * time.Millisecond

// Activate implements cdc.PreparedSession. It takes about one round trip.
func (p *preparedSession) Activate(options cdc.SessionOptions) (cdc.Session, error) {
	s := p.session
	close(p.stopping)
	// The reply ends the wait for a message, if no change does.
	if err := p.stream.sendStatus(p.getConfirmedLSN()); err != nil {
		return nil, err
	}
	p.preparing.Wait()
	if err := context.Cause(s.ctx); err != nil {
		return nil, err
	}
	s.setOptions(options)
	s.streams.unprintable = nil
	s.writer.label = s.label
	return s, p.useConnections(func(conn *pgconn.PgConn) error {
		name := s.getApplicationName()
		if conn == s.writer.conn {
			name = s.getWriterName()
		}
		// The label precedes the name, so that no predecessor takes the backend for an earlier one.
		_, err := querySimpleText(s.ctx, conn, fmt.Sprintf("SELECT %s; SET application_name = %s", s.label.buildLockExpression(), mapping.QuoteIdentifier(name)))
		return err
	})
}

// takeStream returns the prepared stream once, and nil if there is none or it lacks a transaction.
func (p *preparedSession) takeStream() (*stream, error) {
	if p == nil || p.isStreamTaken {
		return nil, nil
	}
	p.isStreamTaken = true
	close(p.streamTaken)
	p.feedback.Wait()
	p.releaseSocket()
	p.mutex.Lock()
	p.stream.buffer, p.buffer = p.buffer, nil
	p.mutex.Unlock()
	if !p.stream.buffer.isCompleteFrom(p.startLSN) {
		p.session.logger.Warn("the takeover needs a new replication stream", "cause", errBufferIncomplete)
		p.stream.buffer = nil
		closeConnection(p.stream.conn)
		return nil, p.stream.awaitSlotRelease()
	}
	return p.stream, nil
}

// Fence implements cdc.PreparedSession. No other fleet can have taken a slot that the replica streams, so nothing waits for the claim.
func (p *preparedSession) Fence() error {
	s := p.session
	var steps errgroup.Group
	steps.Go(s.writer.awaitEarlierWriters)
	steps.Go(func() error { return s.claimSlot(s.readers[0].(*reader).catalog.conn) }) // The readers wait for the fence.
	steps.Go(func() error {
		s.cancelProbe.mutex.Lock()
		defer s.cancelProbe.mutex.Unlock()
		return s.terminateEarlierBackends(s.cancelProbe.conn, s.label.epoch)
	})
	return steps.Wait()
}

func (w *writer) awaitEarlierWriters() (err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for deadline := time.Now().Add(writerExitTimeout); err == nil && !w.isExclusive && time.Now().Before(deadline); {
		err = cmp.Or(w.terminateEarlierWriters(w.session.ctx), clock.Sleep(w.session.ctx, pollInterval))
	}
	return err
}
