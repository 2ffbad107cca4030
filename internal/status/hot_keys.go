package status

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/lodestar/internal/security/pki"
)

// OtherFamilies stands for the families that a process does not count apart. It is no family's name.
const OtherFamilies = ":other"

// HotKey is a frequently read key. A miss is a read that the origin answered.
type HotKey struct {
	Key               []byte  `json:"key_base64"`
	ReadsPerSecond    float64 `json:"reads_per_second"`
	MissesPerSecond   float64 `json:"misses_per_second"`
	RefusalsPerSecond float64 `json:"refusals_per_second"`
}

// FleetHotKey is the sum over the processes of one role that list a key.
type FleetHotKey struct {
	HotKey
	Role pki.Role
	// Busiest is the one of them with the most reads of it.
	Busiest string
}

// ListHotKeys returns the hot keys of the fleet, hottest first. Cache nodes also count what gateways forward, so a key has the rates of the role that reads it more.
func (f *Fleet) ListHotKeys() (hotKeys []FleetHotKey) {
	type identity struct {
		role pki.Role
		key  string
	}
	sums, busiestRates := map[identity]FleetHotKey{}, map[identity]float64{}
	for _, process := range f.Processes {
		for _, hot := range process.HotKeys {
			id := identity{process.Role, string(hot.Key)}
			sum := sums[id]
			sum.HotKey = HotKey{hot.Key, sum.ReadsPerSecond + hot.ReadsPerSecond, sum.MissesPerSecond + hot.MissesPerSecond, sum.RefusalsPerSecond + hot.RefusalsPerSecond}
			if sum.Role = process.Role; hot.ReadsPerSecond > busiestRates[id] {
				sum.Busiest, busiestRates[id] = process.Name, hot.ReadsPerSecond
			}
			sums[id] = sum
		}
	}
	for id, sum := range sums {
		atNodes, atGateways := sums[identity{pki.RoleCache, id.key}], sums[identity{pki.RoleGateway, id.key}]
		if (id.role == pki.RoleCache) == (atNodes.ReadsPerSecond > atGateways.ReadsPerSecond) {
			hotKeys = append(hotKeys, sum)
		}
	}
	slices.SortFunc(hotKeys, func(first, second FleetHotKey) int {
		return cmp.Or(cmp.Compare(second.ReadsPerSecond, first.ReadsPerSecond), bytes.Compare(first.Key, second.Key))
	})
	return hotKeys
}
