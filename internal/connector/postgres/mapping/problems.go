package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/lodestar/internal/keyspace/keytemplate"
)

const publicationOptions = "publish = 'insert, update, delete, truncate', publish_via_partition_root = true"

const publicationCost = "dumps include the publication, and a few large objects of the origin's role, which every role may read. " +
	"Only their owners and superusers can restore or remove them, so give another role's pg_restore --no-owner, and no --clean. " +
	"pg_upgrade and DROP DATABASE need the origin stopped, and the former its slot dropped"

const publishedTableCost = "PostgreSQL rejects the updates and deletes of a published table while it has no replica identity, so a migration must replace " +
	"its primary key within one transaction. The table cannot be made UNLOGGED"

// settingDependentOutputs are not immutable, but depend only on what the origin's sessions set, or on what a Definition includes.
var settingDependentOutputs = []string{
	"array_out", "record_out", "range_out", "multirange_out", "enum_out", "date_out", "timestamp_out", "timestamptz_out", "interval_out", "cash_out",
}

// Problem is a reason for which the database is not ready.
type Problem struct {
	Description string
	// Statement, unless empty, solves the problem.
	Statement string
	// Cost, unless empty, is what the operator should know before Statement runs.
	Cost string
	// IsAdvisory is set if the origin serves reads in spite of the problem.
	IsAdvisory bool
	// IsNote is set for an advisory problem without a Statement, for which the set-up does not fail.
	IsNote bool
	// IsPrerequisite is set for an advisory problem if later statements would do harm without its Statement.
	IsPrerequisite bool
	// IsConcurrent is set if Statement cannot run in a transaction. It blocks no write, and may take long.
	IsConcurrent bool
	// IsManual is set if only the operator may run Statement, because it affects other subscribers or later migrations.
	IsManual bool
}

// Problems is in an order in which the statements can run.
type Problems []Problem

// Require adds a problem, once, unless isValid is set.
func (p *Problems) Require(isValid bool, statement, format string, arguments ...any) {
	if !isValid {
		p.Add(Problem{Description: fmt.Sprintf(format, arguments...), Statement: statement})
	}
}

// Add adds those of problems that p lacks.
func (p *Problems) Add(problems ...Problem) {
	for _, problem := range problems {
		if !slices.Contains(*p, problem) {
			*p = append(*p, problem)
		}
	}
}

// AddNote adds a problem with IsNote set.
func (p *Problems) AddNote(format string, arguments ...any) {
	p.Add(Problem{Description: fmt.Sprintf(format, arguments...), IsAdvisory: true, IsNote: true})
}

// OmitNotes returns the problems that need a solution.
func (p Problems) OmitNotes() Problems {
	return slices.DeleteFunc(slices.Clone(p), func(problem Problem) bool { return problem.IsNote })
}

// HasStatements reports whether each problem but the notes has a statement.
func (p Problems) HasStatements() bool {
	return !slices.ContainsFunc(p, func(problem Problem) bool { return problem.Statement == "" && !problem.IsNote })
}

// HasManual reports whether a problem has IsManual set.
func (p Problems) HasManual() bool {
	return slices.ContainsFunc(p, func(problem Problem) bool { return problem.IsManual })
}

// OmitAdvisory returns the problems that are not advisory.
func (p Problems) OmitAdvisory() Problems {
	return slices.DeleteFunc(slices.Clone(p), func(problem Problem) bool { return problem.IsAdvisory })
}

// BuildError returns an error that lists the problems and names the repair, or nil if there are none.
func (p Problems) BuildError() error {
	if len(p) == 0 {
		return nil
	}
	repair := "; see lodestar postgres-setup"
	if p.HasStatements() && !p.HasManual() {
		repair += ", which repairs this with --apply"
	}
	return errors.New(joinFormatted(p, "; ", func(_ int, problem Problem) string { return problem.Description }) + repair)
}

// Setup holds what the statements of a table's problems depend on, beyond the table.
type Setup struct {
	Publication string
	// IdentityColumns holds the results of ListIdentityColumns for all families of the table.
	IdentityColumns   []string
	OtherPublications []OtherPublication
	// IsSubscriber is set if a logical subscription writes the table or one of its partitions.
	IsSubscriber bool
	// InvalidIndexes names the table's indexes with IdentityIndexPrefix whose builds have failed.
	InvalidIndexes []string
	// SkipsCreatedPartitions leaves the replica identity of a partition with IsCreatedEmpty to the
	// check of its decoded changes. A new partition does not inherit REPLICA IDENTITY USING INDEX.
	SkipsCreatedPartitions bool
}

func (f *Family) checkTable(problems *Problems) {
	root := f.Table.FindMember(f.Table.ID)
	if root.Kind == kindView || root.Kind == kindMaterializedView {
		problems.Require(false, "", "%s is a view, and views are unsupported because PostgreSQL decodes no change of one: map its tables, with where for a filter, or a table that triggers maintain", f.TableName)
		return
	}
	problems.Require(!root.IsPartition, "", "%s is a partition, expected its partitioned table", f.TableName)
	problems.Require(!root.HasRowSecurity, "", "%s has row security, which decoding would bypass, expected none", f.TableName)
	problems.Require(root.Kind == kindPartitioned || len(f.Table.Members) == 1, "", "%s has inheritance children, whose keys need not be unique, expected none", f.TableName)
	for _, member := range f.Table.Members {
		problems.Require((member.Kind == kindOrdinary || member.Kind == kindPartitioned) && member.Persistence == persistencePermanent, "",
			"%s is not a logged table, so its changes cannot be decoded", member.GetQualifiedName())
	}
}

