// Package rowfilter parses the where setting of a mapping: a subset of SQL whose result depends on one row alone.
// The text itself never reaches the database, which gets only statements that are built from an Expression.
package rowfilter

import (
	"fmt"
	"slices"
	"strings"
)

// Operator is spelled as in SQL.
type Operator string

// The operators of an Expression.
const (
	And            Operator = "AND"
	Or             Operator = "OR"
	IsNull         Operator = "IS NULL"
	IsNotNull      Operator = "IS NOT NULL"
	Equal          Operator = "="
	NotEqual       Operator = "<>"
	Less           Operator = "<"
	LessOrEqual    Operator = "<="
	Greater        Operator = ">"
	GreaterOrEqual Operator = ">="
)

var negations = map[Operator]Operator{
	And: Or, Or: And, IsNull: IsNotNull, IsNotNull: IsNull, Equal: NotEqual, NotEqual: Equal,
	Less: GreaterOrEqual, GreaterOrEqual: Less, Greater: LessOrEqual, LessOrEqual: Greater,
}

// IsComparison reports whether the operator takes a Value.
func (o Operator) IsComparison() bool { return o != And && o != Or && o != IsNull && o != IsNotNull }

// Kind is the syntactic type of a Value.
type Kind string

// The kinds of a Value.
const (
	Number  Kind = "number"
	String  Kind = "string"
	Boolean Kind = "boolean"
)

// Value is a literal. The Text of a Boolean is "true" or "false", and that of a Number matches -?[0-9]+(\.[0-9]+)?.
type Value struct {
	Kind Kind
	Text string
}

// Expression is a condition without negation, so a comparison with NULL can count as false. It is immutable.
type Expression struct {
	Operator Operator
	// Operands is set for And and Or, and Column for every other operator.
	Operands []*Expression
	Column   string
	Value    Value
}

// Join returns the And or Or of operands, which is not empty.
func Join(operator Operator, operands ...*Expression) *Expression {
	if len(operands) == 1 {
		return operands[0]
	}
	joined := &Expression{Operator: operator}
	for _, operand := range operands {
		if operand.Operator == operator {
			joined.Operands = append(joined.Operands, operand.Operands...)
		} else {
			joined.Operands = append(joined.Operands, operand)
		}
	}
	return joined
}

// String is equal for expressions that differ only in spelling, or in the order of operands. Stored hashes depend on it.
func (e *Expression) String() string {
	if e.Operands == nil {
		return fmt.Sprintf("%q %s %s %q", e.Column, e.Operator, e.Value.Kind, e.Value.Text)
	}
	texts := make([]string, len(e.Operands))
	for index, operand := range e.Operands {
		texts[index] = operand.String()
	}
	slices.Sort(texts)
	return "(" + strings.Join(texts, " "+string(e.Operator)+" ") + ")"
}

// ListColumns returns each column of e once, in sorted order. e may be nil.
func (e *Expression) ListColumns() (names []string) {
	if e == nil {
		return nil
	}
	if e.Operands == nil {
		return []string{e.Column}
	}
	for _, operand := range e.Operands {
		names = append(names, operand.ListColumns()...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Implies returns true only if every row that satisfies e satisfies other. It can miss an implication.
func (e *Expression) Implies(other *Expression) bool {
	return implicationCache{}.checkImplication(e, other)
}

// implicationCache keeps the time quadratic: the search reaches a pair of nested expressions on many paths.
type implicationCache map[[2]*Expression]bool

func (c implicationCache) checkImplication(premise, conclusion *Expression) bool {
	pair := [2]*Expression{premise, conclusion}
	result, isCached := c[pair]
	if isCached {
		return result
	}
	isImplied := func(operand *Expression) bool { return c.checkImplication(premise, operand) }
	impliesConclusion := func(operand *Expression) bool { return c.checkImplication(operand, conclusion) }
	switch {
	case conclusion.Operator == And:
		result = isTrueForAll(conclusion.Operands, isImplied)
	case premise.Operator == Or:
		result = isTrueForAll(premise.Operands, impliesConclusion)
	case premise.Operator == And || conclusion.Operator == Or:
		result = slices.ContainsFunc(premise.Operands, impliesConclusion) || slices.ContainsFunc(conclusion.Operands, isImplied)
	case premise.Column == conclusion.Column:
		result = premise.Operator == conclusion.Operator && premise.Value == conclusion.Value || premise.Operator.IsComparison() && conclusion.Operator == IsNotNull
	}
	c[pair] = result
	return result
}

func isTrueForAll(operands []*Expression, isTrue func(*Expression) bool) bool {
	return !slices.ContainsFunc(operands, func(operand *Expression) bool { return !isTrue(operand) })
}
