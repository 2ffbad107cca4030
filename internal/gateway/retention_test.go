package gateway

import (
	"runtime"
	"testing"
	"weak"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
)

func TestFreeFillKeepsNoRequest(t *testing.T) {
	for _, waiterCount := range []int{1, 2, maxKeptWaiters + 1} {
		f := startFixture(t)
		var requests []weak.Pointer[frontend.Request]
		for range waiterCount {
			request := &frontend.Request{Key: []byte(testKey), ReceivedAt: f.GetNow(), Done: func(frontend.Result) {}}
			requests = append(requests, weak.Make(request))
			f.proxy.Submit(request)
		}
		f.answerOperation(makeAnswer(startHead, 0))
		frontendtest.RequireUnreachable(t, "answered requests", requests...)
		runtime.KeepAlive(f)
	}
}
