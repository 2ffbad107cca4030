package postgres

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/scanner"
)

// pageRequest is the query for one page of a table.
type pageRequest struct {
	family *familyView
	// permitCount covers the page's rows and its overhead, which the query sets. If it does not exceed that, the page is empty.
	permitCount, overhead int
	// The query sees the change of every record through asOf.
	asOf keyspace.Index
	// lastKey precedes the page. The query moves it to the last of states, or sets isLast at the end of the table.
	lastKey []string
	isLast  bool
	states  []origin.Write
	err     error
	// done is closed once the query has ended.
	done chan struct{}
}

// resolveRow combines a queried state with the store's row after a later marker.
func (r *pageRequest) resolveRow(row origin.Row, queried *origin.Write) origin.Row {
	if !r.family.generation.hasRow(&row) {
		return r.family.generation.buildBaseRow(queried)
	}
	if row.Kind == keyspace.KindInvalidated && row.Index <= r.asOf {
		row.Kind, row.Value = queried.GetKind(), queried.Value
	}
	return row
}

// listFamilies returns, in order, the names that family selects.
func (v familyViews) listFamilies(family string) ([]string, error) {
	names := slices.Sorted(maps.Keys(v))
	switch {
	case family == "":
		return names, nil
	case v[family] == nil:
		return nil, fmt.Errorf("family is %q, expected one of %q, or none for all", family, names)
	default:
		return []string{family}, nil
	}
}

// EstimateRows implements scanner.Source.
func (b *backend) EstimateRows(family string) (rowCount uint64, _ error) {
	views, rowCounts := b.getViews(), b.rowCounts.Load()
	names, err := views.listFamilies(family)
	for _, name := range names {
		if view := views[name]; view.Family != nil && rowCounts != nil {
			for _, id := range view.Table.ListMemberIDs() {
				rowCount += (*rowCounts)[id]
			}
		}
	}
	return rowCount / uint64(b.config.CountShards()), err
}

// countKeys returns 0, for unknown, while a family's table is unusable. Without its keys a region would look fully warm.
func (b *backend) countKeys() uint64 {
	for _, view := range b.getViews() {
		if view.Family == nil {
			return 0
		}
	}
	keyCount, _ := b.EstimateRows("") // Only the name of a family can be wrong.
	return keyCount
}

// ScanPage implements scanner.Source. It follows the rules of ReadRows, so it needs no snapshot across pages.
func (b *backend) ScanPage(query scanner.PageQuery, page *scanner.Page) (next []byte, _ error) {
	cursor := decodeScanCursor(&query)
	s, err := b.awaitSession()
	if err != nil {
		return nil, err
	}
	views := b.getViews()
	names, err := views.listFamilies(query.Family)
	names = slices.DeleteFunc(names, func(name string) bool { return cursor.getPosition(name).isFinished })
	if len(names) == 0 {
		return nil, err
	}
	position := cursor.getPosition(b.scanOrder.selectFamily(names))
	request := &pageRequest{family: views[position.family], permitCount: query.MaxRowCount, asOf: query.AsOf, done: make(chan struct{})}
	if position.generation == request.family.generation {
		request.lastKey = position.lastKey // Another generation may have other key columns.
	}
	if err := s.readPage(request, page); err != nil {
		b.scanOrder.recordFailure(position.family)
		return nil, err
	}
	position.generation, position.lastKey, position.isFinished = request.family.generation, request.lastKey, request.isLast
	page.SetOverhead(request.overhead)
	if position.isFinished && len(names) == 1 {
		return nil, nil
	}
	return wire.Append(nil, &cursor), nil
}

// readPage queries on a connection of the session, so that the session's marker shows that the rows are durable.
func (s *session) readPage(request *pageRequest, page *scanner.Page) error {
	family := request.family
	if family.failure != nil {
		return family.failure
	}
	select {
	case s.pages <- request:
		<-request.done
	case <-s.ctx.Done():
		return errDisconnected
	}
	if request.err != nil {
		return request.err
	}
	if _, err := s.awaitEvidence(); err != nil {
		return err
	}
	keys := make([][]byte, len(request.states))
	for index := range keys {
		keys[index] = request.states[index].Key
	}
	err := s.VisitRows(keys, func(index int, row origin.Row) error {
		if request.states[index].IsDelete && family.isPruned() && !family.generation.hasRow(&row) {
			return nil // Only a miss gives the key a version.
		}
		row = request.resolveRow(row, &request.states[index])
		row.AddToPage(page, keys[index])
		return nil
	})
	if !s.getViews().hasSameHorizon(family) {
		return errGenerationEnded
	}
	return err
}

// answerPage returns an error only if the connection is unusable.
func (s *session) answerPage(catalog *catalogReader, request *pageRequest) error {
	defer close(request.done)
	if request.err = s.readFailures.checkUnlocked(request.family); request.err != nil {
		return nil
	}
	if request.permitCount, request.err = s.awaitPermits(request.permitCount, time.Now().Add(readTimeout)); request.err != nil {
		return nil
	}
	var err error
	request.overhead, err = catalog.countPageOverhead(s.ctx, request.family.Family, request.lastKey)
	if err == nil && request.permitCount > request.overhead {
		err = s.queryPage(catalog, request)
	}
	if isConnectionError(err) {
		request.err = errDisconnected
		return fmt.Errorf("scan %s: %w", request.family.TableName, err) // The query may still run, so its permits stay in use.
	}
	s.permits.releasePermits(request.permitCount)
	if err == nil && request.permitCount <= request.overhead {
		err = scanner.CheckOverhead(request.overhead, s.permits.getBudget())
	}
	if err != nil {
		request.err = s.readFailures.recordFailure(request.family, err)
	}
	return nil
}

func (s *session) queryPage(catalog *catalogReader, request *pageRequest) error {
	ctx, cancel := context.WithTimeout(s.ctx, statementTimeout)
	defer cancel()
	f, rowCount := request.family.Family, request.permitCount-request.overhead
	lastKey := make([]string, len(f.GetKeyFields()))
	keptCount, byteCount := 0, 0
	err := catalog.queryRows(ctx, f, f.BuildPage(request.lastKey, rowCount), func(texts [][]byte) {
		if !scanner.HasRoom(byteCount) {
			return
		}
		keptCount++
		for index := range lastKey {
			lastKey[index] = string(texts[index])
		}
		if state := f.BuildWrite(texts); state.Key != nil {
			s.checkRowPlacement(f, state.Key)
			request.states = append(request.states, state)
			byteCount += len(state.Key) + len(state.Value)
		}
	})
	request.lastKey = lastKey
	if keptCount < rowCount && scanner.HasRoom(byteCount) {
		request.lastKey, request.isLast = nil, true
	}
	return err
}
