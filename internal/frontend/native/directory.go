package native

import (
	"cmp"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/format/wire"
)

const (
	// AnnouncementInterval is the longest time between a gateway's announcements on a connection.
	AnnouncementInterval = time.Second
	// announcementLifetime lets one announcement be late by its whole interval.
	announcementLifetime = 2*AnnouncementInterval + listingLifetime
	// listingLifetime is how long a server reuses a listing of the gateways.
	listingLifetime = 50 * time.Millisecond
)

// Gateway is an entry of a Directory.
type Gateway struct {
	Member wire.Member
	// Weight is proportional to the load that the gateway should get. It is 0 while the gateway drains.
	Weight uint16
}

// Code implements wire.Coder.
func (g *Gateway) Code(c *wire.Codec) {
	g.Member.Code(c)
	wire.Int(c, &g.Weight)
}

// NewVerdict returns the announcement with which one gateway tells another, judged, whether it keeps stalling.
func NewVerdict(judged wire.Member, keepsStalling bool) *Gateway {
	if keepsStalling {
		return &Gateway{Member: judged}
	}
	return &Gateway{Member: judged, Weight: 1}
}

// IsAccused reports whether most of the gateways that judge this one find that it keeps stalling.
func (s *Server) IsAccused() bool {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	now, margin := s.GetTime(), 0
	for _, verdict := range s.registry.announcements {
		switch {
		case now.Sub(verdict.receivedAt) >= announcementLifetime:
		case verdict.Weight == 0:
			margin++
		default:
			margin--
		}
	}
	return margin > 0
}

// Directory lists the live gateways of all regions, by name.
type Directory []Gateway

// Code implements wire.Coder.
func (d *Directory) Code(c *wire.Codec) {
	wire.Slice(c, (*[]Gateway)(d), func(c *wire.Codec, gateway *Gateway) { gateway.Code(c) })
}

// ComputeDigest returns the directory's Capacity.DirectoryDigest.
func (d *Directory) ComputeDigest() (digest uint32) {
	for _, gateway := range *d {
		digest = crc32.Update(digest, crc32.IEEETable, wire.Append(nil, &gateway.Member))
	}
	return digest
}

// listing is an immutable view of the gateways.
type listing struct {
	directory Directory
	// capacity has no Load.
	capacity  Capacity
	expiresAt time.Time
}

type announcement struct {
	Gateway
	receivedAt time.Time
}

// registry holds the latest announcement of each connection.
type registry struct {
	mutex         sync.Mutex
	announcements map[*connection]announcement
	latest        atomic.Pointer[listing]
}

func (r *registry) add(sender *connection, added announcement) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.announcements[sender] = added
}

func (r *registry) remove(sender *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.announcements, sender)
}

func (r *registry) listGateways(now time.Time) (gateways []Gateway) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range r.announcements {
		if now.Sub(entry.receivedAt) < announcementLifetime {
			gateways = append(gateways, entry.Gateway)
		}
	}
	slices.SortFunc(gateways, func(a, b Gateway) int {
		return cmp.Or(cmp.Compare(a.Member.Name, b.Member.Name), cmp.Compare(b.Weight, a.Weight))
	})
	return slices.CompactFunc(gateways, func(a, b Gateway) bool { return a.Member.Name == b.Member.Name })
}

func (s *Server) getListing(now time.Time) *listing {
	if latest := s.registry.latest.Load(); latest != nil && now.Before(latest.expiresAt) {
		return latest
	}
	latest := &listing{directory: s.GetGateways(), expiresAt: now.Add(listingLifetime)}
	latest.capacity.DirectoryDigest = latest.directory.ComputeDigest()
	for _, gateway := range latest.directory {
		if gateway.Member.RESPAddr == s.node.GetMember().RESPAddr {
			latest.capacity.Weight = gateway.Weight
		}
	}
	s.registry.latest.Store(latest)
	return latest
}
