package rpc

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/routing"
)

func TestIncompleteFrameCountsAsInput(t *testing.T) {
	for _, valueBytes := range []int{maxOwnedBufferBytes / 2, testValueBytes} {
		synctest.Test(t, func(t *testing.T) {
			local, remote := net.Pipe()
			loop := NewLoop(func(context.Context, string, string) (net.Conn, error) { return local, nil }, slog.New(slog.DiscardHandler))
			defer loop.Close()
			link := &Link{env: loop}
			loop.Do(func() { loop.Dial(Address{}, link) })
			data := wire.AppendFrame([]byte(wire.Preamble), &wire.FetchReply{Value: make([]byte, valueBytes)})
			const partCount = 8
			for index := range partCount - 1 {
				loop.Do(func() { link.core = routing.Link{} })
				if _, err := remote.Write(data[index*len(data)/partCount : (index+1)*len(data)/partCount]); err != nil {
					t.Fatal(err)
				}
				time.Sleep(routing.StallMargin)
				synctest.Wait()
				loop.Do(func() {
					if index > 0 && link.core.GetReceivedAt() == 0 {
						t.Errorf("part %d of a value of %d bytes was not recorded as input", index, valueBytes)
					}
				})
			}
		})
	}
}
