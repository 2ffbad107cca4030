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
	Fields     []Field
	Definition Definition

	template *keytemplate.Template
	// objectIndexes holds the index in Fields of each field of a JSON value. It is nil for a value column.
	objectIndexes []int
	coversRow     bool
}

// Field is a mapped column.
type Field struct {
	*Column
	// TupleIndex is the column's index in a decoded row.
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

// NewFamily returns either the family that settings describe, or the reasons for which table cannot serve it.
func NewFamily(settings *config.PostgresTable, table *Table, setup Setup) (*Family, Problems) {
	var problems Problems
	template, err := settings.ParseKeys()
	problems.Require(err == nil, "", "keys is %q, %v", settings.Keys, err)
	problems.Require(table.ID != 0, "", "table %q does not exist", settings.Table)
	if len(problems) > 0 {
		return nil, problems
	}
	f := &Family{Settings: settings, Table: table, TableName: table.FindMember(table.ID).GetQualifiedName(), template: template}
	// Each step assumes the earlier ones.
	for _, step := range []func(*Problems){f.checkTable, f.addFields, f.checkFields, func(p *Problems) { f.checkReplication(p, &setup) }} {
		step(&problems)
		if len(problems) > 0 {
			return nil, problems
		}
	}
	f.setDefinition()
	return f, nil
}

func (f *Family) addFields(problems *Problems) {
	storedNames := f.Table.listStoredNames()
	addField := func(name string) int {
		if index := slices.IndexFunc(f.Fields, func(field Field) bool { return field.Name == name }); index >= 0 {
			return index
		}
		if !slices.Contains(storedNames, name) {
			problems.Require(false, "", "%s has no column %q that is not generated, expected one of %s", f.TableName, name, QuoteIdentifiers(storedNames))
			return 0
		}
		f.Fields = append(f.Fields, newField(f.Table, f.Table.findColumn(name)))
		return len(f.Fields) - 1
	}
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
	if !f.isJSON() {
		addField(f.Settings.ValueColumn)
	}
	f.coversRow = len(f.Fields) == len(storedNames)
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
	for _, field := range f.Fields {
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
