package mapping

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"example.com/lodestar/internal/config/rowfilter"
	"example.com/lodestar/internal/keyspace/keytemplate"
)

// A query evaluates a filter in the server, and the decoder evaluates it here, on the columns' texts. So a filter
// may have only the comparisons whose result those texts decide, whatever the collation and the session's settings.

// The OIDs of built-in types that only a filter compares.
const (
	typeBoolean = 16
	typeNumeric = 1700
)

// UnknownText stands for a column that a tuple does not show, and which may be NULL. SkippedText is never NULL.
const UnknownText = "\x00?"

// Truth says whether a row matches a filter. AND is the minimum, and OR the maximum.
type Truth int

// The values of a Truth. Unknown is not SQL's NULL: the result depends on a text that the tuple does not show.
const (
	False Truth = iota
	Unknown
	True
)

func convertToTruth(isTrue bool) Truth {
	if isTrue {
		return True
	}
	return False
}

// IsPlaceholder reports whether text is SkippedText or UnknownText.
func IsPlaceholder(text []byte) bool { return len(text) > 0 && text[0] == 0 }

// condition is a rowfilter.Expression over AllFields.
type condition struct {
	*rowfilter.Expression
	operands   []*condition
	fieldIndex int
	// literal is the value as SQL.
	literal string
	// compare is nil unless the operator is a comparison. It returns the sign of the column's text less the value.
	compare func(text []byte) int
}

// HasFilter reports whether the mapping has a where setting.
func (f *Family) HasFilter() bool { return f.filter != nil }

// ListFilterIndexes returns the index in AllFields of each column of the filter.
func (f *Family) ListFilterIndexes() []int { return f.filterIndexes }

// addFilter follows addFields.
func (f *Family) addFilter(problems *Problems) {
	f.AllFields = slices.Clip(f.Fields)
	expression, err := f.Settings.ParseWhere()
	problems.Require(err == nil, "", "where is %q: %v", f.Settings.Where, err)
	for _, name := range expression.ListColumns() {
		f.filterIndexes = append(f.filterIndexes, f.addField(&f.AllFields, name, problems))
	}
	if expression != nil && len(*problems) == 0 {
		f.filter = f.compileCondition(expression, problems)
	}
}

func (f *Family) compileCondition(expression *rowfilter.Expression, problems *Problems) *condition {
	c := &condition{Expression: expression}
	for _, operand := range expression.Operands {
		c.operands = append(c.operands, f.compileCondition(operand, problems))
	}
	if c.operands != nil {
		return c
	}
	c.fieldIndex = slices.Index(ListNames(f.AllFields), c.Column)
	field := &f.AllFields[c.fieldIndex]
	var err error
	if c.Operator.IsComparison() {
		c.compare, err = field.buildComparator(c.Operator, c.Value)
		c.literal = field.buildLiteral(c.Value)
	} else if field.baseType.Output == "record_out" {
		err = errors.New("IS NULL tests each field of a composite value, expected a column of another type")
	}
	problems.Require(err == nil, "", "where cannot test column %q of %s, which has type %s: %v", field.Name, f.TableName, field.TypeName, err)
	return c
}

func (f *Field) buildComparator(operator rowfilter.Operator, value rowfilter.Value) (func(text []byte) int, error) {
	id, kind, expected, isValid := f.baseType.ID, rowfilter.String, value.Text, true
	switch {
	case bitsByType[id] != 0 || id == typeNumeric:
		kind = rowfilter.Number
	case id == typeBoolean:
		kind, expected = rowfilter.Boolean, expected[:min(len(expected), 1)]
	case id == typeUUID:
		expected, isValid = keytemplate.NormalizeUUID(expected)
	case f.baseType.isEnum() && id == f.TypeID:
		_, isValid = f.baseType.Labels[expected]
	case !f.baseType.isText():
		return nil, errors.New("expected IS NULL or IS NOT NULL, or a column of an integer, numeric, boolean, text, varchar, char, uuid or enum type")
	case !f.IsDeterministic:
		return nil, errors.New("its collation is nondeterministic, so only the server knows which values are equal")
	}
	switch {
	case value.Kind != kind:
		return nil, fmt.Errorf("the value is the %s %q, expected a %s", value.Kind, value.Text, kind)
	case !isValid:
		return nil, fmt.Errorf("the value is %q, expected one of that type", value.Text)
	case kind == rowfilter.Number:
		return buildNumberComparator(expected), nil
	case operator != rowfilter.Equal && operator != rowfilter.NotEqual:
		return nil, fmt.Errorf("the operator is %s, expected =, <> or IN, because only numbers have an order that is independent of the server", operator)
	case f.IsPadded():
		trimmed := []byte(strings.TrimRight(expected, " "))
		return func(text []byte) int { return bytes.Compare(bytes.TrimRight(text, " "), trimmed) }, nil
	default:
		exact := []byte(expected)
		return func(text []byte) int { return bytes.Compare(text, exact) }, nil
	}
}

