package postgres

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/origin/cdc"
)

// The names of prepared statements.
const (
	plannerStatement = "planner"
	catalogStatement = "catalog"
)

// plannerQuery makes the rest of a transaction reuse the plans of its prepared statements, which need sorts.
const plannerQuery = "SELECT set_config('enable_sort', 'on', true), set_config('plan_cache_mode', 'force_generic_plan', true)"

// mappingSet is one version of origin.postgres.tables. It is immutable.
type mappingSet struct {
	families []config.PostgresTable
	// tableNames lists each table of families once.
	tableNames []string
}

func newMappingSet(families []config.PostgresTable) *mappingSet {
	set := &mappingSet{families: slices.Clone(families)}
	for _, family := range families {
		if !slices.Contains(set.tableNames, family.Table) {
			set.tableNames = append(set.tableNames, family.Table)
		}
	}
	return set
}

// observation is what one snapshot shows of the transactions and the catalogs.
type observation struct {
	snapshot transactionSnapshot
	// tables is keyed by the names in the config.
	tables map[string]*mapping.Table
	// mappings is set if tables has all of its tables.
	mappings *mappingSet
	// markerLSN is set if the transaction was a marker.
	markerLSN pglogrepl.LSN
}

// HasEnded implements cdc.Snapshot.
func (o *observation) HasEnded(id cdc.TransactionID) bool { return o.snapshot.HasEnded(id) }

// catalogReader makes observations on one connection. The server describes only the tables that have changed since the last one.
type catalogReader struct {
	conn                    *pgconn.PgConn
	searchPath, publication string
	known                   map[string]*mapping.Table
}

// loadSearchPath returns the schemas in which the role finds a table whose name is not qualified.
func loadSearchPath(ctx context.Context, settings *config.Postgres) (string, error) {
	conn, err := connectToPrimary(ctx, settings, setupApplicationName, nil)
	if err != nil {
		return "", err
	}
	defer closeConnection(conn)
	return queryText(ctx, conn, "SELECT pg_catalog.current_schemas(false)")
}

func newCatalogReader(ctx context.Context, conn *pgconn.PgConn, searchPath, publication string) (*catalogReader, error) {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	for name, text := range map[string]string{plannerStatement: plannerQuery, catalogStatement: mapping.CatalogQuery} {
		if _, err := conn.Prepare(ctx, name, text, nil); err != nil {
			return nil, fmt.Errorf("prepare the query of the catalogs: %w", err)
		}
	}
	return &catalogReader{conn: conn, searchPath: searchPath, publication: publication, known: map[string]*mapping.Table{}}, nil
}

// addRequest adds statements to batch, of which the last has the result for parseResult.
func (c *catalogReader) addRequest(batch *pgconn.Batch, names []string) {
	stamps, typeIDs := make([]string, len(names)), slices.Repeat([]string{"{}"}, len(names))
	for index, name := range names {
		if table := c.known[name]; table != nil {
			stamps[index], typeIDs[index] = table.Stamp, table.GetTypeIDs()
		}
	}
	batch.ExecPrepared(plannerStatement, nil, nil, nil)
	arguments := encodeArguments(mapping.FormatArray(names), mapping.FormatArray(stamps), mapping.FormatArray(typeIDs), c.searchPath, c.publication)
	batch.ExecPrepared(catalogStatement, arguments, nil, nil)
}

func (c *catalogReader) parseResult(names []string, result *pgconn.Result) (*observation, error) {
	snapshot, err := parseSnapshot(string(result.Rows[0][0]))
	if err != nil {
		return nil, err
	}
	seen := &observation{snapshot: snapshot, tables: make(map[string]*mapping.Table, len(names))}
	for index, row := range result.Rows {
		if row[2] != nil {
			table := &mapping.Table{Stamp: string(row[1])}
			if err := json.Unmarshal(row[2], table); err != nil {
				return nil, fmt.Errorf("parse the description of table %q: %w", names[index], err)
			}
			c.known[names[index]] = table
		}
		seen.tables[names[index]] = c.known[names[index]]
	}
	return seen, nil
}

// observeTables observes the tables of mappings. If statement is not nil, that runs afterwards in the same transaction, and its rows are returned.
func (c *catalogReader) observeTables(ctx context.Context, mappings *mappingSet, statement *mapping.Statement) (*observation, [][][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	batch := new(pgconn.Batch)
	c.addRequest(batch, mappings.tableNames)
	if statement != nil {
		batch.ExecParams(statement.Text, statement.Arguments, statement.Types, nil, nil)
	}
	results, err := c.conn.ExecBatch(ctx, batch).ReadAll()
	if err != nil {
		return nil, nil, err
	}
	seen, err := c.parseResult(mappings.tableNames, results[1])
	if err != nil {
		return nil, nil, err
	}
	seen.mappings = mappings
	return seen, results[len(results)-1].Rows, nil
}

// observeTablesAndTypes repeats observeTables until the tables' types were known before it. IsBeingAltered covers only those.
func (c *catalogReader) observeTablesAndTypes(ctx context.Context, mappings *mappingSet) (*observation, error) {
	hasSameTypes := func(first, second *mapping.Table) bool {
		return first == second || first.GetTypeIDs() == second.GetTypeIDs()
	}
	for {
		previous := maps.Clone(c.known)
		if seen, _, err := c.observeTables(ctx, mappings, nil); err != nil || maps.EqualFunc(previous, c.known, hasSameTypes) {
			return seen, err
		}
	}
}
