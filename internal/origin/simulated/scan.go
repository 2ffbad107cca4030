package simulated

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/origin/scanner"
)

var errPageFull = errors.New("the page is full")

// scanCursor is a position in the order of a scan: the base keys by item, and then the written keys by slot.
type scanCursor struct {
	baseKeyCount uint64
	// lastRow is a position of rowstore.Store.ScanRowsAfter.
	lastRow []byte
}

// Code implements wire.Coder.
func (s *scanCursor) Code(c *wire.Codec) {
	wire.Int(c, &s.baseKeyCount)
	wire.Bytes(c, &s.lastRow)
}

// listBaseFamilies returns the indexes of the base families that family selects.
func listBaseFamilies(family string) (indexes []int) {
	for index, name := range dataset.Families {
		if family == "" || family == name {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// EstimateRows implements scanner.Source.
func (d *Database) EstimateRows(family string) (uint64, error) {
	if family != "" && !slices.Contains(dataset.Families[:], family) {
		return 0, fmt.Errorf("family is %q, expected one of %q, or none for all keys", family, dataset.Families)
	}
	return d.dataset.Items * uint64(len(listBaseFamilies(family))) / uint64(d.GetLogID().GetShard().GetCount()), nil
}

// ScanPage implements scanner.Source.
func (d *Database) ScanPage(query scanner.PageQuery, page *scanner.Page) (next []byte, err error) {
	var cursor scanCursor
	if err := query.DecodeCursor(&cursor); err != nil {
		return nil, err
	}
	remainingCount := query.MaxRowCount
	countRow := func() error {
		if remainingCount--; remainingCount == 0 || !page.HasRoom() {
			return errPageFull
		}
		return nil
	}
	if err = d.scanBaseKeys(query, &cursor, page, countRow); err == nil {
		err = d.scanOtherKeys(query.Family, &cursor, page, countRow)
	}
	if errors.Is(err, errPageFull) {
		return wire.Append(nil, &cursor), nil
	}
	return nil, err
}

func (d *Database) scanBaseKeys(query scanner.PageQuery, cursor *scanCursor, page *scanner.Page, countRow func() error) error {
	familyIndexes, shard := listBaseFamilies(query.Family), d.GetLogID().GetShard()
	familyCount := uint64(len(familyIndexes))
	keys, keyIndexes := make([][]byte, 0, query.MaxRowCount), make([]uint64, 0, query.MaxRowCount)
	var key []byte
	for keyIndex := cursor.baseKeyCount; keyIndex < d.dataset.Items*familyCount && len(keys) < query.MaxRowCount; keyIndex++ {
		key = dataset.AppendKey(key[:0], familyIndexes[keyIndex%familyCount], keyIndex/familyCount)
		if shard.ContainsKey(key) {
			keys = append(keys, bytes.Clone(key))
			keyIndexes = append(keyIndexes, keyIndex)
		}
	}
	return d.VisitRows(keys, func(index int, row origin.Row) error {
		if row.Kind == 0 {
			row = d.buildBaseRow(keys[index])
		}
		row.AddToPage(page, keys[index])
		cursor.baseKeyCount = keyIndexes[index] + 1
		return countRow()
	})
}

// scanOtherKeys adds the written keys that are not in the base data set.
func (d *Database) scanOtherKeys(family string, cursor *scanCursor, page *scanner.Page, countRow func() error) error {
	return d.ScanRowsAfter(cursor.lastRow, func(position, key []byte, row origin.Row) error {
		cursor.lastRow = bytes.Clone(position)
		if _, _, isBase := d.dataset.ParseKey(key); !isBase && (family == "" || family == string(keyspace.GetFamily(key))) {
			row.AddToPage(page, key)
		}
		return countRow()
	})
}
