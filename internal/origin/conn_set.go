package origin

import (
	"maps"
	"slices"

	"example.com/lodestar/internal/network/rpc"
)

// connSet holds connections in the order of their addition, so that a simulation is repeatable. The zero value is empty.
type connSet struct {
	ranks      map[rpc.Conn]int
	addedCount int
}

func (s *connSet) add(conn rpc.Conn) {
	if s.ranks[conn] != 0 {
		return
	}
	if s.ranks == nil {
		s.ranks = map[rpc.Conn]int{}
	}
	s.addedCount++
	s.ranks[conn] = s.addedCount
}

func (s *connSet) remove(conn rpc.Conn) { delete(s.ranks, conn) }

func (s *connSet) listConns() []rpc.Conn {
	return slices.SortedFunc(maps.Keys(s.ranks), func(first, second rpc.Conn) int { return s.ranks[first] - s.ranks[second] })
}
