package transfer

import (
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// bytesPerLink is what a donor sends before each further connection to it, so that handshakes stay a small part of its work.
const bytesPerLink = 8 << 20

// donorLink is one connection that carries a donor's chunks.
type donorLink struct {
	*rpc.Link
	requestCount int
}

// selectLink returns the responsive link with the fewest requests. The first is the node's link to the donor.
func (d *donorState) selectLink() *donorLink {
	best := d.links[0]
	for _, other := range d.links[1:] {
		if other.requestCount < best.requestCount && other.GetState() == rpc.LinkUp {
			best = other
		}
	}
	return best
}

// addLink opens a further connection to donor while the node has fewer in use than workers. One
// core encrypts a connection and one decrypts it, which bounds it at about the rate of one worker.
func (r *Recipient) addLink(donor *donorState) {
	if donor.receivedBytes < len(donor.links)*bytesPerLink || donor.requestCount <= len(donor.links) || r.activeDonorCount+len(r.addedLinks) >= r.Workers.CountWorkers() {
		return
	}
	added := new(donorLink)
	added.Link = rpc.NewLink(r.env, donor.link.GetAddress(), rpc.LinkCallbacks{
		OnMessage: func(message wire.Message) {
			if chunk, isChunk := message.(*wire.TransferChunk); isChunk {
				r.HandleChunk(chunk)
			}
		},
		OnDisconnect: func() { r.AbandonRequests(added.Link) },
		ReceiveLimit: r.ReceiveLimit,
	})
	donor.links, r.addedLinks = append(donor.links, added), append(r.addedLinks, added.Link)
}

// closeAddedLinks follows the last transfer.
func (r *Recipient) closeAddedLinks() {
	for _, link := range r.addedLinks {
		link.Close()
	}
	r.addedLinks = nil
}
