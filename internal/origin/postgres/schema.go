package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace"
)

// minServerVersion is the first whose pgoutput sends logical messages.
const minServerVersion = 140000

// From generatedColumnsVersion on, a table with REPLICA IDENTITY FULL rejects updates and
// deletes unless each of its publications has all of its generated columns.
const (
	generatedColumnsVersion = 180000
	generatedColumnsOption  = "publish_generated_columns = stored"
)

const serverQuery = `
SELECT current_setting('server_version_num')::int AS version, current_setting('wal_level') AS walLevel,
	current_setting('server_encoding') AS encoding, pg_is_in_recovery() AS isStandby,
	current_setting('synchronous_standby_names') AS standbyNames, quote_ident(session_user) AS role,
	(SELECT rolsuper OR rolreplication FROM pg_roles WHERE rolname = session_user) AS canReplicate,
	(SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate AND pubviaroot FROM pg_publication WHERE pubname = $1) AS isPublicationComplete,
	(SELECT to_jsonb(p) ->> 'pubgencols' = 's' FROM pg_publication p WHERE pubname = $1) AS publishesGenerated,
	(SELECT plugin IS DISTINCT FROM 'pgoutput' OR database IS DISTINCT FROM current_database() FROM pg_replication_slots WHERE slot_name = $1) AS isSlotForeign,
	(SELECT count(*) FROM pg_replication_slots WHERE slot_name <> $1) < current_setting('max_replication_slots')::int AS hasFreeSlot`

type serverFacts struct {
	Version                                             int
	WALLevel, Encoding, StandbyNames, Role              string
	IsStandby, CanReplicate, IsSlotForeign, HasFreeSlot bool
	PublishesGenerated                                  bool
	// IsPublicationComplete is nil if there is no publication.
	IsPublicationComplete *bool
}

// uniqueIndexID identifies an index by which at most one row has each value of the column a,
// also within a statement, or is NULL. A constraint's OID, unlike its index's, survives REINDEX CONCURRENTLY.
const uniqueIndexID = `(SELECT min(coalesce(
		(SELECT k.oid FROM pg_constraint k WHERE k.conrelid = i.indrelid AND k.conindid = i.indexrelid AND k.contype IN ('p', 'u')), i.indexrelid))
	FROM pg_index i WHERE i.indrelid = a.attrelid AND i.indnkeyatts = 1 AND i.indkey[0] = a.attnum
	AND i.indisunique AND i.indimmediate AND i.indisvalid AND i.indpred IS NULL)`

const columnsQuery = `
SELECT a.attname AS name, format_type(a.atttypid, a.atttypmod) AS typeName, (SELECT proname FROM pg_proc WHERE oid = t.typoutput) AS output,
	(` + typeClosureHead + `SELECT a.atttypid` + typeClosureTail + `
		SELECT min(typname) FROM used JOIN pg_type p ON p.oid = id
		WHERE typnamespace = 'pg_catalog'::regnamespace AND typname ~ '^(reg|aclitem)') AS nameType,
	a.atttypid::int8 AS type, a.atttypmod AS modifier, a.attnum AS number, a.attgenerated <> '' AS isGenerated, a.attgenerated = 'v' AS isVirtual,
	 ` + uniqueIndexID + ` IS NOT NULL AS isUnique,
	coalesce((SELECT collisdeterministic FROM pg_collation WHERE oid = a.attcollation), true) AS isDeterministic,
	has_column_privilege(a.attrelid, a.attnum, 'SELECT') AS canSelect
FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid
WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped ORDER BY a.attnum`

// forbiddenSchemaQuery returns the schema that qualifies a table's name, if the role cannot look into it.
const forbiddenSchemaQuery = `
SELECT quote_ident(nspname) FROM pg_namespace, parse_ident($1, false) AS parts
WHERE nspname = parts[cardinality(parts) - 1] AND NOT has_schema_privilege(oid, 'USAGE')`

