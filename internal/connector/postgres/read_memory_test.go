package postgres

import (
	"errors"
	"testing"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/origin"
)

func TestFillKeepsNoValueWithoutAReservation(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{3}", "3.00")
	f.write("price:{1}", "9.00", frontend.StatusOK)
	// The first key is in the origin's store, and the second is queried.
	keys := [][]byte{[]byte("price:{1}"), []byte("price:{2}")}
	for index, result := range f.backend.ReadRows(keys, func([]byte) error { return origin.ErrReadMemory }) {
		if !errors.Is(result.Err, origin.ErrReadMemory) || result.Row.Value != nil {
			t.Errorf("the result of %s is %+v, expected ErrReadMemory and no value", keys[index], result)
		}
	}
}
