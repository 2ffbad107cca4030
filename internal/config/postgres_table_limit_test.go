package config

import (
	"strings"
	"testing"
)

func TestNamesOfAMappingAreChecked(t *testing.T) {
	for _, test := range []struct{ family, table, expectedProblem string }{
		{strings.Repeat("f", 1024), "products", "1024 bytes"}, {strings.Repeat("f", 520), "products", ""},
		{"f", `shop . "My ""new"" products"`, ""}, {"f", "größe_2$", ""},
		{"f", "my products", "as in SQL"}, {"f", "order-items", "as in SQL"}, {"f", `"products`, "as in SQL"}, {"f", "shop.", "as in SQL"},
	} {
		table := PostgresTable{Keys: test.family + ":<id>", Table: test.table, ValueColumn: "price"}
		var problems string
		table.checkSettings(func(_, problem string) { problems += problem })
		if (problems == "") != (test.expectedProblem == "") || !strings.Contains(problems, test.expectedProblem) {
			t.Errorf("problems of table %q are %q, expected %q", test.table, problems, test.expectedProblem)
		}
	}
}
