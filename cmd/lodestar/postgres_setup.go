package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/postgres"
)

type postgresSetupCommand struct {
	Config   string `env:"LODESTAR_CONFIG" default:"lodestar.toml" placeholder:"FILE" help:"File with an [origin.postgres] table. The default is lodestar.toml."`
	Apply    bool   `help:"Run the SQL instead of only printing it."`
	AdminURL string `name:"admin-url" env:"LODESTAR_POSTGRES_ADMIN_URL" placeholder:"URL" help:"Run the SQL on this connection, such as the tables' owner's, instead of the config file's."`
}

func (c *postgresSetupCommand) Run(ctx context.Context) error {
	database, err := config.LoadPostgres(c.Config)
	if err != nil {
		return err
	}
	if err := c.solveProblems(ctx, database); err != nil {
		return err
	}
	if err := postgres.CheckReady(ctx, database); err != nil {
		return err
	}
	fmt.Println("-- The database is ready.")
	return nil
}

// solveProblems prints the problems as a script for psql, and runs it if it may.
func (c *postgresSetupCommand) solveProblems(ctx context.Context, database *config.Postgres) error {
	problems, err := postgres.FindProblems(ctx, database)
	for _, problem := range problems {
		fmt.Printf("-- %s\n", strings.NewReplacer("\n", " ", "\r", " ").Replace(problem.Description))
		if problem.Statement != "" {
			fmt.Printf("%s;\n", problem.Statement)
		}
	}
	switch {
	case len(problems) == 0:
		return err
	case !problems.HasStatements():
		return errors.New("the database is not ready: first solve each problem above that has no statement")
	case !c.Apply:
		return errors.New("the database is not ready: run the statements above, or repeat with --apply")
	default:
		return postgres.ApplyStatements(ctx, database, c.AdminURL, problems)
	}
}
