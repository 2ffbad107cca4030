package pgmodel

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
)

// firstToken makes all tokens equally long, so that none contains another.
const firstToken = 7_000_000

var (
	placeholderPattern = regexp.MustCompile(`\{[a-z_]+\}`)
	tokenPattern       = regexp.MustCompile(`7\d{6}`)
)

// tokenSource supplies numbers that are written at most once in a schedule.
type tokenSource struct{ count atomic.Int64 }

func (s *tokenSource) takeToken() string { return strconv.FormatInt(firstToken+s.count.Add(1), 10) }

// rowChanges are the expansions of {change}.
var rowChanges = []string{
	"UPDATE {name} SET a = '{token}' WHERE {rows}",
	"UPDATE {name} SET a = '{token}', b = '{token}', c = {extra} WHERE {rows}",
	"UPDATE {name} SET b = '{token}', big = {big} WHERE {rows}",
	"UPDATE {name} SET a = NULL, c = NULL WHERE {rows}",
	"UPDATE {name} SET a = a, owner = {token} % 7 WHERE {rows}",
	"DELETE FROM {name} WHERE {rows}",
	"{upsert}", "{upsert}; {upsert}; {upsert}",
	"DELETE FROM {name} WHERE ({key}) = ({same_key}); UPDATE {name} SET ({key}) = ROW({same_key}) WHERE ({key}) = ({any_key})",
	"{upsert}; SAVEPOINT undone; {change}; ROLLBACK TO undone",
	"{change}; {change}",
}

// expander replaces the placeholders in SQL templates for one table.
type expander struct {
	table  *tableSchema
	random *rand.Rand
	tokens *tokenSource
	// Changes apply to the ordinals from firstRow up to endRow.
	firstRow, endRow int
	// constants holds the placeholders that have one value in all templates of this expander.
	constants map[string]string
}

func newExpander(table *tableSchema, random *rand.Rand, tokens *tokenSource, firstRow, endRow int) *expander {
	e := &expander{table: table, random: random, tokens: tokens, firstRow: firstRow, endRow: endRow}
	partitionIndex := random.IntN(partitionCount)
	e.constants = map[string]string{
		"{name}": table.name, "{leaf}": table.name, "{bounds}": table.formatBounds(partitionIndex),
		"{key}": strings.Join(table.listKeyNames(), ", "), "{same_key}": table.formatKeyLiterals(e.drawOrdinal()),
		"{type}": table.tokenType, "{other_type}": pickOne(random, tokenTypes...), "{extra}": table.extraType.expression,
		"{spare}": pickOne(random, "first_spare", "second_spare"), "{new}": "x" + tokens.takeToken(),
	}
	if table.isPartitioned {
		e.constants["{leaf}"] = fmt.Sprint(table.name, "_p", partitionIndex)
	}
	return e
}

// drawOrdinal favours the lower ordinals, which are the more likely to be cached.
func (e *expander) drawOrdinal() int {
	return e.firstRow + e.random.IntN(1+e.random.IntN(e.endRow-e.firstRow))
}

func (e *expander) expandTemplate(template string) string {
	return placeholderPattern.ReplaceAllStringFunc(template, func(placeholder string) string {
		return e.expandTemplate(e.drawReplacement(placeholder))
	})
}

func (e *expander) drawReplacement(placeholder string) string {
	if value, isConstant := e.constants[placeholder]; isConstant {
		return value
	}
	switch placeholder {
	case "{token}":
		return e.tokens.takeToken()
	case "{big}": // The longer values are stored out of line, and the longest exceed a record's inline limit.
		return fmt.Sprintf("repeat('{token}', %d)", pickOne(e.random, 1, 1, 1, 1, 330, 700))
	case "{any_key}":
		return e.table.formatKeyLiterals(e.drawOrdinal())
	case "{rows}":
		return "({key}) IN (({any_key})" + strings.Repeat(", ({any_key})", (e.endRow-e.firstRow)/8) + ")"
	case "{change}":
		return pickOne(e.random, rowChanges...)
	case "{update}":
		return "UPDATE {name} SET a = '{token}', b = '{token}' WHERE {rows}"
	case "{upsert}":
		return e.buildInsert([]int{e.drawOrdinal()}) + " ON CONFLICT ({key}) DO UPDATE SET a = excluded.a, c = excluded.c"
	case "{populate}":
		return e.buildInsert(e.random.Perm(rowCount)[:rowCount*3/4]) + " ON CONFLICT DO NOTHING"
	case "{bulk}": // 5 MB, which the server streams before the commit.
		return "INSERT INTO {name}_bulk SELECT repeat('x', 7000) FROM generate_series(1, 720)"
	case "{many_rows}": // The origin applies so many changes after later commits. No sample has to read them.
		return e.buildManyRows()
	case "{swap_columns}":
		return "ALTER TABLE {name} RENAME a TO swapped; ALTER TABLE {name} RENAME b TO a; ALTER TABLE {name} RENAME swapped TO b"
	case "{swap_labels}":
		return "ALTER TYPE {name}_label RENAME VALUE 'red' TO 'swapped'; ALTER TYPE {name}_label RENAME VALUE 'green' TO 'red'; ALTER TYPE {name}_label RENAME VALUE 'swapped' TO 'green'"
	case "{copy_table}": // The division fails without a primary key, because no repair would give the copy one.
		return "SELECT 1 / count(*) FROM pg_index WHERE indrelid = '{name}'::regclass AND indisprimary; " +
			"CREATE TABLE {new} (LIKE {name} INCLUDING ALL); INSERT INTO {new} ({key}, a, b) SELECT {key}, '{token}', '{token}' FROM {name}"
	default:
		panic("unknown placeholder " + placeholder)
	}
}

// buildManyRows returns statements that insert rows without an ordinal, and delete them.
func (e *expander) buildManyRows() string {
	values := e.table.mapKeyColumns(func(column keyColumn) string { return "'" + column.formatValue(0) + "'" })
	values[0] = "n::" + e.table.keyColumns[0].sqlType
	if e.table.keyColumns[0].sqlType == "uuid" {
		values[0] = "md5(n::text)::uuid"
	}
	return fmt.Sprintf("INSERT INTO {name} ({key}, a) SELECT %s, '1' FROM generate_series(1000, %d) n; DELETE FROM {name} WHERE a = '1'",
		strings.Join(values, ", "), pickOne(e.random, 4000, 16000))
}

func (e *expander) buildInsert(ordinals []int) string {
	rows := make([]string, len(ordinals))
	for index, ordinal := range ordinals {
		rows[index] = fmt.Sprintf("(%s, '{token}', '{token}', {extra}, {big}, %d)", e.table.formatKeyLiterals(ordinal), ordinal%7)
	}
	return "INSERT INTO {name} ({key}, a, b, c, big, owner) VALUES " + strings.Join(rows, ", ")
}
