package mapping

import (
	"fmt"
	"strings"

	"example.com/lodestar/internal/keyspace"
)

const (
	// MaxRowBytes is the size of a row's Fields past which its value is taken to exceed
	// keyspace.MaxValueBytes. It allows for forms that are longer than the value, such as bytea's text.
	MaxRowBytes = 8 * keyspace.MaxValueBytes
	// SkippedText stands for a text that was too large to receive. No text contains a zero byte.
	SkippedText = "\x00"
)

// buildSizeCheck returns an expression that is true if the field, in the FROM item "found", makes the value too large. It does not read the field.
// Only text and bytea show their length. Another type is judged by its stored size. It is empty if the field's type has a fixed size.
func (f *Field) buildSizeCheck() string {
	function, maxBytes := "pg_column_size", MaxRowBytes
	if !f.baseType.HasVariableSize {
		return ""
	} else if f.baseType.isText() || f.baseType.ID == typeBytea {
		function, maxBytes = "octet_length", keyspace.MaxValueBytes
	}
	return fmt.Sprintf("%s(found.%s) > %d", function, QuoteIdentifier(f.Name), maxBytes)
}

func (f *Family) buildLargeValueCheck() string {
	checks := []string{"false"}
	for _, field := range f.GetValueFields() {
		if check := field.buildSizeCheck(); check != "" {
			checks = append(checks, check)
		}
	}
	return strings.Join(checks, " OR ")
}

// buildResult returns a query whose rows GetTexts takes. It leaves a large value in the
// server, because to read and send that could outlast the timeout of the other rows' query.
func (f *Family) buildResult(rowsQuery string) string {
	return f.buildDescribed(f.buildResultColumns()+", described.*", rowsQuery)
}

// buildResultColumns returns the columns that GetTexts takes, from the FROM item "found".
func (f *Family) buildResultColumns() string {
	columns := joinFormatted(f.Fields, ", ", func(index int, field Field) string {
		column := "found." + QuoteIdentifier(field.Name)
		if check := field.buildSizeCheck(); check != "" && index >= len(f.template.Columns) {
			return "CASE WHEN " + check + " THEN NULL ELSE " + column + " END"
		}
		return column
	})
	if f.filter != nil {
		columns += ", " + f.buildMatchColumn()
	}
	return columns + ", " + f.buildLargeValueCheck()
}

// GetTexts returns the texts of the Fields in a row of BuildLookup or BuildPage, and with a filter one more, for IsExcluded. It modifies columns.
func (f *Family) GetTexts(columns [][]byte) [][]byte {
	texts := columns[:len(f.Fields)]
	if f.filter != nil {
		texts = columns[:len(texts)+1]
	}
	if string(columns[len(texts)]) == "t" {
		texts[len(f.Fields)-1] = []byte(SkippedText)
	}
	return texts
}
