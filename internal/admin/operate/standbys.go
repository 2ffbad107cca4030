package operate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"example.com/lodestar/internal/status"
)

// CallStandbys sends request to path at the origin of shardIndex, or if that is nil at each that has the standby. It sends a GET to each if request is nil.
// It returns the standbys of each origin that accepted it, by the origin's name.
func (o *Operator) CallStandbys(ctx context.Context, shardIndex *int, path string, request *status.StandbyRequest) (map[string][]status.Standby, error) {
	if shardIndex != nil && (*shardIndex < 0 || *shardIndex >= int(o.countShards())) {
		return nil, fmt.Errorf("--shard is %d, expected 0 to %d", *shardIndex, o.countShards()-1)
	}
	shardIndexes := o.listShardIndexes()
	if shardIndex != nil {
		shardIndexes = []int{*shardIndex}
	}
	if request == nil || len(shardIndexes) == 1 {
		return o.callShardStandbys(ctx, shardIndexes, path, request)
	}
	// An origin that does not reply gets the request too, and so reports its error.
	var mutex sync.Mutex
	listings := map[int][]status.Standby{}
	_ = runConcurrently(shardIndexes, func(index int) error {
		replies, err := o.callShardStandbys(ctx, []int{index}, status.StandbysPath, nil)
		mutex.Lock()
		defer mutex.Unlock()
		for _, standbys := range replies {
			listings[index] = standbys
		}
		return err
	})
	target, shardIndexes, err := resolveStandby(request.Target, shardIndexes, listings)
	if err != nil {
		return nil, err
	}
	return o.callShardStandbys(ctx, shardIndexes, path, &status.StandbyRequest{Target: target})
}

// resolveStandby returns the name of the one standby that target matches in listings, and the shards that may have it.
// Shards can have databases of their own, so a command must not reach another's standby.
func resolveStandby(target string, shardIndexes []int, listings map[int][]status.Standby) (name string, selected []int, _ error) {
	var names []string
	for _, index := range shardIndexes {
		standbys, hasReplied := listings[index]
		matchCount := len(names)
		for _, standby := range standbys {
			if status.MatchesStandby(target, standby.Name) {
				names = append(names, standby.Name)
			}
		}
		if !hasReplied || len(names) > matchCount {
			selected = append(selected, index)
		}
	}
	switch names = slices.Compact(slices.Sorted(slices.Values(names))); {
	case len(names) == 0 && (len(listings) == len(shardIndexes) || len(listings) == 0):
		return target, shardIndexes, nil // The origins name their standbys in the error.
	case len(names) == 1 && (names[0] == target || len(listings) == len(shardIndexes)):
		return names[0], selected, nil
	case len(names) > 1:
		return "", nil, fmt.Errorf("%q matches the standbys %q, expected one: give its full name, or --shard", target, names)
	default:
		return "", nil, fmt.Errorf("%q is the full name of no standby of the %d origins that reply, of %d: give its full name, or --shard", target, len(listings), len(shardIndexes))
	}
}

func (o *Operator) callShardStandbys(ctx context.Context, shardIndexes []int, path string, request *status.StandbyRequest) (map[string][]status.Standby, error) {
	method, body := http.MethodGet, any(nil)
	if request != nil {
		method, body = http.MethodPost, request
	}
	var mutex sync.Mutex
	replies := map[string][]status.Standby{}
	callOrigin := func(origin status.Member) error {
		var standbys []status.Standby
		err := o.Client.CallMember(ctx, method, origin, path, body, &standbys)
		if refusal, isRefusal := errors.AsType[*status.ReplyError](err); isRefusal && refusal.StatusCode == http.StatusNotFound {
			return fmt.Errorf("%s has no standbys, expected a PostgreSQL origin of this version", origin.Name)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", origin.Name, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		replies[origin.Name] = standbys
		return nil
	}
	return replies, runConcurrently(shardIndexes, func(index int) error { return o.runAtOrigin(ctx, index, callOrigin) })
}
