package mapping

import (
	"slices"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/keyspace/keytemplate"
)

// Family converts between the keys and values of one family and the rows of its table. It is immutable.
type Family struct {
	Settings *config.PostgresTable
	Table    *Table
	// TableName is qualified and quoted.
	TableName string
	// Fields holds the key's columns, and then the value's other columns.
	Fields []Field
	// AllFields holds Fields, and then the columns that only the filter has.
	AllFields  []Field
	Definition Definition
	LockCounts LockCounts

	template *keytemplate.Template
	// children is nil unless the family is a list.
	children *childKeys
	// objectIndexes holds the index in Fields of each field of a JSON value. It is nil for a value column.
	objectIndexes   []int
	coversRow       bool
	identityColumns []string
	// filter is nil without a where setting. partialIndex is nil unless it is the key's index.
	filter        *condition
	filterIndexes []int
	partialIndex  *Index
	// pruningIndexes holds the index in Fields of each key column by which the table or a partition is partitioned.
	pruningIndexes  []int
	partitionLevels []partitionLevel
}

// Field is a mapped column.
type Field struct {
	*Column
	// TupleIndex is the column's index in a decoded row, or -1 for a generated column that is not published.
	TupleIndex int
	// baseType and modifier are those of the column's type without domains.
	baseType *Type
	modifier int
	hasEnum  bool
}

func newField(table *Table, column *Column) Field {
	field := Field{Column: column, baseType: table.getBaseType(column.TypeID), modifier: column.Modifier}
	field.hasEnum = slices.ContainsFunc(table.appendTypes(nil, column.TypeID), (*Type).isEnum)
	for domain := table.Types[column.TypeID]; domain.BaseID != 0; domain = table.Types[domain.BaseID] {
		field.modifier = domain.Modifier
	}
	return field
}

// newUncheckedFamily returns a family without fields, or nil and the reasons.
func newUncheckedFamily(settings *config.PostgresTable, table *Table) (_ *Family, problems Problems) {
	template, err := settings.ParseKeys()
	problems.Require(err == nil, "", "keys is %q, %v", settings.Keys, err)
	problems.Require(table.ID != 0, "", "table %q does not exist", settings.Table)
	if len(problems) > 0 {
		return nil, problems
	}
	return &Family{Settings: settings, Table: table, TableName: table.FindMember(table.ID).GetQualifiedName(), template: template, identityColumns: ListIdentityColumns(settings)}, nil
}

// NewFamily returns either the family that settings describe, or the reasons for which table cannot serve it.
func NewFamily(settings *config.PostgresTable, table *Table, setup Setup) (*Family, Problems) {
	f, problems := newUncheckedFamily(settings, table)
	if f == nil {
		return nil, problems
	}
	// Each step assumes the earlier ones.
	for _, step := range []func(*Problems){f.checkTable, f.addFields, f.addFilter, f.checkFields, func(p *Problems) { f.checkReplication(p, &setup) }} {
		step(&problems)
		if len(problems) > 0 {
			return nil, problems
		}
	}
	f.setDefinition()
	f.setLockCounts()
	return f, nil
}

// addField appends the column with name to fields, unless that has it, and returns its index.
func (f *Family) addField(fields *[]Field, name string, problems *Problems) int {
	if index := slices.Index(ListNames(*fields), name); index >= 0 {
		return index
	}
	switch column := f.Table.findColumn(name); {
	case column == nil:
		problems.Require(false, "", "%s has no column %q, expected one of %s", f.TableName, name, QuoteIdentifiers(f.Table.listNames(func(*Column) bool { return true })))
	case column.Generation == generationVirtual:
		problems.Require(false, "", "column %q of %s is a virtual generated column, which no change has, expected a STORED one", name, f.TableName)
	default:
		*fields = append(*fields, newField(f.Table, column))
		return len(*fields) - 1
	}
	return 0
}

func (f *Family) addFields(problems *Problems) {
	storedNames := f.Table.listStoredNames()
	addField := func(name string) int { return f.addField(&f.Fields, name, problems) }
	for _, name := range f.template.Columns {
		addField(name)
	}
	objectNames := f.Settings.Columns
	if f.Settings.HasAllColumns() {
		objectNames = slices.Concat(f.template.Columns, storedNames)
	}
	for _, name := range objectNames {
		index := addField(name)
		if !slices.Contains(f.objectIndexes, index) {
			f.objectIndexes = append(f.objectIndexes, index)
		}
	}
	if f.Settings.IsList() {
		f.addChildFields(problems, addField)
	} else if !f.isJSON() {
		addField(f.Settings.ValueColumn)
	}
	f.coversRow = containsAll(ListNames(f.Fields), storedNames)
}

func (f *Family) isJSON() bool { return f.objectIndexes != nil }

// CoversRow reports whether the table has no other column that holds data.
func (f *Family) CoversRow() bool { return f.coversRow }

// GetKeyFields returns the key's columns, with which Fields starts.
func (f *Family) GetKeyFields() []Field { return f.Fields[:len(f.template.Columns)] }

// GetValueFields returns the rest of Fields.
func (f *Family) GetValueFields() []Field { return f.Fields[len(f.template.Columns):] }

// ListTypes returns the types of the fields, and those that they are built from.
func (f *Family) ListTypes() (types []*Type) {
	for _, field := range f.AllFields {
		types = f.Table.appendTypes(types, field.TypeID)
	}
	return types
}

// ListNames returns the names of fields.
func ListNames(fields []Field) []string {
	names := make([]string, len(fields))
	for index, field := range fields {
		names[index] = field.Name
	}
	return names
}

// GetBaseTypeID returns the type that a query's result reports for the field.
func (f *Field) GetBaseTypeID() uint32 { return f.baseType.ID }
