package postgres

import (
	"cmp"
	"context"
	"fmt"

	"example.com/lodestar/internal/config"
)

const setupApplicationName = "lodestar-setup"

// FindProblems checks the server's settings, the mapped tables and the role's privileges.
func FindProblems(ctx context.Context, settings *config.Postgres) ([]Problem, error) {
	conn, err := connect(ctx, settings, settings.URL, setupApplicationName, nil)
	if err != nil {
		return nil, err
	}
	defer closeConnection(conn)
	loaded, err := loadSchema(ctx, conn, settings)
	if err != nil {
		return nil, err
	}
	return loaded.problems, nil
}

// CheckReady returns an error that lists the results of FindProblems, if there are any.
func CheckReady(ctx context.Context, settings *config.Postgres) error {
	problems, err := FindProblems(ctx, settings)
	return cmp.Or(err, joinProblems(problems))
}

// ApplyStatements runs the statements of problems in one transaction, as the role
// of adminURL, or of config if that is empty.
func ApplyStatements(ctx context.Context, settings *config.Postgres, adminURL string, problems []Problem) error {
	if adminURL != "" {
		settings = &config.Postgres{URL: adminURL}
	}
	// A statement that waits for a table's lock blocks every later query of the table.
	conn, err := connect(ctx, settings, settings.URL, setupApplicationName, map[string]string{"lock_timeout": "2s"})
	if err != nil {
		return err
	}
	defer closeConnection(conn)
	statements := []string{"BEGIN"}
	for _, problem := range problems {
		if problem.Statement == "" {
			return fmt.Errorf("%s; no statement was run", problem.Description)
		}
		statements = append(statements, problem.Statement)
	}
	for _, statement := range append(statements, "COMMIT") {
		if _, err := queryText(ctx, conn, statement); err != nil {
			return fmt.Errorf("%s: %w; the transaction was rolled back", statement, err)
		}
	}
	return nil
}
