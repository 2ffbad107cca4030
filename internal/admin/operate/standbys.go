package operate

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"example.com/lodestar/internal/status"
)

// CallStandbys sends request to path at the origin of shardIndex, or at each if that is nil. It sends a GET if request is nil. It returns the standbys of each origin that accepted it, by the origin's name.
func (o *Operator) CallStandbys(ctx context.Context, shardIndex *int, path string, request *status.StandbyRequest) (map[string][]status.Standby, error) {
	method, body := http.MethodGet, any(nil)
	if request != nil {
		method, body = http.MethodPost, request
	}
	if shardIndex != nil && (*shardIndex < 0 || *shardIndex >= int(o.countShards())) {
		return nil, fmt.Errorf("--shard is %d, expected 0 to %d", *shardIndex, o.countShards()-1)
	}
	shardIndexes := o.listShardIndexes()
	if shardIndex != nil {
		shardIndexes = []int{*shardIndex}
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