func (f *Field) buildLiteral(value rowfilter.Value) string {
	if value.Kind != rowfilter.String {
		return value.Text
	}
	if f.baseType.ID == typeUUID {
		value.Text, _ = keytemplate.NormalizeUUID(value.Text) // buildComparator has checked it.
	}
	if label, isLabel := f.baseType.Labels[value.Text]; isLabel {
		// The writer reuses a prepared statement with the same text, which would keep the label that formerly had the name.
		return fmt.Sprintf("%s /* %d */", quoteLiteral(value.Text), label.ID)
	}
	return quoteLiteral(value.Text)
}

// buildNumberComparator takes the text of a rowfilter.Number. PostgreSQL orders NaN above all numbers.
func buildNumberComparator(valueText string) func(text []byte) int {
	value, _ := new(big.Rat).SetString(valueText)
	integer, integerErr := strconv.ParseInt(valueText, 10, 64)
	return func(text []byte) int {
		if parsed, err := strconv.ParseInt(string(text), 10, 64); err == nil && integerErr == nil {
			return cmp.Compare(parsed, integer)
		}
		switch number, isFinite := new(big.Rat).SetString(string(text)); {
		case isFinite:
			return number.Cmp(value)
		case string(text) == "-Infinity":
			return -1
		default:
			return 1
		}
	}
}

// MatchFilter reports whether the row belongs to the family. texts is parallel to AllFields, and may have placeholders.
func (f *Family) MatchFilter(texts [][]byte) Truth {
	if f.filter == nil {
		return True
	}
	return f.filter.evaluate(texts)
}

func (c *condition) evaluate(texts [][]byte) Truth {
	switch c.Operator {
	case rowfilter.And:
		result := True
		for _, operand := range c.operands {
			result = min(result, operand.evaluate(texts))
		}
		return result
	case rowfilter.Or:
		result := False
		for _, operand := range c.operands {
			result = max(result, operand.evaluate(texts))
		}
		return result
	default:
	}
	switch text := texts[c.fieldIndex]; {
	case string(text) == UnknownText, c.compare != nil && IsPlaceholder(text):
		return Unknown
	case c.compare == nil:
		return convertToTruth((text == nil) == (c.Operator == rowfilter.IsNull))
	case text == nil:
		return False
	default:
		// An operator has the symbol of each sign for which it is true.
		return convertToTruth(strings.IndexByte(string(c.Operator), "<=>"[c.compare(text)+1]) >= 0)
	}
}

// buildFilterCondition returns an expression that is true if the row of the FROM item alias
// belongs to the family, and otherwise false or NULL. It is independent of search_path.
func (f *Family) buildFilterCondition(alias string) string {
	if f.filter == nil {
		return "true"
	}
	return f.filter.buildSQL(alias)
}

func (c *condition) buildSQL(alias string) string {
	if c.operands != nil {
		return "(" + joinFormatted(c.operands, " "+string(c.Operator)+" ", func(_ int, operand *condition) string { return operand.buildSQL(alias) }) + ")"
	}
	column := alias + "." + QuoteIdentifier(c.Column)
	if c.compare == nil {
		return "(" + column + " " + string(c.Operator) + ")"
	}
	return fmt.Sprintf("(%s OPERATOR(pg_catalog.%s) (%s))", column, c.Operator, c.literal)
}

// buildRowCondition selects the row of a write, which sees only the rows of the family. The predicate lets the planner use a partial index.
func (f *Family) buildRowCondition(key []string) string {
	condition := f.buildKeyCondition(key)
	if f.filter != nil {
		condition += " AND " + f.buildFilterCondition("target")
	}
	if f.partialIndex != nil {
		condition += " AND " + f.partialIndex.Predicate.premise.String()
	}
	return condition
}

// buildFilterCheck returns a RETURNING expression that rolls a SET back if its row is outside the filter, so that no read would return its value.
func (f *Family) buildFilterCheck() string {
	return fmt.Sprintf("CASE WHEN %s THEN true ELSE %s END", f.buildFilterCondition("target"), RollbackLeftFilter.buildExpression())
}

// buildMatchColumn is the result column of the filter. As a WHERE clause, it would make the server read rows that take no permit.
func (f *Family) buildMatchColumn() string { return f.buildFilterCondition("found") + " IS TRUE" }

// IsExcluded reports whether texts, a result of GetTexts, is that of a row outside the filter.
func (f *Family) IsExcluded(texts [][]byte) bool {
	return len(texts) > len(f.Fields) && string(texts[len(f.Fields)]) != "t"
}
