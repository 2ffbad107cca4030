package loadgen

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/internal/verify/history"
)

const (
	maxClientCount = 100_000
	// maxConcurrentConnects bounds the clients of a region that connect at once, before the load.
	maxConcurrentConnects = 32
)

// ClientCounts holds the number of application processes of each history.ClientKind in
// one region. Its text form is "native=500,standalone=250,cluster=250".
type ClientCounts struct {
	byKind [len(history.ClientKindNames)]int
}

// UnmarshalText parses kind=count pairs. An omitted kind has no client.
func (c *ClientCounts) UnmarshalText(text []byte) error {
	*c = ClientCounts{}
	for pair := range strings.SplitSeq(string(text), ",") {
		name, countText, _ := strings.Cut(strings.TrimSpace(pair), "=")
		kind := slices.Index(history.ClientKindNames[:], name)
		count, err := strconv.Atoi(countText)
		if kind < int(history.ClientNative) || err != nil || count < 1 || count > maxClientCount {
			return fmt.Errorf("client count is %q, expected KIND=N with KIND in %v and N from 1 to %d",
				pair, history.ClientKindNames[history.ClientNative:], maxClientCount)
		}
		c.byKind[kind] = count
	}
	return nil
}

// MarshalText returns the form that UnmarshalText parses.
func (c ClientCounts) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

func (c ClientCounts) String() string {
	var pairs []string
	for kind, count := range c.applyDefault().byKind {
		if count > 0 {
			pairs = append(pairs, fmt.Sprintf("%v=%d", history.ClientKind(kind), count))
		}
	}
	return strings.Join(pairs, ",")
}

// HasRESPClients reports whether any client is not a Go client.
func (c ClientCounts) HasRESPClients() bool {
	c.byKind[history.ClientNative] = 0
	return c != ClientCounts{}
}

// applyDefault replaces no client at all by one Go client.
func (c ClientCounts) applyDefault() ClientCounts {
	if c == (ClientCounts{}) {
		c.byKind[history.ClientNative] = 1
	}
	return c
}

// listKinds returns the clients of the generator at index, among the generatorCount
// generators of a region. Each generator gets at least one.
func (c ClientCounts) listKinds(index, generatorCount int) (kinds []history.ClientKind) {
	var all []history.ClientKind
	for kind, count := range c.applyDefault().byKind {
		all = append(all, slices.Repeat([]history.ClientKind{history.ClientKind(kind)}, count)...)
	}
	for ; index < max(len(all), generatorCount); index += generatorCount {
		kinds = append(kinds, all[index%len(all)])
	}
	return kinds
}

// application is one client.
type application struct {
	adapter
	kind history.ClientKind
}

// newCall returns a call of count copies of operation.
func (a application) newCall(operation history.Operation, count int) *call {
	c := newCall(a.adapter)
	operation.Client = a.kind
	for range count {
		c.operations = append(c.operations, operation)
	}
	return c
}

// listEntryNodes returns the nodes whose addresses the applications of a region are
// given: its gateways, or its cache nodes if it has none.
func (g *Generator) listEntryNodes(regionName string) []history.NodeID {
	var gateways, cacheNodes []history.NodeID
	for _, node := range g.options.Nodes {
		if node.Region == regionName && node.IsGateway {
			gateways = append(gateways, g.history.GetNodeID(node.Name))
		} else if node.Region == regionName && !node.IsSidecar {
			cacheNodes = append(cacheNodes, g.history.GetNodeID(node.Name))
		}
	}
	if len(gateways) > 0 {
		return gateways
	}
	return cacheNodes
}

func (r *region) listSidecars() (sidecars []history.NodeID) {
	for _, node := range r.options.Nodes {
		if node.Region == r.name && node.IsSidecar && r.options.Part.canReach(node) {
			sidecars = append(sidecars, r.history.GetNodeID(node.Name))
		}
	}
	return sidecars
}

func (g *Generator) getNode(id history.NodeID) history.Node { return g.options.Nodes[id-1] }

func (r *region) connectClients(ctx context.Context) (err error) {
	for _, node := range r.options.Nodes {
		if node.Region == r.name && r.options.Part.canReach(node) {
			r.targets = append(r.targets, &respTarget{region: r, node: node})
		}
	}
	kinds := r.options.Clients.listKinds(r.options.Part.locateInRegion())
	r.clients = make([]application, len(kinds))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentConnects)
	for index, kind := range kinds {
		group.Go(func() error {
			connected, err := r.connectClient(groupContext, kind, index)
			if err == nil {
				r.clients[index] = application{connected, kind}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	r.crawler, err = r.connectNativeClient(ctx, 0)
	return err
}

// connectClient spreads consecutive values of index over the entry nodes.
func (r *region) connectClient(ctx context.Context, kind history.ClientKind, index int) (adapter, error) {
	if kind == history.ClientNative {
		return r.connectNativeClient(ctx, index)
	}
	if kind == history.ClientSidecar && len(r.listSidecars()) == 0 {
		return nil, fmt.Errorf("region %s has no sidecar on the generator's machine, expected at least one for a %v client", r.name, kind)
	}
	if entry := r.getNode(r.listEntryNodes(r.name)[0]); !entry.Shard.IsWhole() && kind != history.ClientSidecar {
		return nil, fmt.Errorf("a %v client sends a page as one command, which needs a gateway in a fleet of %d shards", kind, entry.Shard.GetCount())
	}
	return r.connectRESPClient(ctx, kind, index)
}

func (r *region) closeClients() error {
	var problems []error
	for _, connected := range r.clients {
		if connected.adapter != nil {
			problems = append(problems, connected.Close())
		}
	}
	if r.crawler != nil {
		problems = append(problems, r.crawler.Close())
	}
	r.network.Close()
	return errors.Join(problems...)
}
