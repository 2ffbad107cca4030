package postgres

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/connector/postgres/protocol"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/task"
)

const (
	// feedbackInterval is the period of the status updates, each of which asks for a reply.
	feedbackInterval = 500 * time.Millisecond
	// minSilenceTimeout is how long a stream may send nothing. A busy walsender replies after half its wal_sender_timeout.
	minSilenceTimeout = 6 * time.Second
)

// Markers are decoded between the blocks of a streamed transaction, so those are small.
var replicationSettings = extendQuerySettings(map[string]string{"replication": "database", "logical_decoding_work_mem": "4MB", "wal_sender_timeout": "10s"})

var errSilentStream = errors.New("the replication stream is silent")

// streamHistory is what one stream leaves to the next, also across sessions.
type streamHistory struct {
	isSlotUnusable bool
	unprintable    *unprintableRowError
	// usableAt is the last marker at which the stream was not outdated.
	usableAt time.Time
	// silentCount counts the streams that were silent since the last marker.
	silentCount atomic.Int32
}

// stream implements cdc.Stream on one replication connection.
type stream struct {
	session  *session
	watcher  *catalogWatcher
	conn     *pgconn.PgConn
	startLSN pglogrepl.LSN
	// buffer, unless nil, holds what the stream has sent before the replica's activation.
	buffer *streamBuffer
	// receiveCount rises before and after each wait for a message, so it is odd during one.
	receiveCount atomic.Uint64
	// reportedLSN is the last flush position that was sent.
	reportedLSN atomic.Uint64
	// Receive sets decodeErr, and the transaction that was then being decoded, if any.
	decodeErr   error
	interrupted *transaction
}

// OpenStream implements cdc.Session. The markers show that the stream is from the session's server.
func (s *session) OpenStream() (cdc.Stream, error) {
	if prepared, err := s.prepared.takeStream(); prepared != nil || err != nil {
		return prepared, err
	}
	opened, err := s.connectStream(cmp.Or(pglogrepl.LSN(s.core.History.GetCursor().GetStart()), s.startLSN))
	if err != nil {
		return nil, err
	}
	if s.streams.unprintable.precedes(opened.startLSN) {
		s.streams.unprintable = nil
	}
	if err := opened.start(s.ctx, s.streams.unprintable != nil); err != nil {
		closeConnection(opened.conn)
		if hasCode(err, codeUndefinedObject) {
			return nil, fmt.Errorf("start replication: %w", err) // The next session can copy another replica's slot.
		}
		return nil, errors.Join(fmt.Errorf("start replication: %w", err), s.handleStreamError(err))
	}
	return opened, nil
}

// connectStream returns a stream that has yet to start.
func (s *session) connectStream(startLSN pglogrepl.LSN) (*stream, error) {
	conn, err := s.connectToServer(s.ctx, s.getApplicationName(), replicationSettings, protocol.CoalesceSegments)
	if err != nil {
		return nil, fmt.Errorf("open a replication connection, which lodestar postgres-setup checks: %w", err)
	}
	if err := cmp.Or(s.labelConnection(s.ctx, conn), s.checkMonetaryLocale(conn)); err != nil {
		closeConnection(conn)
		return nil, err
	}
	return &stream{session: s, watcher: s.watcher, conn: conn, startLSN: startLSN}, nil
}

// Receive implements cdc.Stream.
func (s *stream) Receive(ctx context.Context, sink *cdc.Sink) error {
	goroutines, ctx := errgroup.WithContext(ctx)
	// A context would cost each message a registration.
	socket := s.conn.Conn()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	goroutines.Go(func() error {
		decoder := newDecoder(s.session, sink)
		if s.buffer != nil {
			s.decodeErr, s.buffer = s.buffer.replayMessages(ctx, decoder), nil
		}
		if s.decodeErr == nil {
			s.decodeErr = s.receiveMessages(func(data []byte) error { return decoder.handleMessage(ctx, data) }, nil)
		}
		s.interrupted = decoder.current
		return fmt.Errorf("decode changes: %w", s.decodeErr)
	})
	getConfirmedLSN := func() pglogrepl.LSN { return pglogrepl.LSN(s.session.core.History.GetConfirmedSequence()) }
	goroutines.Go(func() error { return s.sendFeedback(ctx, getConfirmedLSN, nil) })
	return goroutines.Wait()
}

