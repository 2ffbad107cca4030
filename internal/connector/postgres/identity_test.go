package postgres

import (
	"fmt"
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/postgrestest"
)

// runPrintedStatements does what an operator does with the output of the set-up, and returns that output.
// It runs check after each statement, and runs none if a problem has no statement.
func (f *testFleet) runPrintedStatements(check string) (output string) {
	f.Helper()
	problems, err := FindProblems(f.Context(), f.config)
	f.requireNoError(err)
	for _, problem := range problems {
		output += fmt.Sprintln(problem.Description, problem.Cost, problem.Statement)
		if problems.HasStatements() {
			f.execute(problem.Statement)
			f.execute(check)
		}
	}
	return output
}

func TestPrintedIdentityStatementsRejectNoChange(t *testing.T) {
	t.Parallel()
	f := &testFleet{T: t, server: postgrestest.StartAtLeastForTest(t, 18)}
	const required, nullable, generated = "(id int PRIMARY KEY, slug text NOT NULL UNIQUE, value int", "(id int PRIMARY KEY, slug text UNIQUE, value int", ", doubled int GENERATED ALWAYS AS (id * 2)"
	for _, test := range []struct {
		table, schema, expected string
		isReady                 bool
	}{
		{"plain", required + ")", `ON public.plain ("id", "slug")`, true},
		{"covered", required + ", UNIQUE (slug, id))", `ON public.covered ("id", "slug")`, true},
		{"shared", required + "); CREATE PUBLICATION @ FOR TABLE @ WHERE (id > 0)", "subscribers of publication shared", true},
		{"listed", required + "); CREATE PUBLICATION @ FOR TABLE @ (id, slug)", "subscribers of publication listed", true},
		{"narrow", required + "); CREATE PUBLICATION @ FOR TABLE @ (id, value)", "publication narrow depends on it", false},
		{"inserts", required + "); CREATE PUBLICATION @ FOR TABLE @ (value) WITH (publish = 'insert')", "USING INDEX", true},
		{"nullable", nullable + ")", "whole old row", true},
		{"nullable_shared", nullable + "); CREATE PUBLICATION @ FOR TABLE @", "REPLICA IDENTITY FULL", true},
		{"nullable_listed", nullable + "); CREATE PUBLICATION @ FOR TABLE @ (id, slug, value)", "omits columns", false},
		{"stored_shared", nullable + generated + " STORED); CREATE PUBLICATION @ FOR TABLE @", "omits columns", false},
		{"virtual", nullable + generated + ")", "virtual generated column", false},
		{"stored", nullable + generated + " STORED); ALTER PUBLICATION lodestar ADD TABLE @", "publish_generated_columns = stored", true},
	} {
		f.execute(strings.ReplaceAll("CREATE TABLE @ "+test.schema, "@", test.table))
		f.config = &config.Postgres{URL: f.server.GetURL(), Tables: []config.PostgresTable{
			{Keys: "id:<id>", Table: test.table, ValueColumn: "value"}, {Keys: "slug:<slug>", Table: test.table, ValueColumn: "value"},
		}}
		output := f.runPrintedStatements(strings.ReplaceAll("INSERT INTO @ VALUES (1, 'a', 1); UPDATE @ SET slug = 'b'; DELETE FROM @", "@", test.table))
		if err := CheckReady(t.Context(), f.config); !strings.Contains(output, test.expected) || (err == nil) != test.isReady {
			t.Errorf("the set-up of %s printed %q and left %v, expected %q and readiness %t", test.table, output, err, test.expected, test.isReady)
		}
	}
}

func TestSetUpReplacesTheIndexOfAFailedBuild(t *testing.T) {
	f := newFleetAtLeast(t, 18, "CREATE TABLE items (id int PRIMARY KEY, slug text NOT NULL UNIQUE)")
	f.config.Tables = []config.PostgresTable{{Keys: "id:<id>", Table: "items", Columns: allColumns}, {Keys: "slug:<slug>", Table: "items", Columns: allColumns}}
	problems, err := FindProblems(t.Context(), f.config)
	f.requireNoError(err)
	writer, builder := f.connect(), f.connect()
	f.executeOn(writer, "BEGIN; INSERT INTO items VALUES (1, 'a')")
	f.executeOn(builder, "SET lock_timeout = 1")
	for _, problem := range problems {
		if problem.IsConcurrent && !hasCode(builder.Exec(t.Context(), problem.Statement).Close(), codeLockNotAvailable) {
			t.Fatalf("%s did not wait for the open transaction", problem.Statement)
		}
	}
	f.executeOn(writer, "COMMIT")
	if count := f.execute("SELECT count(*) FROM pg_index WHERE NOT indisvalid"); count != "1" {
		t.Fatalf("the count of invalid indexes is %s, expected 1", count)
	}
	f.setUpDatabase()
	f.requireNoError(CheckReady(t.Context(), f.config))
}
