package transfer

import (
	"slices"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// coldCopy is one pass over the entries of a donor that has reported that it is cold. While an owner is down,
// the others wait for its copy and stay cold, but they hold whatever they have since read from the origin.
// The pass runs only while no responsive donor may be warm, and does not make the partition warm.
type coldCopy struct {
	link       *rpc.Link
	cursor     keyspace.Hash
	isComplete bool
}

// addColdCopy plans a pass over the donor at link, unless it has one.
func (t *Transfer) addColdCopy(link *rpc.Link) {
	if !slices.ContainsFunc(t.coldCopies, func(c *coldCopy) bool { return c.link == link }) {
		t.coldCopies = append(t.coldCopies, &coldCopy{link: link})
	}
}

// canContinueCopy requires a current report of the donor, which shows that it is still an owner.
func (t *Transfer) canContinueCopy(c *coldCopy) bool {
	return !c.isComplete && slices.Contains(t.coldDonors, c.link) && c.link.GetState() == rpc.LinkUp
}

func (t *Transfer) needsColdCopy(link *rpc.Link) bool {
	return slices.ContainsFunc(t.coldCopies, func(c *coldCopy) bool { return c.link == link && t.canContinueCopy(c) })
}

// selectColdCopy returns a pass that can continue now, or nil.
func (t *Transfer) selectColdCopy() *coldCopy {
	if index := slices.IndexFunc(t.coldCopies, t.canContinueCopy); index >= 0 {
		return t.coldCopies[index]
	}
	return nil
}
