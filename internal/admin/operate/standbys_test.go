package operate

import (
	"fmt"
	"strings"
	"testing"

	"example.com/lodestar/internal/status"
)

func TestStandbyCommandReachesOnlyTheShardsOfOneStandby(t *testing.T) {
	shared := []status.Standby{{Name: "db-1:5432"}, {Name: "db-2:5432"}}
	listings := map[int][]status.Standby{0: shared, 1: shared, 2: {{Name: "db-2:5433"}, {Name: "db-3:5432"}}}
	for _, test := range []struct {
		target       string
		shardIndexes []int
		expected     string
	}{
		{"db-2:5432", []int{0, 1, 2}, "db-2:5432 [0 1] <nil>"},
		{"db-3", []int{0, 1, 2}, "db-3:5432 [2] <nil>"},
		{"db-2", []int{0, 1, 2}, `matches the standbys ["db-2:5432" "db-2:5433"]`},
		{"db-9", []int{0, 1, 2}, "db-9 [0 1 2] <nil>"},
		{"db-2:5433", []int{0, 1, 2, 3}, "db-2:5433 [2 3] <nil>"},
		{"db-3", []int{0, 1, 2, 3}, "give its full name"},
	} {
		if result := fmt.Sprintln(resolveStandby(test.target, test.shardIndexes, listings)); !strings.Contains(result, test.expected) {
			t.Errorf("resolveStandby(%q, %v) = %s, expected %s", test.target, test.shardIndexes, result, test.expected)
		}
	}
}
