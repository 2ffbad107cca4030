package dataset

import (
	"bytes"
	"compress/flate"
	"testing"
)

var testDataset = Dataset{Items: 1000, PriceBytes: 32, StockBytes: 13, CatalogBytes: 256}

func TestOnlyCanonicalKeysHaveValues(t *testing.T) {
	expectedSizes := map[string]int{"price:{0}": 32, "stock:{42}": 13, "catalog:{999}": 256}
	for key, expectedSize := range expectedSizes {
		value, isBase := testDataset.AppendValue([]byte("x"), []byte(key))
		if !isBase || len(value) != 1+expectedSize || value[0] != 'x' {
			t.Errorf("AppendValue(x, %q) = %d bytes, %v, expected x and %d bytes", key, len(value), isBase, expectedSize)
		}
	}
	for _, key := range []string{
		"", "price", "price:{}", "price:{1000}", "price:{07}", "price:{00}", "price:{+7}", "price:{-1}", "price:7", "price:{7",
		"price:{7}}", "price:{7} ", "Price:{7}", "other:{7}", ":{7}", "price:{18446744073709551617}",
	} {
		if value, isBase := testDataset.AppendValue(nil, []byte(key)); isBase || len(value) != 0 {
			t.Errorf("AppendValue(%q) = %d bytes, %v, expected no value", key, len(value), isBase)
		}
	}
}

func TestParseKeyInvertsAppendKey(t *testing.T) {
	largest := Dataset{Items: MaxItems}
	for expectedFamily := range Families {
		for _, expectedItem := range []uint64{0, 9, 10, MaxItems - 1} {
			key := AppendKey(nil, expectedFamily, expectedItem)
			if familyIndex, item, isBase := largest.ParseKey(key); !isBase || familyIndex != expectedFamily || item != expectedItem {
				t.Errorf("ParseKey(%q) = %d, %d, %v", key, familyIndex, item, isBase)
			}
		}
	}
}

func TestValuesAreIncompressible(t *testing.T) {
	var values []byte
	for item := range testDataset.Items {
		for familyIndex := range Families {
			values, _ = testDataset.AppendValue(values, AppendKey(nil, familyIndex, item))
		}
	}
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.BestCompression)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := writer.Write(values); err != nil || writer.Close() != nil {
		t.Fatalf("compression failed: %v", err)
	}
	if compressed.Len() < len(values) {
		t.Fatalf("%d bytes compress to %d", len(values), compressed.Len())
	}
}

func TestValidateRejectsOutOfRangeFields(t *testing.T) {
	for _, invalid := range []Dataset{{Items: MaxItems + 1}, {PriceBytes: -1}, {CatalogBytes: 1<<20 + 1}} {
		if invalid.Validate() == nil {
			t.Errorf("%+v is valid, expected an error", invalid)
		}
	}
}

func BenchmarkAppendValue(b *testing.B) {
	key, value := []byte("catalog:{123}"), []byte(nil)
	for b.Loop() {
		value, _ = testDataset.AppendValue(value[:0], key)
	}
}
