package changelog

import (
	"strings"
	"testing"

	"example.com/lodestar/internal/format/wire"
)

func TestStoppedGatewayIsListedUntilItIsReplacedOrRemoved(t *testing.T) {
	var list gatewayList
	sendHeartbeat := func(name, region, address string, isStopping bool) {
		list.recordHeartbeat(0, &wire.GatewayHeartbeat{Member: wire.Member{Name: name, Region: region, HTTPAddr: address}, IsStopping: isStopping})
	}
	expectAddresses := func(expected string) {
		t.Helper()
		var addresses []string
		for _, member := range list.listMembers(0) {
			addresses = append(addresses, member.HTTPAddr)
		}
		if actual := strings.Join(addresses, " "); actual != expected {
			t.Fatalf("addresses = %q, expected %q", actual, expected)
		}
	}
	for _, isStopping := range []bool{false, true} {
		sendHeartbeat("a", "r0", "a:1", isStopping)
		sendHeartbeat("b", "r0", "b:1", isStopping)
	}
	sendHeartbeat("far", "r1", "far:1", false)
	expectAddresses("a:1 b:1 far:1")
	sendHeartbeat("a", "r0", "a:2", false)
	expectAddresses("b:1 far:1 a:2")
	sendHeartbeat("c", "r0", "c:1", false)
	sendHeartbeat("b", "r0", "b:1", true)
	expectAddresses("far:1 a:2 c:1")
	list.removeMembers([]string{"far"})
	expectAddresses("a:2 c:1")
}

func TestLeavingGatewayIsNotListed(t *testing.T) {
	var list gatewayList
	staying, leaving := wire.Member{Name: "a", Region: "r0", HTTPAddr: "a:1"}, wire.Member{Name: "b", Region: "r0", HTTPAddr: "b:1"}
	for _, heartbeat := range []wire.GatewayHeartbeat{
		{Member: staying}, {Member: leaving}, {Member: leaving, IsLeaving: true}, {Member: leaving, IsLeaving: true, IsStopping: true},
	} {
		list.recordHeartbeat(0, &heartbeat)
	}
	if members := list.listMembers(0); len(members) != 1 || members[0].Name != staying.Name {
		t.Errorf("members = %v, expected only %s", members, staying.Name)
	}
}

func TestGatewayThatDiesIsLostUntilItReturnsOrIsRemoved(t *testing.T) {
	var list gatewayList
	for _, name := range []string{"removed", "returned", "stopped"} {
		list.recordHeartbeat(0, &wire.GatewayHeartbeat{Member: wire.Member{Name: name, HTTPAddr: name + ":1"}})
	}
	list.recordHeartbeat(0, &wire.GatewayHeartbeat{Member: wire.Member{Name: "stopped", HTTPAddr: "stopped:1"}, IsStopping: true})
	if lost := list.listLostMembers(0); len(lost) != 0 {
		t.Errorf("lost = %v within the grace, expected none", lost)
	}
	if lost := list.listLostMembers(1); len(lost) != 2 || lost[0].Name != "removed" || lost[1].Name != "returned" {
		t.Errorf("lost = %v, expected the two that announced no stop", lost)
	}
	list.removeMembers([]string{"removed"})
	list.recordHeartbeat(1, &wire.GatewayHeartbeat{Member: wire.Member{Name: "returned", Region: "r1", HTTPAddr: "returned:2"}})
	list.recordHeartbeat(1, &wire.GatewayHeartbeat{Member: wire.Member{Name: "returned", Region: "r1", HTTPAddr: "returned:2"}, IsLeaving: true})
	if lost := list.listLostMembers(2); len(lost) != 0 {
		t.Errorf("lost = %v, expected none", lost)
	}
}

func TestGatewayThatReturnedAtAnotherAddressAndStoppedIsNotLost(t *testing.T) {
	var list gatewayList
	for _, heartbeat := range []wire.GatewayHeartbeat{
		{Member: wire.Member{Name: "a", HTTPAddr: "a:1"}}, {Member: wire.Member{Name: "a", HTTPAddr: "a:2"}}, {Member: wire.Member{Name: "a", HTTPAddr: "a:2"}, IsStopping: true},
	} {
		list.recordHeartbeat(0, &heartbeat)
	}
	if lost := list.listLostMembers(1); len(lost) != 0 {
		t.Errorf("lost = %v, expected none", lost)
	}
}
