package resp

import "testing"

func TestResidentKeyDoesNotAnswerReadBehindItsWrite(t *testing.T) {
	f, client := startHoldingFixture(t)
	f.node.Put("k", "old")
	client.send("SET k new", "GET k", "GET marker")
	requests := f.takeExpected("set k, read marker")
	f.node.SetHolding(false)
	f.node.Complete(requests...)
	client.expect("+OK", "new", "nil")
}
