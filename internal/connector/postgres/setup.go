package postgres

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
)

const setupApplicationName = "lodestar-setup"

// accessQuery describes who uses the table $1. $2 lists the columns to read, with * for those that are not generated, $3 the
// privileges to write, $4 the table and its partitions, $5 is the origin's publication, and $6 lists the schemas to use.
// $7 lists the key columns, whose defaults no insert uses.
const accessQuery = `
SELECT (SELECT string_agg(DISTINCT id::text, ', ') FROM unnest($6::regnamespace[]) AS id WHERE NOT has_schema_privilege(id, 'USAGE')) AS unusableSchemas,
	NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
		AND ('*' = ANY ($2::name[]) AND attgenerated = '' OR attname = ANY ($2::name[])) AND NOT has_column_privilege(c.oid, attnum, 'SELECT')) AS canSelect,
	CASE WHEN c.relkind = 'p' THEN has_column_privilege(c.oid, 'tableoid', 'SELECT') END AS canSelectTableID,
	CASE WHEN c.relkind IN ('r', 'p') THEN has_column_privilege(c.oid, 'xmin', 'SELECT') END AS canSelectWriterID,
	(SELECT string_agg(privilege, ', ') FROM unnest($3::text[]) AS privilege
		WHERE NOT CASE privilege WHEN 'DELETE' THEN has_table_privilege(c.oid, privilege) ELSE has_any_column_privilege(c.oid, privilege) END) AS missingPrivileges,
	(SELECT string_agg(DISTINCT s.oid::regclass::text, ', ') FROM pg_attrdef d JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
		JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid AND refclassid = 'pg_class'::regclass JOIN pg_class s ON s.oid = refobjid
		WHERE adrelid = c.oid AND 'INSERT' = ANY ($3::text[]) AND attname <> ALL ($7::name[])
		AND CASE WHEN s.relkind = 'S' THEN NOT has_sequence_privilege(s.oid, 'USAGE, UPDATE') END) AS unusableSequences,
	(SELECT json_agg(other ORDER BY name) FROM (
		SELECT DISTINCT pubname AS name, to_jsonb(p) ->> 'pubgencols' = 's' AS hasGeneratedColumns,
			(SELECT array_agg(attname ORDER BY attnum) FROM pg_attribute WHERE attrelid = prrelid AND attnum = ANY (prattrs)) AS columns
		FROM pg_publication p LEFT JOIN pg_publication_rel ON prpubid = p.oid AND prrelid = ANY ($4::oid[])
		WHERE pubname <> $5 AND (pubupdate OR pubdelete) AND EXISTS (SELECT FROM pg_get_publication_tables(pubname::text) WHERE relid = ANY ($4::oid[]))
	) other) AS otherPublications,
	EXISTS (SELECT FROM pg_subscription_rel WHERE srrelid = ANY ($4::oid[])) AS isSubscriber,
	ARRAY(SELECT relname FROM pg_index JOIN pg_class ON oid = indexrelid
		WHERE indrelid = ANY ($4::oid[]) AND NOT indisvalid AND starts_with(relname, '` + mapping.IdentityIndexPrefix + `')) AS invalidIndexes
FROM pg_class c WHERE c.oid = $1`

var writePrivileges = map[string][]string{config.WritesUpdate: {"UPDATE"}, config.WritesAll: {"INSERT", "UPDATE", "DELETE"}}

type accessFacts struct {
	CanSelect, CanSelectTableID        bool
	CanSelectWriterID, IsSubscriber    bool
	UnusableSchemas, MissingPrivileges string
	UnusableSequences                  string
	OtherPublications                  []mapping.OtherPublication
	InvalidIndexes                     []string
}

// FindProblems checks the server's settings, the mapped tables and the role's privileges.
func FindProblems(ctx context.Context, settings *config.Postgres) (mapping.Problems, error) {
	return findProblems(ctx, settings, true)
}

// findProblems takes a WAL sender only if triesReplication is set. A server with many origin replicas may have none to spare.
func findProblems(ctx context.Context, settings *config.Postgres, triesReplication bool) (mapping.Problems, error) {
	searchPath, err := loadSearchPath(ctx, settings)
	if err != nil {
		return nil, err
	}
	conn, err := connectToPrimary(ctx, settings, setupApplicationName, querySettings)
	if err != nil {
		return nil, err
	}
	defer closeConnection(conn)
	server, problems, err := checkServer(ctx, conn, settings.GetSlot())
	if err != nil {
		return nil, err
	}
	if server.HasWALSenders && triesReplication {
		checkReplicationLogin(ctx, settings, &server, &problems)
	}
	if err := checkStandbyPrivilege(ctx, conn, settings, server.Role, &problems); err != nil {
		return nil, err
	}
	if err := checkRestoredObjects(ctx, conn, settings.GetSlot(), &problems); err != nil {
		return nil, err
	}
	catalog, err := newCatalogReader(ctx, conn, searchPath, settings.GetSlot())
	if err != nil {
		return nil, err
	}
	seen, _, err := catalog.observeTables(ctx, newMappingSet(settings.Tables), nil)
	if err != nil {
		return nil, fmt.Errorf("look up the tables: %w", err)
	}
	for _, family := range settings.Tables {
		if err := checkFamily(ctx, settings, catalog, seen, &family, server.Role, &problems); err != nil {
			return nil, fmt.Errorf("check table %q: %w", family.Table, err)
		}
	}
	if !problems.HasStatements() {
		return problems, nil // A mapping may only misspell its table.
	}
	err = checkUnmappedTables(ctx, catalog, seen, &problems)
	return problems, err
}

