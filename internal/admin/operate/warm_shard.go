package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/status"
)

// shardScan drives the scan of one origin.
type shardScan struct {
	Operator
	// origin is the replica that was last found to be active.
	origin    status.Member
	request   status.WarmRequest
	isResumed bool
	placement *status.Placement

	// The remaining fields are the results of the last round.
	progress  status.OriginScan
	originErr error
	nodes     []nodeScan
}

// nodeScan is one node's reply, or the reason for which it gave none.
type nodeScan struct {
	status.NodeScan
	name string
	err  error
}

func (o *Operator) newShardScan(origin status.Member, request status.WarmRequest) *shardScan {
	client := *o.Client
	// A round has three calls in sequence, and a hung process must not end the leases of the others.
	client.Timeout = min(cmp.Or(client.Timeout, status.DefaultTimeout), status.WarmLease/4)
	return &shardScan{Operator: Operator{Client: &client}, origin: origin, request: request}
}

// selectScan makes renewAtOrigin resume the unfinished scan of the family that has come furthest, or else start one.
func (s *shardScan) selectScan(ctx context.Context) (err error) {
	if s.placement, err = s.fetchPlacement(ctx, s.origin.Shard); err != nil {
		return err
	}
	s.callNodes(ctx, http.MethodGet, nil)
	s.request.ScanID = findResumableScan(s.nodes, s.request.Family)
	s.isResumed, s.nodes = s.request.ScanID != 0, nil
	return nil
}

// findResumableScan returns the scan of family that has come furthest, or 0. It omits one that any node has
// completed, because a node that was silent meanwhile reports it as unfinished indefinitely.
func findResumableScan(nodes []nodeScan, family string) wire.ScanID {
	isCompleted := map[wire.ScanID]bool{}
	for _, node := range nodes {
		isCompleted[node.ScanID] = isCompleted[node.ScanID] || node.State == status.NodeScanComplete
	}
	unfinished := slices.DeleteFunc(slices.Clone(nodes), func(node nodeScan) bool {
		return node.ScanID == 0 || node.Family != family || isCompleted[node.ScanID]
	})
	if len(unfinished) == 0 {
		return 0
	}
	return slices.MaxFunc(unfinished, func(first, second nodeScan) int { return cmp.Compare(first.RowCount, second.RowCount) }).ScanID
}

// renewScan returns an error only if repeating it cannot help.
func (s *shardScan) renewScan(ctx context.Context) error {
	if err := s.renewAtOrigin(ctx); err != nil {
		return err
	}
	if placement, err := s.fetchPlacement(ctx, s.origin.Shard); err == nil {
		s.placement = placement
	}
	s.callNodes(ctx, http.MethodPost, s.request)
	return nil
}

// renewAtOrigin sets originErr, and returns it only if repeating the call cannot help.
func (s *shardScan) renewAtOrigin(ctx context.Context) error {
	if s.originErr != nil || s.progress.ScanID == 0 {
		active, err := s.findActiveOrigin(ctx, s.origin.Shard)
		if s.originErr = err; err != nil {
			return nil //nolint:nilerr // a replica may take over
		}
		s.origin = active
	}
	var progress status.OriginScan
	if err := s.callProcess(ctx, s.origin, http.MethodPost, s.request, &progress); err != nil {
		s.originErr = fmt.Errorf("%s: %w", s.origin.Name, err)
		if reply, isReply := errors.AsType[*status.ReplyError](err); isReply && reply.StatusCode < http.StatusInternalServerError && !isStandbyRefusal(err) {
			return s.originErr
		}
		return nil
	}
	s.progress, s.request.ScanID, s.originErr = progress, progress.ScanID, nil
	return nil
}

// pauseScan stops the load on the database before the lease ends.
func (s *shardScan) pauseScan(ctx context.Context) error {
	return s.callProcess(ctx, s.origin, http.MethodDelete, s.request, new(struct{}))
}

func (s *shardScan) callNodes(ctx context.Context, method string, body any) {
	var calls sync.WaitGroup
	s.nodes = make([]nodeScan, len(s.placement.Nodes))
	for index, member := range s.placement.Nodes {
		node := &s.nodes[index]
		node.name = member.Name
		calls.Go(func() { node.err = s.callProcess(ctx, member, method, body, &node.NodeScan) })
	}
	calls.Wait()
}

func (s *shardScan) callProcess(ctx context.Context, member status.Member, method string, body, result any) error {
	return s.Client.CallMember(ctx, method, member, status.WarmPath, body, result)
}
