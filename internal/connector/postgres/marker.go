package postgres

import (
	"cmp"
	"errors"
	"strconv"
	"time"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin/cdc"
)

// markerQuery commits a message with the prefix $1 and the ID $2. It is transactional,
// so it is decoded after every transaction that committed before it started.
const markerQuery = `SELECT pg_logical_emit_message(true, $1::text, 'marker ' || $2::text), pg_current_xact_id(), current_setting('synchronous_standby_names') <> ''
WHERE NOT ` + readOnlyCondition

var errSettingsChanged = errors.New("default_transaction_read_only changed")

// EmitMarker implements cdc.Session. The marker's transaction observes the server, and then emits a logical message.
func (s *session) EmitMarker(id uint64) (cdc.Snapshot, error) { return s.commitMarker(s.token, id) }

func (s *session) commitMarker(prefix string, id uint64) (*observation, error) {
	statement := &mapping.Statement{Text: markerQuery, Arguments: encodeArguments(prefix, strconv.FormatUint(id, 10))}
	seen, rows, err := s.markerCatalog.observeTables(s.ctx, s.mappings.Load(), statement)
	if err != nil {
		return nil, err
	}
	if len(rows) == 0 {
		return nil, errSettingsChanged
	}
	seen.markerLSN, err = pglogrepl.ParseLSN(string(rows[0][0]))
	fullID, idErr := strconv.ParseUint(string(rows[0][1]), 10, 64)
	if err := cmp.Or(err, idErr); err != nil {
		return nil, err
	}
	s.horizon.recordMarker(seen, transactionID(fullID), string(rows[0][2]) == "t", time.Now())
	return seen, nil
}

// CheckMarkerConnection implements cdc.Session. A server that shuts down waits for the stream to end, and only this connection shows the shutdown.
func (s *session) CheckMarkerConnection() error {
	_, err := queryText(s.ctx, s.markerCatalog.conn, "SELECT 'marker'")
	return err
}