const tableQuery = `
WITH RECURSIVE tree(id) AS (SELECT to_regclass($1)::oid UNION SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = id),
members AS (
	SELECT m.*, format('%I.%I', n.nspname, m.relname) AS name
	FROM tree JOIN pg_class m ON m.oid = id JOIN pg_namespace n ON n.oid = m.relnamespace)
SELECT c.oid::int8 AS id, c.name, c.relispartition AS isPartition, c.relrowsecurity AS hasRowSecurity,
	c.relkind = 'r' AND (SELECT count(*) FROM members) > 1 AS hasChildren,
	(SELECT json_agg(oid::int8) FROM members) AS memberIDs,
	(SELECT json_agg(name ORDER BY name) FROM members WHERE relkind NOT IN ('r', 'p') OR relpersistence <> 'p') AS undecodable,
	(SELECT json_agg(name ORDER BY name) FROM members WHERE relreplident <> 'f') AS withoutIdentity,
	(SELECT coalesce(to_jsonb(r) ->> 'prqual', to_jsonb(r) ->> 'prattrs') IS NOT NULL
		FROM pg_publication_rel r JOIN pg_publication p ON p.oid = r.prpubid WHERE p.pubname = $2 AND r.prrelid = c.oid) AS isFiltered,
	(SELECT min(pubname) FROM pg_publication p, members m WHERE pubname <> $2 AND (pubupdate OR pubdelete) AND m.relreplident <> 'f' AND CASE
		WHEN to_jsonb(p) ->> 'pubgencols' = 'n' AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = m.oid AND attgenerated <> '')
		THEN m.oid IN (SELECT relid FROM pg_get_publication_tables(pubname::text))
		ELSE EXISTS (SELECT FROM pg_publication_rel r WHERE prpubid = p.oid AND prrelid = m.oid AND to_jsonb(r) ->> 'prattrs' IS NOT NULL)
		END) AS narrowPublication,
	(SELECT json_agg(columns) FROM (` + columnsQuery + `) columns) AS columns
FROM members c WHERE c.oid = to_regclass($1)`

type tableFacts struct {
	ID                                       uint32
	Name                                     string
	IsPartition, HasRowSecurity, HasChildren bool
	MemberIDs                                []uint32
	Undecodable, WithoutIdentity             []string
	// NarrowPublication, unless empty, is another publication that lacks columns of the table.
	NarrowPublication string
	// IsFiltered is nil unless the table is in the publication.
	IsFiltered *bool
	Columns    []column
}

// Problem is a reason for which the origin cannot use the database.
type Problem struct {
	Description string
	// Statement, unless empty, solves the problem.
	Statement string
}

// schema describes the mapped tables as of one snapshot.
type schema struct {
	families map[string]*family
	// ordered is parallel to config.Postgres.Tables.
	ordered []*family
	// rootIDs maps each mapped table, and each of its partitions, to the table.
	rootIDs map[uint32]uint32
	// fingerprint is the result of fingerprintQuery for fingerprintArguments.
	fingerprint          string
	fingerprintArguments []string
	problems             []Problem
}

// locateKey returns the family of key and its key column's text, or an error if no row can have key.
func (s *schema) locateKey(key []byte) (*family, string, error) {
	f := s.families[string(keyspace.GetFamily(key))]
	if f == nil {
		return nil, "", fmt.Errorf("key family is %q, expected one of origin.postgres.tables", keyspace.GetFamily(key))
	}
	text, err := f.parseKey(key)
	return f, text, err
}

func (s *schema) require(isValid bool, statement, format string, arguments ...any) {
	if problem := (Problem{fmt.Sprintf(format, arguments...), statement}); !isValid && !slices.Contains(s.problems, problem) {
		s.problems = append(s.problems, problem)
	}
}

func joinProblems(problems []Problem) error {
	if len(problems) == 0 {
		return nil
	}
	descriptions := make([]string, len(problems))
	for index, problem := range problems {
		descriptions[index] = problem.Description
	}
	return errors.New(strings.Join(descriptions, "; ") + "; see lodestar postgres-setup")
}

