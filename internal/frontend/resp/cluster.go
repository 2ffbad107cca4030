package resp

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net"
	"strconv"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/placement"
)

// topology maps every slot to a live node of this node's region. It only saves
// clients a hop: any node answers any key.
type topology struct {
	epoch uint64
	// shards starts with this node.
	shards []*shard
	ranges []*slotRange
}

type shard struct {
	id, host string
	port     int
	ranges   []*slotRange
}

type slotRange struct {
	first, last int
	shard       *shard
}

func getNodeID(name string) string {
	digest := sha256.Sum256([]byte(name))
	return hex.EncodeToString(digest[:20])
}

// newShard returns nil if address is not one that a client can dial.
func newShard(name, address string) *shard {
	host, portText, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(portText)
	if port == 0 || host == "" || net.ParseIP(host).IsUnspecified() {
		return nil
	}
	return &shard{id: getNodeID(name), host: host, port: port}
}

// newOwnShard uses localAddress if the address of self is a wildcard.
func newOwnShard(self wire.Member, localAddress string) *shard {
	return cmp.Or(newShard(self.Name, self.RESPAddr), newShard(self.Name, localAddress), &shard{id: getNodeID(self.Name)})
}

// newTopology builds the topology from placementMap, which may be nil. A node that the
// map lists as dead keeps its slots only if it is ready, which a draining one is not.
func newTopology(placementMap *placement.Map, self wire.Member, localAddress string, isReady bool) *topology {
	ownShard := newOwnShard(self, localAddress)
	t := &topology{shards: []*shard{ownShard}}
	if placementMap == nil || placementMap.FindRegion(self.Region) == nil {
		t.addRange(0, keyspace.SlotCount-1, ownShard)
		return t
	}
	t.epoch = placementMap.Epoch
	// live is in map order, so that all nodes choose the same substitute for a dead owner.
	var live []*shard
	liveByIndex := map[placement.NodeIndex]*shard{}
	for index, node := range placementMap.Nodes {
		candidate := ownShard
		if node.Name != self.Name {
			if candidate = newShard(node.Name, node.RESPAddr); candidate == nil || !node.IsAlive || node.Region != self.Region {
				continue
			}
			t.shards = append(t.shards, candidate)
		} else if !node.IsAlive && !isReady {
			continue
		}
		live, liveByIndex[placement.NodeIndex(index)] = append(live, candidate), candidate
	}
	if len(live) == 0 {
		live = t.shards
	}
	region, substituteCount := placementMap.FindRegion(self.Region), 0
	for partition, owner := range region.Owners {
		target := liveByIndex[owner]
		if target == nil {
			target = liveByIndex[region.Successors[partition]]
		}
		if target == nil {
			target = live[substituteCount%len(live)]
			substituteCount++
		}
		first, last := placementMap.PartitionCount.GetSlotRange(keyspace.Partition(partition))
		t.addRange(int(first), int(last), target)
	}
	return t
}

// addRange appends a range, merging it with the previous one if they have the same target.
func (t *topology) addRange(first, last int, target *shard) {
	if count := len(t.ranges); count > 0 && t.ranges[count-1].shard == target {
		t.ranges[count-1].last = last
		return
	}
	added := &slotRange{first: first, last: last, shard: target}
	t.ranges, target.ranges = append(t.ranges, added), append(target.ranges, added)
}

func (t *topology) getShardsWithSlots() (shards []*shard) {
	for _, candidate := range t.shards {
		if len(candidate.ranges) > 0 {
			shards = append(shards, candidate)
		}
	}
	return shards
}

func (c *connection) handleCluster(arguments [][]byte) []byte {
	node, subcommand := c.server.options.Node, arguments[0]
	getTopology := func() *topology {
		if getEndpoints := c.server.options.GetEndpoints; getEndpoints != nil {
			epoch, endpoints := getEndpoints()
			return newWeightedTopology(epoch, endpoints, node.GetMember(), c.stream.GetConn())
		}
		return newTopology(node.GetPlacement(), node.GetMember(), c.stream.GetConn().LocalAddr().String(), node.IsReady())
	}
	switch {
	case isKeyword(subcommand, "KEYSLOT") && len(arguments) == 2:
		return appendInteger(nil, int(keyspace.GetSlot(arguments[1])))
	case len(arguments) > 1:
	case isKeyword(subcommand, "MYID"):
		return appendBulk(nil, getNodeID(node.GetMember().Name))
	case isKeyword(subcommand, "SLOTS"):
		return getTopology().encodeSlots()
	case isKeyword(subcommand, "SHARDS"):
		return getTopology().encodeShards(c.protocol)
	case isKeyword(subcommand, "NODES"):
		return c.protocol.appendText(nil, getTopology().formatNodes())
	case isKeyword(subcommand, "INFO"):
		return c.protocol.appendText(nil, getTopology().formatInfo())
	}
	return explainSubcommand("CLUSTER", subcommand, "SLOTS, SHARDS, NODES, INFO, MYID or KEYSLOT key")
}

func (t *topology) encodeSlots() []byte {
	output := appendArrayHeader(nil, len(t.ranges))
	for _, slots := range t.ranges {
		output = appendInteger(appendInteger(appendArrayHeader(output, 3), slots.first), slots.last)
		output = appendBulk(appendInteger(appendBulk(appendArrayHeader(output, 3), slots.shard.host), slots.shard.port), slots.shard.id)
	}
	return output
}

func (t *topology) encodeShards(protocol protocolVersion) []byte {
	shards := t.getShardsWithSlots()
	output := appendArrayHeader(nil, len(shards))
	for _, s := range shards {
		output = appendArrayHeader(appendBulk(protocol.appendMapHeader(output, 2), "slots"), 2*len(s.ranges))
		for _, slots := range s.ranges {
			output = appendInteger(appendInteger(output, slots.first), slots.last)
		}
		output = protocol.appendMapHeader(appendArrayHeader(appendBulk(output, "nodes"), 1), 7)
		output = appendInteger(appendBulks(output, "id", s.id, "port"), s.port)
		output = appendInteger(appendBulks(output, "ip", s.host, "endpoint", s.host, "role", "master", "replication-offset"), 0)
		output = appendBulks(output, "health", "online")
	}
	return output
}

func (t *topology) formatNodes() (text []byte) {
	flags := "myself,master"
	for _, s := range t.shards {
		text = fmt.Appendf(text, "%s %s:%d@0 %s - 0 0 %d connected", s.id, s.host, s.port, flags, t.epoch)
		for _, slots := range s.ranges {
			text = fmt.Appendf(text, " %d-%d", slots.first, slots.last)
		}
		text, flags = append(text, '\n'), "master"
	}
	return text
}

func (t *topology) formatInfo() []byte {
	return fmt.Appendf(nil, "cluster_state:ok\r\ncluster_slots_assigned:%[1]d\r\ncluster_slots_ok:%[1]d\r\n"+
		"cluster_slots_pfail:0\r\ncluster_slots_fail:0\r\ncluster_known_nodes:%[2]d\r\ncluster_size:%[3]d\r\n"+
		"cluster_current_epoch:%[4]d\r\ncluster_my_epoch:%[4]d\r\n",
		keyspace.SlotCount, len(t.shards), len(t.getShardsWithSlots()), t.epoch)
}
