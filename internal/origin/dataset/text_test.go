package dataset

import (
	"encoding/json"
	"testing"
)

func TestTextValuesAreJSONAndDependOnTheKey(t *testing.T) {
	base := Dataset{Items: 100, CatalogBytes: 256, HasTextValues: true}
	catalogValues := map[string]bool{}
	for keyIndex := range base.CountKeys() {
		key := AppendKeyAt(nil, keyIndex)
		value, _ := base.AppendValue(nil, key)
		prefixed, _ := base.AppendValue([]byte("prefix"), key)
		if !json.Valid(value) || string(prefixed) != "prefix"+string(value) {
			t.Fatalf("value of %s = %q, and %q after a prefix; expected the same JSON", key, value, prefixed)
		}
		if len(value) == base.CatalogBytes {
			catalogValues[string(value)] = true
		}
	}
	if len(catalogValues) != int(base.Items) {
		t.Fatalf("%d different values have %d bytes, expected %d", len(catalogValues), base.CatalogBytes, base.Items)
	}
}
