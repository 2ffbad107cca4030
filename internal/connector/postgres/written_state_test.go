package postgres

import (
	"testing"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

func TestWriteReturnsTheValueThatTheDatabaseStored(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	for value, expected := range map[string]string{"19.9": "19.90", "2.50": "2.50"} {
		result := f.submitUntilAccepted(frontend.Request{Operation: frontend.OperationSet, Key: []byte("price:{1}"), Value: []byte(value), ReturnsState: true})
		if result.Status != frontend.StatusOK || result.WrittenKind != keyspace.KindValue || string(result.Value) != expected {
			t.Errorf("result of the write of %s = %+v, expected the value %s", value, result, expected)
		}
	}
}
