package config

import "time"

// The limits of settings. The roles check the same limits in their constructors.
const (
	// MinCacheMemory is the smallest cache.memory, in bytes.
	MinCacheMemory = 60 << 20
	// MaxCacheMemory is the largest cache.memory whose part for entries the store can address.
	MaxCacheMemory = 2 << 40
	// MaxBudget is the largest budget, in key reads per second.
	MaxBudget = 100_000_000
	// MinGatewayMemory is the smallest gateway.memory, in bytes.
	MinGatewayMemory = 96 << 20
	// MinRequestTimeout is the shortest cache.request_timeout.
	MinRequestTimeout = 100 * time.Millisecond
	// MinTransferRate is the lowest cache.transfer_rate, in bytes per second.
	MinTransferRate = 1 << 10
	// MaxReplicaCount is the largest number of replicas of one log, or of one origin.
	MaxReplicaCount = 7
	// MinReplicaCountWithSpare is the least with which the others can agree to replace a dead one.
	MinReplicaCountWithSpare = 3
	// MaxFamilyWeight is the largest admission weight of a family.
	MaxFamilyWeight = 1000
	// MaxItems is the largest item count of the base data set.
	MaxItems = 1 << 40
)

// CanServeFamilyStale reports whether family may have a max_stale.
func CanServeFamilyStale(family string) bool {
	return family != "" && family != "price" && family != "stock"
}

// ComputeMaxThreadCount returns the bound on GOMAXPROCS for a process with memoryBytes. It keeps
// the per-thread caches and buffers, of the Go runtime and of the servers, a small part of the heap.
func ComputeMaxThreadCount(memoryBytes int64) int {
	const bytesPerThread = 32 << 20
	return int(max(memoryBytes/bytesPerThread, 2))
}
