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
// clients a hop: any node answers any key of its shard.
type topology struct {
	epoch uint64
	// nodes starts with this node.
	nodes  []*clusterNode
	ranges []*slotRange
}

type clusterNode struct {
	id, host string
	port     int
	ranges   []*slotRange
	// Only CLUSTER SLOTS lists replicas.
	replicas []*clusterNode
}

type slotRange struct {
	first, last int
	node        *clusterNode
}

// getNodeID omits the instance ID, which other nodes do not know. Clients compare the slot maps of several nodes.
func getNodeID(identity string) string {
	digest := sha256.Sum256([]byte(wire.TrimInstanceID(identity)))
	return hex.EncodeToString(digest[:20])
}

// newClusterNode returns nil if address is not one that a client can dial.
func newClusterNode(identity, address string) *clusterNode {
	host, portText, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(portText)
	if port == 0 || host == "" || net.ParseIP(host).IsUnspecified() {
		return nil
	}
	return &clusterNode{id: getNodeID(identity), host: host, port: port}
}

// newOwnNode uses localAddress if the address of self is a wildcard.
func newOwnNode(self wire.Member, localAddress string) *clusterNode {
	return cmp.Or(newClusterNode(self.Name, self.RESPAddr), newClusterNode(self.Name, localAddress), &clusterNode{id: getNodeID(self.Name)})
}

// newTopology builds the topology from each shard's map, which may be nil.
func newTopology(placements []*placement.Map, self wire.Member, localAddress string, isReady bool) *topology {
	t := &topology{nodes: []*clusterNode{newOwnNode(self, localAddress)}}
	for index, placementMap := range placements {
		if placementMap == nil || placementMap.FindRegion(self.Region) == nil {
			first, last := keyspace.ShardCount(len(placements)).GetShard(index).GetSlotRange()
			t.addRange(int(first), int(last), t.nodes[0])
		} else {
			t.addShard(placementMap, self, isReady)
		}
	}
	return t
}

// addShard appends the slots of one map. A node that the map lists as dead keeps
// its slots only if it is ready, which a draining one is not.
func (t *topology) addShard(placementMap *placement.Map, self wire.Member, isReady bool) {
	ownNode := t.nodes[0]
	t.epoch += placementMap.Epoch
	// live is in map order, so that all nodes choose the same substitute for a dead owner.
	var live []*clusterNode
	liveByIndex := map[placement.NodeIndex]*clusterNode{}
	for index, node := range placementMap.Nodes {
		candidate := ownNode
		if node.Name != self.Name {
			if candidate = newClusterNode(node.GetQualifiedName(), node.RESPAddr); candidate == nil || !node.IsAlive || node.Region != self.Region {
				continue
			}
			t.nodes = append(t.nodes, candidate)
		} else if !node.IsAlive && !isReady {
			continue
		}
		live, liveByIndex[placement.NodeIndex(index)] = append(live, candidate), candidate
	}
	if len(live) == 0 {
		live = t.nodes[:1]
	}
	region, substituteCount := placementMap.FindRegion(self.Region), 0
	for _, partition := range placementMap.Shard.GetPartitions(placementMap.PartitionCount).List() {
		target := liveByIndex[region.Owners[partition]]
		if target == nil {
			target = liveByIndex[region.Successors[partition]]
		}
		if target == nil {
			target = live[substituteCount%len(live)]
			substituteCount++
		}
		first, last := placementMap.PartitionCount.GetSlotRange(partition)
		t.addRange(int(first), int(last), target)
	}
}

// addRange appends a range, merging it with the previous one if they have the same target.
func (t *topology) addRange(first, last int, target *clusterNode) {
	if count := len(t.ranges); count > 0 && t.ranges[count-1].node == target {
		t.ranges[count-1].last = last
		return
	}
	added := &slotRange{first: first, last: last, node: target}
	t.ranges, target.ranges = append(t.ranges, added), append(target.ranges, added)
}

func (t *topology) getNodesWithSlots() (nodes []*clusterNode) {
	for _, candidate := range t.nodes {
		if len(candidate.ranges) > 0 {
			nodes = append(nodes, candidate)
		}
	}
	return nodes
}

func (c *connection) handleCluster(arguments [][]byte) []byte {
	node, subcommand := c.server.options.Node, arguments[0]
	getTopology := func() *topology {
		if getEndpoints := c.server.options.GetEndpoints; getEndpoints != nil {
			epoch, endpoints := getEndpoints()
			return newWeightedTopology(epoch, endpoints, node.GetMember(), c.stream.GetConn(), c.needsSingleSlotRange)
		}
		t := newTopology(c.server.listPlacements(), node.GetMember(), c.stream.GetConn().LocalAddr().String(), node.IsReady())
		t.nodes[0].id = getNodeID(node.GetIdentity())
		return t
	}
	switch {
	case isKeyword(subcommand, "KEYSLOT") && len(arguments) == 2:
		return appendInteger(nil, int(keyspace.GetSlot(arguments[1])))
	case len(arguments) > 1:
	case isKeyword(subcommand, "MYID"):
		return appendBulk(nil, getNodeID(node.GetIdentity()))
	case isKeyword(subcommand, "SLOTS"):
		return getTopology().encodeSlots()
	case isKeyword(subcommand, "SHARDS"):
		return getTopology().encodeShards(c.protocol)
	case isKeyword(subcommand, "NODES"):
		return c.protocol.encodeText(getTopology().formatNodes())
	case isKeyword(subcommand, "INFO"):
		return c.protocol.encodeText(getTopology().formatInfo())
	}
	return explainSubcommand("CLUSTER", subcommand, "SLOTS, SHARDS, NODES, INFO, MYID or KEYSLOT key")
}

func (t *topology) encodeSlots() []byte {
	output := appendArrayHeader(nil, len(t.ranges))
	for _, slots := range t.ranges {
		output = appendInteger(appendInteger(appendArrayHeader(output, 3+len(slots.node.replicas)), slots.first), slots.last)
		for _, node := range append([]*clusterNode{slots.node}, slots.node.replicas...) {
			output = appendBulk(appendInteger(appendBulk(appendArrayHeader(output, 3), node.host), node.port), node.id)
		}
	}
	return output
}

func (t *topology) encodeShards(protocol protocolVersion) []byte {
	nodes := t.getNodesWithSlots()
	output := appendArrayHeader(nil, len(nodes))
	for _, s := range nodes {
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
	for _, s := range t.nodes {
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
		keyspace.SlotCount, len(t.nodes), len(t.getNodesWithSlots()), t.epoch)
}
