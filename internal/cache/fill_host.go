package cache

import (
	"slices"
	"time"

	"example.com/lodestar/internal/cache/coverage"
	"example.com/lodestar/internal/cache/fence"
	"example.com/lodestar/internal/cache/fill"
	"example.com/lodestar/internal/cache/store"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

// fillHost implements fill.Host.
type fillHost struct{ *Node }

func (n *Node) newFillManager() *fill.Manager {
	o, m := &n.options, n.metrics
	return fill.NewManager(n.env, fillHost{n}, &n.log, fill.Options{
		Region: o.Member.Region, PartitionCount: o.PartitionCount, Partitions: n.partitions, Store: n.store, HotCopies: &n.hotCopies,
		Owners: &n.membership.owners, PeerLinks: n.membership.peerLinks,
		Shedder: &n.shedder, Admissions: n.admissions, RequestTimeout: o.RequestTimeout,
		MaxFillCount: o.Memory.MaxFillCount, MaxWaiterCount: o.Memory.MaxWaiterCount, PeerBytes: o.Memory.PeerBytes,
		Metrics: fill.Metrics{
			RejectedByFence: m.fillsRejectedByFence, RejectedByFloor: m.fillsRejectedByFloor, Expired: m.fillsExpired,
			OriginFetches: m.originFetches, LimitedMisses: m.limitedMisses,
		},
	})
}

func (n fillHost) ObserveLocal(p *coverage.Partition, hash keyspace.Hash, key []byte) (fill.Observation, bool) {
	return n.observeLocal(p, hash, key)
}

func (n fillHost) Install(p *coverage.Partition, o *fill.Observation, guard fence.Fence, mode store.PutMode) {
	n.install(p, o, guard, mode)
}

func (n fillHost) InstallRecord(p *coverage.Partition, hash keyspace.Hash, entry *keyspace.Entry, index keyspace.Index) {
	n.installRecord(p, hash, entry, index)
}

func (n fillHost) StoreCopy(p *coverage.Partition, a *fill.Answer) { n.storeCopy(p, a) }

func (n fillHost) AnswerWaiter(w *fill.Waiter, a *fill.Answer) { n.answerWaiter(w, a) }

func (n fillHost) RefuseWaiter(w *fill.Waiter, refusal frontend.Result, lastKnown *fill.Answer) {
	n.refuseWaiter(w, refusal, lastKnown)
}

func (n fillHost) MakeRefusal(reason string, retryAfter time.Duration) frontend.Result {
	return n.makeRefusal(reason, retryAfter)
}

func (n fillHost) ScheduleTick() { n.scheduleTick() }

func (n fillHost) GetPeerName(p *fill.Peer) string {
	return n.GetPlacement().Nodes[slices.Index(n.membership.peers, p)].Name
}

func (n fillHost) SelectRelay(spread uint64, isUsable func(*fill.Peer) bool) (remote *fill.Peer) {
	peers := n.membership.peers
	for offset := range peers {
		switch p := peers[(spread+uint64(offset))%uint64(len(peers))]; {
		case !isUsable(p):
		case p.Link.GetAddress().Region == n.options.Member.Region:
			return p
		case remote == nil:
			remote = p
		}
	}
	return remote
}
