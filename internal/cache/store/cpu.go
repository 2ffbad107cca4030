package store

import (
	"sync/atomic"
)

// storeRelease stores value after all earlier stores. Unlike atomic.Int64.Store
// on amd64, it does not wait for their cache misses.
//
//go:noescape
func storeRelease(target *atomic.Int64, value int64)

// addRelease adds delta to a counter that only the caller modifies.
func addRelease(counter *atomic.Int64, delta int64) { storeRelease(counter, counter.Load()+delta) }
