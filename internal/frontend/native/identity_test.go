package native

import (
	"testing"

	"example.com/lodestar/internal/frontend"
)

func TestNoResultIsAttributedToANameThatTheNodeHasGivenUp(t *testing.T) {
	node := newFakeNode()
	node.Put("key", "1")
	server := newTestServer(node, defaultBudgetBytes)
	earlier := connectClient(t, server)
	earlier.send(encodeRequests(newRead(1, "key")))
	earlier.requireReply(1, frontend.StatusOK)

	node.SetIdentity(node.GetMember().GetQualifiedName())
	earlier.send(encodeRequests(newRead(2, "key")))
	if err := earlier.frames.ReadReply(new(Reply)); err == nil {
		t.Fatal("a connection that was greeted with the plain name got a reply")
	}
	later := connectClient(t, server)
	var hello Hello
	if requireNoError(t, later.frames.ReadMessage(TypeHello, &hello)); hello.Member.Name != node.GetIdentity() {
		t.Fatalf("the hello names %q, expected %q", hello.Member.Name, node.GetIdentity())
	}
	node.SetIdentity("")
	later.send(encodeRequests(newRead(1, "key")))
	later.requireReply(1, frontend.StatusOK)
}
