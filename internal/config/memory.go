package config

import (
	"fmt"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"example.com/lodestar/internal/security/pki"
)

// cgroupSharePercent leaves room for what a cgroup counts beside resident memory: socket buffers, page tables and unwritten snapshots.
const cgroupSharePercent = 90

// ResolveMemory returns the limit on the resident memory of this process, which is a cache node or a gateway.
func (f *Fleet) ResolveMemory(role pki.Role) (int64, error) {
	return f.resolveMemory(role, memlimit.FromCgroup)
}

func (f *Fleet) resolveMemory(role pki.Role, readCgroupLimit memlimit.Provider) (int64, error) {
	configured, withoutLimit, minimum := f.Cache.Memory, int64(256<<20), int64(MinCacheMemory)
	if role == pki.RoleGateway {
		configured, withoutLimit, minimum = f.Gateway.Memory, 1<<30, MinGatewayMemory
	}
	if configured != 0 {
		return int64(configured), nil
	}
	limit, err := readCgroupLimit()
	if err != nil {
		return withoutLimit, nil //nolint:nilerr // The process has no limit, or no cgroup file system that would show one.
	}
	share := int64(min(limit/100*cgroupSharePercent, MaxCacheMemory))
	if share < minimum {
		return 0, fmt.Errorf("%s.memory is %dMiB, which is %d%% of the cgroup's memory limit, expected at least %dMiB", role, share>>20, cgroupSharePercent, minimum>>20)
	}
	return share, nil
}
