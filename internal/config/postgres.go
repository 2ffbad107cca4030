package config

import (
	"fmt"
)

const postgresSetting = "origin.postgres"

// LoadPostgres reads a file that has the table origin.postgres, and need not list any process.
func LoadPostgres(path string) (*Fleet, error) {
	fleet, err := load(path, func(f *Fleet, lines lineIndex) []problem {
		c := &checker{Fleet: f, lines: lines}
		c.checkPostgres()
		c.checkShards()
		return c.problems
	})
	if err != nil {
		return nil, err
	}
	if fleet.Origin.Postgres == nil {
		return nil, fmt.Errorf("%s has no [%s] table", path, postgresSetting)
	}
	return fleet, nil
}

func (c *checker) checkPostgres() {
	if c.Origin.Postgres == nil {
		return
	}
	c.Origin.Postgres.CheckSettings(func(name, text string) { c.report(postgresSetting+"."+name, text) })
}
