package postgres

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/rowstore"
)

// ServerProbe holds a reply from every host of the URL. It replaces what a lost lineage knew about former primaries.
type ServerProbe struct {
	results []probeResult
	primary probeResult
	// anchor and standbys start from what LoadAnchor found.
	anchor   cdc.Position
	standbys standbySet
}

// ProbeServers fails unless every host replies, because a silent one may have succeeded the others.
func ProbeServers(ctx context.Context, c *config.Postgres) (*ServerProbe, error) {
	endpoints, err := resolveEndpoints(ctx, c)
	if err != nil {
		return nil, err
	}
	results := make([]probeResult, len(endpoints))
	var probes sync.WaitGroup
	for index, target := range endpoints {
		probes.Go(func() { results[index] = probeEndpoint(ctx, c, target) })
	}
	probes.Wait()
	if err := checkHostsReplied(results); err != nil {
		return nil, fmt.Errorf("every host of url must reply, since any may be the current primary; start this one, or remove it from url if it is not: %w", err)
	}
	primary, err := findLatestPrimary(results)
	if err != nil {
		return nil, err
	}
	return &ServerProbe{results: results, primary: primary}, nil
}

// checkHostsReplied requires all of a host's IPv4 addresses or all of its IPv6 addresses, which lead to the same servers.
func checkHostsReplied(results []probeResult) (err error) {
	type addressGroup struct {
		host   string
		port   uint16
		isIPv6 bool
	}
	getGroup := func(e endpoint) addressGroup { return addressGroup{e.host, e.port, strings.Contains(e.address, ":")} }
	failures := map[addressGroup]error{}
	for _, result := range results {
		group := getGroup(result.endpoint)
		failures[group] = errors.Join(failures[group], result.err)
	}
	for _, result := range results {
		other := getGroup(result.endpoint)
		other.isIPv6 = !other.isIPv6
		if otherErr, hasOther := failures[other]; !hasOther || otherErr != nil {
			err = errors.Join(err, result.err)
		}
	}
	return err
}

// LoadAnchor reads the position and the standbys of the stopped origin of shard in directory, before rowstore.Renumber deletes it.
// A lost directory or an undecodable state has none, and create-log replaces both.
func (s *ServerProbe) LoadAnchor(fs vfs.FS, directory string, shard keyspace.Shard) error {
	err := rowstore.ReadStore(fs, directory, shard, func(store *rowstore.Store) error {
		var saved state
		encoded, err := store.LoadState()
		if err == nil && wire.Decode(encoded, &saved) == nil {
			s.anchor = saved.Cursor.Anchor
		}
		if err != nil {
			return err
		}
		stored, err := openLineageStore(store)
		if err == nil {
			s.standbys = stored.current.standbys
			s.standbys.dropExemptions()
		}
		return err
	})
	if errors.Is(err, rowstore.ErrNoDatabase) {
		return nil
	}
	return err
}

// SaveServerProbe adds probe to the lineage of the stopped origin of shard in directory.
func SaveServerProbe(fs vfs.FS, directory string, shard keyspace.Shard, serverProbe *ServerProbe) error {
	return rowstore.AccessStore(fs, directory, shard, func(store *rowstore.Store) error {
		stored, err := openLineageStore(store)
		if err != nil {
			return err
		}
		return stored.applyChange(func(l *lineage) { l.recordServerProbe(serverProbe) })
	})
}
