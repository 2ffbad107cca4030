package postgres

import (
	"context"
	"errors"
	"fmt"

	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/postgres/mapping"
)

// countPageOverhead returns the most rows that the page after lastKey reads beyond those that it returns. It reads none.
func (c *catalogReader) countPageOverhead(ctx context.Context, f *mapping.Family, lastKey []string) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	query := f.BuildPagePlan(lastKey)
	result := c.conn.ExecParams(ctx, query.Text, query.Arguments, query.Types, nil, nil).Read()
	if result.Err != nil {
		return 0, result.Err
	}
	overhead, err := mapping.CountPageOverhead(result.Rows[0][0])
	if errors.Is(err, mapping.ErrUnboundedPlan) {
		err = fmt.Errorf("%w: %w", cdc.ErrSchemaChanged, err)
	}
	return overhead, err
}
