package postgres

import (
	"fmt"
	"testing"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/wire"
)

func TestLockTimeoutsOfAGroupAreBounded(t *testing.T) {
	f := startFleet(t, productsSchema+"; ALTER TABLE products ADD timeout interval DEFAULT current_setting('lock_timeout')::interval", priceTable)
	f.expectValue("price:{1}", "1.00")
	for _, group := range []struct {
		writeCount  int
		expectedSum string
	}{{200, "00:00:02"}, {3, "00:00:00.3"}} {
		f.execute("DELETE FROM products")
		writes := make([]origin.Write, group.writeCount)
		for index := range writes {
			writes[index] = origin.Write{Key: fmt.Appendf(nil, "price:{%d}", index), Value: []byte("6")}
		}
		for index, outcome := range f.backend.ApplyWrites(writes)() {
			if outcome.Status != wire.WriteSequenced {
				t.Fatalf("write %d has status %d (%s), expected it to be sequenced", index, outcome.Status, outcome.Reason)
			}
		}
		if sum := f.execute("SELECT sum(timeout) FROM products"); sum != group.expectedSum {
			t.Fatalf("the lock timeouts of %d writes sum to %s, expected %s", group.writeCount, sum, group.expectedSum)
		}
	}
}