// loadSchema reads the catalogs in one snapshot, without a lock on any table.
// After an error, conn is in a failed transaction.
func loadSchema(ctx context.Context, conn *pgconn.PgConn, settings *config.Postgres) (*schema, error) {
	if _, err := queryText(ctx, conn, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"); err != nil {
		return nil, err
	}
	s := &schema{families: map[string]*family{}, rootIDs: map[uint32]uint32{}}
	var server serverFacts
	if _, err := queryObject(ctx, conn, &server, serverQuery, settings.GetSlot()); err != nil {
		return nil, fmt.Errorf("read the server's settings: %w", err)
	}
	s.checkServer(&server, settings.GetSlot())
	for _, table := range settings.Tables {
		if err := s.loadTable(ctx, conn, table, settings.GetSlot(), &server); err != nil {
			return nil, fmt.Errorf("look up table %q: %w", table.Table, err)
		}
	}
	if len(s.problems) == 0 {
		if err := s.loadFingerprint(ctx, conn, settings); err != nil {
			return nil, fmt.Errorf("compute the schema's fingerprint: %w", err)
		}
	}
	_, err := queryText(ctx, conn, "COMMIT")
	return s, err
}

func (s *schema) loadTable(ctx context.Context, conn *pgconn.PgConn, table config.PostgresTable, slot string, server *serverFacts) error {
	role := server.Role
	forbidden, err := queryText(ctx, conn, forbiddenSchemaQuery, table.Table)
	if err != nil {
		return err
	}
	if s.require(forbidden == "", "GRANT USAGE ON SCHEMA "+forbidden+" TO "+role, "role %s may not use schema %s", role, forbidden); forbidden != "" {
		return nil
	}
	var facts tableFacts
	exists, err := queryObject(ctx, conn, &facts, tableQuery, table.Table, slot)
	if s.require(exists, "", "table %q does not exist", table.Table); exists && err == nil {
		s.checkTable(&facts, slot, server)
		s.addFamily(table, &facts, server)
		for _, id := range facts.MemberIDs {
			s.rootIDs[id] = facts.ID
		}
	}
	return err
}

func (s *schema) checkServer(server *serverFacts, slot string) {
	s.require(server.Version >= minServerVersion, "", "server_version_num is %d, expected at least %d", server.Version, minServerVersion)
	s.require(!server.IsStandby, "", "the server is a standby, expected the primary")
	s.require(server.WALLevel == "logical", "",
		"wal_level is %s, expected logical: run ALTER SYSTEM SET wal_level = logical, and restart the server", server.WALLevel)
	s.require(server.Encoding == "UTF8", "", "the database's encoding is %s, expected UTF8", server.Encoding)
	s.require(!strings.Contains(server.StandbyNames, "*"), "",
		"synchronous_standby_names is %q, expected names without *, which would count Lodestar as a standby", server.StandbyNames)
	s.require(server.HasFreeSlot, "", "all max_replication_slots are in use, expected one to be free")
	s.require(!server.IsSlotForeign, "", "slot %s belongs to another database or plugin: choose another origin.postgres.slot", slot)
	s.require(server.CanReplicate, "ALTER ROLE "+server.Role+" REPLICATION", "role %s lacks the REPLICATION attribute", server.Role)
	options := "publish = 'insert, update, delete, truncate', publish_via_partition_root = true"
	if server.Version >= generatedColumnsVersion {
		options += ", " + generatedColumnsOption
	}
	s.require(server.IsPublicationComplete != nil, "CREATE PUBLICATION "+quoteIdentifier(slot)+" WITH ("+options+")", "publication %s does not exist", slot)
	s.require(server.IsPublicationComplete == nil || *server.IsPublicationComplete, "ALTER PUBLICATION "+quoteIdentifier(slot)+" SET ("+options+")",
		"publication %s omits some changes, or does not publish via the partition root", slot)
}

