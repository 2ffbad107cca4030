package rowstore

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/origin"
)

func TestVisitRowsAgreesWithReadRow(t *testing.T) {
	disk := vfs.NewMem()
	createTestStore(t, disk)
	store := openTestStore(t, disk)
	var keys [][]byte
	for item := range 100 {
		// Each unwritten key is a prefix of a written one in the same slot.
		keys = append(keys, fmt.Appendf(nil, "{%d}", item), fmt.Appendf(nil, "{%d}:written", item))
		_, err := store.Commit([]origin.Write{{Key: keys[len(keys)-1], Value: make([]byte, item*maxHeldRowBytes/50), IsDelete: item == 0}}, CommitOptions{})
		requireNoError(t, err)
		if item == 70 {
			requireNoError(t, store.pebble.Flush())
		}
	}
	visitCount := 0
	requireNoError(t, store.VisitRows(keys, func(index int, row origin.Row) error {
		expected, err := store.ReadRow(keys[visitCount])
		if index != visitCount || !reflect.DeepEqual(row, expected) {
			t.Errorf("visit %d has index %d and version %d, expected the row of %s at version %d", visitCount, index, row.Version, keys[visitCount], expected.Version)
		}
		visitCount++
		return err
	}))
	if visitCount != len(keys) {
		t.Errorf("visit count is %d, expected %d", visitCount, len(keys))
	}
}
