package native

import (
	"slices"
	"testing"
	"testing/synctest"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/keylist"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/keyspace"
)

// orderFixture is one connection to a node that holds its requests, on virtual time. Key "a" starts as a miss with version 1.
type orderFixture struct {
	*testClient
	node *frontendtest.Node
}

func runWithOrderFixture(t *testing.T, test func(t *testing.T, f orderFixture)) {
	synctest.Test(t, func(t *testing.T) {
		node := newFakeNode()
		node.Put("a", "old")
		node.Evict("a")
		node.SetHolding(true)
		server := newTestServer(node, defaultLimitBytes)
		f := orderFixture{connectPipeAtVersion(t, server, Version5), node}
		test(t, f)
		requireNoError(t, f.conn.Close())
		synctest.Wait()
		requireEmptyLimit(t, server)
	})
}

// executeRequest sends request, has the node execute it, and returns the function that completes it.
func (f orderFixture) executeRequest(request Request) (complete func()) {
	if request.Operation == frontend.OperationRead {
		f.send(encodePage(request))
	} else {
		f.send(encodeRequests(request))
	}
	return f.executeHeld()
}

func (f orderFixture) executeHeld() (complete func()) {
	held := f.node.TakeHeld(f.t, 1)[0]
	result := f.node.Execute(held)
	return func() { held.Done(result) }
}

func (f orderFixture) requireVersion(id uint64, expected keyspace.Version) {
	f.t.Helper()
	if reply := f.requireReply(id, frontend.StatusOK); reply.Version != expected {
		f.t.Fatalf("reply %d has version %d, expected %d", id, reply.Version, expected)
	}
}

func newWrite(id uint64, key string) Request {
	return Request{ID: id, Operation: frontend.OperationSet, Key: []byte(key), Value: []byte("new")}
}

func TestCompletionDoesNotFollowHigherVersion(t *testing.T) {
	for name, overtake := range map[string]func(f orderFixture){
		"of a hit": func(f orderFixture) {
			f.node.Put("a", "new")
			f.send(encodeRequests(newRead(2, "a")))
		},
		"of a later miss": func(f orderFixture) {
			f.node.Put("a", "new")
			f.node.Evict("a")
			f.executeRequest(newRead(2, "a"))()
		},
		"of a write": func(f orderFixture) { f.executeRequest(newWrite(2, "a"))() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithOrderFixture(t, func(_ *testing.T, f orderFixture) {
				completeRead := f.executeRequest(newRead(1, "a"))
				overtake(f)
				f.requireVersion(2, 2)
				f.node.SetHolding(false)
				completeRead()
				f.requireVersion(1, 2)
			})
		})
	}
}

func TestOvertakenStrictReadIsRepeatedAtItsFloor(t *testing.T) {
	runWithOrderFixture(t, func(t *testing.T, f orderFixture) {
		f.send(encodePage(Request{ID: 1, Key: []byte("a"), ReadOptions: ReadOptions{IsStrict: true}}))
		strict := f.node.TakeHeld(t, 1)[0]
		f.executeRequest(newWrite(2, "a"))()
		f.requireVersion(2, 2)
		strict.Done(frontend.Result{Status: frontend.StatusOK, Version: 1, Evidence: frontend.Evidence{LogID: 9, AsOf: 500}})
		repeated := f.node.TakeHeld(t, 1)[0]
		if expected := (keyspace.Offset{LogID: 9, Index: 500}); repeated.IsStrict || repeated.AllowsStale || repeated.Floor != expected {
			t.Errorf("repeated read = %+v, expected a fresh read that is not strict, with the floor %v", repeated, expected)
		}
		f.node.Complete(repeated)
		f.requireVersion(1, 2)
	})
}

func TestWritesOvertakeAReadOnlyOnce(t *testing.T) {
	for _, isClosedEarly := range []bool{false, true} {
		runWithOrderFixture(t, func(t *testing.T, f orderFixture) {
			completeRead := f.executeRequest(newRead(1, "a"))
			f.executeRequest(newWrite(2, "a"))()
			f.requireVersion(2, 2)
			completeRead()
			completeRead = f.executeHeld()
			f.executeRequest(newWrite(3, "a"))()
			f.executeRequest(newWrite(4, "b"))()
			f.requireVersion(4, 1)
			if isClosedEarly {
				requireNoError(t, f.conn.Close())
				synctest.Wait()
				completeRead()
				return
			}
			completeRead()
			f.requireVersion(1, 2)
			f.requireVersion(3, 3)
		})
	}
}