func (f *Family) checkKeyFields(problems *Problems, keyFields []Field, template *keytemplate.Template) {
	for index, field := range keyFields {
		problems.Require(field.isKeyType(), "", "key column %q of %s has type %s, expected %s", field.Name, f.TableName, field.TypeName, keyTypeNames)
		problems.Require(field.IsDeterministic, "", "key column %q of %s has a nondeterministic collation, so a row would have several keys", field.Name, f.TableName)
		separator := template.Literals[index+1]
		problems.Require(index == len(keyFields)-1 || !field.usuallyContains(separator), "",
			"values of key column %q of %s contain %q, expected another separator after it in keys", field.Name, f.TableName, separator)
	}
}

func (f *Family) checkFields(problems *Problems) {
	if f.checkKeyFields(problems, f.GetKeyFields(), f.template); f.IsList() {
		f.checkChildFields(problems)
	}
	if !f.IsList() && f.findKeyIndex() == nil {
		f.partialIndex = f.findPartialIndex()
	}
	problems.Require(f.IsList() || f.findKeyIndex() != nil, "", "%s has no unique index on exactly (%s) that is not deferrable, and that has all rows of the family%s",
		f.TableName, QuoteIdentifiers(f.template.Columns), f.explainPartialIndexes())
	f.checkGeneratedFields(problems)
	f.checkPartitionIndexes(problems)
	for _, used := range f.ListTypes() {
		problems.Require(used.IsImmutable || slices.Contains(settingDependentOutputs, used.Output), "",
			"a mapped column of %s has values of type %s, whose text can change while the row does not", f.TableName, used.Name)
	}
}

// checkPartitionIndexes is needed because PostgreSQL attaches a partition's index whatever its directions.
func (f *Family) checkPartitionIndexes(problems *Problems) {
	keyIndex := f.findKeyIndex()
	for _, member := range f.Table.Members {
		if keyIndex != nil && member.Kind == kindOrdinary && member.findIndexInOrderOf(keyIndex) == nil {
			problems.Require(false, "", "%s has no unique index in the order of %s, so a miss could read many rows: create one with the same ASC, DESC and NULLS options",
				member.GetQualifiedName(), keyIndex.Name)
		}
	}
}

// findIndexInOrderOf returns the oldest index whose forward or backward scan has the order of other, or nil.
func (m *Member) findIndexInOrderOf(other *Index) *Index {
	const reversalMask = 3
	isReversal := func(first, second int) bool { return first^second == reversalMask }
	for _, index := range m.listIndexesLike(other) {
		if slices.Equal(index.Columns, other.Columns) && index.Comparison == other.Comparison &&
			(slices.Equal(index.Options, other.Options) || slices.EqualFunc(index.Options, other.Options, isReversal)) {
			return &index
		}
	}
	return nil
}

func (f *Family) findKeyIndex() *Index {
	if f.IsList() {
		return f.children.index
	}
	return cmp.Or(f.partialIndex, f.Table.FindMember(f.Table.ID).findKeyIndex(f.template.Columns))
}

// findKeyIndex returns the oldest index that makes keyColumns unique, or nil.
func (m *Member) findKeyIndex(keyColumns []string) *Index {
	for _, index := range m.Indexes {
		if index.hasColumns(keyColumns) {
			return &index
		}
	}
	return nil
}

// ListSchemas returns the quoted schemas that the statements of a family with keyColumns name.
func (m *Member) ListSchemas(keyColumns []string) []string {
	schemas := []string{m.Schema}
	indexes := m.PartialIndexes
	if index := m.findKeyIndex(keyColumns); index != nil {
		indexes = []Index{*index}
	}
	for _, index := range indexes {
		for _, name := range index.Columns {
			if index.hasColumns(keyColumns) {
				schemas = append(schemas, index.Orderings[name].Schemas...)
			}
		}
	}
	return schemas
}

// checkReplication lists the identities before the table's publication: a published table without one rejects updates.
func (f *Family) checkReplication(problems *Problems, setup *Setup) {
	f.checkListIndex(problems)
	name, publication := QuoteIdentifier(setup.Publication), f.Table.Publication
	if publication == nil {
		problems.Add(Problem{
			Description: fmt.Sprintf("publication %s does not exist", setup.Publication), Statement: "CREATE PUBLICATION " + name + " WITH (" + publicationOptions + ")", Cost: publicationCost,
		})
		publication = &Publication{IsComplete: true}
	}
	problems.Require(publication.IsComplete, "ALTER PUBLICATION "+name+" SET ("+publicationOptions+")",
		"publication %s omits some changes, or does not publish via the partition root", setup.Publication)
	if !containsAll(f.Table.listStoredNames(), f.identityColumns) {
		f.Table.requireGeneratedColumns(problems, setup)
	}
	for _, member := range f.Table.Members {
		if member.Kind == kindOrdinary && (!member.IsCreatedEmpty || !setup.SkipsCreatedPartitions) {
			f.checkIdentity(problems, &member, setup, publication.HasTable)
		}
	}
	if !publication.HasTable {
		problems.Add(Problem{
			Description: fmt.Sprintf("%s is not in publication %s", f.TableName, setup.Publication), Statement: "ALTER PUBLICATION " + name + " ADD TABLE " + f.TableName, Cost: publishedTableCost,
		})
	}
	problems.Require(!publication.IsFiltered, "", "%s has a row filter or column list in publication %s, expected neither", f.TableName, setup.Publication)
}
