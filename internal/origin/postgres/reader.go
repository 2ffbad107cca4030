package postgres

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/origin"
)

const (
	// readTimeout bounds the wait for a connection and for permits.
	readTimeout = 1500 * time.Millisecond
	// maxQueryKeys bounds the keys of one query.
	maxQueryKeys = 512
)

var errReadTimeout = errors.New("PostgreSQL's read connections are busy")

// readRequest holds the keys of one ReadRows that have no row in the store.
type readRequest struct {
	keys     []keyRead
	budget   int
	deadline time.Time
	// done is closed once err, or the state of each key, is set.
	done chan struct{}
	err  error
}

type keyRead struct {
	request *readRequest
	family  *family
	text    string
	// state is that of an absent key until the query finds its row.
	state *origin.Write
}

// ReadRows implements origin.ExternalBackend.
//
// A change can be decoded before queries see it, or the other way round. Either
// way, if the query saw or missed a change that committed before the marker, the
// store has the key's row after the marker. If it has none, the key has not changed.
func (b *backend) ReadRows(keys [][]byte, budget int) ([]origin.Row, error) {
	s, g, err := b.getCurrent()
	if err != nil {
		return nil, err
	}
	states, err := s.queryUnchangedKeys(keys, budget)
	if err != nil {
		return nil, err
	}
	if _, err := s.markers.awaitMarker(s.ctx); err != nil {
		return nil, err
	}
	rows := make([]origin.Row, len(keys))
	for index, key := range keys {
		if rows[index], err = b.ReadRow(key); err != nil {
			return nil, err
		}
		if rows[index].Kind == 0 {
			rows[index] = g.buildBaseRow(&states[index])
		}
	}
	if b.readable.Load() != g {
		return nil, errRecovering
	}
	return rows, nil
}

// queryUnchangedKeys returns the database's state of each key that has no row in the store.
func (s *session) queryUnchangedKeys(keys [][]byte, budget int) ([]origin.Write, error) {
	states := make([]origin.Write, len(keys))
	request := &readRequest{budget: budget, deadline: time.Now().Add(readTimeout), done: make(chan struct{})}
	for index, key := range keys {
		states[index] = origin.Write{Key: key, IsDelete: true}
		row, err := s.ReadRow(key)
		if err != nil {
			return nil, err
		}
		if f, text, err := s.schema.locateKey(key); err == nil && row.Kind == 0 {
			request.keys = append(request.keys, keyRead{request: request, family: f, text: text, state: &states[index]})
		}
	}
	if len(request.keys) == 0 {
		return states, nil
	}
	timeout := time.NewTimer(readTimeout)
	defer timeout.Stop()
	select {
	case s.reads <- request:
		<-request.done
		return states, request.err
	case <-timeout.C:
		return nil, errReadTimeout
	case <-s.ctx.Done():
		return nil, errDisconnected
	}
}

// serveReads answers requests on conn. Those that wait share its next queries.
func (s *session) serveReads(conn *pgconn.PgConn) error {
	for {
		var requests []*readRequest
		select {
		case first := <-s.reads:
			requests = append(requests, first)
		case <-s.ctx.Done():
			return nil
		}
		for keyCount, isDrained := len(requests[0].keys), false; keyCount < maxQueryKeys && !isDrained; {
			select {
			case next := <-s.reads:
				requests, keyCount = append(requests, next), keyCount+len(next.keys)
			default:
				isDrained = true
			}
		}
		err := s.answerRequests(conn, requests)
		for _, request := range requests {
			if err != nil {
				request.err = errDisconnected
			}
			close(request.done)
		}
		if err != nil {
			return fmt.Errorf("read rows: %w", err)
		}
	}
}

// answerRequests returns an error only if the connection is unusable.
func (s *session) answerRequests(conn *pgconn.PgConn, requests []*readRequest) error {
	keysByFamily := map[*family][]keyRead{}
	for _, request := range requests {
		for _, key := range request.keys {
			keysByFamily[key.family] = append(keysByFamily[key.family], key)
		}
	}
	for _, keys := range keysByFamily {
		for len(keys) > 0 {
			count, err := s.awaitPermits(keys)
			if err != nil {
				return err
			}
			if count == 0 {
				failReads(keys, errReadTimeout)
				break
			}
			if err := s.queryKeys(conn, keys[:count]); getStatementError(err) != nil {
				failReads(keys[:count], fmt.Errorf("query %s: %w", keys[0].family.table, err))
			} else if err != nil {
				return err // The query may still run, so its permits are never released.
			}
			s.permits.releasePermits(count)
			keys = keys[count:]
		}
	}
	return nil
}

// awaitPermits returns the number of keys that may be read now, or 0 at the first one's deadline.
func (s *session) awaitPermits(keys []keyRead) (int, error) {
	for request := keys[0].request; time.Now().Before(request.deadline); {
		if count := s.permits.takePermits(min(len(keys), maxQueryKeys), request.budget); count > 0 {
			return count, nil
		}
		if err := clock.Sleep(s.ctx, pollInterval); err != nil {
			return 0, err
		}
	}
	return 0, nil
}

func failReads(keys []keyRead, cause error) {
	for _, key := range keys {
		key.request.err = cause
	}
}

// queryKeys reads keys of one family.
func (s *session) queryKeys(conn *pgconn.PgConn, keys []keyRead) error {
	f, texts := keys[0].family, make([]string, len(keys))
	for index, key := range keys {
		texts[index] = key.text
	}
	s.metrics.queriedKeys.Add(float64(len(keys)))
	ctx, cancel := context.WithTimeout(s.ctx, statementTimeout)
	defer cancel()
	result := conn.ExecParams(ctx, f.buildSelect("= ANY ($1)"), encodeArguments([]string{formatArray(texts)}), nil, nil, nil)
	if err := f.checkFields(result.FieldDescriptions()); err != nil {
		return err
	}
	statesByKey := make(map[string]origin.Write, len(keys))
	for result.NextRow() {
		state := f.buildWrite(result.Values())
		statesByKey[string(state.Key)] = state
	}
	for _, key := range keys {
		if state, isFound := statesByKey[string(key.state.Key)]; isFound {
			*key.state = state
		}
	}
	_, err := result.Close()
	return err
}
