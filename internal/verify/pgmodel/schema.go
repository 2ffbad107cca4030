package pgmodel

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// A row is identified by its ordinal, from which its key columns are computed. Background writes stay
// on the first rows, so that they cannot overwrite, and so hide, a change that Lodestar has missed.
const (
	// sqlRowCount rows take the background writes in SQL.
	sqlRowCount = 8
	// Rows from firstClientRow up to firstQuietRow take the background writes through Lodestar.
	firstClientRow = 6
	firstQuietRow  = 14
	// Rows from firstColdRow are not read until a step reveals them, which makes their reads misses.
	firstColdRow = 24
	rowCount     = 96

	partitionCount = 3
)

// keyColumn is a column of a table's primary key.
type keyColumn struct {
	name, sqlType string
	// formatValue returns the column's text in the row with ordinal.
	formatValue func(ordinal int) string
}

func newFormatter(format string, offset int) func(int) string {
	return func(ordinal int) string { return fmt.Sprintf(format, ordinal+offset) }
}

func newCycle(values ...string) func(int) string {
	return func(ordinal int) string { return values[ordinal%len(values)] }
}

var firstKeyColumns = []keyColumn{
	{"id", "bigint", newFormatter("%d", 1<<40)},
	{"id", "integer", newFormatter("%d", -20)},
	{"id", "smallint", newFormatter("%d", 0)},
	{"id", "text", newFormatter(`é "%d", \x`, 0)},
	{"id", "varchar(12)", newFormatter("Sku-%d", 0)},
	{"id", "uuid", newFormatter("abcdef00-0000-4000-8000-%012x", 0)},
}

// secondKeyColumns have two values each.
var secondKeyColumns = []keyColumn{
	{"zone", "char(3)", newCycle("EUR", "USD")},
	{"zone", "{name}_zone", newCycle("north", "south")},
	{"zone", "{name}_amount", newCycle("1", "2")},
	{"zone", "text", newCycle("a", "A")},
}

// dateKeyColumn has one value for each partition. A table that has it is partitioned by its ranges.
var dateKeyColumn = keyColumn{"zone", "date", newCycle("2026-01-31", "2026-02-01", "2026-03-15")}

// tokenTypes are the types of the columns a and b. Each accepts a decimal token, and prints its digits.
var tokenTypes = []string{"integer", "bigint", "numeric(12,2)", "float8", "text", "varchar(40)", "jsonb", "bytea", "{name}_amount"}

// extraType is a type of the column c, with an expression that derives a value from a token.
type extraType struct{ sqlType, expression string }

var extraTypes = []extraType{
	{"{name}_label", "(enum_range(NULL::{name}_label))[1 + {token} % 3]"},
	{"{name}_label[]", "(enum_range(NULL::{name}_label))[1 + {token} % 3:3]"},
	{"{name}_pair", `jsonb_populate_record(NULL::{name}_pair, '{"x": {token}, "label": "red"}')`},
	{"boolean", "{token} % 2 = 0"},
	{"timestamptz", "to_timestamp({token}.25)"},
	{"interval", "make_interval(days => {token} % 50, secs => {token})"},
	{"float8", "{token} / 7.0"},
	{"money", "{token}::money"},
	{"integer[]", "ARRAY[{token}, NULL]"},
	{"int4range", "int4range(0, {token})"},
	{"jsonb", `'{"n": [{token}, null], "text": "<é>"}'::jsonb`},
	{"char(12)", "'{token}'"},
}

// family is one mapping of a table. Its value is valueColumn, or else a JSON object of columns.
type family struct {
	name, valueColumn string
	columns           []string
	// hasJSONFormats selects JSON arrays and RFC 3339 times.
	hasJSONFormats bool
	// filter, unless empty, is an element of filters.
	filter string
	isList bool
}

// filters use only the columns that no step drops, so each sample can evaluate them all. big is often an unchanged TOAST value.
var filters = []string{"owner < 4", "owner NOT IN (1, 2) AND big IS NOT NULL", "big IS NULL OR owner >= 3", "NOT (big = 'none' OR owner = 0)"}

// filteredFamilyIndex is the index in tableSchema.families of the one with a filter.
const filteredFamilyIndex = 3

// tableSchema is a table with the key columns and a, b, c, big, owner, first_spare and second_spare.
// Tables share no type or other object, so a change of one cannot alter another's values.
type tableSchema struct {
	name          string
	keyColumns    []keyColumn
	tokenType     string
	extraType     extraType
	isPartitioned bool
	// families starts with the one whose value is the column a, and one whose JSON value includes it.
	families    []family
	definitions []string
}

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawTableSchema(random *rand.Rand, index int) *tableSchema {
	name := fmt.Sprint("t", index)
	first, second := pickOne(random, firstKeyColumns...), pickOne(random, secondKeyColumns...)
	t := &tableSchema{
		name: name, keyColumns: []keyColumn{first}, isPartitioned: index == partitionedTableIndex,
		tokenType: pickOne(random, tokenTypes...), extraType: pickOne(random, extraTypes...),
	}
	if t.isPartitioned && random.IntN(3) > 0 {
		second = dateKeyColumn
	}
	if random.IntN(2) == 0 {
		t.keyColumns[0].formatValue = func(ordinal int) string { return first.formatValue(ordinal / 2) }
		t.keyColumns = append(t.keyColumns, second)
	}
	t.families = []family{
		{name: name + "a", valueColumn: "a"},
		{name: name + "row", columns: pickOne(random, []string{"*"}, []string{"a", "c"}, []string{"b", "a", "big"}), hasJSONFormats: random.IntN(2) == 0},
		{name: name + "other", valueColumn: pickOne(random, "b", "c", "c", "big")},
		{name: name + "filtered", valueColumn: "a", filter: filters[slices.Index(tokenTypes, t.tokenType)%len(filters)]},
	}
	if len(t.keyColumns) > 1 {
		t.families = append(t.families, family{name: name + listFamilySuffix, isList: true})
	}
	t.definitions = []string{
		"a " + t.tokenType, "b " + t.tokenType, "c " + t.extraType.sqlType, "big text", "first_spare " + t.tokenType, "second_spare text",
		"owner integer REFERENCES {name}_owners ON DELETE CASCADE",
	}
	for _, column := range t.keyColumns {
		t.definitions = append(t.definitions, column.name+" "+column.sqlType+" NOT NULL")
	}
	random.Shuffle(len(t.definitions), func(i, j int) { t.definitions[i], t.definitions[j] = t.definitions[j], t.definitions[i] })
	return t
}

