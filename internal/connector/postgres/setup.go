package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
)

const setupApplicationName = "lodestar-setup"

// accessQuery describes who uses the table $1. $2 lists the columns to read, or none for all, $3 the
// privileges to write, $4 the table and its partitions, $5 is the origin's publication, and $6 lists the schemas to use.
const accessQuery = `
SELECT (SELECT string_agg(DISTINCT id::text, ', ') FROM unnest($6::regnamespace[]) AS id WHERE NOT has_schema_privilege(id, 'USAGE')) AS unusableSchemas,
	NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
		AND (cardinality($2::name[]) = 0 OR attname = ANY ($2::name[])) AND NOT has_column_privilege(c.oid, attnum, 'SELECT')) AS canSelect,
	(SELECT string_agg(privilege, ', ') FROM unnest($3::text[]) AS privilege
		WHERE NOT CASE privilege WHEN 'DELETE' THEN has_table_privilege(c.oid, privilege) ELSE has_any_column_privilege(c.oid, privilege) END) AS missingPrivileges,
	(SELECT min(pubname) FROM pg_publication, pg_get_publication_tables(pubname::text)
		WHERE pubname <> $5 AND relid = ANY ($4::oid[])) AS otherPublication
FROM pg_class c WHERE c.oid = $1`

var writePrivileges = map[string][]string{config.WritesUpdate: {"UPDATE"}, config.WritesAll: {"INSERT", "UPDATE", "DELETE"}}

type accessFacts struct {
	CanSelect                                            bool
	UnusableSchemas, MissingPrivileges, OtherPublication string
}

// FindProblems checks the server's settings, the mapped tables and the role's privileges.
func FindProblems(ctx context.Context, settings *config.Postgres) (mapping.Problems, error) {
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
	if server.HasWALSenders {
		checkReplicationLogin(ctx, settings, &server, &problems)
	}
	if err := checkStandbyPrivilege(ctx, conn, settings, server.Role, &problems); err != nil {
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
		if err := checkFamily(ctx, catalog, seen, &family, server.Role, &problems); err != nil {
			return nil, fmt.Errorf("check table %q: %w", family.Table, err)
		}
	}
	return problems, nil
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

func checkFamily(ctx context.Context, catalog *catalogReader, seen *observation, family *config.PostgresTable, role string, problems *mapping.Problems) error {
	table, setup := seen.tables[family.Table], mapping.Setup{Publication: catalog.publication}
	var keyColumns, readColumns []string
	for _, other := range seen.mappings.families {
		template, err := other.ParseKeys()
		if err != nil {
			return err
		}
		if seen.tables[other.Table].ID == table.ID {
			setup.KeyColumns = append(setup.KeyColumns, template.Columns...)
		}
		if other.Keys == family.Keys {
			keyColumns = template.Columns
		}
		if other.Keys == family.Keys && !family.HasAllColumns() {
			readColumns = append(append(template.Columns, family.Columns...), family.ValueColumn)
		}
	}
	var access accessFacts
	root := table.FindMember(table.ID)
	if root != nil {
		err := queryObject(ctx, catalog.conn, &access, accessQuery, fmt.Sprint(table.ID), mapping.FormatArray(readColumns),
			mapping.FormatArray(writePrivileges[family.GetWrites()]), mapping.FormatNumbers(table.ListMemberIDs()), catalog.publication, mapping.FormatArray(root.ListSchemas(keyColumns)))
		if err != nil {
			return err
		}
		name := root.GetQualifiedName()
		problems.Require(access.UnusableSchemas == "", "GRANT USAGE ON SCHEMA "+access.UnusableSchemas+" TO "+role, "role %s may not use schema %s", role, access.UnusableSchemas)
		problems.Require(access.CanSelect, "GRANT SELECT ON "+name+" TO "+role, "role %s may not read %s", role, name)
		if access.MissingPrivileges != "" {
			problems.Add(mapping.Problem{
				Description: fmt.Sprintf("role %s may not write %s as writes = %q allows", role, name, family.Writes),
				Statement:   "GRANT " + access.MissingPrivileges + " ON " + name + " TO " + role, IsAdvisory: true,
			})
		}
	}
	setup.OtherPublication = access.OtherPublication
	_, tableProblems := mapping.NewFamily(family, table, setup)
	problems.Add(tableProblems...)
	return nil
}

// CheckReady returns an error that lists the problems that keep the origin from serving reads, if there are any.
func CheckReady(ctx context.Context, settings *config.Postgres) error {
	problems, err := FindProblems(ctx, settings)
	return cmp.Or(err, problems.OmitAdvisory().BuildError())
}

// ApplyStatements runs the statements of problems as the role of adminURL, or of settings if that
// is empty. Those that are not advisory run first, in one transaction.
func ApplyStatements(ctx context.Context, settings *config.Postgres, adminURL string, problems mapping.Problems) error {
	if adminURL != "" {
		settings = &config.Postgres{URL: adminURL}
	}
	required, advisory := []string{"BEGIN"}, []string(nil)
	for _, problem := range problems {
		switch {
		case problem.Statement == "":
			return fmt.Errorf("%s; no statement was run", problem.Description)
		case problem.IsAdvisory:
			advisory = append(advisory, problem.Statement)
		default:
			required = append(required, problem.Statement)
		}
	}
	// A statement that waits for a table's lock blocks every later query of the table.
	conn, err := connectToPrimary(ctx, settings, setupApplicationName, extendQuerySettings(map[string]string{"lock_timeout": "2s"}))
	if err != nil {
		return err
	}
	defer closeConnection(conn)
	for _, statement := range append(required, "COMMIT") {
		if _, err := queryText(ctx, conn, statement); err != nil {
			return fmt.Errorf("%s: %w; the transaction was rolled back", statement, err)
		}
	}
	var failures error
	for _, statement := range advisory {
		if _, err := queryText(ctx, conn, statement); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", statement, err))
		}
	}
	if failures != nil {
		return fmt.Errorf("%w; every other statement was applied; on a managed service, change a server setting in its console", failures)
	}
	return nil
}
