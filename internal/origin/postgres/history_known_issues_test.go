package postgres

import (
	"fmt"
	"testing"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/verify/knownissue"
)

// The stored value stands for one that an earlier release got under a login trigger or from a standby_url, removed since.
func TestUpgradeRemovesAWrongValueWhoseCauseWasRemoved(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.stopOriginWithoutLineage()
	f.requireNoError(rowstore.AccessStore(f.disk, "/origin", 0, func(store *rowstore.Store) error {
		_, err := store.Commit([]origin.Write{{Key: []byte("price:{1}"), Value: []byte("wrong")}}, rowstore.CommitOptions{})
		return err
	}))
	f.startOrigin()
	var value string
	f.waitUntil("the origin serves the key", func() bool {
		entry, err := f.readAtOrigin("price:{1}")
		value = string(entry.Value)
		return err == nil
	})
	var symptom error
	if value != "1.00" {
		symptom = fmt.Errorf("price:{1} = %q, expected 1.00", value)
	}
	knownissue.ExpectFailure(t, symptom)
}
