package mapping

import "strings"

// The strategy numbers of a B-tree's operators.
const (
	strategyLess    = 1
	strategyEqual   = 3
	strategyGreater = 5
)

// Ordering is how an index compares one column. A statement can use the index only if it compares the
// column in the same way, which need not be the column's own. All names are qualified and quoted.
type Ordering struct {
	// Type is empty for a polymorphic operator class, and Collation if it is the column's own.
	Type, Collation             string
	IsDescending, HasNullsFirst bool
	// Operators is keyed by strategy number.
	Operators map[int]string
	// Schemas lists those of the names, with repetitions.
	Schemas []string
}

// buildOperand converts expression, which has the column's type, for Operators.
func (o *Ordering) buildOperand(expression string) string {
	if o.Type != "" {
		expression += "::" + o.Type
	}
	if o.Collation != "" {
		expression += " COLLATE " + o.Collation
	}
	return "(" + expression + ")"
}

// buildEquality can be true for different values, such as those that a case-insensitive index equates.
func (o *Ordering) buildEquality(column, value string) string {
	return o.buildOperand(column) + " " + o.Operators[strategyEqual] + " " + o.buildOperand(value)
}

func (o *Ordering) buildExactEquality(column, value string) string {
	return o.buildEquality(column, value) + " AND " + column + " OPERATOR(pg_catalog.=) " + value
}

// isExact reports whether only identical values of a column of baseType are equal.
func (o *Ordering) isExact(baseType *Type) bool {
	return o.Collation == "" && (!baseType.isText() || o.hasBuiltInType("text") && baseType.ID != typeCharacter || o.hasBuiltInType(baseType.Name))
}

// hasBuiltInType ignores the quotes that quote_all_identifiers adds.
func (o *Ordering) hasBuiltInType(name string) bool {
	return strings.ReplaceAll(o.Type, `"`, "") == "pg_catalog."+name
}

// buildArrayEquality is buildEquality for the elements of array. quantifier is ANY or ALL.
func (o *Ordering) buildArrayEquality(column, quantifier, array string) string {
	if o.Type != "" {
		array += "::" + o.Type + "[]"
	}
	return o.buildOperand(column) + " " + o.Operators[strategyEqual] + " " + quantifier + " (" + array + ")"
}

// getSuccessorOperator returns the operator that is true if its left operand follows its right one in the index.
func (o *Ordering) getSuccessorOperator() string {
	if o.IsDescending {
		return o.Operators[strategyLess]
	}
	return o.Operators[strategyGreater]
}

// buildSortKey returns an element of ORDER BY.
func (o *Ordering) buildSortKey(column string) string {
	operator, nulls := o.Operators[strategyLess], " NULLS LAST"
	if o.IsDescending {
		operator = o.Operators[strategyGreater]
	}
	if o.HasNullsFirst {
		nulls = " NULLS FIRST"
	}
	return o.buildOperand(column) + " USING " + operator + nulls
}
