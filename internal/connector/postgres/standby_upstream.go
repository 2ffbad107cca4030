package postgres

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// upstreamLookupTimeout bounds the delay of a report by a host name that only the standby can resolve.
	upstreamLookupTimeout = 250 * time.Millisecond
	// upstreamLookupInterval is the age at which the result of a lookup is replaced.
	upstreamLookupInterval = time.Minute
	// defaultApplicationName is that of a WAL receiver whose server has no cluster_name.
	defaultApplicationName = "walreceiver"
)

// serverAddressesQuery shows the addresses that a proxy in url hides. pg_settings omits a setting that the role may not read.
const serverAddressesQuery = `
SELECT current_setting('cluster_name') AS clusterName, current_setting('port')::int AS port, array_remove(host(inet_server_addr())
	|| (SELECT regexp_split_to_array(setting, '\s*,\s*') FROM pg_settings WHERE name = 'unix_socket_directories' AND setting <> ''), NULL) AS hosts`

// serverAddresses is what a server says about how its standbys can reach it.
type serverAddresses struct {
	// ClusterName is inherited by each copy of the server, whose WAL receiver has it as its default name.
	ClusterName string
	Port        uint16
	Hosts       []string
}

func (a *serverAddresses) listAddresses(conn *pgconn.PgConn) []string {
	addresses := []string{conn.Conn().RemoteAddr().String()}
	for _, host := range a.Hosts {
		addOnce(&addresses, endpoint{host: host, port: a.Port}.String())
	}
	return addresses
}

// upstreamResolver caches the addresses of the server from which one host streams.
type upstreamResolver struct {
	upstream   endpoint
	addresses  []string
	resolvedAt time.Time
}

func (r *upstreamResolver) resolveUpstream(ctx context.Context, upstream endpoint) []string {
	if upstream.host == "" {
		return nil
	}
	if upstream == r.upstream && time.Since(r.resolvedAt) < upstreamLookupInterval {
		return r.addresses
	}
	if upstream != r.upstream {
		r.upstream, r.addresses = upstream, []string{upstream.String()}
	}
	if network, _ := pgconn.NetworkAddress(upstream.host, upstream.port); network != "unix" {
		ctx, cancel := context.WithTimeout(ctx, upstreamLookupTimeout)
		defer cancel()
		if resolved, err := net.DefaultResolver.LookupHost(ctx, upstream.host); err == nil {
			r.addresses = []string{upstream.String()}
			for _, upstream.address = range resolved {
				addOnce(&r.addresses, upstream.String())
			}
		}
	}
	r.resolvedAt = time.Now()
	return r.addresses
}

// upstreamKind classifies the address at which a host of url says that it streams.
type upstreamKind int

const (
	// upstreamUnknown may be a proxy or another network's address of any server, or a standby outside url.
	upstreamUnknown upstreamKind = iota
	upstreamPrimary
	upstreamHost
)

func (v *standbyView) classifyUpstream(report *hostReport) upstreamKind {
	isUpstream := func(address string) bool { return slices.Contains(report.upstreamAddresses, address) }
	if slices.ContainsFunc(v.listing.primaryAddresses, isUpstream) {
		return upstreamPrimary
	}
	kind := upstreamUnknown
	for address, other := range v.reports {
		switch {
		case other.err != nil, !isUpstream(address) && !slices.ContainsFunc(other.addresses, isUpstream):
		case other.serverIdentity == v.primary:
			return upstreamPrimary
		case other.isStandbyOf(v.primary) && other.StartUnixMicro != report.StartUnixMicro:
			kind = upstreamHost
		}
	}
	return kind
}

// checkUpstream fails for a streaming host that nothing distinguishes from one which cascades from a standby outside url.
func (v *standbyView) checkUpstream(report *hostReport) error {
	key := getSenderKey(report.SenderName)
	hasDefaultName := key == getSenderKey(defaultApplicationName) || key == getSenderKey(v.listing.clusterName) && v.listing.clusterName != ""
	if !hasDefaultName || v.classifyUpstream(report) != upstreamUnknown {
		return nil
	}
	return fmt.Errorf("the standby %s has the default name %q and streams from %v, which is not a known address of the primary or of another host of url: "+
		"add that server to url if it is a standby, and otherwise give %[1]s its own slot or application_name", report.endpoint.formatHost(), report.SenderName, report.getUpstream())
}
