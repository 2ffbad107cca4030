package gateway

import (
	"bytes"
	"testing"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/nearcache"
)

func TestValueIsLentToASoleWaiterAndClonedForItsCopy(t *testing.T) {
	f, value := startFixture(t), bytes.Repeat([]byte("v"), 300_000)
	for range nearcache.ProxyHotReadCount {
		result, answer := f.submit(frontend.Request{CopiesValue: true}), makeAnswer(startHead, 0)
		answer.Value = bytes.Clone(value)
		f.answerOperation(answer)
		if !result.IsValueLent || &result.Value[0] != &answer.Value[0] {
			t.Errorf("IsValueLent = %t, expected the router's own buffer, marked as lent", result.IsValueLent)
		}
		clear(answer.Value)
	}
	if hit := f.read(); hit.IsValueLent || !bytes.Equal(hit.Value, value) {
		t.Errorf("the hit has IsValueLent = %t and the value %.8q, expected false and %.8q", hit.IsValueLent, hit.Value, value)
	}
}

func TestValueIsClonedForWaitersThatMayRetainIt(t *testing.T) {
	for _, copiesValue := range [][]bool{{false}, {true, false}} {
		f, answer := startFixture(t), makeAnswer(startHead, 0)
		var last *frontend.Result
		for _, copies := range copiesValue {
			last = f.submit(frontend.Request{CopiesValue: copies})
		}
		answer.Value = []byte("value")
		f.answerOperation(answer)
		if clear(answer.Value); last.IsValueLent || string(last.Value) != "value" {
			t.Errorf("CopiesValue = %v: the last result is %+v, expected a value of its own", copiesValue, last)
		}
	}
}