func TestAcknowledgementWaitsForEachOfConcurrentRepeats(t *testing.T) {
	for name, firstKey := range map[string]string{"of one key": "a", "of two keys": "c"} {
		t.Run(name, func(t *testing.T) {
			runWithOrderFixture(t, func(_ *testing.T, f orderFixture) {
				f.node.Put("c", "old")
				f.node.Evict("c")
				completeFirst, completeSecond := f.executeRequest(newRead(1, firstKey)), f.executeRequest(newRead(2, "a"))
				for index, key := range []string{"a", "c"} {
					f.executeRequest(newWrite(uint64(3+index), key))()
					f.requireVersion(uint64(3+index), 2)
				}
				completeFirst()
				completeFirst = f.executeHeld()
				completeSecond()
				completeSecond = f.executeHeld()
				f.executeRequest(newWrite(5, "a"))()
				completeFirst()
				f.requireVersion(1, 2)
				completeSecond()
				f.requireVersion(2, 2)
				f.requireVersion(5, 3)
			})
		})
	}
}

// startListRead reads a list of "a" and "b", and returns once the node has executed the read of "a". That of "b" is a hit.
func (f orderFixture) startListRead() (completeChild func()) {
	f.node.Put("b", "child")
	f.node.Put("list", string(keylist.Encode([]string{"a", "b"})))
	f.executeRequest(Request{ID: 9, Key: []byte("list"), ReadOptions: ReadOptions{ReadsChildren: true}})()
	return f.executeHeld()
}

// requireChildren reads the reply to startListRead, in which the children with these indexes must have a result.
func (f orderFixture) requireChildren(expected ...int) {
	f.t.Helper()
	_, frames, err := SplitBundle(f.requireReply(9, frontend.StatusOK).Value)
	requireNoError(f.t, err)
	var indexes []int
	requireNoError(f.t, VisitBundleResults(frames, 2, func(index int, _ *frontend.Result) { indexes = append(indexes, index) }))
	if slices.Sort(indexes); !slices.Equal(indexes, expected) {
		f.t.Fatalf("children with a result = %v, expected %v", indexes, expected)
	}
}

func TestListOmitsOvertakenChild(t *testing.T) {
	runWithOrderFixture(t, func(_ *testing.T, f orderFixture) {
		completeChild := f.startListRead()
		f.executeRequest(newWrite(1, "b"))()
		f.requireVersion(1, 2)
		completeChild()
		f.requireChildren(0)
	})
}

func TestCompletionDoesNotFollowHigherVersionOfAChild(t *testing.T) {
	runWithOrderFixture(t, func(_ *testing.T, f orderFixture) {
		completeRead := f.executeRequest(newRead(1, "a"))
		f.node.Put("a", "new")
		f.node.Evict("a")
		f.startListRead()()
		f.requireChildren(0, 1)
		f.node.SetHolding(false)
		completeRead()
		f.requireVersion(1, 2)
	})
}

// descendingNode gives each lookup of one call a lower version than the one before.
type descendingNode struct{ frontend.Node }

func (n descendingNode) NewLocalReader() frontend.LocalReader { return n }

func (descendingNode) ReadLocal(_ clock.Instant, keys [][]byte, results []frontend.Result) int {
	for index := range keys {
		results[index] = frontend.Result{Status: frontend.StatusOK, Version: keyspace.Version(len(keys) - index)}
	}
	return len(keys)
}

func TestDuplicateHitsInOneLookupNeverDescend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := connectPipe(t, newTestServer(descendingNode{newFakeNode()}, defaultLimitBytes))
		client.send(encodePage(newRead(1, "a"), newRead(2, "b"), newRead(3, "a")))
		if results := client.readResults(); results[1].Version != 3 || results[2].Version != 2 || results[3].Version != 3 {
			t.Errorf("results = %+v, expected the versions 3, 2 and 3", results)
		}
	})
}
