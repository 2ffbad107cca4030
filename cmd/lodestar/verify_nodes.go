package main

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/verify/history"
)

type nodeAddress struct {
	history.Node
	shardIndex int
}

// UnmarshalText parses name=region@host:port, with an optional /shard.
func (n *nodeAddress) UnmarshalText(text []byte) error {
	name, location, _ := strings.Cut(string(text), "=")
	addressText, shardText, _ := strings.Cut(location, "/")
	shardIndex, err := strconv.ParseUint(cmp.Or(shardText, "0"), 10, 8)
	var address rpc.Address
	if name == "" || err != nil || address.UnmarshalText([]byte(addressText)) != nil {
		return fmt.Errorf("node is %q, expected name=region@host:port, and optionally /shard", text)
	}
	*n = nodeAddress{history.Node{Name: name, Region: address.Region, Addr: address.HostPort}, int(shardIndex)}
	return nil
}

// convertNodes requires that addresses is empty, or names each of shardCount shards and no other.
func convertNodes(addresses []nodeAddress, shardCount keyspace.ShardCount) (nodes []history.Node, err error) {
	isListed := map[int]bool{}
	for _, address := range addresses {
		if address.shardIndex >= int(shardCount) {
			return nil, fmt.Errorf("%s has shard %d, expected 0 to %d", address.Name, address.shardIndex, shardCount-1)
		}
		isListed[address.shardIndex] = true
		address.Shard = shardCount.GetShard(address.shardIndex)
		nodes = append(nodes, address.Node)
	}
	if len(nodes) > 0 && len(isListed) < int(shardCount) {
		return nil, fmt.Errorf("the nodes are in %d of %d shards, expected each node's shard after its address, such as /1", len(isListed), shardCount)
	}
	return nodes, nil
}