// Close implements cdc.Stream.
func (s *stream) Close(cause error) error {
	if errors.Is(cause, errSilentStream) {
		cause = s.addLockHolders(cause)
	}
	closeConnection(s.conn)
	switch {
	case errors.Is(cause, cdc.ErrStore):
		return cause
	case errors.Is(cause, cdc.ErrDiscontinuous):
		return errors.Join(cause, s.session.handleStreamError(cause))
	case !errors.Is(cause, cdc.ErrStreamOutdated) && !s.switchToBinary():
		// An error of the applier is from a query, and says nothing about the stream.
		return errors.Join(cause, s.session.handleStreamError(s.decodeErr))
	}
	return cmp.Or(s.awaitSlotRelease(), cdc.ErrStreamOutdated)
}

// addLockHolders adds to cause who blocks the WAL sender, which locks a composite type to print a value of it.
func (s *stream) addLockHolders(cause error) error {
	ctx, cancel := context.WithTimeout(s.session.ctx, time.Second) // The whole server may be silent.
	defer cancel()
	holders, err := queryText(ctx, s.watcher.catalog.conn, "SELECT nullif(pg_blocking_pids($1), '{}')", strconv.FormatUint(uint64(s.conn.PID()), 10))
	if err != nil || holders == "" {
		return cause
	}
	return fmt.Errorf("%w: its WAL sender waits for a lock of the processes %s, as during an open ALTER TYPE", cause, holders)
}

// awaitSlotRelease follows the closing of the stream's connection.
func (s *stream) awaitSlotRelease() error {
	const activeQuery = "SELECT count(*) FROM pg_replication_slots WHERE active_pid = $1::int8"
	if err := pollUntilZero(s.session.ctx, s.watcher.catalog.conn, activeQuery, strconv.FormatUint(uint64(s.conn.PID()), 10)); err != nil {
		return fmt.Errorf("wait for the previous stream to release the slot: %w", err)
	}
	return nil
}

// TakeSnapshot implements cdc.Stream.
func (s *stream) TakeSnapshot() (cdc.Snapshot, error) {
	err := s.watcher.observeCatalogs()
	return s.watcher.latest, err
}

// AdoptSnapshot implements cdc.Stream.
func (s *stream) AdoptSnapshot(marker cdc.Snapshot) (cdc.Snapshot, error) {
	err := s.watcher.adoptObservation(marker.(*observation))
	return s.watcher.latest, err
}

// CheckTransactions implements cdc.Stream.
func (s *stream) CheckTransactions(transactions []*cdc.Transaction) error {
	return s.watcher.checkTransactions(transactions)
}

// HandleMarker implements cdc.Stream.
func (s *stream) HandleMarker(m *cdc.AppliedMarker) (result cdc.MarkerResult, err error) {
	s.session.streams.silentCount.Store(0)
	s.session.streams.unprintable.checkEnded(m)
	if result.HasChanged, err = s.watcher.advanceFamilies(m, s.startLSN); err == nil {
		result.NeedsNewStream, err = s.shouldBeReplaced(m)
	}
	return result, err
}

// SendKeepalive implements cdc.Stream.
func (s *stream) SendKeepalive() { s.session.sendKeepalive(s.watcher.catalog.conn) }

// checkMonetaryLocale compares the one setting of a value's text that the origin leaves to the server.
// ALTER DATABASE and ALTER ROLE change it only for new connections.
func (s *session) checkMonetaryLocale(conn *pgconn.PgConn) error {
	const query = "SHOW lc_monetary"
	expected, expectedErr := queryText(s.ctx, s.watcher.catalog.conn, query)
	locale, err := querySimpleText(s.ctx, conn, query)
	if err := cmp.Or(expectedErr, err); err != nil || locale == expected {
		return err
	}
	return fmt.Errorf("lc_monetary of a new connection is %q, expected %q", locale, expected)
}

