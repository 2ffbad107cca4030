package postgres

import (
	"context"
	"encoding/hex"
	"errors"

	"example.com/lodestar/internal/connector/postgres/mapping"
)

// standbyPages reads one table's rows from a standby, and accepts only those whose digests the primary has sent.
//
// A standby that outlives a restore on the same timeline can replay the new WAL over the rows of the lost history,
// and nothing but those rows shows it. Where a row differs, also through lag, the next page is the primary's.
type standbyPages struct {
	*primaryPages
	standby *catalogReader
	// expected holds the digests of the primary's rows after lastKey.
	expected    []mapping.RowDigest
	hasMismatch bool
}

// countOverhead implements pageReader.
func (p *standbyPages) countOverhead(ctx context.Context) (int, error) {
	if len(p.expected) == 0 {
		return p.primaryPages.countOverhead(ctx)
	}
	return p.standby.countPageOverhead(ctx, p.family, p.lastKey)
}

// readPage implements pageReader.
func (p *standbyPages) readPage(ctx context.Context, rowCount int, visit func(texts [][]byte)) (isLast bool, err error) {
	switch {
	case p.hasMismatch:
		p.hasMismatch = false
		return p.primaryPages.readPage(ctx, rowCount, visit)
	case len(p.expected) == 0:
		err = p.readDigests(ctx, rowCount)
		return len(p.expected) == 0, err
	default:
		return false, p.readMatchingRows(ctx, min(rowCount, len(p.expected)), visit)
	}
}

func (p *standbyPages) readDigests(ctx context.Context, rowCount int) error {
	var digests []mapping.RowDigest
	var decodeErr error
	err := p.primary.queryColumns(ctx, p.family, p.family.BuildPageDigests(p.lastKey, rowCount), 1, func(columns [][]byte) {
		var digest mapping.RowDigest
		_, err := hex.Decode(digest[:], columns[1])
		digests, decodeErr = append(digests, digest), errors.Join(decodeErr, err)
	})
	if err = errors.Join(err, decodeErr); err == nil {
		p.expected = digests
	}
	return err
}

// readMatchingRows visits the standby's rows up to the first that differs.
func (p *standbyPages) readMatchingRows(ctx context.Context, rowCount int, visit func(texts [][]byte)) error {
	lastKey, matchCount, isMatching := p.lastKey, 0, true
	err := p.standby.queryRows(ctx, p.family, p.family.BuildPage(p.lastKey, rowCount), func(texts [][]byte) {
		if isMatching = isMatching && mapping.ComputeRowDigest(texts) == p.expected[matchCount]; isMatching {
			lastKey = p.copyKey(texts)
			matchCount++
			visit(texts)
		}
	})
	if err != nil {
		return err
	}
	p.lastKey, p.expected = lastKey, p.expected[matchCount:]
	if matchCount < rowCount {
		p.expected, p.hasMismatch = nil, true
	}
	return nil
}