// checkReplicationLogin tries a connection, because managed services allow replication by other means than the role's attribute.
func checkReplicationLogin(ctx context.Context, settings *config.Postgres, server *serverFacts, problems *mapping.Problems) {
	conn, err := connectToPrimary(ctx, settings, setupApplicationName, replicationSettings)
	switch {
	case err == nil:
		closeConnection(conn)
	case !hasCode(err, codeInsufficientPrivilege):
		problems.Require(false, "", "a replication connection failed: %v", err)
	case server.ReplicationRole != "":
		problems.Require(false, "GRANT "+server.ReplicationRole+" TO "+server.LoginRole, "role %s may not replicate", server.LoginRole)
	default:
		problems.Require(false, "ALTER ROLE "+server.LoginRole+" REPLICATION", "role %s lacks the REPLICATION attribute", server.LoginRole)
	}
}

func checkFamily(ctx context.Context, settings *config.Postgres, catalog *catalogReader, seen *observation, family *config.PostgresTable, role string, problems *mapping.Problems) error {
	table, setup := seen.tables[family.Table], mapping.Setup{Publication: catalog.publication}
	var keyColumns []string
	for _, other := range seen.mappings.families {
		template, err := other.ParseKeys()
		if err != nil {
			return err
		}
		if seen.tables[other.Table].ID == table.ID {
			setup.IdentityColumns = append(setup.IdentityColumns, mapping.ListIdentityColumns(&other)...)
		}
		if other.Keys == family.Keys {
			keyColumns = template.Columns
		}
	}
	filter, _ := family.ParseWhere() // NewFamily reports the error.
	readColumns := slices.Concat(mapping.ListIdentityColumns(family), family.Columns, []string{family.ValueColumn}, filter.ListColumns())
	var access accessFacts
	root := table.FindMember(table.ID)
	if root != nil {
		err := queryObject(ctx, catalog.conn, &access, accessQuery, fmt.Sprint(table.ID), mapping.FormatArray(readColumns),
			mapping.FormatArray(writePrivileges[family.GetWrites()]), mapping.FormatNumbers(table.ListMemberIDs()), catalog.publication, mapping.FormatArray(root.ListSchemas(keyColumns)), mapping.FormatArray(keyColumns))
		if err != nil {
			return err
		}
		if err := checkPlanner(ctx, catalog.conn, table, problems); err != nil {
			return err
		}
		name := root.GetQualifiedName()
		problems.Require(access.UnusableSchemas == "", "GRANT USAGE ON SCHEMA "+access.UnusableSchemas+" TO "+role, "role %s may not use schema %s", role, access.UnusableSchemas)
		problems.Require(access.CanSelect, "GRANT SELECT ON "+name+" TO "+role, "role %s may not read %s", role, name)
		problems.Require(!access.CanSelect || access.CanSelectTableID || !table.HasSubpartitions(), "GRANT SELECT (tableoid) ON "+name+" TO "+role,
			"role %s may not read the column tableoid of %s, which has sub-partitions", role, name)
		if access.CanSelect && !access.CanSelectWriterID && family.GetWrites() != config.WritesNone {
			problems.Add(mapping.Problem{
				Description: fmt.Sprintf("role %s may not read the column xmin of %s, which a conditional write needs", role, name),
				Statement:   "GRANT SELECT (xmin) ON " + name + " TO " + role, IsAdvisory: true,
			})
		}
		if access.MissingPrivileges != "" {
			problems.Add(mapping.Problem{
				Description: fmt.Sprintf("role %s may not write %s as writes = %q allows", role, name, family.Writes),
				Statement:   "GRANT " + access.MissingPrivileges + " ON " + name + " TO " + role, IsAdvisory: true,
			})
		}
		if access.UnusableSequences != "" {
			problems.Add(mapping.Problem{
				Description: fmt.Sprintf("role %s may not use the sequences of the defaults that an insert into %s needs", role, name),
				Statement:   "GRANT USAGE ON SEQUENCE " + access.UnusableSequences + " TO " + role, IsAdvisory: true,
			})
		}
	}
	for index, other := range access.OtherPublications {
		access.OtherPublications[index].IsOfShard = settings.IsSlotOfOtherShard(other.Name)
	}
	setup.OtherPublications, setup.InvalidIndexes, setup.IsSubscriber = access.OtherPublications, access.InvalidIndexes, access.IsSubscriber
	_, tableProblems := mapping.NewFamily(family, table, setup)
	problems.Add(tableProblems...)
	mapping.CheckLocks(family, table, problems)
	if tableProblems.HasStatements() {
		table.AdviseGeneratedColumns(problems, &setup, readColumns)
		table.AdviseOwnIdentity(problems, &setup)
		table.AdviseFullIdentity(problems, &setup)
	}
	return nil
}

// CheckReady returns an error that lists the problems that keep the origin from serving reads, if there are any.
func CheckReady(ctx context.Context, settings *config.Postgres) error {
	problems, err := FindProblems(ctx, settings)
	return cmp.Or(err, problems.OmitAdvisory().BuildError())
}
