package postgres

import (
	"fmt"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin"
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

func TestGroupOfLockedRowsKeepsTheSession(t *testing.T) {
	f := startFleet(t, productsSchema+"; INSERT INTO products SELECT generate_series(101, 201), 1", priceTable)
	f.expectValue("price:{1}", "1.00")
	f.executeOn(f.connect(), "BEGIN; SELECT id FROM products WHERE id <= 200 FOR UPDATE")
	session, writes := f.backend.session.Load(), make([]origin.Write, 201)
	for index := range writes {
		writes[index] = origin.Write{Key: fmt.Appendf(nil, "price:{%d}", index+1), Value: []byte("6")}
	}
	for index, outcome := range f.backend.ApplyWrites(writes)()[:200] {
		if outcome.Status != wire.WriteRefused {
			t.Fatalf("write %d has status %d (%s), expected a refusal", index, outcome.Status, outcome.Reason)
		}
	}
	if f.expectValue("price:{201}", "6.00"); f.backend.session.Load() != session {
		t.Fatal("the session ended, expected it to outlast the lock waits")
	}
}
