package cdc

import (
	"fmt"
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/scanner"
	"example.com/lodestar/internal/task"
)

// pageRead is the query for one page of a table.
type pageRead struct {
	family *Family
	// permitCount covers the page's rows and its overhead, which the query sets. If it does not exceed that, the page is empty.
	permitCount, overhead int
	// The query sees the change of every record through asOf.
	asOf keyspace.Index
	// lastKey precedes the page. The query moves it to the last of states, or sets isLast at the end of the table.
	lastKey []string
	isLast  bool
	states  []origin.Write
	err     error
}

func (r *pageRead) queryRows(reader Reader, budget int) (err error) {
	if r.family.isList() {
		return r.queryLists(reader, budget)
	}
	query := PageQuery{Family: r.family, LastKey: r.lastKey, RowCount: r.permitCount - r.overhead}
	keptCount, byteCount := 0, 0
	r.lastKey, err = reader.ReadPage(query, func(state origin.Write) bool {
		if !scanner.HasRoom(byteCount) {
			return false
		}
		if keptCount++; state.Key != nil {
			r.states = append(r.states, state)
			byteCount += len(state.Key) + len(state.Value)
		}
		return true
	})
	if keptCount < query.RowCount && scanner.HasRoom(byteCount) {
		r.lastKey, r.isLast = nil, true
	}
	return err
}

// resolveRow combines a queried state with the store's row after a later marker.
func (r *pageRead) resolveRow(row origin.Row, queried *origin.Write) origin.Row {
	if !r.family.generation.hasRow(&row) {
		return r.family.generation.buildBaseRow(queried)
	}
	if row.Kind == keyspace.KindInvalidated && row.Index <= r.asOf {
		row.Kind, row.Value = queried.GetKind(), queried.Value
	}
	return row
}

// selectNames returns, in order, the names that family selects.
func (v Families) selectNames(family string) ([]string, error) {
	switch {
	case family == "":
		return v.listNames(), nil
	case v[family] == nil:
		return nil, fmt.Errorf("family is %q, expected one of %q, or none for all", family, v.listNames())
	default:
		return []string{family}, nil
	}
}

// pageScanner implements scanner.Source.
type pageScanner struct {
	connector Connector
	history   *History
	sessions  *sessionRunner
	order     scanOrder
}

// EstimateRows implements scanner.Source.
func (p *pageScanner) EstimateRows(family string) (rowCount uint64, _ error) {
	families := p.history.GetFamilies()
	names, err := families.selectNames(family)
	for _, name := range names {
		if families[name].Mapping != nil {
			rowCount += p.connector.EstimateRows(families[name])
		}
	}
	return rowCount, err
}

// CountKeys returns 0, for unknown, while a family's table is unusable. Without its keys a region would look fully warm.
func (p *pageScanner) CountKeys() uint64 {
	for _, family := range p.history.GetFamilies() {
		if family.Mapping == nil {
			return 0
		}
	}
	keyCount, _ := p.EstimateRows("") // Only the name of a family can be wrong.
	return keyCount
}

// ScanPage implements scanner.Source. It follows the rules of ReadRows, so it needs no snapshot across pages.
func (p *pageScanner) ScanPage(query scanner.PageQuery, page *scanner.Page) (next []byte, _ error) {
	cursor := decodeScanCursor(&query)
	s, err := p.sessions.awaitSession()
	if err != nil {
		return nil, err
	}
	families := p.history.GetFamilies()
	names, err := families.selectNames(query.Family)
	names = slices.DeleteFunc(names, func(name string) bool { return cursor.getPosition(name).isFinished })
	if len(names) == 0 {
		return nil, err
	}
	position := cursor.getPosition(p.order.selectFamily(names))
	read := &pageRead{family: families[position.family], permitCount: query.MaxRowCount, asOf: query.AsOf}
	if position.generation == read.family.generation {
		read.lastKey = position.lastKey // Another generation may have other key columns.
	}
	if err := p.readPage(s, read, page); err != nil {
		p.order.recordFailure(position.family)
		return nil, err
	}
	position.generation, position.lastKey, position.isFinished = read.family.generation, read.lastKey, read.isLast
	page.SetOverhead(read.overhead)
	if position.isFinished && len(names) == 1 {
		return nil, nil
	}
	return wire.Append(nil, &cursor), nil
}

// readPage queries on a connection of the session, so that the session's marker shows that the rows are durable.
func (p *pageScanner) readPage(s *session, read *pageRead, page *scanner.Page) error {
	family := read.family
	if family.Failure != nil {
		return family.Failure
	}
	if err := s.queries.submitRequest(s.ctx, &queryRequest{page: read}, task.Forever); err != nil {
		return err
	}
	if read.err != nil {
		return read.err
	}
	if _, err := s.awaitEvidence(); err != nil {
		return err
	}
	keys := make([][]byte, len(read.states))
	for index := range keys {
		keys[index] = read.states[index].Key
	}
	err := p.history.store.VisitRows(keys, func(index int, row origin.Row) error {
		if read.states[index].IsDelete && family.IsPruned() && !family.generation.hasRow(&row) {
			return nil // Only a miss gives the key a version.
		}
		row = read.resolveRow(row, &read.states[index])
		row.AddToPage(page, keys[index])
		return nil
	})
	if !p.history.GetFamilies().hasSameHorizon(family) {
		return errGenerationEnded
	}
	return err
}
