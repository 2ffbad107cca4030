package compatibility

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/localcluster"
	"example.com/lodestar/internal/verify/testsize"
)

// writeAndReadPages writes one key of a page and reads all of them, until ctx ends. It
// calls markStarted once the page exists, and from then on repeats no operation.
func writeAndReadPages(ctx context.Context, t *testing.T, v variant, client driver, markStarted func()) (pageCount int) {
	var keys, values []string
	for index := range 8 {
		// One hash tag lets every cluster client send the page as an MGET.
		keys, values = append(keys, fmt.Sprintf("page:{%v}:%d", v, index)), append(values, "first")
		client.expectReply(t, "OK", "set", keys[index], values[index])
	}
	markStarted()
	for ; ctx.Err() == nil; pageCount++ {
		index := pageCount % len(keys)
		values[index] = strconv.Itoa(pageCount)
		for _, step := range []struct {
			expected  any
			operation string
			arguments []string
		}{
			{"OK", "set", []string{keys[index], values[index]}},
			{values, "mget", keys},
			// The gateway has no copy of a key that nobody has read.
			{nil, "get", []string{fmt.Sprintf("absent:%v:%d", v, pageCount)}},
		} {
			if reply, err := client.call(step.operation, step.arguments...); err != nil || reply != encodeJSON(step.expected) {
				t.Fatalf("page %d: %s = %s with error %v, expected %s", pageCount, step.operation, reply, err, encodeJSON(step.expected))
			}
		}
		time.Sleep(20 * time.Millisecond)
	}
	return pageCount
}

func TestDefaultClientsLoseNothingThroughGatewayWhileRegionIsDown(t *testing.T) {
	testsize.SkipIfShort(t)
	config := localcluster.NewConfig()
	config.Regions, config.NodesPerRegion, config.GatewaysPerRegion, config.Items, config.BasePort = 2, 2, 1, 100, 0
	config.RegionRTT.Duration = 30 * time.Millisecond
	f, err := localcluster.Start(t.Context(), localcluster.Options{Config: config, Directory: t.TempDir(), Executable: executable})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, errors.Join(f.CheckUnexpectedExits(), f.Close())) })
	listInRegion := func(role pki.Role) []*localcluster.Process {
		return slices.DeleteFunc(f.GetProcesses(role), func(p *localcluster.Process) bool { return p.Region != "r1" })
	}
	nodes, target := listInRegion(pki.RoleCache), endpoint{Addresses: []string{listInRegion(pki.RoleGateway)[0].RESPAddr}}

	var (
		started, running sync.WaitGroup
		pageCount        atomic.Int64
	)
	ctx, stop := context.WithCancel(t.Context())
	defer func() {
		stop()
		running.Wait()
		t.Logf("the clients made %d each of SET, MGET and GET", pageCount.Load())
	}()
	// phpredis speaks only RESP2.
	php := slices.DeleteFunc(listVariants([]string{"phpredis"}, profileDefault), func(v variant) bool { return v.Protocol != 2 })
	for _, v := range append(listVariants(libraries, profileDefault), php...) {
		started.Add(1)
		markStarted := sync.OnceFunc(started.Done)
		running.Go(func() {
			defer markStarted()
			t.Run(v.String(), func(t *testing.T) {
				pageCount.Add(int64(writeAndReadPages(ctx, t, v, startDriver(t, v, target), markStarted)))
			})
		})
	}
	started.Wait()
	for _, node := range nodes {
		requireNoError(t, node.Kill(t.Context()))
		requireNoError(t, os.RemoveAll(node.DataDir))
	}
	time.Sleep(30 * time.Second)
	for _, node := range nodes {
		requireNoError(t, node.Start())
	}
	requireNoError(t, f.WaitUntilReady(t.Context(), nodes))
	time.Sleep(stalenessBound)
}
