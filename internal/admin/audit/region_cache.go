package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync/atomic"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// maxBatchReplyBytes holds the largest values of one comparison, in base64.
const maxBatchReplyBytes = 2 * status.MaxSampleCount * keyspace.MaxValueBytes

// regionCache reads the keys of one shard in one region, as a client does.
type regionCache struct {
	view       *atomic.Pointer[fleetView]
	region     string
	shardIndex int
}

func (c *regionCache) getName() cacheName { return cacheName{"lodestar", c.region} }

// chooseServer returns a random gateway for half of the reads, and otherwise a random node. It need not be ready.
func (c *regionCache) chooseServer(fleet *status.Fleet) (*status.Process, error) {
	var nodes, gateways []*status.Process
	for index := range fleet.Processes {
		switch process := &fleet.Processes[index]; {
		case process.Region != c.region || process.State == status.StateUnreachable:
		case process.Role == pki.RoleGateway:
			gateways = append(gateways, process)
		case process.Role == pki.RoleCache && process.Shard == c.shardIndex:
			nodes = append(nodes, process)
		}
	}
	if len(gateways) > 0 && (len(nodes) == 0 || rand.IntN(2) == 0) {
		nodes = gateways
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("region %s has no reachable gateway, and no node of shard %d", c.region, c.shardIndex)
	}
	return nodes[rand.IntN(len(nodes))], nil
}

// readKeys does not allow marked-stale replies, so a node that has only those refuses.
func (c *regionCache) readKeys(ctx context.Context, keys [][]byte) ([]reply, error) {
	view := c.view.Load()
	server, err := c.chooseServer(view.fleet)
	if err != nil {
		return nil, err
	}
	var batch struct {
		Results []struct {
			Status  int
			Version keyspace.Version
			Value   []byte
		}
	}
	replies, query := make([]reply, len(keys)), url.Values{}
	for _, key := range keys {
		query.Add("key", string(key))
	}
	response, err := view.client.SendForm(ctx, server.HTTPAddr, "/v1/batch", query)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", server.Name, err)
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusServiceUnavailable:
		for index := range replies {
			replies[index].failure = verdictRefused
		}
		return replies, nil
	case http.StatusOK:
		err = json.NewDecoder(io.LimitReader(response.Body, maxBatchReplyBytes)).Decode(&batch)
	default:
		err = status.NewReplyError(response)
	}
	if err == nil && len(batch.Results) != len(keys) {
		err = fmt.Errorf("the reply has %d results, expected %d", len(batch.Results), len(keys))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", server.Name, err)
	}
	for index, result := range batch.Results {
		switch result.Status {
		case http.StatusOK, http.StatusNotFound:
			replies[index] = reply{exists: result.Status == http.StatusOK, value: result.Value, version: result.Version, server: server.Name}
		case http.StatusServiceUnavailable:
			replies[index].failure = verdictRefused
		default:
			replies[index].failure = verdictFailed
		}
	}
	return replies, nil
}
