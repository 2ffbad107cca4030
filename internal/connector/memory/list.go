package memory

import (
	"maps"
	"slices"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
)

// List describes a list family. Its children are sorted by the bytes of their keys.
type List struct {
	// Table is the family of the children.
	Table       string
	MaxRowCount int
	// GetKey returns the key of a child's list.
	GetKey func(childKey string) string
}

// AddList adds a list family. Call it before any other method.
func (d *Database) AddList(name string, list List) { d.lists[name] = list }

// getTableName returns the table whose rows a family shows.
func (d *Database) getTableName(family string) string {
	if list, isList := d.lists[family]; isList {
		return list.Table
	}
	return family
}

// listInvalidations returns the changes of the lists that a row joins or leaves.
func (d *Database) listInvalidations(change *rowChange) (invalidations []origin.Write) {
	for _, name := range slices.Sorted(maps.Keys(d.lists)) {
		if list := d.lists[name]; change.changesExistence && d.tables[list.Table] == d.getTable(change.key) {
			invalidations = append(invalidations, origin.Write{Key: []byte(list.GetKey(change.key)), IsInvalidation: true})
		}
	}
	return invalidations
}

// indexList returns the rows of each list by its key.
func (d *Database) indexList(list List) map[string][]origin.Write {
	rows := map[string][]origin.Write{}
	for _, childKey := range slices.Sorted(maps.Keys(d.tables[list.Table].rows)) {
		key := list.GetKey(childKey)
		rows[key] = append(rows[key], origin.Write{Key: []byte(key), Value: cdc.BuildListElement([]byte(childKey+"\x00"), []byte(childKey))})
	}
	return rows
}

func (d *Database) readLists(list List, query cdc.KeyQuery) (rows []origin.Write) {
	index := d.indexList(list)
	for _, columns := range query.Keys {
		children := index[columns[0]]
		if len(children) == 0 {
			children = []origin.Write{{Key: []byte(columns[0])}}
		}
		rows = append(rows, children[:min(len(children), list.MaxRowCount+1, query.MaxRowCount-len(rows))]...)
	}
	d.recordRead(len(rows))
	return rows
}

func (d *Database) readListPage(list List, query cdc.PageQuery) (rows []origin.Write) {
	index := d.indexList(list)
	for _, key := range slices.Sorted(maps.Keys(index)) {
		if query.LastKey == nil || key > query.LastKey[0] {
			rows = append(rows, index[key][:min(len(index[key]), query.RowCount-len(rows))]...)
		}
	}
	d.recordRead(len(rows))
	return rows
}
