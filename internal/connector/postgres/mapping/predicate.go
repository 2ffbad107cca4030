package mapping

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/lodestar/internal/config/rowfilter"
)

const (
	// maxPredicateElements is the longest IN list with which the planner proves an implication.
	maxPredicateElements = 100
	// datumBytes is the size of a constant that is passed by value, and lengthHeaderBytes precede the text of a string.
	datumBytes, lengthHeaderBytes = 8, 4
	// integerToBigintID is the OID of the cast that the elements of an IN list on a bigint have.
	integerToBigintID = "481"
)

// predicateQuery describes the predicate of an index. It returns the tree, because pg_get_expr would wait for the table's lock.
const predicateQuery = `
SELECT indpred::text AS tree, (SELECT json_object_agg(attnum, attname) FROM pg_attribute WHERE attrelid = indrelid AND attnum > 0) AS columns,
	(SELECT json_object_agg(oid, oprname) FROM pg_operator WHERE oprnamespace = 'pg_catalog'::regnamespace
		AND oid = ANY (ARRAY(SELECT (regexp_matches(indpred::text, ':opno ([0-9]+)', 'g'))[1]::oid))) AS operators,
	(SELECT json_object_agg(enumtypid || ':' || oid, enumlabel) FROM pg_enum
		WHERE enumtypid = ANY (ARRAY(SELECT (regexp_matches(indpred::text, ':consttype ([0-9]+)', 'g'))[1]::oid))) AS labels,
	(SELECT json_object_agg(attnum || ':' || result.oid, attname) FROM pg_attribute JOIN pg_type source ON source.oid = atttypid, pg_type result
		WHERE attrelid = indrelid AND attnum > 0 AND (result.typsend = source.typsend OR result.oid = 'text'::regtype)
		AND result.oid = ANY (ARRAY(SELECT (regexp_matches(indpred::text, ':resulttype ([0-9]+)', 'g'))[1]::oid))) AS casts`

// Predicate is the WHERE clause of a partial index.
type Predicate struct {
	// tree is the text of indpred.
	tree string
	// expression is the parsed filter, or nil if no filter could express the predicate.
	filter     string
	expression *rowfilter.Expression
	// condition is SQL for the FROM item "target", in the predicate's own form, which the planner recognizes. It is independent of search_path.
	condition *clause
	// premise is true for the same rows, and implies condition for the planner. That cannot drop any part of it as redundant.
	premise *clause
}

// predicatePrinter converts a row of predicateQuery to text.
type predicatePrinter struct {
	Tree                       string
	Columns, Operators, Labels map[string]string
	// Casts has the casts of columns that keep their equality: those of a domain to its base type, and of varchar to text.
	Casts map[string]string
	// isForServer selects the syntax of Predicate.condition over that of a filter.
	isForServer, isUnsupported bool
	// isForPremise selects, in addition, that of Predicate.premise.
	isForPremise bool
}

// UnmarshalJSON takes a row of predicateQuery.
func (p *Predicate) UnmarshalJSON(encoded []byte) error {
	var printer predicatePrinter
	if err := json.Unmarshal(encoded, &printer); err != nil {
		return err
	}
	root := parseNodeTree(printer.Tree)
	if p.filter = printer.convertCondition(root, false).String(); !printer.isUnsupported {
		p.expression, _ = rowfilter.Parse(p.filter) // One that is too long stays nil.
	}
	printer.isForServer = true
	p.tree, p.condition = printer.Tree, printer.convertCondition(root, false)
	printer.isForPremise = true
	p.premise = printer.convertCondition(root, false)
	return nil
}

func (p *predicatePrinter) requireSupported(isSupported bool) {
	p.isUnsupported = p.isUnsupported || !isSupported
}

func (p *predicatePrinter) lookUpName(names map[string]string, key string) string {
	name, isFound := names[key]
	p.requireSupported(isFound)
	return name
}

var (
	nullTests    = map[string]string{"0": " IS NULL", "1": " IS NOT NULL"}
	booleanTests = map[string]string{"0": " IS TRUE", "1": " IS NOT TRUE", "2": " IS FALSE", "3": " IS NOT FALSE"}
)

// clause is the text of a condition without AND or OR, or else the operands of one of those. No operand has the operator of its parent.
type clause struct {
	text     string
	operator rowfilter.Operator
	operands []*clause
}

func (c *clause) String() string {
	if c.operands == nil {
		return c.text
	}
	return "(" + joinFormatted(c.operands, " "+string(c.operator)+" ", func(_ int, operand *clause) string { return operand.String() }) + ")"
}

