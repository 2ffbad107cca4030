package lease

import (
	"slices"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// revocations ends the lease of a former holder that has lost the log, but that its successor can reach.
type revocations struct {
	group   *rpc.LinkGroup
	targets []*revocationTarget
	// receivedAt is when this process's own lease was last revoked.
	receivedAt clock.Instant
}

type revocationTarget struct {
	link *rpc.Link
	// isSent applies to the link's current connection.
	isSent bool
}

// connectFormerHolders keeps a link to each former holder of this node's name in the latest map.
func (l *Lease) connectFormerHolders() {
	own, r := l.options.Member, &l.revocations
	unused := r.targets
	r.targets = nil
	for _, holder := range l.latestMap.FormerHolders {
		if !l.isListed || holder.Name != own.Name || holder.RPCAddr == own.RPCAddr {
			continue
		}
		address := rpc.Address{Region: own.Region, HostPort: holder.RPCAddr}
		if index := slices.IndexFunc(unused, func(target *revocationTarget) bool { return target.link.GetAddress() == address }); index >= 0 {
			r.targets = append(r.targets, unused[index])
			unused = slices.Delete(unused, index, index+1)
		} else {
			r.targets = append(r.targets, r.connectTarget(address))
		}
	}
	for _, target := range unused {
		target.link.Close()
	}
}

func (r *revocations) connectTarget(address rpc.Address) *revocationTarget {
	target := new(revocationTarget)
	target.link = r.group.NewLink(address, rpc.LinkCallbacks{OnMessage: func(wire.Message) {}, OnDisconnect: func() { target.isSent = false }})
	return target
}

// SendRevocations sends one on each new connection to a former holder. Without a lease, the node's map may be outdated.
func (l *Lease) SendRevocations() {
	for _, target := range l.revocations.targets {
		if link := target.link; !target.isSent && l.IsHeld() && link.GetState() == rpc.LinkUp {
			holder := wire.NameHolder{Name: l.options.Member.Name, RPCAddr: link.GetAddress().HostPort}
			target.isSent = link.Send(&wire.NameRevocation{Holder: holder, LogID: l.mapLogID})
		}
	}
}

// HandleRevocation ends the lease. That is always safe, and the next head renews it if the name is still this node's.
func (l *Lease) HandleRevocation(revocation *wire.NameRevocation) {
	if revocation.Holder != l.options.Member.GetHolder() || revocation.LogID.GetShard() != l.mapLogID.GetShard() {
		return
	}
	l.options.Logger.Warn("a process at another address has taken this node's name; refusing requests unless the log confirms the name")
	l.listedAt, l.aliveAt, l.revocations.receivedAt = clock.Never, clock.Never, l.env.Now()
	l.CloseExpiredHits()
}
