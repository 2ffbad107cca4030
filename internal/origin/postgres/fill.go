package postgres

import (
	"errors"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/postgres/mapping"
	"example.com/lodestar/internal/origin/rowstore"
)

var errRowChanged = errors.New(wire.ReasonRowChanged)

// fill is the read of one key.
type fill struct {
	key    []byte
	result *origin.ReadResult
	// query has a family unless result has an error.
	query keyRead
	// queriedIndex is that of the key's row in the store before the query, or 0.
	queriedIndex keyspace.Index
	watch        *keyWatch
}

// ReadRows implements origin.ExternalBackend.
//
// The store has only visible commits, and after a marker it has each one that the query saw.
// If a key's row is then the same as before the query, the query returned that version.
// Otherwise the row has the new value, or the query's snapshot shows which version it returned.
func (b *backend) ReadRows(keys [][]byte, reserve origin.ReserveFunc) []origin.ReadResult {
	results, fills := make([]origin.ReadResult, len(keys)), make([]*fill, len(keys))
	s, err := b.awaitSession()
	for index, key := range keys {
		results[index].Err = err
		fills[index] = &fill{key: key, result: &results[index], watch: b.watches.addWatch(key)}
	}
	if err == nil {
		s.attemptFills(fills, reserve)
	}
	for _, f := range fills {
		b.watches.removeWatch(f.watch)
	}
	return results
}

func (s *session) attemptFills(fills []*fill, reserve origin.ReserveFunc) {
	var queries []*keyRead
	views, deadline := s.getViews(), time.Now().Add(readTimeout)
	for _, f := range fills {
		f.query = keyRead{reserve: reserve, deadline: deadline, state: origin.Write{Key: f.key, IsDelete: true}}
		needsQuery, err := s.prepareFill(f, views)
		f.query.err = err
		if needsQuery {
			queries = append(queries, &f.query)
		}
	}
	s.queryKeys(queries)
	if unversioned := s.completeFills(fills); len(unversioned) > 0 {
		s.completeFills(unversioned)
	}
}

// completeFills sets the results after a marker. It returns the fills to whose keys the next marker gives a version.
func (s *session) completeFills(fills []*fill) (unversioned []*fill) {
	keys := make([][]byte, len(fills))
	for index, f := range fills {
		keys[index] = f.key
	}
	_, evidenceErr := s.awaitProgress(keys...)
	for _, f := range fills {
		switch {
		case f.query.err != nil:
			f.result.Err = f.query.err
		case evidenceErr != nil:
			f.result.Err = evidenceErr
		default:
			f.result.Row, f.result.Err = s.completeFill(f)
		}
		if errors.Is(f.result.Err, errNoVersion) {
			s.watches.markAbsent(f.watch, f.query.family)
			unversioned = append(unversioned, f)
		}
	}
	return unversioned
}

func (b *backend) prepareFill(f *fill, views familyViews) (needsQuery bool, err error) {
	if f.query.family, err = views.findReadable(f.key); err != nil {
		return false, err
	}
	f.query.texts, err = f.query.family.ParseKey(f.key)
	if errors.Is(err, mapping.ErrImpossibleKey) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	row, err := b.readChangedRow(f.query.family, f.key)
	f.queriedIndex = row.Index
	return err == nil && (row.Kind == 0 || row.Kind == keyspace.KindInvalidated), err
}

func (b *backend) completeFill(f *fill) (origin.Row, error) {
	family, queried := f.query.family, &f.query.state
	row, err := b.readChangedRow(family, f.key)
	switch {
	case err != nil:
		return row, err
	case !b.getViews().continues(family):
		return origin.Row{}, errGenerationEnded
	case (row.Kind == 0 || row.Kind == keyspace.KindInvalidated) && !b.getViews().hasSameHorizon(family):
		return origin.Row{}, errRowChanged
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
		return b.buildQueriedRow(f)
	default:
		row.Kind, row.Value = queried.GetKind(), queried.Value
		return row, nil
	}
}

// mayHaveLostVersion reports whether the queried state may be that of a pruned tombstone. An impossible key never had one.
func (f *fill) mayHaveLostVersion() bool {
	return f.query.family.isPruned() && f.query.state.IsDelete && f.query.texts != nil
}

// buildQueriedRow returns the queried state of a key that has changed since f.queriedIndex, with the version that the query saw.
func (b *backend) buildQueriedRow(f *fill) (origin.Row, error) {
	if f.query.snapshot == nil {
		return origin.Row{}, errRowChanged
	}
	queried := &f.query.state
	switch index, isFound := b.watches.findVisibleIndex(f.watch, f.queriedIndex, f.query.snapshot); {
	case !isFound, index <= f.query.family.generation.baseIndex && f.mayHaveLostVersion():
		return origin.Row{}, errRowChanged
	case index <= f.query.family.generation.baseIndex:
		return f.query.family.generation.buildBaseRow(queried), nil
	default:
		return origin.Row{Kind: queried.GetKind(), Value: queried.Value, Index: index, Version: rowstore.GetVersion(index)}, nil
	}
}

// readChangedRow returns the store's row of key, or a zero one if the key has not changed in the generation of family.
func (b *backend) readChangedRow(family *familyView, key []byte) (origin.Row, error) {
	row, err := b.ReadRow(key)
	if !family.generation.hasRow(&row) {
		return origin.Row{}, err
	}
	return row, err
}
