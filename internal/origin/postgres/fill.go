package postgres

import (
	"errors"
	"slices"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/postgres/mapping"
)

// maxFillAttempts bounds the queries of a key that keeps changing without a decoded value.
const maxFillAttempts = 3

var errRowChanged = errors.New("the row changed while it was read, and the change did not carry its TOAST values")

// fill is the read of one key.
type fill struct {
	key    []byte
	result *origin.ReadResult
	// query has a family unless result has an error.
	query keyRead
	// queriedIndex is that of the key's row in the store before the query, or 0.
	queriedIndex keyspace.Index
}

// ReadRows implements origin.ExternalBackend.
//
// The store has only visible commits, and after a marker it has each one that the query saw.
// If a key's row is then the same as before the query, the query returned that version.
func (b *backend) ReadRows(keys [][]byte, budget int) []origin.ReadResult {
	results, fills := make([]origin.ReadResult, len(keys)), make([]*fill, len(keys))
	s, err := b.awaitSession()
	for index, key := range keys {
		results[index].Err = err
		fills[index] = &fill{key: key, result: &results[index]}
	}
	for attempt := 0; err == nil && attempt < maxFillAttempts && len(fills) > 0; attempt++ {
		s.attemptFills(fills, budget)
		fills = slices.DeleteFunc(fills, func(f *fill) bool { return !errors.Is(f.result.Err, errRowChanged) })
	}
	return results
}

func (s *session) attemptFills(fills []*fill, budget int) {
	var queries []*keyRead
	views, deadline := s.getViews(), time.Now().Add(readTimeout)
	keys := make([][]byte, len(fills))
	for index, f := range fills {
		keys[index] = f.key
		f.query = keyRead{budget: budget, deadline: deadline, state: origin.Write{Key: f.key, IsDelete: true}}
		needsQuery, err := s.prepareFill(f, views)
		f.query.err = err
		if needsQuery {
			queries = append(queries, &f.query)
		}
	}
	s.queryKeys(queries)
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
	}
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
		return row, errGenerationEnded
	case row.Kind == 0:
		return family.generation.buildBaseRow(queried), nil
	case row.Kind != keyspace.KindInvalidated:
		return row, nil
	case row.Index != f.queriedIndex:
		return row, errRowChanged
	default:
		row.Kind, row.Value = queried.GetKind(), queried.Value
		return row, nil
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
