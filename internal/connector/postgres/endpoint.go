package postgres

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"

	"example.com/lodestar/internal/config"
)

// endpoint is one address of one host in the URL.
type endpoint struct {
	host string
	port uint16
	// address is empty for a Unix socket, and for a host name that did not resolve.
	address string
}

func (e endpoint) String() string {
	_, text := pgconn.NetworkAddress(cmp.Or(e.address, e.host), e.port)
	return text
}

// formatHost returns the host of url to which e belongs, as an operator names it.
func (e endpoint) formatHost() string { return endpoint{host: e.host, port: e.port}.String() }

// restrictOptions limits a connection attempt to e. If e.host no longer has e.address, the attempt goes to its current addresses.
func (e endpoint) restrictOptions(options *pgconn.Config) {
	// A host has one entry for each TLS configuration that its sslmode allows.
	entries := slices.DeleteFunc(listHostEntries(options), func(entry *pgconn.FallbackConfig) bool { return entry.Host != e.host || entry.Port != e.port })
	options.Host, options.Port, options.Fallbacks = e.host, e.port, nil
	if len(entries) > 0 { // A service file can change.
		options.TLSConfig, options.Fallbacks = entries[0].TLSConfig, entries[1:]
	}
	lookUpHost := options.LookupFunc
	options.LookupFunc = func(ctx context.Context, host string) ([]string, error) {
		addresses, err := lookUpHost(ctx, host)
		if slices.Contains(addresses, e.address) {
			return []string{e.address}, nil
		}
		return addresses, err
	}
}

func listHostEntries(options *pgconn.Config) []*pgconn.FallbackConfig {
	return append([]*pgconn.FallbackConfig{{Host: options.Host, Port: options.Port, TLSConfig: options.TLSConfig}}, options.Fallbacks...)
}

// resolveEndpoints returns the endpoints of the URL, in the order in which libpq tries them.
func resolveEndpoints(ctx context.Context, c *config.Postgres) ([]endpoint, error) {
	options, err := parseURL(c, c.URL, probeApplicationName, nil)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, options.ConnectTimeout)
	defer cancel()
	var hosts []endpoint
	for _, entry := range listHostEntries(options) {
		addOnce(&hosts, endpoint{host: entry.Host, port: entry.Port})
	}
	resolved := make([][]endpoint, len(hosts))
	var lookups sync.WaitGroup
	for index, host := range hosts {
		resolved[index] = []endpoint{host}
		if network, _ := pgconn.NetworkAddress(host.host, host.port); network == "unix" {
			continue
		}
		lookups.Go(func() {
			addresses, err := options.LookupFunc(ctx, host.host)
			if err != nil {
				return // A connection attempt reports the error.
			}
			resolved[index] = nil
			for _, host.address = range addresses {
				addOnce(&resolved[index], host)
			}
		})
	}
	lookups.Wait()
	return slices.Concat(resolved...), nil
}
