package postgres

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/connector/postgres/mapping"
)

// maxPreparedStatements bounds the statements that JSON values with different fields can create.
const maxPreparedStatements = 512

// messageFormat is a write's first statement, with its prefix, its name, an expression for the key's existence, a commit mode, and the check of its deadline.
const messageFormat = `SELECT pg_catalog.pg_logical_emit_message(true, %s, pg_catalog.concat(%s, %s)), %s, %s`

// buildCommitMode returns an expression that makes its transaction wait for any synchronous standbys before it becomes visible.
func (c *writeConnection) buildCommitMode() string {
	return `CASE WHEN pg_catalog.current_setting('synchronous_standby_names') OPERATOR(pg_catalog.<>) '' THEN pg_catalog.set_config('synchronous_commit', '` + c.standbyCommitMode + `', true) END`
}

// writeTemplate holds the statements of the writes of one shape. The server is idle while the writer builds them, so it keeps them.
type writeTemplate struct {
	message, change, check writeStatement
	// canBatch is the result of mapping.Family.CanBatch.
	canBatch bool
	// These may have no text; see mapping.WriteStatements.
	undeleted, probe, insert, beforeProbe, afterProbe writeStatement
}

type templateKey struct {
	family *mapping.Family
	shape  string
}

type writeStatement struct {
	mapping.Statement
	// prepared may be nil.
	prepared *pgconn.StatementDescription
}

func (s *writeStatement) send(pipeline *pgconn.Pipeline, arguments [][]byte) {
	if s.prepared != nil {
		pipeline.SendQueryStatement(s.prepared, arguments, nil, nil)
	} else {
		pipeline.SendQueryParams(s.Text, arguments, s.Types, nil, nil)
	}
}

func (c *writeConnection) getTemplate(write *pendingWrite) *writeTemplate {
	key := templateKey{write.family, write.row.GetShape()}
	if template := c.templates[key]; template != nil {
		return template
	}
	if len(c.templates) >= maxPreparedStatements {
		clear(c.templates)
	}
	built := write.family.BuildWriteStatements(write.row)
	message := &built.Existence
	if write.IsDelete {
		message.Text += ", ' ', pg_catalog.pg_current_snapshot(), ' ', " + built.NoEffect
	}
	message.Text = fmt.Sprintf(messageFormat, message.AddText(), message.AddText(), message.Text, c.buildCommitMode(), mapping.BuildDeadlineCheck(message.AddText()))
	built.Check.Text = fmt.Sprintf(commitLockFormat, built.Check.Text)
	c.templates[key] = &writeTemplate{
		message: writeStatement{Statement: *message}, change: writeStatement{Statement: built.Change}, check: writeStatement{Statement: built.Check},
		undeleted: writeStatement{Statement: built.Undeleted}, probe: writeStatement{Statement: built.Probe}, insert: writeStatement{Statement: built.Insert},
		beforeProbe: writeStatement{Statement: built.BeforeProbe}, afterProbe: writeStatement{Statement: built.AfterProbe}, canBatch: write.family.CanBatch(write.row),
	}
	return c.templates[key]
}

// prepareStatement does nothing if the connection has too many prepared statements.
func (c *writeConnection) prepareStatement(ctx context.Context, statement *writeStatement, timeout time.Duration) error {
	if statement.prepared != nil || statement.Text == "" {
		return nil
	}
	key := statement.Text + mapping.FormatNumbers(statement.Types)
	if c.prepared[key] == nil && len(c.prepared) < maxPreparedStatements {
		prepared, err := c.parseStatement(ctx, fmt.Sprint("write", len(c.prepared)), statement, timeout)
		if err != nil {
			return err
		}
		c.prepared[key] = prepared
	}
	statement.prepared = c.prepared[key]
	return nil
}
