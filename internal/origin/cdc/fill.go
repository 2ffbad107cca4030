package cdc

import (
	"errors"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/task"
)

// ErrRowChanged means that a key changed during its query, and that the version which the query saw is unknown.
var ErrRowChanged = errors.New(wire.ReasonRowChanged)

// fill is the read of one key.
type fill struct {
	key    []byte
	result *origin.ReadResult
	// query has a family unless result has an error.
	query keyRead
	// queriedIndex is that of the key's row in the store before the query, or 0.
	queriedIndex keyspace.Index
	isQueried    bool
	watch        *keyWatch
}

// filler reads keys, and gives each result its version.
type filler struct {
	scheduler task.Scheduler
	history   *History
	sessions  *sessionRunner
	watches   *keyWatches
	oversized oversizedLists
}

// ReadRows implements origin.ExternalBackend.
//
// The store has only visible commits, and after a marker it has each one that the query saw.
// If a key's row is then the same as before the query, the query returned that version.
// Otherwise the row has the new value, or the query's snapshot shows which version it returned.
func (r *filler) ReadRows(keys [][]byte, reserve origin.ReserveFunc) []origin.ReadResult {
	results, fills := make([]origin.ReadResult, len(keys)), make([]*fill, len(keys))
	s, err := r.sessions.awaitSession()
	for index, key := range keys {
		results[index].Err = err
		fills[index] = &fill{key: key, result: &results[index], watch: r.watches.addWatch(key)}
	}
	if err == nil {
		r.attemptFills(s, fills, reserve)
	}
	for _, f := range fills {
		r.watches.removeWatch(f.watch)
		f.result.RowCount = f.query.rowCount
	}
	return results
}

func (r *filler) attemptFills(s *session, fills []*fill, reserve origin.ReserveFunc) {
	var queries []*keyRead
	timeout := s.limits.Load().raiseTimeout(readTimeout)
	families, deadline := r.history.GetFamilies(), r.scheduler.Now().Add(timeout)
	for _, f := range fills {
		f.query = keyRead{reserve: reserve, deadline: deadline, state: origin.Write{Key: f.key, IsDelete: true}}
		needsQuery, err := r.prepareFill(f, families)
		f.query.err, f.isQueried = err, needsQuery
		if needsQuery {
			queries = append(queries, &f.query)
		}
	}
	if len(queries) > 0 {
		if err := s.queries.submitRequest(s.ctx, &queryRequest{reads: queries}, timeout); err != nil {
			failReads(queries, err)
		}
	}
	if unversioned := r.completeFills(s, fills); len(unversioned) > 0 {
		r.completeFills(s, unversioned)
	}
}

// completeFills sets the results after a marker. It returns the fills to whose keys the next marker gives a version.
func (r *filler) completeFills(s *session, fills []*fill) (unversioned []*fill) {
	keys := make([][]byte, len(fills))
	for index, f := range fills {
		keys[index] = f.key
	}
	_, evidenceErr := s.awaitProgress(keys...)
	for _, f := range fills {
		switch {
		case errors.Is(f.query.err, ErrListTooLarge):
			f.result.Err = r.completeOversizedList(f, evidenceErr)
		case f.query.err != nil:
			f.result.Err = f.query.err
		case evidenceErr != nil:
			f.result.Err = evidenceErr
		default:
			f.result.Row, f.result.Err = r.completeFill(f)
		}
		if errors.Is(f.result.Err, errNoVersion) {
			r.watches.markAbsent(f.watch, f.query.family)
			unversioned = append(unversioned, f)
		}
	}
	return unversioned
}

func (r *filler) prepareFill(f *fill, families Families) (needsQuery bool, err error) {
	if f.query.family, err = families.findReadable(f.key); err != nil {
		return false, err
	}
	f.query.texts, err = f.query.family.Mapping.ParseKey(f.key)
	if errors.Is(err, ErrImpossibleKey) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	row, err := r.history.readChangedRow(f.query.family, f.key)
	if f.queriedIndex = row.Index; err == nil && f.query.family.isList() {
		err = r.oversized.findError(f, families, r.scheduler.Now())
	}
	return err == nil && (row.Kind == 0 || row.Kind == keyspace.KindInvalidated || r.history.store.MayDropValue(&row)), err
}

func (r *filler) completeFill(f *fill) (origin.Row, error) {
	family, queried := f.query.family, &f.query.state
	row, err := r.history.readChangedRow(family, f.key)
	switch {
	case err != nil:
		return row, err
	case !r.history.GetFamilies().continues(family):
		return origin.Row{}, errGenerationEnded
	case (row.Kind == 0 || row.Kind == keyspace.KindInvalidated) && !r.history.GetFamilies().hasSameHorizon(family):
		return origin.Row{}, ErrRowChanged
	case row.Kind == 0 && f.mayHaveLostVersion():
		return origin.Row{}, errNoVersion
	case row.Kind == 0:
		return family.generation.buildBaseRow(queried), nil
	case row.Kind != keyspace.KindInvalidated:
		if err := f.query.reserve(row.Value); err != nil {
			return origin.Row{}, err
		}
		return row, nil
	case row.Index != f.queriedIndex:
		return r.buildQueriedRow(f)
	case !f.isQueried:
		return origin.Row{}, ErrRowChanged // The store has reached its limit, and dropped the value meanwhile.
	default:
		row.Kind, row.Value = queried.GetKind(), queried.Value
		return row, nil
	}
}

// mayHaveLostVersion reports whether the queried state may be that of a pruned tombstone. An impossible key never had one.
func (f *fill) mayHaveLostVersion() bool {
	return f.query.family.IsPruned() && f.query.state.IsDelete && f.query.texts != nil
}

// buildQueriedRow returns the queried state of a key that has changed since f.queriedIndex, with the version that the query saw.
func (r *filler) buildQueriedRow(f *fill) (origin.Row, error) {
	if f.query.snapshot == nil {
		return origin.Row{}, ErrRowChanged
	}
	queried := &f.query.state
	switch index, isFound := r.watches.findVisibleIndex(f.watch, f.queriedIndex, f.query.snapshot); {
	case !isFound, index <= f.query.family.generation.BaseIndex && f.mayHaveLostVersion():
		return origin.Row{}, ErrRowChanged
	case index <= f.query.family.generation.BaseIndex:
		return f.query.family.generation.buildBaseRow(queried), nil
	default:
		return origin.Row{Kind: queried.GetKind(), Value: queried.Value, Index: index, Version: rowstore.GetVersion(index)}, nil
	}
}
