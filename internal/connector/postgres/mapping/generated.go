package mapping

import (
	"slices"

	"example.com/lodestar/internal/config"
)

// A decoded row has its stored generated columns only from PostgreSQL 18, and only if the publication says
// so. Without them, each change of the row is a plain invalidation, and the next read queries the row.

func (f *Family) checkGeneratedFields(problems *Problems) {
	for index, field := range f.AllFields {
		if field.Generation == "" {
			continue
		}
		problems.Require(f.Table.CanPublishGenerated || !slices.Contains(f.identityColumns, field.Name), "",
			"column %q of %s is generated, so no change has its old value before PostgreSQL 18, expected an ordinary column", field.Name, f.TableName)
		isWritten := index < len(f.GetKeyFields()) || field.Name == f.Settings.ValueColumn
		problems.Require(!isWritten || f.Settings.GetWrites() == config.WritesNone, "",
			"column %q of %s is generated, so no write can set it, expected writes = %q", field.Name, f.TableName, config.WritesNone)
	}
}

// requireGeneratedColumns adds a problem if the server can publish stored generated columns, and the origin's publication does not.
func (t *Table) requireGeneratedColumns(problems *Problems, setup *Setup) {
	if t.CanPublishGenerated && !t.publishesGenerated() {
		problems.Add(Problem{
			Description: "publication " + setup.Publication + " omits generated columns",
			Cost:        "the stream carries those of all its tables, and a running fleet discards its entries once",
			Statement:   "ALTER PUBLICATION " + QuoteIdentifier(setup.Publication) + " SET (publish_generated_columns = stored)",
		})
	}
}

// AdviseGeneratedColumns adds an advisory problem if a column with one of names is generated, and could be published.
func (t *Table) AdviseGeneratedColumns(problems *Problems, setup *Setup, names []string) {
	var advice Problems
	if slices.ContainsFunc(t.Columns, func(c Column) bool { return c.Generation == generationStored && slices.Contains(names, c.Name) }) {
		t.requireGeneratedColumns(&advice, setup)
	}
	for _, problem := range advice {
		if !slices.Contains(*problems, problem) {
			problem.IsAdvisory = true
			problems.Add(problem)
		}
	}
}
