package load

import (
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/frontend/resp"
	"example.com/lodestar/internal/origin/dataset"
)

// The catalog's replies span several reads.
var testData = dataset.Dataset{Items: 2, PriceBytes: 32, StockBytes: 16, CatalogBytes: 100_000}

func startFilledServer(t *testing.T) (node *frontendtest.Node, address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	node = frontendtest.NewNode(wire.Member{})
	server := resp.NewServer(resp.Options{Node: node, BufferLimit: frontend.NewBufferLimit(64 << 20), Logger: slog.New(slog.DiscardHandler)})
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	if err := Fill(t.Context(), listener.Addr().String(), RESP, testData); err != nil {
		t.Fatal(err)
	}
	return node, listener.Addr().String()
}

// runUntil repeats short runs until one fails or satisfies isDone.
func runUntil(t *testing.T, options Options, isDone func(Result) bool) error {
	options.Trace, options.KeysPerRequest, options.ConnectionCount, options.ThreadCount = NewTrace(testData, 0.99), 5, 2, 1
	generator, err := Connect(options)
	if err != nil {
		t.Fatal(err)
	}
	defer generator.Close()
	for range 200 {
		if result, err := generator.Run(t.Context(), 20*time.Millisecond); err != nil || isDone(result) {
			return err
		}
	}
	t.Fatal("no run ended as expected")
	return nil
}

func TestRunAcceptsBaseAndWrittenValues(t *testing.T) {
	_, address := startFilledServer(t)
	for _, command := range []Command{Get, MultiGet, VersionedMulti} {
		err := runUntil(t, Options{Address: address, Command: command, RequestRate: 500, WriteRate: 500}, func(result Result) bool {
			return result.KeyCount > 0 && result.WriteCount > 0 && result.Latencies.GetQuantile(500) > 0
		})
		if err != nil {
			t.Errorf("%s: %v", command, err)
		}
	}
}

func TestRunRejectsWrongValues(t *testing.T) {
	node, address := startFilledServer(t)
	const key = "price:{1}"
	base, _ := testData.AppendValue(nil, []byte(key))
	for _, value := range []string{"short", string(base[:31]) + string([]byte{^base[31]}), string([]byte{^base[0]}) + string(base[1:])} {
		node.Put(key, value)
		err := runUntil(t, Options{Address: address, Command: Get}, func(Result) bool { return false })
		if !strings.Contains(err.Error(), key) {
			t.Errorf("error = %v, expected one that names %s", err, key)
		}
	}
}
