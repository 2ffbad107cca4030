package gateway

import (
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

func TestWriteReturnsTheStoredState(t *testing.T) {
	for name, test := range map[string]struct {
		operation     frontend.Operation
		reply         wire.WriteReply
		expectedKind  keyspace.Kind
		expectedValue string
	}{
		"set":            {frontend.OperationSet, wire.WriteReply{}, keyspace.KindValue, "1"},
		"delete":         {frontend.OperationDelete, wire.WriteReply{}, keyspace.KindAbsent, ""},
		"rewritten":      {frontend.OperationSet, wire.WriteReply{IsRewritten: true, RewrittenKind: keyspace.KindValue, RewrittenValue: []byte("1.00")}, keyspace.KindValue, "1.00"},
		"not decoded":    {frontend.OperationSet, wire.WriteReply{IsRewritten: true, RewrittenKind: keyspace.KindInvalidated}, keyspace.KindInvalidated, ""},
		"earlier origin": {frontend.OperationSet, wire.WriteReply{IsRewritten: true}, keyspace.KindInvalidated, ""},
	} {
		f := startFixture(t)
		f.editWriteReply = func(reply *wire.WriteReply) {
			reply.IsRewritten, reply.RewrittenKind, reply.RewrittenValue = test.reply.IsRewritten, test.reply.RewrittenKind, test.reply.RewrittenValue
		}
		result := f.submit(frontend.Request{Operation: test.operation, Value: []byte("1"), ReturnsState: true})
		f.world.Run(100 * time.Millisecond)
		if f.expectStatus(result, frontend.StatusOK); result.WrittenKind != test.expectedKind || string(result.Value) != test.expectedValue {
			t.Errorf("%s: state = %d, %q, expected %d, %q", name, result.WrittenKind, result.Value, test.expectedKind, test.expectedValue)
		}
	}
}

func TestRelayedWriteReturnsACopyOfTheStoredState(t *testing.T) {
	f := startFixture(t)
	f.backend.Pause()
	f.world.Run(time.Second)
	result := f.submit(frontend.Request{Operation: frontend.OperationSet, Value: []byte("1"), ReturnsState: true})
	f.world.Run(time.Millisecond)
	if f.expectRelayedCount(1); !f.operations[0].ReturnsState {
		t.Error("ReturnsState = false, expected true")
	}
	answer := makeAnswer(startHead, 0)
	answer.WrittenKind, answer.Value = keyspace.KindValue, []byte("1.00")
	f.answerOperation(answer)
	if clear(answer.Value); result.WrittenKind != keyspace.KindValue || string(result.Value) != "1.00" {
		t.Errorf("result = %+v, expected the value 1.00", *result)
	}
}