func (s *schema) checkTable(table *tableFacts, slot string, server *serverFacts) {
	problemCount := len(s.problems)
	s.require(!table.IsPartition, "", "%s is a partition, expected its partitioned table", table.Name)
	s.require(!table.HasRowSecurity, "", "%s has row security, which decoding would bypass", table.Name)
	s.require(!table.HasChildren, "", "%s has inheritance children, whose keys need not be unique", table.Name)
	for _, name := range table.Undecodable {
		s.require(false, "", "%s is not a logged table, so its changes cannot be decoded", name)
	}
	s.require(table.NarrowPublication == "", "",
		"publication %s lacks columns of %s, so REPLICA IDENTITY FULL would make PostgreSQL reject its updates", table.NarrowPublication, table.Name)
	s.require(!slices.ContainsFunc(table.Columns, func(c column) bool { return c.IsVirtual }), "",
		"%s has a virtual generated column, so REPLICA IDENTITY FULL would make PostgreSQL reject its updates", table.Name)
	if len(s.problems) > problemCount {
		return
	}
	if server.Version >= generatedColumnsVersion && server.IsPublicationComplete != nil && slices.ContainsFunc(table.Columns, func(c column) bool { return c.IsGenerated }) {
		s.require(server.PublishesGenerated, "ALTER PUBLICATION "+quoteIdentifier(slot)+" SET ("+generatedColumnsOption+")", "publication %s omits generated columns", slot)
	}
	// The identity comes first: a published table without one rejects updates.
	for _, name := range table.WithoutIdentity {
		s.require(false, "ALTER TABLE "+name+" REPLICA IDENTITY FULL", "%s does not log old rows", name)
	}
	s.require(table.IsFiltered != nil, "ALTER PUBLICATION "+quoteIdentifier(slot)+" ADD TABLE "+table.Name, "%s is not in publication %s", table.Name, slot)
	s.require(table.IsFiltered == nil || !*table.IsFiltered, "", "%s has a row filter or column list in publication %s, expected neither", table.Name, slot)
}

func (s *schema) addFamily(mapping config.PostgresTable, table *tableFacts, server *serverFacts) {
	f := &family{tableID: table.ID, table: table.Name, isJSON: mapping.ValueColumn == ""}
	f.prefix, f.suffix, _ = strings.Cut(mapping.Keys, "*")
	var stored []column
	for _, current := range table.Columns {
		if current.tupleIndex = f.tupleSize; !current.IsGenerated {
			stored = append(stored, current)
		}
		if !current.IsGenerated || server.PublishesGenerated {
			f.tupleSize++
		}
	}
	for _, name := range []string{mapping.KeyColumn, cmp.Or(mapping.ValueColumn, mapping.KeyColumn)} {
		index := slices.IndexFunc(stored, func(c column) bool { return c.Name == name })
		if s.require(index >= 0, "", "%s has no column %q that is not generated, expected one of %s", table.Name, name, joinNames(stored)); index < 0 {
			return
		}
		f.columns = append(f.columns, stored[index])
	}
	key := f.columns[0]
	if f.isJSON {
		f.columns = append(f.columns[:1], slices.DeleteFunc(slices.Clone(stored), func(c column) bool { return c.Name == key.Name })...)
	}
	f.coversRow = len(f.columns) == len(stored)
	s.require(slices.Contains(keyTypes, key.Type), "", "key column %q of %s has type %s, expected an integer, text, varchar or uuid", key.Name, table.Name, key.TypeName)
	s.require(key.IsDeterministic, "", "key column %q of %s has a nondeterministic collation, so a row would have several keys", key.Name, table.Name)
	s.require(key.IsUnique, "", "key column %q of %s has no unique index of its own that is neither partial nor deferrable", key.Name, table.Name)
	for _, current := range f.columns {
		s.require(current.NameType == "", "", "column %q of %s has values of type %s, whose text changes when another object is renamed", current.Name, table.Name, current.NameType)
	}
	s.require(!slices.ContainsFunc(f.columns, func(c column) bool { return !c.CanSelect }),
		"GRANT SELECT ON "+table.Name+" TO "+server.Role, "role %s may not read %s", server.Role, table.Name)
	s.families[mapping.GetFamily()], s.ordered = f, append(s.ordered, f)
}
