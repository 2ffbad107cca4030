package operate

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/status"
)

const (
	// candidateCount is how many nodes are asked at once whether they are ready.
	candidateCount = 8
	// keyTimeout exceeds a node's request timeout, so that its own refusal arrives.
	keyTimeout = 15 * time.Second
)

// KeyRequest is a read, a set or a delete.
type KeyRequest struct {
	// Method is GET, PUT or DELETE.
	Method string
	Key    string
	Value  []byte
	// Query holds the options of a read, as the HTTP API spells them.
	Query url.Values
	// Node and Region are optional, and restrict the choice of a node.
	Node, Region string
}

// KeyResult is a node's answer. A write sets only Node and Version.
type KeyResult struct {
	Node    string `json:"node"`
	Exists  bool   `json:"exists"`
	Version uint64 `json:"version"`
	State   string `json:"state"`
	Source  string `json:"source"`
	Value   []byte `json:"value_base64"`
}

// chooseNode returns the named node, or else a ready one of region, or of any if
// that is empty. Without a ready node it returns one that can say why.
func (o *Operator) chooseNode(ctx context.Context, placement *status.Placement, name, region string) (status.Member, error) {
	if name != "" {
		return findNode(placement, name)
	}
	nodes := slices.DeleteFunc(slices.Clone(placement.Nodes), func(node status.Member) bool { return region != "" && node.Region != region })
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	var reachable *status.Process
	err := fmt.Errorf("region %q has none", region)
	for candidates := range slices.Chunk(nodes, candidateCount) {
		var ready status.Process
		ready, err = o.findFirst(ctx, candidates, false, func(node *status.Process) bool {
			if node.State != status.StateUnreachable {
				reachable = node
			}
			return node.State == status.StateReady || node.State == status.StateWarming
		})
		if err == nil {
			return ready.Member, nil
		}
	}
	if reachable == nil {
		return status.Member{}, fmt.Errorf("choose a cache node: %w", err)
	}
	return reachable.Member, nil
}

// SendKeyRequest sends request to one node, once.
func (o *Operator) SendKeyRequest(ctx context.Context, request KeyRequest) (*KeyResult, error) {
	if err := cmp.Or(keyspace.CheckKeySize(len(request.Key)), keyspace.CheckValueSize(len(request.Value))); err != nil {
		return nil, err
	}
	placement, err := o.fetchKeyPlacement(ctx, request.Key, request.Node)
	if err != nil {
		return nil, err
	}
	node, err := o.chooseNode(ctx, placement, request.Node, request.Region)
	if err != nil {
		return nil, err
	}
	result, err := o.exchangeKey(ctx, node, request)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", node.Name, err)
	}
	return result, nil
}

func (o *Operator) exchangeKey(ctx context.Context, node status.Member, request KeyRequest) (*KeyResult, error) {
	ctx, cancel := context.WithTimeout(ctx, keyTimeout)
	defer cancel()
	path := "/v1/keys/" + url.PathEscape(request.Key) + "?" + request.Query.Encode()
	response, err := o.Client.Send(ctx, request.Method, node.HTTPAddr, path, bytes.NewReader(request.Value))
	if err != nil && request.Method != http.MethodGet {
		return nil, fmt.Errorf("the write may or may not be applied: %w", err)
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	// Only the 404 of an absent key has a version.
	version, err := strconv.ParseUint(response.Header.Get("Lodestar-Version"), 10, 64)
	if err != nil {
		return nil, status.NewReplyError(response)
	}
	value, err := io.ReadAll(io.LimitReader(response.Body, keyspace.MaxValueBytes))
	return &KeyResult{
		Node: node.Name, Exists: response.StatusCode == http.StatusOK, Version: version, Value: value,
		State: response.Header.Get("Lodestar-State"), Source: response.Header.Get("Lodestar-Source"),
	}, err
}
