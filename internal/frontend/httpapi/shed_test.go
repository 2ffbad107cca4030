package httpapi

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestar/internal/flow"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/security/auth"
	"example.com/lodestar/internal/verify/testsize"
)

// slowNode has one turn at a time, of TargetQueueDelay.
type slowNode struct {
	*frontendtest.Node
	turn sync.Mutex
}

func (n *slowNode) Submit(requests ...*frontend.Request) {
	n.turn.Lock()
	defer n.turn.Unlock()
	time.Sleep(flow.TargetQueueDelay)
	n.Node.Submit(requests...)
}

func TestQueueForTheNodesTurnIsAnOverload(t *testing.T) {
	testsize.SkipIfShort(t)
	server, shedder := httptest.NewUnstartedServer(nil), new(flow.Shedder)
	server.Listener = Attach(server.Config, http.NewServeMux(), server.Listener, Options{
		Node: &slowNode{Node: frontendtest.NewNode(wire.Member{})}, Shedder: shedder,
		BufferLimit: frontend.NewBufferLimit(bufferLimitBytes), Authenticator: auth.NewAuthenticator(auth.AccessWrite),
	})
	server.Start()
	defer server.Close()
	var hasRefusal atomic.Bool
	var clients sync.WaitGroup
	for range 30 {
		clients.Go(func() {
			for requestCount := 0; requestCount < 10 && !hasRefusal.Load(); requestCount++ {
				response, err := server.Client().Get(server.URL + "/v1/keys/k?strict=true")
				if err != nil {
					t.Error(err)
					return
				}
				response.Body.Close()
				hasRefusal.CompareAndSwap(false, response.StatusCode == http.StatusServiceUnavailable)
			}
		})
	}
	clients.Wait()
	if !hasRefusal.Load() {
		t.Error("no request was refused although each waited for 30 turns")
	}
}
