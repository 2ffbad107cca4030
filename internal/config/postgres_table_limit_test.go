package config

import (
	"strings"
	"testing"
)

func TestFamilyNameBeyondTheLimitIsReported(t *testing.T) {
	table := PostgresTable{Keys: strings.Repeat("f", 520) + ":<id>", Table: "products", ValueColumn: "price"}
	var problems string
	table.checkSettings(func(_, problem string) { problems += problem })
	if !strings.Contains(problems, "520 bytes") {
		t.Fatalf("problems are %q, expected the name's size", problems)
	}
}
