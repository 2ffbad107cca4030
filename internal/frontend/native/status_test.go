package native

import (
	"bytes"
	"net"
	"slices"
	"testing"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/multiplex"
)

// recordingStream reports each write.
type recordingStream struct {
	multiplex.Stream
	writes chan<- []byte
}

func (s recordingStream) Write(data []byte) error {
	s.writes <- bytes.Clone(data)
	return nil
}

func TestChangedStatusSharesTheWriteOfTheNextReply(t *testing.T) {
	node, writes := newFakeNode(), make(chan []byte, 4)
	client, accepted := net.Pipe()
	defer client.Close()
	go multiplex.Serve(accepted, func(stream multiplex.Stream) multiplex.Handler {
		return newTestServer(node, defaultLimitBytes).Adopt(t.Context(), recordingStream{stream, writes}, writeGrant, int(Version2))
	})
	<-writes // It is the Hello.
	node.SetReady(!node.IsReady())
	_, err := client.Write(AppendFrame(nil, TypePing, nil))
	requireNoError(t, err)
	var types []Type
	for data := <-writes; len(data) > 0; {
		var frame Frame
		frame, data, err = SplitFrame(data, wire.MaxFrameBytes)
		requireNoError(t, err)
		types = append(types, frame.Type)
	}
	if expected := []Type{TypeStatus, TypePong}; !slices.Equal(types, expected) {
		t.Errorf("the write has the frame types %v, expected %v", types, expected)
	}
}
