package memory

import (
	"context"
	"maps"
	"slices"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
)

// reader implements cdc.Reader.
type reader struct{ *session }

func (d *Database) recordRead(rowCount int) {
	if d.OnRead != nil {
		d.OnRead(rowCount)
	}
}

// ReadKeys implements cdc.Reader.
func (r reader) ReadKeys(query cdc.KeyQuery, visit func(origin.Write)) (seen cdc.Snapshot, _ error) {
	var rows []origin.Write
	err := r.runStatement(func(d *Database) {
		seen = d.takeSnapshot()
		if list, isList := d.lists[query.Family.Name]; isList {
			rows = d.readLists(list, query)
			return
		}
		d.recordRead(len(query.Keys))
		for _, columns := range query.Keys {
			if value := d.tables[query.Family.Name].rows[columns[0]]; value != nil {
				rows = append(rows, origin.Write{Key: []byte(columns[0]), Value: value})
			}
		}
	})
	for _, row := range rows {
		visit(row)
	}
	return seen, err
}

// CountPageOverhead implements cdc.Reader.
func (reader) CountPageOverhead(*cdc.Family, []string) (int, error) { return 0, nil }

// ReadPage implements cdc.Reader.
func (r reader) ReadPage(query cdc.PageQuery, visit func(origin.Write) bool) (lastKey []string, _ error) {
	var rows []origin.Write
	err := r.runStatement(func(d *Database) { rows = d.readPage(query) })
	for index := 0; index < len(rows) && visit(rows[index]); index++ {
		lastKey = []string{string(rows[index].Key)}
	}
	return lastKey, err
}

func (d *Database) readPage(query cdc.PageQuery) (rows []origin.Write) {
	if list, isList := d.lists[query.Family.Name]; isList {
		return d.readListPage(list, query)
	}
	values := d.tables[query.Family.Name].rows
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if len(rows) < query.RowCount && (query.LastKey == nil || key > query.LastKey[0]) {
			rows = append(rows, origin.Write{Key: []byte(key), Value: values[key]})
		}
	}
	d.recordRead(len(rows))
	return rows
}

// SendKeepalive implements cdc.Reader.
func (reader) SendKeepalive() {}

// OpenExport implements cdc.Exporter. The database never loses a commit, so any session vouches for its rows.
func (s *session) OpenExport(context.Context, string, cdc.Sequence) (cdc.ExportReader, error) {
	return exportReader{s.database}, nil
}

type exportReader struct{ database *Database }

func (e exportReader) OpenTable(family *cdc.Family) cdc.TableReader {
	return &tableReader{database: e.database, query: cdc.PageQuery{Family: family}}
}

func (exportReader) CheckSession(context.Context, cdc.Session) error { return nil }

func (exportReader) Close() {}

type tableReader struct {
	database *Database
	query    cdc.PageQuery
}

func (r *tableReader) GetLastKey() []string { return r.query.LastKey }

func (r *tableReader) SetLastKey(lastKey []string) { r.query.LastKey = lastKey }

func (*tableReader) CountOverhead(context.Context) (int, error) { return 0, nil }

func (r *tableReader) ReadPage(_ context.Context, rowCount int, visit func(origin.Write)) (isLast bool, _ error) {
	r.query.RowCount = rowCount
	r.database.mutex.Lock()
	rows := r.database.readPage(r.query)
	r.database.mutex.Unlock()
	for _, row := range rows {
		r.query.LastKey = []string{string(row.Key)}
		visit(row)
	}
	return len(rows) < rowCount, nil
}
