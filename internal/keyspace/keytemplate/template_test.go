package keytemplate

import (
	"slices"
	"strings"
	"testing"
)

func TestInvalidPatternsAreNamed(t *testing.T) {
	for _, test := range []struct{ pattern, starColumn, expected string }{
		{"price:*", "", "key_column"}, {"price:<a", "", "angle brackets"}, {"price:<a>", "a", "one *"},
		{"<a>:1", "", "family"}, {"price:<a><b>", "", "separator"}, {"price:<a>:<a>", "", "once"},
	} {
		if _, err := Parse(test.pattern, test.starColumn); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("Parse(%q, %q) = %v, expected %q", test.pattern, test.starColumn, err, test.expected)
		}
	}
}

func FuzzEachKeyNamesOneRow(f *testing.F) {
	for _, first := range []string{"a", "", "a:", "a::b"} {
		f.Add(first, ":c}")
	}
	template, err := Parse("k:{<a>::<b>}", "")
	if err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, first, second string) {
		key := template.BuildKey([][]byte{[]byte(first), []byte(second)})
		if key == nil && (strings.Contains(first, ":") || len(first+second) > 1000) {
			return
		}
		if fields := template.SplitKey(key); !slices.Equal(fields, []string{first, second}) {
			t.Fatalf("key %q has fields %q, expected %q and %q", key, fields, first, second)
		}
	})
}
