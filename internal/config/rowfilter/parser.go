package rowfilter

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// MaxBytes bounds the text of a filter, and so its depth and the time for each row.
const MaxBytes = 4096

var (
	// tokenPattern matches a string, a quoted name, a name or number, an operator, or any other character.
	tokenPattern  = regexp.MustCompile(`'(?:[^']|'')*'|"(?:[^"]|"")+"|-?[\w$.[:^ascii:]]+|<>|!=|<=|>=|\S`)
	namePattern   = regexp.MustCompile(`^[A-Za-z_[:^ascii:]][\w$[:^ascii:]]*$`)
	numberPattern = regexp.MustCompile(`^-?[0-9]+(\.[0-9]+)?$`)

	// reservedWords are no columns in SQL either.
	reservedWords = []string{"and", "or", "not", "is", "in", "null", "true", "false", "select", "user", "current_user", "current_date", "current_timestamp"}
)

// Parse returns the expression in text. It has AND, OR, NOT and parentheses over these conditions:
//
//	column IS [NOT] NULL | column IS [NOT] TRUE | column IS [NOT] FALSE | column
//	column {= | <> | != | < | <= | > | >=} literal | column [NOT] IN (literal, ...)
func Parse(text string) (*Expression, error) {
	if len(text) > MaxBytes {
		return nil, fmt.Errorf("it has %d bytes, expected at most %d", len(text), MaxBytes)
	}
	if !utf8.ValidString(text) || strings.Contains(text, "\x00") {
		return nil, fmt.Errorf("it is %q, expected UTF-8 text without a NUL", text)
	}
	p := &parser{tokens: tokenPattern.FindAllString(text, -1)}
	expression := p.parseDisjunction(false)
	if len(p.tokens) > 0 {
		p.recordFailure("AND, OR or the end; a filter has no functions, casts or arithmetic")
	}
	if p.err != nil {
		return nil, p.err
	}
	return expression, nil
}

// parser has no tokens once err is set. Its methods take isNegated for an odd number of enclosing NOTs, and then return the negation.
type parser struct {
	tokens []string
	err    error
}

func (p *parser) recordFailure(expected string) {
	found := "the end"
	if len(p.tokens) > 0 {
		found = strconv.Quote(p.tokens[0])
	}
	if p.err == nil {
		p.tokens, p.err = nil, fmt.Errorf("found %s, expected %s", found, expected)
	}
}

// peekToken returns the next token, in lower case unless it is quoted, or nothing at the end.
func (p *parser) peekToken() string {
	if len(p.tokens) == 0 {
		return ""
	}
	if token := p.tokens[0]; token[0] == '\'' || token[0] == '"' {
		return token
	}
	// PostgreSQL folds only ASCII letters.
	return strings.Map(func(character rune) rune {
		if character >= 'A' && character <= 'Z' {
			return character - 'A' + 'a'
		}
		return character
	}, p.tokens[0])
}

func (p *parser) acceptToken(token string) bool {
	isNext := p.peekToken() == token
	if isNext {
		p.tokens = p.tokens[1:]
	}
	return isNext
}

func (p *parser) requireToken(token string) {
	if !p.acceptToken(token) {
		p.recordFailure(strconv.Quote(token))
	}
}

func negateIf(isNegated bool, operator Operator) Operator {
	if isNegated {
		return negations[operator]
	}
	return operator
}

func (p *parser) parseSequence(separator string, operator Operator, parseOperand func() *Expression) *Expression {
	operands := []*Expression{parseOperand()}
	for p.acceptToken(separator) {
		operands = append(operands, parseOperand())
	}
	return Join(operator, operands...)
}

func (p *parser) parseDisjunction(isNegated bool) *Expression {
	return p.parseSequence("or", negateIf(isNegated, Or), func() *Expression {
		return p.parseSequence("and", negateIf(isNegated, And), func() *Expression { return p.parseCondition(isNegated) })
	})
}

func (p *parser) parseCondition(isNegated bool) *Expression {
	if p.acceptToken("not") {
		return p.parseCondition(!isNegated)
	}
	if p.acceptToken("(") {
		defer p.requireToken(")")
		return p.parseDisjunction(isNegated)
	}
	column := p.parseColumn()
	switch operator := Operator(strings.Replace(p.peekToken(), "!=", "<>", 1)); {
	case p.acceptToken("is"):
		return p.parseTest(column, isNegated != p.acceptToken("not"))
	case operator == "not" || operator == "in":
		isNegated = isNegated != p.acceptToken("not")
		p.requireToken("in")
		p.requireToken("(")
		defer p.requireToken(")")
		return p.parseSequence(",", negateIf(isNegated, Or), func() *Expression { return buildComparison(column, negateIf(isNegated, Equal), p.parseValue()) })
	case negations[operator] != "":
		p.tokens = p.tokens[1:]
		return buildComparison(column, negateIf(isNegated, operator), p.parseValue())
	default:
		return buildComparison(column, negateIf(isNegated, Equal), Value{Boolean, "true"})
	}
}

// parseTest parses what follows IS or IS NOT. Unlike a comparison, the negation of a test is true for NULL.
func (p *parser) parseTest(column string, isNegated bool) *Expression {
	if p.acceptToken("null") {
		return &Expression{Operator: negateIf(isNegated, IsNull), Column: column}
	}
	value := Value{Boolean, p.peekToken()}
	if !p.acceptToken("true") && !p.acceptToken("false") {
		p.recordFailure("NULL, TRUE or FALSE")
	}
	if isNegated {
		return Join(Or, buildComparison(column, NotEqual, value), &Expression{Operator: IsNull, Column: column})
	}
	return buildComparison(column, Equal, value)
}

func buildComparison(column string, operator Operator, value Value) *Expression {
	if value.Kind == Boolean && operator == NotEqual {
		operator, value.Text = Equal, strconv.FormatBool(value.Text == "false")
	}
	return &Expression{Operator: operator, Column: column, Value: value}
}

func (p *parser) parseColumn() string {
	name := p.peekToken()
	switch {
	case len(name) > 1 && name[0] == '"':
		name = removeQuotes(name)
	case !namePattern.MatchString(name) || slices.Contains(reservedWords, name):
		p.recordFailure("the name of a column, without its table")
		return ""
	}
	p.tokens = p.tokens[1:]
	return name
}

func (p *parser) parseValue() (value Value) {
	switch token := p.peekToken(); {
	case len(token) > 1 && token[0] == '\'':
		value = Value{String, removeQuotes(token)}
	case numberPattern.MatchString(token):
		value = Value{Number, token}
	case token == "true" || token == "false":
		value = Value{Boolean, token}
	case token == "null":
		p.recordFailure("IS NULL or IS NOT NULL, because no comparison with NULL is true")
		return value
	default:
		p.recordFailure("a number, a string in single quotes, TRUE or FALSE; a filter cannot depend on the time, a function or a second column")
		return value
	}
	p.tokens = p.tokens[1:]
	return value
}

func removeQuotes(token string) string {
	quote := token[:1]
	return strings.ReplaceAll(token[1:len(token)-1], quote+quote, quote)
}
