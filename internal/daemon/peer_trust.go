package daemon

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/network/transport"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

const (
	// dropAuthority is the reason for closing a connection whose authority was removed.
	dropAuthority = "authority"

	reauthenticationTimeout     = 2 * time.Second
	maxReauthenticationCount    = 8
	connectionIDExporterLabel   = "EXPORTER-lodestar-connection-id"
	reauthenticationAcceptReply = 1
)

// connectionID is known to the two ends of one TLS connection, and to nobody else.
type connectionID [32]byte

// peerConnections closes the RPC connections that rest on an authority that is no
// longer trusted. Closing those of honest peers too would fail the writes in flight
// at each rotation, so a dialer reauthenticates: it sends the connection's ID over a
// second connection, whose certificates then stand for the first at both ends.
type peerConnections struct {
	mutex sync.Mutex // guards the maps and their elements' authorities
	// A process that dials itself has one ID in both maps.
	accepted, dialed map[connectionID]*peerConnection
}

type peerConnection struct {
	conn          *transport.TLSConn
	peerAuthority *x509.Certificate
	// role is that of the dialer of an accepted connection.
	role pki.Role
	// The remaining fields are set only for a dialed connection.
	region       string
	target       pki.Target
	ownAuthority *x509.Certificate
}

// getPeerAuthority takes an accepted connection.
func getPeerAuthority(conn *transport.TLSConn) *x509.Certificate {
	chain := conn.ConnectionState().VerifiedChains[0]
	return chain[len(chain)-1]
}

// trackConnection keeps connection in table until it is closed.
func (c *peerConnections) trackConnection(table map[connectionID]*peerConnection, connection *peerConnection) {
	state := connection.conn.ConnectionState()
	material, err := state.ExportKeyingMaterial(connectionIDExporterLabel, nil, len(connectionID{}))
	if err != nil {
		panic(fmt.Sprintf("export the ID of a TLS 1.3 connection: %v", err))
	}
	id := connectionID(material)
	connection.conn.OnClose = func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(table, id)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	table[id] = connection
}

// selectConnections returns the connections of table that match.
func (c *peerConnections) selectConnections(table map[connectionID]*peerConnection, matches func(*peerConnection) bool) map[connectionID]*peerConnection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	selected := map[connectionID]*peerConnection{}
	for id, connection := range table {
		if matches(connection) {
			selected[id] = connection
		}
	}
	return selected
}

// watchPeerAuthorities applies the loaded certificates to the open connections until ctx ends.
func (p *Process) watchPeerAuthorities(ctx context.Context) {
	for clock.Sleep(ctx, reloadInterval) == nil {
		p.applyAuthorities(ctx)
	}
}

func (p *Process) applyAuthorities(ctx context.Context) {
	identity := p.credentials.identity.Load()
	isUntrusted := func(c *peerConnection) bool { return !identity.IsTrusted(c.peerAuthority) }
	p.closeUntrustedConnections(p.peers.accepted, isUntrusted)

	var group errgroup.Group
	group.SetLimit(maxReauthenticationCount)
	isOutdated := func(c *peerConnection) bool {
		return isUntrusted(c) || !pki.IsSameAuthority(c.ownAuthority, identity.RoleAuthority)
	}
	for id, connection := range p.peers.selectConnections(p.peers.dialed, isOutdated) {
		group.Go(func() error { return p.reauthenticate(ctx, identity, id, connection) })
	}
	if err := group.Wait(); err != nil && ctx.Err() == nil {
		p.Logger.Warn("cannot move a connection to the new certificates", "error", err)
	}
	p.closeUntrustedConnections(p.peers.dialed, isUntrusted)
}

func (p *Process) closeUntrustedConnections(table map[connectionID]*peerConnection, isUntrusted func(*peerConnection) bool) {
	for _, connection := range p.peers.selectConnections(table, isUntrusted) {
		p.reportDrop("rpc", dropAuthority, connection.conn.RemoteAddr(), errors.New("the authority of the peer's certificate is no longer trusted"))
		_ = connection.conn.Close()
	}
}

func (p *Process) reauthenticate(ctx context.Context, identity *pki.Identity, id connectionID, connection *peerConnection) error {
	ctx, cancel := context.WithTimeout(ctx, reauthenticationTimeout)
	defer cancel()
	conn, authority, err := p.dialTLS(ctx, identity, connection.region, connection.target, pki.ReauthenticationProtocol)
	if err == nil {
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		_, err = conn.Write(id[:])
	}
	if err == nil {
		_, err = io.ReadFull(conn, make([]byte, 1))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", connection.target.Address, err)
	}
	p.peers.mutex.Lock()
	defer p.peers.mutex.Unlock()
	connection.peerAuthority, connection.ownAuthority = authority, identity.RoleAuthority
	return nil
}

// serveReauthentication replies only if the ID is that of an open connection of sender's role.
func (c *peerConnections) serveReauthentication(conn *transport.TLSConn, sender pki.Role) {
	defer conn.Close()
	var id connectionID
	_ = conn.SetDeadline(time.Now().Add(reauthenticationTimeout))
	if _, err := io.ReadFull(conn, id[:]); err != nil {
		return
	}
	c.mutex.Lock()
	connection := c.accepted[id]
	isKnown := connection != nil && connection.role == sender
	if isKnown {
		connection.peerAuthority = getPeerAuthority(conn)
	}
	c.mutex.Unlock()
	if isKnown {
		_, _ = conn.Write([]byte{reauthenticationAcceptReply})
	}
}

// getAuthorityStatus lists the authorities that the process trusts, and those on which it depends.
func (p *Process) getAuthorityStatus() *status.Authorities {
	identity := p.credentials.identity.Load()
	inUse := map[string]bool{identity.RoleAuthority.Subject.CommonName: true, identity.ServerAuthority.Subject.CommonName: true}
	p.peers.mutex.Lock()
	for _, connection := range p.peers.dialed {
		inUse[connection.ownAuthority.Subject.CommonName] = true
	}
	p.peers.mutex.Unlock()
	authorities := &status.Authorities{InUse: slices.Sorted(maps.Keys(inUse))}
	for _, authority := range identity.Authorities {
		authorities.Trusted = append(authorities.Trusted, authority.Subject.CommonName)
	}
	return authorities
}
