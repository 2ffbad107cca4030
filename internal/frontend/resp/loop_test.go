package resp

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/frontendtest"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/testsize"
)

// observingNode calls observe before each ReadLocal.
type observingNode struct {
	frontend.Node
	observe func(receivedAt clock.Instant, keys [][]byte)
}

type observingReader struct {
	frontend.LocalReader
	node observingNode
}

func (n observingNode) NewLocalReader() frontend.LocalReader {
	return observingReader{n.Node.NewLocalReader(), n}
}

func (r observingReader) ReadLocal(receivedAt clock.Instant, keys [][]byte, results []frontend.Result) int {
	r.node.observe(receivedAt, keys)
	return r.LocalReader.ReadLocal(receivedAt, keys, results)
}

func connectMany(f *fixture, count int) (clients []*testClient) {
	for range count {
		clients = append(clients, f.connect())
	}
	return clients
}

// Each key is the instant before it was sent. The smallest limit has one loop.
func TestLoopGathersKeysAndReadsTheClockAfterThem(t *testing.T) {
	var gatheredCount atomic.Int64
	f := startFixture(t, smallestLimitBytes, disableShedding, func(options *Options) {
		options.Node = observingNode{options.Node, func(receivedAt clock.Instant, keys [][]byte) {
			for _, key := range keys {
				if sentAt, _ := strconv.ParseInt(string(key), 10, 64); receivedAt < clock.Instant(sentAt) {
					t.Errorf("receivedAt = %d, expected at least %d", receivedAt, sentAt)
				}
			}
			if len(keys) > 1 {
				gatheredCount.Add(1)
			}
			time.Sleep(time.Millisecond) // Other connections' commands accumulate.
		}}
	})
	clients := connectMany(f, 8)
	waitUntil(t, "lookups have the keys of several connections", func() bool {
		var keys []string
		for _, client := range clients {
			key := fmt.Sprint(clock.Now())
			f.node.Put(key, key)
			client.send("GET " + key)
			keys = append(keys, key)
		}
		for index, client := range clients {
			client.expect(keys[index])
		}
		return gatheredCount.Load() >= 10
	})
}

// exerciseClients makes all clients send a random pipeline, in two parts, before any reads its replies.
func exerciseClients(f *fixture, clients []*testClient) {
	keys, values := makeKeys(40), map[string]string{}
	for index, key := range keys {
		values[key] = key + strings.Repeat("v", []int{0, 300, 20_000, 90_000}[max(index%10-6, 0)])
		if f.node.Put(key, values[key]); index%13 == 0 {
			f.node.Evict(key)
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 30 {
		remainders, expected := make([]string, len(clients)), make([][]string, len(clients))
		for index, client := range clients {
			var pipeline string
			for range []int{1, 1, 1, 2, 5, 400}[random.IntN(6)] {
				first, second := keys[random.IntN(len(keys))], keys[random.IntN(7)]
				command, reply := encodeCommand("GET", second), values[second]
				switch random.IntN(40) {
				case 0:
					command, reply = encodeCommand("PING"), "+PONG"
				case 1, 2, 3:
					command, reply = encodeCommand("MGET", second, first), "["+values[second]+" "+values[first]+"]"
				}
				pipeline, expected[index] = pipeline+command, append(expected[index], reply)
			}
			split := min(random.IntN(4*len(pipeline)), len(pipeline))
			client.sendRaw(pipeline[:split])
			remainders[index] = pipeline[split:]
		}
		for index, client := range clients {
			client.sendRaw(remainders[index])
		}
		for index, client := range clients {
			client.expect(expected[index]...)
		}
	}
}

func TestLoopKeepsEachConnectionsRepliesApart(t *testing.T) {
	f := startFixture(t, smallestLimitBytes, disableShedding)
	exerciseClients(f, connectMany(f, 12))
}

// smallBufferListener accepts TLS over a socket that often refuses part of a write.
type smallBufferListener struct {
	net.Listener
	config *tls.Config
}

func (l smallBufferListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	tcp := socket.(*net.TCPConn)
	secured := tls.Server(frontendtest.WrapSocket(tcp), l.config)
	return secured, errors.Join(tcp.SetWriteBuffer(64<<10), secured.HandshakeContext(context.Background()))
}

func TestLoopServesTLS(t *testing.T) {
	serverConfig, config := frontendtest.NewTLSConfigs()
	f := startListeningFixture(t, defaultLimitBytes, func(listener net.Listener) net.Listener {
		return smallBufferListener{listener, serverConfig}
	}, disableShedding)
	clients := connectMany(f, 6)
	for _, client := range clients {
		secured := tls.Client(client.conn, config)
		client.conn, client.reader = secured, bufio.NewReader(secured)
	}
	exerciseClients(f, clients)

	// Each command arrives alone, so the loop writes until the socket is full.
	value := strings.Repeat("v", 200_000)
	f.node.Put("large", value)
	const commandCount = 100
	for range commandCount {
		clients[0].send("GET large")
		time.Sleep(100 * time.Microsecond)
	}
	for range commandCount {
		clients[0].expect(value)
	}
}

func TestIdleConnectionEnds(t *testing.T) {
	f := startFixture(t, defaultLimitBytes)
	f.node.Put("k", "v")
	clients := connectMany(f, 2)
	for range 20 {
		for _, client := range clients {
			client.send("GET k")
			client.expect("v")
		}
	}
	clients[0].send("GET k")
	if err := clients[0].socket.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	clients[0].expect("v")
	clients[0].expectEOF()
	f.cancel()
	clients[1].expectEOF()
}

// The loop reads a value into its output where the size of the previous one predicts.
func TestLargeValueIsFollowedByAnyOther(t *testing.T) {
	testsize.SkipIfShort(t)
	f := startFixture(t, 64<<20)
	client, random := f.connect(), rand.New(rand.NewPCG(1, 2))
	replies := map[string]string{"absent": "nil", "evicted": "e"}
	f.node.Put("evicted", "e")
	client.send("DEL absent")
	client.readLine()
	for _, size := range []int{0, 7, 999, 1000, largeValueBytes, 99_999, 100_000, 999_999, keyspace.MaxValueBytes} {
		value := make([]byte, size)
		for index := range value {
			value[index] = byte('a' + random.IntN(26))
		}
		replies[strconv.Itoa(size)] = string(value)
		f.node.Put(strconv.Itoa(size), string(value))
	}
	for first, firstReply := range replies {
		for second, secondReply := range replies {
			f.node.Evict("evicted")
			for _, key := range []string{first, second} {
				client.send("GET " + key)
				client.expect(replies[key])
			}
			client.send("MGET " + first + " " + second)
			client.expect("[" + firstReply + " " + secondReply + "]")
			client.send("GET "+first, "LS.GET "+second)
			client.expect(firstReply, "["+secondReply+" :...")
		}
	}
}
