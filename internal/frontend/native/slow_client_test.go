package native

import (
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
)

func TestSlowClientIsNotClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newTestServer(newFakeNode(), defaultLimitBytes)
		server.transferTimeout = transferTimeout
		client := connectPipe(t, server)
		write := Request{ID: 1, Operation: frontend.OperationSet, Key: []byte("k"), Value: make([]byte, keyspace.MaxValueBytes)}
		for part := range slices.Chunk(encodeRequests(write), frontend.MinProgressBytes) {
			time.Sleep(time.Second / 4)
			client.send(part)
		}
		if result := client.readResults()[write.ID]; result.Status != frontend.StatusOK {
			t.Fatalf("result of the write = %+v, expected success", result)
		}
		client.send(encodeRequests(newRead(2, "k")))
		for range keyspace.MaxValueBytes / frontend.MinProgressBytes {
			_, err := io.CopyN(io.Discard, client.conn, frontend.MinProgressBytes)
			requireNoError(t, err)
			time.Sleep(time.Second / 4)
		}
	})
}
