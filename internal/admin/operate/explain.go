package operate

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/status"
)

// Explanation describes one key across the fleet.
type Explanation struct {
	FormatVersion int    `json:"format_version"`
	Key           string `json:"key"`
	Slot          int    `json:"slot"`
	Partition     int    `json:"partition"`
	// Shard is nil in a fleet of one shard.
	Shard  *int    `json:"shard,omitempty"`
	Owners []Owner `json:"owners"`
	Reads  []Read  `json:"reads"`
}

// Owner is a node that owns the key or is taking it over. It has either a View or an Error.
type Owner struct {
	status.Member
	IsSuccessor bool            `json:"is_successor"`
	View        *status.KeyView `json:"view,omitempty"`
	Error       string          `json:"error,omitempty"`
}

// Read is the path of a plain read that is sent to Node now.
type Read struct {
	Node  string        `json:"node"`
	Steps []status.Step `json:"steps"`
	// AllowsStale reports that a client that accepts marked-stale would get that instead of a refusal.
	AllowsStale bool `json:"allows_stale"`
}

// explainer holds what the nodes need to know of one another. Each decision
// comes from the process that would make it.
type explainer struct {
	*Operator
	placement *status.Placement
	key       []byte
	lookups   map[string]status.Lookup
	// errorsByOwner saves a second timeout on an owner that has not answered.
	errorsByOwner map[string]string
}

// ExplainKey traces a read of key at the named node or, without one, at each
// region's owner. A region whose owner is unreachable is traced at another node.
func (o *Operator) ExplainKey(ctx context.Context, key, nodeName string) (*Explanation, error) {
	if err := keyspace.CheckKeySize(len(key)); err != nil {
		return nil, err
	}
	placement, err := o.fetchKeyPlacement(ctx, key, nodeName)
	if err != nil {
		return nil, err
	}
	e := &explainer{Operator: o, placement: placement, key: []byte(key), lookups: map[string]status.Lookup{}, errorsByOwner: map[string]string{}}
	entry, err := o.chooseNode(ctx, placement, nodeName, "")
	if err != nil {
		return nil, err
	}
	view, err := e.fetchView(ctx, entry.Name, status.ExplainRequest{})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", entry.Name, err)
	}
	explanation := &Explanation{FormatVersion: status.FormatVersion, Key: key, Slot: view.Slot, Partition: view.Partition, Owners: e.fetchOwners(ctx, view)}
	if o.countShards() > 1 {
		explanation.Shard = &entry.Shard
	}
	if nodeName != "" {
		explanation.Reads = []Read{e.traceRead(ctx, nodeName)}
		return explanation, nil
	}
	regions := slices.Sorted(maps.Keys(view.Owners))
	explanation.Reads = make([]Read, len(regions))
	var group sync.WaitGroup
	for index, region := range regions {
		group.Go(func() {
			name := view.Owners[region]
			if e.errorsByOwner[name] != "" {
				others := &status.Placement{Nodes: slices.DeleteFunc(slices.Clone(placement.Nodes), func(node status.Member) bool { return node.Name == name })}
				if other, err := o.chooseNode(ctx, others, "", region); err == nil {
					name = other.Name
				}
			}
			explanation.Reads[index] = e.traceRead(ctx, name)
		})
	}
	group.Wait()
	return explanation, nil
}

func (e *explainer) fetchView(ctx context.Context, name string, request status.ExplainRequest) (*status.KeyView, error) {
	node, err := findNode(e.placement, name)
	if err != nil {
		return nil, err
	}
	request.Key = e.key
	view := new(status.KeyView)
	if err := e.Client.CallMember(ctx, http.MethodPost, node, status.ExplainPath, request, view); err != nil {
		return nil, err
	}
	return view, nil
}

func (e *explainer) fetchOwners(ctx context.Context, view *status.KeyView) (owners []Owner) {
	for _, node := range e.placement.Nodes {
		if isSuccessor := view.Successors[node.Region] == node.Name; isSuccessor || view.Owners[node.Region] == node.Name {
			owners = append(owners, Owner{Member: node, IsSuccessor: isSuccessor})
		}
	}
	var group sync.WaitGroup
	for index := range owners {
		group.Go(func() {
			var err error
			if owners[index].View, err = e.fetchView(ctx, owners[index].Name, status.ExplainRequest{}); err != nil {
				owners[index].Error = err.Error()
			}
		})
	}
	group.Wait()
	for _, owner := range owners {
		if e.errorsByOwner[owner.Name] = owner.Error; owner.View != nil {
			e.lookups[owner.Name] = owner.View.Lookup
		}
	}
	return owners
}

func (e *explainer) traceRead(ctx context.Context, name string) Read {
	read := Read{Node: name}
	request := status.ExplainRequest{Lookups: e.lookups}
	var declines []status.Step
	for {
		steps, allowsStale := e.fetchSteps(ctx, name, request)
		last := &steps[len(steps)-1]
		if last.Action == status.ActionAskAdmission {
			address := last.Target
			decision := e.askAdmission(ctx, name, address)
			if last.Target = decision.Process; decision.Action == status.ActionDecline && !slices.Contains(request.Declined, address) {
				request.Declined, declines = append(request.Declined, address), append(declines, *last, decision)
				continue
			}
			if decision.Action == status.ActionDecline {
				// The node has no other server to ask.
				if decision.Action = status.ActionRefuse; declines[len(declines)-1].Process == decision.Process {
					declines = declines[:len(declines)-2]
				}
			}
			steps = slices.Concat(steps[:len(steps)-1], declines, []status.Step{*last, decision})
		}
		read.Steps, read.AllowsStale = append(read.Steps, steps...), read.AllowsStale || allowsStale
		if last.Action != status.ActionForward || request.IsForwarded {
			return read
		}
		name, request.IsForwarded = last.Target, true
	}
}

// fetchSteps returns at least one step.
func (e *explainer) fetchSteps(ctx context.Context, name string, request status.ExplainRequest) (steps []status.Step, allowsStale bool) {
	problem := e.errorsByOwner[name]
	if problem == "" {
		view, err := e.fetchView(ctx, name, request)
		if err == nil && len(view.Steps) > 0 {
			for index := range view.Steps {
				step := &view.Steps[index]
				if step.Process = name; step.Action == status.ActionLookUp && e.errorsByOwner[step.Target] != "" {
					step.Reason = "it did not answer this command, and counts as a miss"
				}
			}
			return view.Steps, view.AllowsStale
		}
		problem = fmt.Sprint(err)
	}
	return []status.Step{newUnreachableStep(name, problem)}, false
}

func (e *explainer) askAdmission(ctx context.Context, nodeName, rpcAddress string) status.Step {
	node, _ := findNode(e.placement, nodeName) // It has just answered.
	for _, server := range e.listSeeds(pki.RoleAdmission) {
		if e.RPCAddresses[server.Name] == rpcAddress {
			decision := status.Step{Process: server.Name}
			request := status.ExplainRequest{Key: e.key, Region: node.Region}
			if err := e.Client.CallMember(ctx, http.MethodPost, server, status.ExplainPath, request, &decision); err != nil {
				return newUnreachableStep(server.Name, err.Error())
			}
			return decision
		}
	}
	return newUnreachableStep(rpcAddress, "the config file does not list this admission server")
}

func newUnreachableStep(name, problem string) status.Step {
	return status.Step{Process: name, Action: status.ActionUnknown, Reason: problem}
}
