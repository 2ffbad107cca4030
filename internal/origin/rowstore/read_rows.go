package rowstore

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
)

const (
	// ReadRows gives each of at most maxReadWorkers goroutines at least minKeysPerWorker keys.
	maxReadWorkers   = 4
	minKeysPerWorker = 1024
)

// ReadRows is ReadRow for many keys. It reads them in the order of their slots, which saves most cache misses in Pebble.
func (s *Store) ReadRows(keys [][]byte) ([]origin.Row, error) {
	// Each element has a key's slot above its index in keys.
	order := make([]uint64, len(keys))
	for index, key := range keys {
		order[index] = uint64(keyspace.GetSlot(key))<<32 | uint64(index)
	}
	slices.Sort(order)
	rows := make([]origin.Row, len(keys))
	var workers errgroup.Group
	for part := range slices.Chunk(order, max(len(keys)/maxReadWorkers+1, minKeysPerWorker)) {
		workers.Go(func() (err error) {
			for _, element := range part {
				index := uint32(element)
				if rows[index], err = s.ReadRow(keys[index]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return rows, workers.Wait()
}