// listOperands returns c itself unless it has operator.
func (c *clause) listOperands(operator rowfilter.Operator) []*clause {
	if c.operator == operator {
		return c.operands
	}
	return []*clause{c}
}

func joinClauses(isDisjunction bool, nodes []*treeNode, convert func(*treeNode) *clause) *clause {
	joined := &clause{operator: rowfilter.And}
	if isDisjunction {
		joined.operator = rowfilter.Or
	}
	for _, node := range nodes {
		joined.operands = append(joined.operands, convert(node).listOperands(joined.operator)...)
	}
	return joined
}

// convertCondition returns the negation of node if isNegated is set. Like the planner, it moves each NOT inside the ANDs and ORs.
func (p *predicatePrinter) convertCondition(node *treeNode, isNegated bool) *clause {
	arguments, prefix := node.getList(":args"), ""
	if isNegated {
		prefix = "NOT "
	}
	switch operator := node.getWord(":boolop"); {
	case operator == "not" && len(arguments) == 1:
		return p.convertCondition(arguments[0], !isNegated)
	case node.name == "BOOLEXPR":
		return joinClauses((operator == "or") != isNegated, arguments, func(argument *treeNode) *clause { return p.convertCondition(argument, isNegated) })
	case node.name == "NULLTEST":
		p.requireSupported(node.getWord(":argisrow") == "false")
		column, test := p.printColumn(node.getChild(":arg")), p.lookUpName(nullTests, node.getWord(":nulltesttype"))
		if p.isForPremise && (test == " IS NULL") == isNegated {
			return &clause{text: "pg_catalog.pg_column_size(" + column + ") OPERATOR(pg_catalog.>=) 0"} // The function is strict.
		}
		return &clause{text: prefix + column + test}
	case node.name == "BOOLEANTEST":
		return &clause{text: prefix + p.printColumn(node.getChild(":arg")) + p.lookUpName(booleanTests, node.getWord(":booltesttype"))}
	case node.name == "OPEXPR" && len(arguments) == 2:
		return &clause{text: prefix + p.printComparison(node, arguments[1])}
	case node.name == "SCALARARRAYOPEXPR" && len(arguments) == 2:
		elements := arguments[1].skipCasts().getList(":elements")
		p.requireSupported(len(elements) > 0 && len(elements) <= maxPredicateElements)
		// The planner reduces flag = true to flag, which it cannot match with an element of a list.
		p.requireSupported(!slices.ContainsFunc(elements, func(element *treeNode) bool { return element.getWord(":consttype") == strconv.Itoa(typeBoolean) }))
		return joinClauses((node.getWord(":useOr") == "true") != isNegated, elements, func(element *treeNode) *clause {
			return &clause{text: prefix + p.printComparison(node, element)}
		})
	default:
		return &clause{text: prefix + p.printColumn(node)}
	}
}

func (p *predicatePrinter) printColumn(node *treeNode) string {
	column := node.skipCasts()
	p.requireSupported(column.name == "VAR")
	name := p.lookUpName(p.Columns, column.getWord(":varattno"))
	if column != node {
		p.lookUpName(p.Casts, column.getWord(":varattno")+":"+node.getWord(":resulttype"))
	}
	if p.isForServer {
		return buildTargetColumn(name)
	}
	return QuoteIdentifier(name)
}

// printComparison supports no order: to estimate one, the planner may read rows, for which a query has no permits.
func (p *predicatePrinter) printComparison(comparison, value *treeNode) string {
	operator := p.lookUpName(p.Operators, comparison.getWord(":opno"))
	p.requireSupported(operator == string(rowfilter.Equal) || operator == string(rowfilter.NotEqual))
	if p.isForServer {
		operator = "OPERATOR(pg_catalog." + operator + ")"
	}
	return p.printColumn(comparison.getList(":args")[0]) + " " + operator + " " + p.printConstant(value.skipCasts())
}

// printConstant assumes a little-endian server. The planner of another would not use the index, which fails each read.
func (p *predicatePrinter) printConstant(node *treeNode) string {
	if arguments := node.getList(":args"); node.getWord(":funcid") == integerToBigintID && len(arguments) == 1 {
		node = arguments[0]
	}
	datum := node.getDatum()
	typeID, _ := strconv.ParseUint(node.getWord(":consttype"), 10, 32) // No type has the ID 0.
	var text string
	switch valueType := (Type{ID: uint32(typeID)}); {
	case valueType.isText() && len(datum) >= lengthHeaderBytes:
		text = string(datum[lengthHeaderBytes:])
	case len(datum) != datumBytes:
		p.requireSupported(false)
	case typeID == typeBoolean:
		return strconv.FormatBool(datum[0] != 0)
	case bitsByType[valueType.ID] != 0:
		return strconv.FormatInt(int64(binary.LittleEndian.Uint64(datum)), 10)
	default:
		text = p.lookUpName(p.Labels, fmt.Sprint(typeID, ":", binary.LittleEndian.Uint32(datum)))
	}
	if p.isForServer {
		return quoteLiteral(text)
	}
	return "'" + strings.ReplaceAll(text, "'", "''") + "'"
}

