package postgres

import (
	"context"
	"strconv"
	"time"

	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin/cdc"
)

// unlockedConditionLifetime bounds how often a reader lists the server's locks, which briefly stops others from taking one.
const unlockedConditionLifetime = 100 * time.Millisecond

// unlockedCondition is a result of BuildUnlockedCondition. Its text is empty if no key is known to be readable.
type unlockedCondition struct {
	text      string
	expiresAt time.Time
}

// ListUnlockedKeys implements cdc.PartitionedReader. An outdated result only fails a lookup, or refuses a key for longer.
func (r *reader) ListUnlockedKeys(family *cdc.Family, keys [][]string) (indexes []int, err error) {
	defer r.recoverConnection(&err)
	if err := r.selectLockTimeout(true); err != nil {
		return nil, err
	}
	f, condition := getMapping(family), r.unlockedConditions[family.Name]
	if now := time.Now(); now.After(condition.expiresAt) {
		condition.text, err = r.queryUnlockedCondition(f)
		condition.expiresAt = now.Add(unlockedConditionLifetime)
	}
	if condition.text != "" {
		if indexes, err = r.routeKeys(f.BuildKeyRouting(keys, condition.text)); err != nil {
			condition.text = ""
		}
	}
	if r.unlockedConditions == nil {
		r.unlockedConditions = map[string]unlockedCondition{}
	}
	r.unlockedConditions[family.Name] = condition
	return indexes, classifyError(f, err)
}

// queryUnlockedCondition locks each partition whose bounds it reads, but no index.
func (r *reader) queryUnlockedCondition(f *mapping.Family) (string, error) {
	release, err := r.session.reserveLocks(r.session.ctx, f, len(f.Table.Members))
	if err != nil {
		return "", err
	}
	defer release()
	return queryText(r.session.ctx, r.catalog.conn, f.BuildUnlockedCondition())
}

func (r *reader) routeKeys(query mapping.Statement) (indexes []int, _ error) {
	ctx, cancel := context.WithTimeout(r.session.ctx, statementTimeout)
	defer cancel()
	result := r.catalog.conn.ExecParams(ctx, query.Text, query.Arguments, query.Types, nil, nil).Read()
	for _, row := range result.Rows {
		index, err := strconv.Atoi(string(row[0]))
		if err != nil {
			return nil, err
		}
		indexes = append(indexes, index)
	}
	return indexes, result.Err
}
