package postgres

import (
	"context"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/config"
)

// Connect opens a connection as the origin's role, for an operator's command. Its commits wait for synchronous standbys.
func Connect(ctx context.Context, c *config.Postgres) (*pgconn.PgConn, error) {
	return connectToPrimary(ctx, c, "lodestar-operator", map[string]string{"synchronous_commit": "on"})
}
