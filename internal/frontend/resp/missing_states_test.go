package resp

import "testing"

func TestReadIsNotOvertakenAfterItsKeyHadNoMemoryForAState(t *testing.T) {
	f, client := startDroppingFixture(t)
	first, second := startOvertakingWrites(f, client, "GET b")
	first.Done(makeWriteResult(1, largestValue))
	f.node.Complete(second)
	client.expect("+OK", "-RETRYAFTER ..."+overwrittenRefusal.Reason, "+OK")

	client.send("DEL a", "GET a", "SET a 2", "SET b 1", "GET b", "SET b 2")
	f.node.Complete(f.takeExpected("delete a")...)
	client.expect(":1", "nil")
	writes := f.takeExpected("set a, set b")
	f.node.SetHolding(false)
	f.node.Complete(writes...)
	client.expect("+OK", "+OK", "1", "+OK")
}
