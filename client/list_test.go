package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/format/keylist"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/native"
)

func TestGetListReturnsEachChildWithItsVersion(t *testing.T) {
	for name, test := range map[string]struct {
		options        Options
		maxVersion     native.Version
		roundTripCount int
	}{"one request": {roundTripCount: 1}, "an earlier server": {maxVersion: native.Version4, roundTripCount: 2}, "a near cache": {options: Options{NearCacheBytes: 1 << 20}, roundTripCount: 2}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startFleet(t, 1, 1)
				node := f.nodes[0]
				node.maxVersion = test.maxVersion
				node.Put("hit", "1")
				node.Put("miss", "")
				node.Evict("miss")
				node.Put("list", "[]")
				node.Put("list", `["hit","miss","none","busy"]`)
				node.SetInterceptor(func(request *frontend.Request) (frontend.Result, bool) {
					return newRefusal(time.Second, frontend.ReasonOverBudget), string(request.Key) == "busy"
				})
				client := f.connectClient(test.options)
				startedAt := time.Now()
				_, _ = client.Get(t.Context(), "hit")
				roundTrip := time.Since(startedAt)
				list, err := client.GetList(t.Context(), "list", MinVersion(2))
				if elapsed := time.Since(startedAt) - roundTrip; int((elapsed+roundTrip/2)/roundTrip) != test.roundTripCount {
					t.Errorf("GetList took %v, expected %d round trips of %v", elapsed, test.roundTripCount, roundTrip)
				}
				if requireErrorType[*RefusedError](t, err).Code != RefusalOverBudget || list.Version != 2 || !slices.Equal(list.Keys, []string{"hit", "miss", "none", "busy"}) {
					t.Fatalf("list is %+v (%v), expected version 2, four keys, and the last child's refusal", list, err)
				}
				var children []string
				for _, child := range list.Children {
					children = append(children, fmt.Sprintf("%q %t %d %t", child.Value, child.Exists, child.Version, child.Err != nil))
				}
				if expected := []string{`"1" true 1 false`, `"" true 1 false`, `"" false 0 false`, `"" false 0 true`}; !slices.Equal(children, expected) {
					t.Errorf("children are %q, expected %q", children, expected)
				}
				if list, err = client.GetList(t.Context(), "none"); err != nil || list.Exists || len(list.Children) != 0 {
					t.Errorf("list is %+v (%v), expected no children", list, err)
				}
				_, err = client.GetList(t.Context(), "hit")
				_ = requireErrorType[*InvalidError](t, err)
			})
		})
	}
}

func TestGetListReadsTheChildrenThatExceedOneReply(t *testing.T) {
	nodes, client := startSocketFleet(t, 1)
	keys := make([]string, keylist.MaxKeyCount)
	for index := range keys {
		keys[index] = fmt.Sprint("child:", index)
		if nodes[0].Put(keys[index], strings.Repeat(keys[index], 50)); index%3 == 0 {
			nodes[0].Evict(keys[index])
		}
	}
	nodes[0].Put("list", string(keylist.Encode(keys)))
	for _, options := range [][]ReadOption{nil, {Strict()}} {
		list, err := client.GetList(t.Context(), "list", options...)
		if err != nil || !slices.EqualFunc(list.Children, keys, func(child KeyResult, key string) bool { return string(child.Value) == strings.Repeat(key, 50) }) {
			t.Errorf("the list has %d children (%v), expected the values of %d", len(list.Children), err, len(keys))
		}
	}
}
