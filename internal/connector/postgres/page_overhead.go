package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin/cdc"
)

// countPageOverhead returns the most rows that the page after lastKey reads beyond those that it returns. It reads none.
func (c *catalogReader) countPageOverhead(ctx context.Context, f *mapping.Family, lastKey []string) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	batch, query := new(pgconn.Batch), f.BuildPagePlan(lastKey)
	batch.ExecParams(f.BuildPartitionsRecording(), nil, nil, nil, nil)
	batch.ExecParams(query.Text, query.Arguments, query.Types, nil, nil)
	results, err := c.conn.ExecBatch(ctx, batch).ReadAll()
	if err != nil {
		return 0, err
	}
	overhead, err := mapping.CountPageOverhead(results[1].Rows[0][0])
	if errors.Is(err, mapping.ErrUnboundedPlan) {
		err = fmt.Errorf("%w: %w", cdc.ErrSchemaChanged, err)
	}
	return overhead, err
}
