package rowfilter

import (
	"strings"
	"testing"
)

func mustParse(t *testing.T, text string) *Expression {
	t.Helper()
	expression, err := Parse(text)
	if err != nil {
		t.Fatalf("Parse(%q) = %v", text, err)
	}
	return expression
}

func TestSpellingsOfOneFilterAreEqual(t *testing.T) {
	for first, second := range map[string]string{
		"deleted_at IS NULL":    "\r\n\tNOT (\"deleted_at\" is NOT null)\r\n",
		"a=1 AND (B!=-2 and c)": "c = TRUE AND b <> -2 AND a = 1",
		"a NOT IN ('x', 'y')":   "NOT (a = 'y' OR a = 'x')",
		"a IS NOT TRUE":         "a IS NULL OR NOT a",
		"a OR b AND c":          "a OR (b AND c)",
	} {
		if found, expected := mustParse(t, first).String(), mustParse(t, second).String(); found != expected {
			t.Errorf("%q is %s, expected %s", first, found, expected)
		}
	}
}

func TestUnsupportedFiltersNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		" ": "found the end", "a = NULL": "IS NULL", "a = 'x": `found "'"`, "a > now()": "the time", "lower(a) = 'x'": "no functions", "a::int = 1": "casts",
		"a = b": "second column", "t.a": "without its table", "a; DROP TABLE t": `found ";"`, "a -- b": `found "-"`, "(a": `expected ")"`, "a IN ()": "expected a number",
		"a = E'x'": "single quotes", "a = 1e5": "a number", "true": "name of a column", "a LIKE 'x'": `found "LIKE"`, "a = '\x00'": "NUL", strings.Repeat("(", 5000): "at most 4096",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%.40q) = %v, expected %q", text, err, expected)
		}
	}
}

func TestImplications(t *testing.T) {
	nested := strings.Repeat("a AND (b OR (", 100) + "c" + strings.Repeat("))", 100)
	for _, test := range []struct {
		premise, conclusion string
		expected            bool
	}{
		{"a AND b", "b", true}, {"a", "a AND b", false}, {"a OR b", "a", false}, {"a = 1", "a IN (1, 2)", true}, {"a = 1", "a = 2", false}, {"a = 1", "b = 1", false},
		{"a > 1", "a IS NOT NULL", true}, {"a IS NOT TRUE", "a IS NOT NULL", false}, {"c AND (a OR b)", "b OR a", true}, {nested, strings.ReplaceAll(nested, "c", "d"), false},
	} {
		if found := mustParse(t, test.premise).Implies(mustParse(t, test.conclusion)); found != test.expected {
			t.Errorf("%.40q implies %.40q: %t, expected %t", test.premise, test.conclusion, found, test.expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(`NOT (a IS NOT TRUE OR "b""" NOT IN ('''', -1.5))`)
	f.Fuzz(func(t *testing.T, text string) {
		if expression, err := Parse(text); err == nil && !expression.Implies(expression) {
			t.Errorf("%s does not imply itself", expression)
		}
	})
}
