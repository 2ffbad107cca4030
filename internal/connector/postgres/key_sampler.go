package postgres

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"example.com/lodestar/internal/origin/cdc"
)

// SampleKeys implements cdc.KeySampler. It does not check the catalogs, because any key is a valid sample.
func (r *reader) SampleKeys(family *cdc.Family, rowCount int) (keys [][]byte, err error) {
	defer r.recoverConnection(&err)
	if err := r.selectLockTimeout(false); err != nil {
		return nil, err
	}
	f := getMapping(family)
	release, err := r.session.reserveLocks(r.session.ctx, f, f.LockCounts.Table)
	if err != nil {
		return nil, err
	}
	defer release()
	ctx, cancel := context.WithTimeout(r.session.ctx, statementTimeout)
	defer cancel()
	result := r.catalog.conn.ExecParams(ctx, f.BuildSample(rowCount), nil, nil, nil, nil)
	for result.NextRow() {
		if key := f.BuildKey(result.Values()); key != nil {
			keys = append(keys, key)
		}
	}
	_, err = result.Close()
	if hasCode(err, codeInsufficientPrivilege) {
		err = fmt.Errorf("%w; random rows need GRANT SELECT (ctid) ON %s", err, f.TableName)
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal), classifyError(f, err)
}