// findPartialIndex returns the oldest partial index that makes the key unique among the rows of the family, or nil.
func (f *Family) findPartialIndex() *Index {
	for _, index := range f.Table.FindMember(f.Table.ID).PartialIndexes {
		if index.hasColumns(f.template.Columns) && f.impliesPredicate(&index) {
			return &index
		}
	}
	return nil
}

// impliesPredicate reports whether the partial index has each row of the family.
func (f *Family) impliesPredicate(index *Index) bool {
	var facts []*rowfilter.Expression
	for _, name := range f.template.Columns {
		facts = append(facts, &rowfilter.Expression{Operator: rowfilter.IsNotNull, Column: name})
	}
	if f.filter != nil {
		facts = append(facts, f.filter.Expression)
	}
	premise, predicate := rowfilter.Join(rowfilter.And, facts...), index.Predicate.expression
	return predicate != nil && containsAll(premise.ListColumns(), predicate.ListColumns()) && premise.Implies(predicate)
}

// explainPartialIndexes continues the description of a missing index.
func (f *Family) explainPartialIndexes() (text string) {
	for _, index := range f.Table.FindMember(f.Table.ID).PartialIndexes {
		switch {
		case !index.hasColumns(f.template.Columns):
		case index.Predicate.expression == nil:
			text += "; the predicate of " + index.Name + " is unsupported, expected only IS, = and <> on booleans, also IN on integers, text and enums, no cast of a column, and AND, OR and NOT"
		default:
			text += fmt.Sprintf("; to use %s, where must include its predicate: where = %q", index.Name, index.Predicate.filter)
		}
	}
	return text
}

// SharesKeys reports whether rows outside the filter can have the key of another row.
func (f *Family) SharesKeys() bool { return f.partialIndex != nil }

// listIndexesLike returns the indexes of m that have the predicate of other, or like it have none.
func (m *Member) listIndexesLike(other *Index) []Index {
	if other.Predicate == nil {
		return m.listAllIndexes()
	}
	return slices.DeleteFunc(m.listAllPartialIndexes(), func(index Index) bool {
		return index.Predicate.expression == nil || index.Predicate.condition.String() != other.Predicate.condition.String()
	})
}

// buildPredicateCheck returns a condition on a row of pg_index that is true if that has the predicate of i.
func (i *Index) buildPredicateCheck() string {
	if i.Predicate == nil {
		return "indpred IS NULL"
	}
	return "indpred::text = " + quoteLiteral(i.Predicate.tree)
}

// buildPredicateClause continues the WHERE clause of buildHiddenSelect, whose column flag is false for each row of the table.
//
// Through another index, the server would read any number of rows outside the predicate. The planner drops this clause from
// a scan of the partial index, whose predicate implies it. In any other plan it is costly, and fails at the first row.
// The CASE keeps the planner from reducing the clause to the predicate, and the COALESCE from estimating each element.
// From version 17 it drops a disjunction that has an IS NOT NULL on a NOT NULL column, but does not look into a conjunction, so each operand is repeated.
func (f *Family) buildPredicateClause(flag string) string {
	if f.partialIndex == nil {
		return ""
	}
	failure := fmt.Sprintf("COALESCE(repeat('%s', 1 + num_nulls(%s))::int < ANY (array_fill(NULL::int, ARRAY[100000])), true)",
		UnboundedReadMessage, buildTargetColumn(f.template.Columns[0]))
	// The planner proves one disjunction from another only operand by operand, so each conjunct has its own clause.
	return joinFormatted(f.partialIndex.Predicate.condition.listOperands(rowfilter.And), "", func(_ int, conjunct *clause) string {
		operands := conjunct.listOperands(rowfilter.Or)
		repeated := joinFormatted(operands, " OR ", func(_ int, operand *clause) string { return operand.String() + " AND " + operand.String() })
		return fmt.Sprintf(" AND (%s AND %s OR CASE WHEN target.%s THEN false ELSE %s END)", failure, operands[0], flag, repeated)
	})
}
