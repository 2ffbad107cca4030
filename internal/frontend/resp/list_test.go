package resp

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/format/keylist"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/testsize"
)

func TestListReturnsItsChildren(t *testing.T) {
	t.Parallel()
	f := startFixture(t, defaultLimitBytes)
	f.node.Put("list", `["a","missing","b"]`)
	f.node.Put("a", "old")
	f.node.Put("a", "1")
	f.node.Put("b", "2")
	f.node.Evict("b")
	f.node.Put("long", fmt.Sprintf(`["%01025d"]`, 0))
	client := f.connect()
	client.send("LS.LIST list", "ls.list list strict minversion 1", "LS.LIST none", "LS.LIST a", "LS.LIST long", "LS.LIST list MINVERSION 9", "LS.LIST list X", "LS.LIST")
	client.expect("[:1 fresh local [a missing b] [[1 :2 fresh local] [nil :0 fresh origin] [2 :1 fresh origin]]]",
		"[:1 fresh origin [a missing b] [[1 :2 fresh origin] [nil :0 fresh origin] [2 :1 fresh origin]]]", "[:0 fresh origin [] []]",
		"-WRONGTYPE the key's value is not a list...", "-WRONGTYPE ...key size in bytes is 1025...", "-ERR minimum version 9...", "-ERR syntax error ...LS.LIST key...", "-ERR wrong number...")
	client.send("SET a 3", "SET list [\"a\"]", "LS.LIST list", "SET a 4", "MULTI", "LS.LIST list", "EXEC")
	client.expect("+OK", "+OK", "[:2 fresh ... [a] [[3 :3 fresh ...]]]", "+OK", "+OK", "+QUEUED", "[-ERR MULTI does not accept LS.LIST...]")
	waitUntil(t, "the lists' memory is released", func() bool { return f.getClientBytes() < 4<<10 })
}

func TestPipelinedListsWaitTogether(t *testing.T) {
	t.Parallel()
	f, client := startHoldingFixture(t)
	client.send("GET first", "LS.LIST x", "LS.LIST y", "LS.LIST z", "SET b new")
	lists := f.takeExpected("read first, read x, read y, read z")
	lists[3].Done(frontendtest.Refuse(time.Second, "busy"))
	lists[2].Done(makeResult(7, `["b","c"]`))
	lists[1].Done(makeResult(5, `["a","b"]`))
	f.node.Complete(lists[0])
	children := f.takeExpected("read a, read b, read b, read c")
	children[3].Done(frontendtest.Refuse(time.Second, "busy"))
	children[2].Done(makeResult(1, "older"))
	children[1].Done(makeResult(2, "newer"))
	children[0].Done(makeResult(3, "a"))
	f.node.Complete(f.takeExpected("set b")...)
	client.expect("nil", "[:5 fresh peer [a b] [[a :3 fresh peer] [newer :2 fresh peer]]]",
		"[:7 fresh peer [b c] [[newer :2 fresh peer] -RETRYAFTER 1000 busy]]", "-RETRYAFTER 1000 busy", "+OK")
}

func TestListThatIsAlsoAnEarlierChildNeverDescends(t *testing.T) {
	t.Parallel()
	f, version := startFixture(t, defaultLimitBytes), keyspace.Version(0)
	f.node.Put("outer", `["inner"]`)
	f.node.SetInterceptor(func(*frontend.Request) (frontend.Result, bool) {
		version++
		return makeResult(version, "[]"), true
	})
	client := f.connect()
	client.send("LS.LIST outer", "LS.LIST inner")
	childVersion, listVersion := 0, 0
	replies := client.readReply() + client.readReply()
	if _, err := fmt.Sscanf(replies, "[:1 fresh local [inner] [[[] :%d fresh peer]]][:%d", &childVersion, &listVersion); err != nil || listVersion < childVersion {
		t.Errorf("the replies are %s (%v), expected no lower version of inner in the second", replies, err)
	}
}

func TestLongListsStayWithinTheSmallestBufferLimit(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	f := startFixture(t, smallestLimitBytes)
	var keys, results []string
	for index := range 1000 {
		value := strings.Repeat("v", 1+index%100*1000)
		keys, results = append(keys, fmt.Sprintf("%0100d", index)), append(results, "["+value+" :1 fresh local]")
		if f.node.Put(keys[index], value); index >= 200 {
			f.node.Put(keys[index], "v")
			results[index] = "[v :2 fresh local]"
		}
	}
	f.node.Put("list", string(keylist.Encode(keys)))
	f.node.Put("huge", string(keylist.Encode(slices.Repeat([]string{strings.Repeat("k", 250)}, keylist.MaxKeyCount))))
	client := f.connect()
	client.send(append(slices.Repeat([]string{"LS.LIST list"}, 5), "LS.LIST huge", "PING")...)
	expected := "[:1 fresh local [" + strings.Join(keys, " ") + "] [" + strings.Join(results, " ") + "]]"
	for range 5 {
		// A value that did not fit in the limit is read again, from another source.
		if reply := strings.ReplaceAll(client.readReply(), "origin", "local"); reply != expected {
			t.Fatalf("the reply has %d bytes and starts with %.80q, expected %d", len(reply), reply, len(expected))
		}
	}
	client.expect("-ERR command needs more than ...", "+PONG")
	waitUntil(t, "the lists' memory is released", func() bool { return f.getClientBytes() < 4<<10 })
}
