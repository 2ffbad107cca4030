package postgres

import (
	"testing"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/keyspace"
)

func (f *testFleet) getStoredVersion(key string) keyspace.Version {
	view, err := f.backend.OpenView()
	f.requireNoError(err)
	defer view.Close()
	row, err := view.ReadRow([]byte(key))
	f.requireNoError(err)
	return row.Version
}

// A record would reach the nodes, which serve its value under their last proof, and then marked stale. The standby has no copy of the slot.
func TestCommitThatAPromotableStandbyLacksGetsNoRecord(t *testing.T) {
	t.Parallel()
	for name, restartsOrigin := range map[string]bool{"same session": false, "new session": true} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			standby := f.startListedStandby()
			f.expectValue("price:{2}", "2.00")
			expected := f.getStoredVersion("price:{2}")
			if restartsOrigin {
				f.stopOrigin()
			}
			f.requireNoError(standby.Stop("fast"))
			f.execute("UPDATE products SET price = 99 WHERE id = 2")
			if restartsOrigin {
				f.startOrigin()
			}
			f.waitForStatus(errMissingStandby.Error())
			f.expectLastingRefusal()
			if version := f.getStoredVersion("price:{2}"); version != expected {
				t.Fatalf("the stored version is %d, expected %d until the standby has the commit", version, expected)
			}
			f.withdrawStandby(formatHostTarget(standby))
			f.expectValue("price:{2}", "99.00")
			f.expectGapCount(0)
		})
	}
}

// A standby's flush position can be inside a record. One that joins must reach servedLSN, which is also what an awaited one must flush.
func TestServedPositionIsTheEndOfTheCommitRecord(t *testing.T) {
	const minCommitRecordBytes = 32 // The record's header and the commit's time.
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{2}", "2.00")
	f.waitUntilListed(0)
	f.execute("UPDATE products SET price = 99 WHERE id = 2")
	f.expectValue("price:{2}", "99.00")
	s := f.connector.session.Load()
	f.stopOrigin()
	start := pglogrepl.LSN(s.core.History.GetCursor().Anchor.Sequence)
	if served := s.standbys.servedLSN; served < start+minCommitRecordBytes {
		t.Errorf("servedLSN is %v, expected the end of the commit record that starts at %v", served, start)
	}
}
