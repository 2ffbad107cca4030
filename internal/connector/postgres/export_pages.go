package postgres

import (
	"context"

	"example.com/lodestar/internal/connector/postgres/mapping"
)

// pageReader reads one table in key order.
type pageReader interface {
	// countOverhead returns the most rows that the next query reads beyond its rowCount.
	countOverhead(ctx context.Context) (int, error)
	// readPage runs one query of at most rowCount rows. After an error, the next call repeats those rows.
	readPage(ctx context.Context, rowCount int, visit func(texts [][]byte)) (isLast bool, _ error)
	// GetLastKey and SetLastKey are those of cdc.TableReader.
	GetLastKey() []string
	SetLastKey(lastKey []string)
}

// newPageReader takes nil for standby to read only the primary. So does a list family, whose rows are no larger than their digests.
func newPageReader(family *mapping.Family, primary, standby *catalogReader) pageReader {
	pages := &primaryPages{family: family, primary: primary}
	if standby == nil || family.IsList() {
		return pages
	}
	return &standbyPages{primaryPages: pages, standby: standby}
}

type primaryPages struct {
	family  *mapping.Family
	primary *catalogReader
	// lastKey holds the key columns of the last row that was read, or nil.
	lastKey []string
}

// GetLastKey implements pageReader.
func (p *primaryPages) GetLastKey() []string { return p.lastKey }

// SetLastKey implements pageReader.
func (p *primaryPages) SetLastKey(lastKey []string) { p.lastKey = lastKey }

// countOverhead implements pageReader.
func (p *primaryPages) countOverhead(ctx context.Context) (int, error) {
	return p.primary.countPageOverhead(ctx, p.family, p.lastKey)
}

// readPage implements pageReader.
func (p *primaryPages) readPage(ctx context.Context, rowCount int, visit func(texts [][]byte)) (isLast bool, _ error) {
	lastKey, readCount := p.lastKey, 0
	err := p.primary.queryRows(ctx, p.family, p.family.BuildPage(p.lastKey, rowCount), func(texts [][]byte) {
		lastKey = p.copyKey(texts)
		readCount++
		visit(texts)
	})
	if err == nil {
		p.lastKey = lastKey
	}
	return readCount < rowCount, err
}

func (p *primaryPages) copyKey(texts [][]byte) []string {
	key := make([]string, len(p.family.GetKeyFields()))
	for index := range key {
		key[index] = string(texts[index])
	}
	return key
}
