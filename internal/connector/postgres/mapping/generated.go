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
			Statement:   setup.buildGeneratedColumnsStatement(),
		})
	}
}

// AdviseGeneratedColumns adds an advisory problem if a column with one of names is generated, and could be published.
func (t *Table) AdviseGeneratedColumns(problems *Problems, setup *Setup, names []string) {
	if slices.ContainsFunc(t.Columns, func(c Column) bool { return c.Generation == generationStored && slices.Contains(names, c.Name) }) {
		t.recommendGeneratedColumns(problems, setup)
	}
}

// recommendGeneratedColumns is requireGeneratedColumns with an advisory problem.
func (t *Table) recommendGeneratedColumns(problems *Problems, setup *Setup) {
	var advice Problems
	t.requireGeneratedColumns(&advice, setup)
	for _, problem := range advice {
		if !slices.Contains(*problems, problem) {
			problem.IsAdvisory = true
			problems.Add(problem)
		}
	}
}

// AdviseFullIdentity adds advisory problems if a generated column makes PostgreSQL reject the table's updates under
// REPLICA IDENTITY FULL, or would once it is added. problems has those of the table's families, which may set that identity.
func (t *Table) AdviseFullIdentity(problems *Problems, setup *Setup) {
	isFull := func(member Member) bool {
		statement := member.buildFullIdentityStatement()
		return member.Kind == kindOrdinary && (member.HasFullIdentity || slices.ContainsFunc(*problems, func(problem Problem) bool { return problem.Statement == statement }))
	}
	if !t.CanPublishGenerated || !slices.ContainsFunc(t.Members, isFull) {
		return
	}
	name := t.FindMember(t.ID).GetQualifiedName()
	if t.hasVirtualColumn() {
		problems.AddNote("%s has a virtual generated column and REPLICA IDENTITY FULL, so PostgreSQL rejects its updates while it is published: drop the column or change the identity", name)
	}
	stored := t.listNames(func(c *Column) bool { return c.Generation == generationStored })
	switch {
	case t.publishesGenerated():
	case t.Publication == nil || len(stored) > 0:
		t.recommendGeneratedColumns(problems, setup)
	default: // A change of the publication would discard the entries of every family.
		problems.AddNote("%s has or gets REPLICA IDENTITY FULL, so PostgreSQL would reject its updates after a migration that adds a stored generated column: first run %s",
			name, setup.buildGeneratedColumnsStatement())
	}
}

func (s *Setup) buildGeneratedColumnsStatement() string {
	return "ALTER PUBLICATION " + QuoteIdentifier(s.Publication) + " SET (publish_generated_columns = stored)"
}
