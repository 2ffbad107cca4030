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

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/origin/postgres/mapping"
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

// stream is one replication connection.
type stream struct {
	conn *pgconn.PgConn
	// receiveCount rises before and after each wait for a message, so it is odd during one.
	receiveCount atomic.Uint64
}

// followStreams decodes and applies changes from startLSN on, until the session must end.
func (s *session) followStreams(startLSN pglogrepl.LSN) error {
	for {
		conn, err := s.connectToServer(s.ctx, s.getApplicationName(), replicationSettings, coalesceSegments)
		if err != nil {
			return fmt.Errorf("open a replication connection, which lodestar postgres-setup checks: %w", err)
		}
		// The markers show that the stream is from the session's server.
		err = s.followStream(&stream{conn: conn}, startLSN)
		closeConnection(conn)
		if !errors.Is(err, errStreamOutdated) {
			return err
		}
		const activeQuery = "SELECT count(*) FROM pg_replication_slots WHERE active_pid = $1::int8"
		if err := pollUntilZero(s.ctx, s.applier.catalog.conn, activeQuery, strconv.FormatUint(uint64(conn.PID()), 10)); err != nil {
			return fmt.Errorf("wait for the previous stream to release the slot: %w", err)
		}
		startLSN = s.applier.savedCursor.getStartLSN()
	}
}

func (s *session) followStream(current *stream, startLSN pglogrepl.LSN) error {
	if err := s.checkMonetaryLocale(current.conn); err != nil {
		return err
	}
	if s.applier.unprintable.precedes(startLSN) {
		s.applier.unprintable = nil
	}
	if err := current.start(s.ctx, s.config.GetSlot(), startLSN, s.applier.unprintable != nil); err != nil {
		return errors.Join(fmt.Errorf("start replication: %w", err), s.applier.handleStreamError(err))
	}
	transactions := make(chan *transaction, maxQueuedTransactions)
	decoder := newDecoder(s, s.applier.savedCursor, transactions)
	defer decoder.release()
	var decodeErr, applyErr error
	goroutines, ctx := errgroup.WithContext(s.ctx)
	// A context would cost each message a registration.
	socket := current.conn.Conn()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	goroutines.Go(func() error {
		decodeErr = current.receiveMessages(ctx, decoder)
		return fmt.Errorf("decode changes: %w", decodeErr)
	})
	goroutines.Go(func() error {
		applyErr = s.applier.run(ctx, s, startLSN, transactions)
		return applyErr
	})
	goroutines.Go(func() error { return s.sendFeedback(ctx, current) })
	err := goroutines.Wait()
	close(transactions)
	for unapplied := range transactions {
		unapplied.release()
	}
	if errors.Is(applyErr, errStore) {
		return applyErr
	}
	if errors.Is(err, errStreamOutdated) {
		return err
	}
	if s.applier.switchToBinary(decodeErr, decoder.current) {
		return errStreamOutdated
	}
	if errors.Is(applyErr, errDiscontinuous) {
		decodeErr = applyErr // Any other error of the applier is from a query, and says nothing about the stream.
	}
	return errors.Join(err, s.applier.handleStreamError(decodeErr))
}

// checkMonetaryLocale compares the one setting of a value's text that the origin leaves to the server.
// ALTER DATABASE and ALTER ROLE change it only for new connections.
func (s *session) checkMonetaryLocale(conn *pgconn.PgConn) error {
	const query = "SHOW lc_monetary"
	expected, expectedErr := queryText(s.ctx, s.applier.catalog.conn, query)
	locale, err := querySimpleText(s.ctx, conn, query)
	if err := cmp.Or(expectedErr, err); err != nil || locale == expected {
		return err
	}
	return fmt.Errorf("lc_monetary of a new connection is %q, expected %q", locale, expected)
}

func (s *stream) start(ctx context.Context, slot string, startLSN pglogrepl.LSN, isBinary bool) error {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	quoted := mapping.QuoteIdentifier(slot)
	if getMajorVersion(s.conn) >= failoverSlotVersion {
		// Standbys with sync_replication_slots then keep a copy of the slot.
		if err := s.conn.Exec(ctx, "ALTER_REPLICATION_SLOT "+quoted+" (FAILOVER true)").Close(); err != nil {
			return err
		}
	}
	options := pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '2'", "streaming 'on'", "messages 'true'", "publication_names '" + quoted + "'"}}
	options.PluginArgs = append(options.PluginArgs, fmt.Sprintf("binary '%t'", isBinary))
	return pglogrepl.StartReplication(ctx, s.conn, quoted, startLSN, options)
}

// receiveMessages returns what ended the stream.
func (s *stream) receiveMessages(ctx context.Context, decoder *decoder) error {
	for {
		s.receiveCount.Add(1)
		message, err := s.conn.ReceiveMessage(context.Background())
		s.receiveCount.Add(1)
		switch message := message.(type) {
		case *pgproto3.CopyData:
			err = decodeCopyData(ctx, decoder, message.Data)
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

func decodeCopyData(ctx context.Context, decoder *decoder, data []byte) error {
	if len(data) == 0 || data[0] != pglogrepl.XLogDataByteID {
		return nil
	}
	wal, err := pglogrepl.ParseXLogData(data[1:])
	if err != nil {
		return err
	}
	return decoder.handleMessage(ctx, wal.WALData)
}

// sendFeedback advances the slot, which keeps the first transaction that the next stream needs, and ends a silent
// stream. Some releases send nothing while they skip a large transaction, so the timeout doubles until a marker arrives.
func (s *session) sendFeedback(ctx context.Context, current *stream) error {
	var lastCount uint64
	var silence time.Duration
	for clock.Sleep(ctx, feedbackInterval) == nil {
		silence += feedbackInterval
		if count := current.receiveCount.Load(); count != lastCount || count%2 == 0 {
			lastCount, silence = count, 0
		}
		if silence >= minSilenceTimeout<<s.silentStreamCount.Load() {
			s.silentStreamCount.Add(1)
			return fmt.Errorf("%w for %v", errSilentStream, silence)
		}
		if err := current.sendStatus(pglogrepl.LSN(s.applier.confirmedLSN.Load())); err != nil {
			return fmt.Errorf("send a status update: %w", err)
		}
	}
	return nil
}

// sendStatus sends a Standby Status Update that asks for a reply. It writes to the
// socket, because pgconn is not safe for use beside the goroutine that receives.
func (s *stream) sendStatus(confirmed pglogrepl.LSN) error {
	update := []byte{pglogrepl.StandbyStatusUpdateByteID}
	// The written, flushed and applied positions, and a time of 0 for none.
	for _, field := range []pglogrepl.LSN{confirmed, confirmed, confirmed, 0} {
		update = binary.BigEndian.AppendUint64(update, uint64(field))
	}
	message, err := (&pgproto3.CopyData{Data: append(update, 1)}).Encode(nil)
	if err == nil {
		_, err = s.conn.Conn().Write(message)
	}
	return err
}