// buildDDL returns a template that creates the table, and the objects that it uses.
func (t *tableSchema) buildDDL() string {
	ddl := `CREATE TYPE {name}_label AS ENUM ('red', 'green', 'blue'); CREATE TYPE {name}_zone AS ENUM ('north', 'south');
		CREATE TYPE {name}_pair AS (x integer, label {name}_label); CREATE DOMAIN {name}_amount AS bigint CHECK (VALUE > 0);
		CREATE TABLE {name}_owners (id integer PRIMARY KEY); INSERT INTO {name}_owners SELECT generate_series(0, 6);
		CREATE TABLE {name}_bulk (content text); ALTER TABLE {name}_bulk ALTER content SET STORAGE PLAIN;
		CREATE FUNCTION {name}_copy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.big := NEW.a::text; RETURN NEW; END';
		CREATE TABLE {name} (` + strings.Join(t.definitions, ", ") + ", PRIMARY KEY ({key}))"
	if t.isPartitioned {
		ddl += " PARTITION BY " + t.getPartitionKey()
		for index := range partitionCount {
			// Each partition has its own column order.
			rotated := slices.Concat(t.definitions[index:], t.definitions[:index])
			ddl += fmt.Sprintf("; CREATE TABLE {name}_p%d (%s); ALTER TABLE {name} ATTACH PARTITION {name}_p%[1]d %[3]s", index, strings.Join(rotated, ", "), t.formatBounds(index))
		}
	}
	return ddl + "; ALTER TABLE {name} ALTER big SET STORAGE EXTERNAL"
}

func (t *tableSchema) hasDateKey() bool {
	return t.keyColumns[len(t.keyColumns)-1].sqlType == dateKeyColumn.sqlType
}

func (t *tableSchema) getPartitionKey() string {
	if t.hasDateKey() {
		return "RANGE (zone)"
	}
	return "HASH (id)"
}

func (t *tableSchema) formatBounds(partitionIndex int) string {
	if t.hasDateKey() {
		return fmt.Sprintf("FOR VALUES FROM ('2026-%02d-01') TO ('2026-%02d-01')", partitionIndex+1, partitionIndex+2)
	}
	return fmt.Sprintf("FOR VALUES WITH (MODULUS %d, REMAINDER %d)", partitionCount, partitionIndex)
}

func (t *tableSchema) mapKeyColumns(format func(keyColumn) string) []string {
	texts := make([]string, len(t.keyColumns))
	for index, column := range t.keyColumns {
		texts[index] = format(column)
	}
	return texts
}

func (t *tableSchema) listKeyNames() []string {
	return t.mapKeyColumns(func(column keyColumn) string { return column.name })
}

func (t *tableSchema) listKeyTexts(ordinal int) []string {
	return t.mapKeyColumns(func(column keyColumn) string { return column.formatValue(ordinal) })
}

func (t *tableSchema) formatKeyLiterals(ordinal int) string {
	return "'" + strings.Join(t.listKeyTexts(ordinal), "', '") + "'"
}

func (f *family) buildKey(keyTexts []string) string {
	if f.isList {
		keyTexts = keyTexts[:1]
	}
	return strings.Join(append([]string{f.name, "{" + keyTexts[0] + "}"}, keyTexts[1:]...), ":")
}

// buildMapping returns an element of origin.postgres.tables.
func (t *tableSchema) buildMapping(f family) map[string]any {
	mapping := map[string]any{"table": "public." + t.name}
	if len(t.keyColumns) == 1 {
		mapping["keys"], mapping["key_column"] = f.buildKey([]string{"*"}), "id"
	} else {
		mapping["keys"] = f.buildKey(t.mapKeyColumns(func(column keyColumn) string { return "<" + column.name + ">" }))
	}
	if f.isList {
		mapping["list"] = t.buildMapping(t.families[0])["keys"]
		return mapping
	}
	if f.valueColumn != "" {
		mapping["value_column"] = f.valueColumn
	}
	mapping["writes"] = "all"
	if f.valueColumn == "" {
		mapping["columns"] = f.columns
	}
	if f.filter != "" {
		mapping["where"] = f.filter
	}
	if f.hasJSONFormats {
		mapping["array_format"], mapping["time_format"] = "json", "rfc3339"
	}
	return mapping
}
