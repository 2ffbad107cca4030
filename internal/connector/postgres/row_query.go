package postgres

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin/cdc"
)

// Each row of a query comes from queryRows. docs/concepts/guarantees.md lists the facts that it establishes.

// queryRows visits the rows of a query for the fields of f. They are valid only if it returns nil.
//
// It reads the catalogs after the rows, in the same transaction. DDL that the query saw cannot
// be undone without a trace by then, because the transaction still holds the query's locks.
func (c *catalogReader) queryRows(ctx context.Context, f *mapping.Family, query mapping.Statement, visit func(texts [][]byte)) error {
	return c.queryColumns(ctx, f, query, 0, func(columns [][]byte) { visit(f.GetTexts(columns)) })
}

// queryRowsInSnapshot is queryRows that also returns the query's snapshot, which is nil if there is no row.
func (c *catalogReader) queryRowsInSnapshot(ctx context.Context, f *mapping.Family, query mapping.Statement, visit func(texts [][]byte)) (*transactionSnapshot, error) {
	query.Text = "SELECT *, CASE WHEN row_number() OVER () = 1 THEN pg_current_snapshot() END FROM (" + query.Text + ") queried"
	var text []byte
	err := c.queryColumns(ctx, f, query, 1, func(columns [][]byte) {
		text = append(text, columns[len(columns)-1]...)
		visit(f.GetTexts(columns))
	})
	if err != nil || text == nil {
		return nil, err
	}
	snapshot, err := parseSnapshot(string(text))
	return &snapshot, err
}

// queryColumns takes a query in which extraCount columns follow the one that names its table.
func (c *catalogReader) queryColumns(ctx context.Context, f *mapping.Family, query mapping.Statement, extraCount int, visit func(columns [][]byte)) error {
	batch := new(pgconn.Batch)
	batch.ExecParams(f.BuildDescription(), nil, nil, nil, nil)
	batch.ExecParams(query.Text, query.Arguments, query.Types, nil, nil)
	names := []string{f.Settings.Table}
	if c.known[f.Settings.Table] == nil {
		c.known[f.Settings.Table] = f.Table // To describe thousands of partitions can take longer than statement_timeout.
	}
	c.addRequest(batch, names)
	results := c.conn.ExecBatch(ctx, batch)
	isExpectedSource := false
	if results.NextResult() {
		rows := results.ResultReader()
		isExpectedSource = areFieldsOf(f, rows.FieldDescriptions())
		_, _ = rows.Close() // ReadAll returns its error.
	}
	if results.NextResult() {
		rows := results.ResultReader()
		descriptions := rows.FieldDescriptions()
		isExpectedSource = isExpectedSource && len(descriptions) > extraCount && descriptions[len(descriptions)-extraCount-1].TableOID == f.Table.ID
		for isExpectedSource && rows.NextRow() {
			visit(rows.Values())
		}
		_, _ = rows.Close() // ReadAll returns its error.
	}
	remaining, err := results.ReadAll()
	if failure := getStatementError(err); failure != nil && strings.Contains(failure.Message, mapping.UnboundedReadMessage) {
		return fmt.Errorf("%w: %s: %s", cdc.ErrSchemaChanged, f.TableName, mapping.UnboundedReadMessage)
	}
	if hasCode(err, codeUndefinedFunction) && getFunctionError(err) == nil { // A column has another type.
		return fmt.Errorf("%w: %w", cdc.ErrSchemaChanged, err)
	}
	if err != nil {
		return err
	}
	seen, err := c.parseResult(names, remaining[len(remaining)-1])
	if err != nil {
		return err
	}
	if !isExpectedSource || !isInterchangeable(f, seen.tables[f.Settings.Table]) {
		return fmt.Errorf("%w: %s", cdc.ErrSchemaChanged, f.TableName)
	}
	return nil
}

// areFieldsOf reports whether the names in BuildDescription resolved to the table, columns and types of f.
func areFieldsOf(f *mapping.Family, descriptions []pgconn.FieldDescription) bool {
	for index, description := range descriptions {
		field := &f.AllFields[index]
		if description.TableOID != f.Table.ID || description.TableAttributeNumber != field.Number || description.DataTypeOID != field.GetBaseTypeID() {
			return false
		}
	}
	return true
}

// isInterchangeable reports whether table, which on a standby may be older than f, differs from it only by decoded changes.
func isInterchangeable(f *mapping.Family, table *mapping.Table) bool {
	if table.Stamp == f.Table.Stamp {
		return true
	}
	other, _ := mapping.NewFamily(f.Settings, table, mapping.Setup{SkipsCreatedPartitions: true})
	return other != nil && (other.Definition.Continues(&f.Definition) || f.Definition.Continues(&other.Definition))
}
