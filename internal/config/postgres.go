package config

import (
	"fmt"
)

const postgresSetting = "origin.postgres"

// LoadPostgres reads the table origin.postgres of a file, which need not describe a fleet.
func LoadPostgres(path string) (*Postgres, error) {
	fleet, err := load(path, func(f *Fleet, lines lineIndex) []problem {
		c := &checker{Fleet: f, lines: lines}
		c.checkPostgres()
		return c.problems
	})
	if err != nil {
		return nil, err
	}
	if fleet.Origin.Postgres == nil {
		return nil, fmt.Errorf("%s has no [%s] table", path, postgresSetting)
	}
	return fleet.Origin.Postgres, nil
}

func (c *checker) checkPostgres() {
	if c.Origin.Postgres == nil {
		return
	}
	c.Origin.Postgres.CheckSettings(func(name, text string) { c.report(postgresSetting+"."+name, text) })
}
