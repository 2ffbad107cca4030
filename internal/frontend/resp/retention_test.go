package resp

import (
	"runtime"
	"testing"
	"weak"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
)

func serveInput(node frontend.Node, input string) soleConnection {
	stream := &memoryStream{input: []byte(input), readBytes: loopReadBytes}
	c := NewServer(Options{Node: node, BufferLimit: frontend.NewBufferLimit(defaultLimitBytes)}).NewHandler(stream).(soleConnection)
	for !stream.isClosed {
		c.ServeStream()
	}
	return c
}

func TestLoopKeepsNoSentValue(t *testing.T) {
	node := &frontendtest.CopyingNode{Node: frontendtest.NewNode(wire.Member{})}
	c := serveInput(node, "MGET a b c\nPING\nMGET a b\nPING\nGET a\n")
	frontendtest.RequireUnreachable(t, "sent values", node.GetValues()...)
	runtime.KeepAlive(c)
}

// Pooled replies and the node's tables keep a session after its connection has closed.
func TestSessionDoesNotKeepItsConnection(t *testing.T) {
	var session *frontend.Session
	node := frontendtest.NewNode(wire.Member{})
	node.SetInterceptor(func(request *frontend.Request) (frontend.Result, bool) {
		session = request.Session
		return frontend.Result{}, false
	})
	frontendtest.RequireUnreachable(t, "closed connection", weak.Make(serveInput(node, "GET a\n").connection))
	if session == nil {
		t.Error("the read had no session")
	}
}
