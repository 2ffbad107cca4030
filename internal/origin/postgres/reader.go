package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/origin"
)

const (
	// readTimeout bounds the wait for a connection and for permits.
	readTimeout = 1500 * time.Millisecond
	// maxQueryKeys bounds the keys of one query.
	maxQueryKeys = 512
	// These bound the queries of retryLockedReads, for which other families wait.
	singleQueriesPerSecond = 100
	singleQueryBurst       = 20
)

// rowSettings are for each connection that reads mapped tables. Without sorts, a query needs the key's index. One that waits
// for its table's lock delays the other families' keys in its batch, and holds permits of the present budget and process (I6).
var rowSettings = extendQuerySettings(map[string]string{"lock_timeout": "25ms", "enable_sort": "off", "enable_incremental_sort": "off"})

var readSettings = mergeSettings(map[string]string{"statement_timeout": "1500ms"}, rowSettings)

var errReadTimeout = errors.New("PostgreSQL's read connections are busy")

// readRequest holds the keys that one caller needs from the database.
type readRequest struct {
	reads []*keyRead
	// done is closed once each of reads has a state or an error.
	done chan struct{}
}

// keyRead is one key's query.
type keyRead struct {
	family *familyView
	// texts holds the key columns.
	texts    []string
	reserve  origin.ReserveFunc
	deadline time.Time
	// state is that of an absent key until the query finds its row.
	state origin.Write
	// snapshot is that of the query, unless it found no row of any key.
	snapshot *transactionSnapshot
	err      error
}

// queryKeys sets the state or the error of each of reads.
func (s *session) queryKeys(reads []*keyRead) {
	if len(reads) == 0 {
		return
	}
	request := &readRequest{reads: reads, done: make(chan struct{})}
	timeout := time.NewTimer(readTimeout)
	defer timeout.Stop()
	select {
	case s.reads <- request:
		<-request.done
	case <-timeout.C:
		failReads(reads, errReadTimeout)
	case <-s.ctx.Done():
		failReads(reads, errDisconnected)
	}
}

func failReads(reads []*keyRead, cause error) {
	for _, read := range reads {
		read.err = cause
	}
}

// serveReads answers requests on one connection. Those that wait share its next queries.
func (s *session) serveReads(catalog *catalogReader) error {
	keepalives := time.Tick(keepaliveInterval)
	for {
		var requests []*readRequest
		select {
		case first := <-s.reads:
			requests = append(requests, first)
		case page := <-s.pages:
			if err := s.answerPage(catalog, page); err != nil {
				return err
			}
			continue
		case <-keepalives:
			s.sendKeepalive(catalog.conn)
			continue
		case <-s.ctx.Done():
			return nil
		}
		for keyCount, isDrained := len(requests[0].reads), false; keyCount < maxQueryKeys && !isDrained; {
			select {
			case next := <-s.reads:
				requests, keyCount = append(requests, next), keyCount+len(next.reads)
			default:
				isDrained = true
			}
		}
		err := s.answerRequests(catalog, requests)
		for _, request := range requests {
			if err != nil {
				failReads(request.reads, errDisconnected)
			}
			close(request.done)
		}
		if err != nil {
			return fmt.Errorf("read rows: %w", err)
		}
	}
}

// answerRequests returns an error only if the connection is unusable.
func (s *session) answerRequests(catalog *catalogReader, requests []*readRequest) error {
	readsByFamily := map[*familyView][]*keyRead{}
	for _, request := range requests {
		for _, read := range request.reads {
			readsByFamily[read.family] = append(readsByFamily[read.family], read)
		}
	}
	for family, reads := range readsByFamily {
		if err := s.readFailures.checkUnlocked(family); err != nil {
			failReads(reads, err)
		} else if err := s.answerReads(catalog, reads); err != nil {
			return err
		}
		if len(family.Table.Members) > 1 {
			if err := s.retryLockedReads(catalog, reads); err != nil {
				return err
			}
		}
	}
	return nil
}

// answerReads queries keys of one family. It returns an error only if the connection is unusable.
func (s *session) answerReads(catalog *catalogReader, reads []*keyRead) error {
	for len(reads) > 0 {
		count, err := s.awaitPermits(min(len(reads), maxQueryKeys), reads[0].deadline)
		if err != nil {
			failReads(reads, err)
			break
		}
		err = s.queryFamily(catalog, reads[:count])
		if isConnectionError(err) {
			return err // The query may still run, so its permits stay in use.
		}
		s.permits.releasePermits(count)
		if hasCode(err, codeLockNotAvailable) {
			count = len(reads)
		}
		if err != nil {
			failReads(reads[:count], s.readFailures.recordFailure(reads[0].family, err))
		}
		if slices.ContainsFunc(reads[:count], func(read *keyRead) bool { return errors.Is(read.err, origin.ErrReadMemory) }) {
			failReads(reads[count:], origin.ErrReadMemory) // Their values would be dropped too.
			break
		}
		reads = reads[count:]
	}
	return nil
}

// retryLockedReads queries singly the keys that a lock has failed, because their own partitions may be unlocked. Each takes a new permit.
func (s *session) retryLockedReads(catalog *catalogReader, reads []*keyRead) error {
	reads = slices.DeleteFunc(reads, func(read *keyRead) bool { return !hasCode(read.err, codeLockNotAvailable) || !s.singleQueries.Allow() })
	if len(reads) == 0 {
		return nil
	}
	_, err := queryText(s.ctx, catalog.conn, buildLockTimeoutStatement(minLockTimeout))
	for index := 0; index < len(reads) && err == nil; index++ {
		reads[index].state, reads[index].err = origin.Write{Key: reads[index].state.Key, IsDelete: true}, nil
		err = s.answerReads(catalog, reads[index:index+1])
	}
	if err == nil {
		_, err = queryText(s.ctx, catalog.conn, "RESET lock_timeout")
	}
	return err
}

// isConnectionError reports whether err, from queryRows, leaves the connection unusable.
func isConnectionError(err error) bool {
	return err != nil && getStatementError(err) == nil && !errors.Is(err, errSchemaChanged)
}

// awaitPermits returns how many of keyCount keys may be queried now.
func (s *session) awaitPermits(keyCount int, deadline time.Time) (int, error) {
	for time.Now().Before(deadline) {
		if count := s.permits.takePermits(keyCount); count > 0 {
			return count, nil
		}
		if clock.Sleep(s.ctx, pollInterval) != nil {
			return 0, errDisconnected
		}
	}
	return 0, errReadTimeout
}

// queryFamily reads keys of one family.
func (s *session) queryFamily(catalog *catalogReader, reads []*keyRead) error {
	f, keys := reads[0].family.Family, make([][]string, 0, len(reads))
	readsByKey := make(map[string][]*keyRead, len(reads))
	for _, read := range reads {
		if readsByKey[string(read.state.Key)] == nil {
			keys = append(keys, read.texts)
		}
		readsByKey[string(read.state.Key)] = append(readsByKey[string(read.state.Key)], read)
	}
	s.metrics.queriedKeys.Add(float64(len(reads)))
	ctx, cancel := context.WithTimeout(s.ctx, statementTimeout)
	defer cancel()
	snapshot, err := catalog.queryRowsInSnapshot(ctx, f, f.BuildLookup(keys), func(texts [][]byte) {
		state := f.BuildWrite(texts)
		for _, read := range readsByKey[string(state.Key)] {
			if read.err = read.reserve(state.Value); read.err == nil {
				read.state = state
			}
		}
	})
	for _, read := range reads {
		read.snapshot = snapshot
	}
	return err
}
