package existence

import (
	"os"
	"testing"

	"example.com/lodestar/internal/keyspace"
)

func TestStoredFilterWithAbsenceIsRead(t *testing.T) {
	encoded, err := os.ReadFile("testdata/filter-with-absence.bin")
	if err != nil {
		t.Fatal(err)
	}
	filter, err := Parse(encoded)
	if err != nil {
		t.Fatal(err)
	}
	for key, expected := range map[string]bool{"price:{1}": true, "price:{2}": false} {
		if mayContain := filter.MayContain(keyspace.HashKey([]byte(key))); mayContain != expected {
			t.Errorf("MayContain(%s) = %v, expected %v", key, mayContain, expected)
		}
	}
	for key, expected := range map[string]Absence{"price:{2}": {Version: 16385, WrittenAt: 16384}, "stock:{2}": {}} {
		if absence, isFound := filter.Scope.FindAbsence([]byte(key)); !isFound || absence != expected {
			t.Errorf("FindAbsence(%s) = %v, %v, expected %v, true", key, absence, isFound, expected)
		}
	}
}
