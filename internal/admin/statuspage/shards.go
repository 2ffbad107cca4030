package statuspage

import "example.com/lodestar/internal/status"

// shardView is a row of the table of shards.
type shardView struct {
	Index int
	// Style is that of the shard's worst process.
	Style                               stateStyle
	Slots, Nodes, ProofAge, OriginReads string
}

func listShardViews(shards []status.Shard) (views []shardView) {
	for _, shard := range shards {
		view := shardView{Index: shard.Index, Slots: shard.FormatSlots(), Nodes: shard.FormatNodeStates(), ProofAge: formatSeconds(shard.MaxProofAgeSeconds), OriginReads: noValue}
		for _, state := range status.StatesBySeverity {
			if shard.NodeStates[state]+shard.ServerStates[state] > 0 {
				view.Style = getStateStyle(state)
			}
		}
		if origin := shard.Origin; origin != nil {
			view.OriginReads = formatCount(origin.ReadsLastSecond) + " of " + formatCount(origin.Budget)
		}
		views = append(views, view)
	}
	return views
}
