package storage

import (
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
)

// OriginState is the replicated state of the origin's epoch (I10).
type OriginState struct {
	wire.EpochHolder
	// HasCommits is set once a replicated commit is applied. AppliedState codes it.
	HasCommits bool
	// startHead was the head at the claim, and its record was published in startHeadEpoch.
	startHead      keyspace.Index
	startHeadEpoch wire.OriginEpoch
}

// Code implements wire.Coder.
func (o *OriginState) Code(c *wire.Codec) {
	o.EpochHolder.Code(c)
	wire.Int(c, &o.startHead)
	wire.Int(c, &o.startHeadEpoch)
}

// GetHeadEpoch returns the epoch in which the record at the head was published.
func (s *AppliedState) GetHeadEpoch() wire.OriginEpoch {
	if s.Head > s.Origin.startHead {
		return s.Origin.Epoch
	}
	return s.Origin.startHeadEpoch
}

// AllowsClaim reports whether the compare-and-swap of claim would succeed.
func (s *AppliedState) AllowsClaim(claim *wire.EpochClaim) bool {
	return claim.PreviousEpoch == s.Origin.Epoch && claim.Holder.Epoch > s.Origin.Epoch && s.Head <= claim.MaxHead.Index
}

func (s *AppliedState) applyClaim(claim *wire.EpochClaim) {
	if s.AllowsClaim(claim) {
		s.Origin = OriginState{EpochHolder: claim.Holder, HasCommits: s.Origin.HasCommits, startHead: s.Head, startHeadEpoch: s.GetHeadEpoch()}
	}
}