func (s *stream) start(ctx context.Context, isBinary bool) error {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	quoted, publication := mapping.QuoteIdentifier(s.session.getOwnSlot()), mapping.QuoteIdentifier(s.session.config.GetSlot())
	if getMajorVersion(s.conn) >= failoverSlotVersion {
		// Standbys with sync_replication_slots then keep a copy of the slot.
		if err := s.conn.Exec(ctx, "ALTER_REPLICATION_SLOT "+quoted+" (FAILOVER true)").Close(); err != nil {
			return err
		}
	}
	options := pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '2'", "streaming 'on'", "messages 'true'", "publication_names '" + publication + "'"}}
	options.PluginArgs = append(options.PluginArgs, fmt.Sprintf("binary '%t'", isBinary))
	return pglogrepl.StartReplication(ctx, s.conn, quoted, s.startLSN, options)
}

// receiveMessages passes each message of pgoutput to handle. It returns what ended the stream, or nil between two messages once stopping is closed.
func (s *stream) receiveMessages(handle func([]byte) error, stopping <-chan struct{}) error {
	for {
		select {
		case <-stopping:
			return nil
		default:
		}
		s.receiveCount.Add(1)
		message, err := s.conn.ReceiveMessage(context.Background())
		s.receiveCount.Add(1)
		switch message := message.(type) {
		case *pgproto3.CopyData:
			err = unwrapCopyData(message.Data, handle)
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			err = errors.New("the server ended the stream")
		}
		if err != nil {
			return err
		}
	}
}

func unwrapCopyData(data []byte, handle func([]byte) error) error {
	if len(data) == 0 || data[0] != pglogrepl.XLogDataByteID {
		return nil
	}
	wal, err := pglogrepl.ParseXLogData(data[1:])
	if err != nil {
		return err
	}
	return handle(wal.WALData)
}

// sendFeedback advances the slot, which keeps the first transaction that the next stream needs, and ends a silent
// stream. Some releases send nothing while they skip a large transaction, so the timeout doubles until a marker arrives.
func (s *stream) sendFeedback(ctx context.Context, getConfirmedLSN func() pglogrepl.LSN, stopping <-chan struct{}) error {
	var lastCount uint64
	var silence time.Duration
	for (task.System{}).Wait(feedbackInterval, ctx.Done(), stopping) == task.TimedOut {
		silence += feedbackInterval
		if count := s.receiveCount.Load(); count != lastCount || count%2 == 0 {
			lastCount, silence = count, 0
		}
		if silence >= minSilenceTimeout<<s.session.streams.silentCount.Load() {
			s.session.streams.silentCount.Add(1)
			return fmt.Errorf("%w for %v", errSilentStream, silence)
		}
		if err := s.sendStatus(getConfirmedLSN()); err != nil {
			return fmt.Errorf("send a status update: %w", err)
		}
	}
	return nil
}

// sendStatus confirms what the commitHorizon allows of confirmed, and asks for a reply. It writes to the
// socket, because pgconn is not safe for use beside the goroutine that receives.
//
// The last update has no flush position. PostgreSQL then selects the stream as no synchronous standby, so it displaces no real one.
func (s *stream) sendStatus(confirmed pglogrepl.LSN) error {
	confirmed = min(confirmed, s.session.horizon.getReached().lsn)
	var messages []byte
	if s.reportedLSN.Swap(uint64(confirmed)) != uint64(confirmed) {
		messages = appendStatusUpdate(messages, confirmed, confirmed, 0)
	}
	_, err := s.conn.Conn().Write(appendStatusUpdate(messages, confirmed, 0, 1))
	return err
}

// appendStatusUpdate appends a Standby Status Update whose written and applied positions are applied.
func appendStatusUpdate(messages []byte, applied, flushed pglogrepl.LSN, replyRequest byte) []byte {
	update := []byte{pglogrepl.StandbyStatusUpdateByteID}
	for _, field := range []pglogrepl.LSN{applied, flushed, applied, 0} { // A time of 0 is none.
		update = binary.BigEndian.AppendUint64(update, uint64(field))
	}
	messages, _ = (&pgproto3.CopyData{Data: append(update, replyRequest)}).Encode(messages) // It fails only above 1 GB.
	return messages
}
