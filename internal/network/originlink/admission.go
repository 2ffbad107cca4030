package originlink

import (
	"slices"

	"example.com/lodestar/internal/network/rpc"
)

// RankAdmissions groups the indexes of a shard's admission servers by region, with the active replica's first. Only the
// first group with a live server holds shares, so a miss crosses to another region once, and a dead region holds none.
// The servers of a shard with one origin are one group.
func (l *Link) RankAdmissions(servers []rpc.Address) (groups [][]int) {
	regions := []string{l.GetAddress().Region}
	groups = make([][]int, 1)
	for index, server := range servers {
		rank := 0
		if l.HasStandbys() {
			rank = slices.Index(regions, server.Region)
		}
		if rank < 0 {
			rank, regions, groups = len(regions), append(regions, server.Region), append(groups, nil)
		}
		groups[rank] = append(groups[rank], index)
	}
	return slices.DeleteFunc(groups, func(group []int) bool { return len(group) == 0 })
}
