package encryption

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestar/bench/harness"
)

var reconnectionFlags struct {
	Connections int `default:"19900" help:"Clients that connect, and then stay idle."`
}

// maxConnectingCount is the usual length of a listening socket's queue.
const maxConnectingCount = 4096

func init() {
	harness.Register(harness.Benchmark{
		Name: "reconnect", Summary: "Thousands of TLS clients connect to a one-core gateway at once", Flags: &reconnectionFlags, Run: measureReconnection,
	})
}

func measureReconnection(ctx context.Context, env *harness.Env) error {
	measured, _, err := env.ReserveCores(ctx, 1)
	if err != nil {
		return err
	}
	count := reconnectionFlags.Connections
	_, err = env.Compare(ctx, fmt.Sprintf("%d clients", count), env.NewScopedContender("TLS, AUTH and GET", func(ctx context.Context) ([]harness.Figure, error) {
		config := env.NewFleetConfig()
		config.Items, config.SecureClients, config.GatewaysPerRegion, config.GatewayMemory = 1000, true, 1, 2<<30
		fleet, err := env.StartFleet(ctx, config, map[string]harness.Cores{"gateway-r0-0": measured})
		if err != nil {
			return nil, err
		}
		return connectClients(ctx, env, fleet, fleet.GetServer("gateway-r0-0"), count)
	}))
	return err
}

func connectClients(ctx context.Context, env *harness.Env, fleet *harness.Fleet, server *harness.Server, count int) ([]harness.Figure, error) {
	operator, err := fleet.LoadOperator()
	if err != nil {
		return nil, err
	}
	idleBytes, err := server.GetResidentBytes()
	if err != nil {
		return nil, err
	}
	conns, start, cpuTime := make(chan net.Conn, count), time.Now(), server.GetCPUTime()
	stopPings, err := startPings(ctx, server.Address, operator.TLS, operator.Token)
	if err != nil {
		return nil, err
	}
	var clients errgroup.Group
	clients.SetLimit(maxConnectingCount)
	for range count {
		clients.Go(func() error {
			conn, err := connectClient(ctx, server.Address, operator.TLS, operator.Token)
			if err == nil {
				conns <- conn
			}
			return err
		})
	}
	err = clients.Wait()
	pingCount := stopPings()
	if err != nil {
		fmt.Fprintf(env.Output, "The first failure was: %v.\n\n", err)
	}
	elapsed, heldCount := time.Since(start), float64(len(conns))
	cpuTime = server.GetCPUTime() - cpuTime
	close(conns)
	for conn := range conns {
		env.AddCleanup(conn.Close)
	}
	residentBytes, err := server.GetResidentBytes()
	return []harness.Figure{
		{Name: "failed", Value: float64(count) - heldCount},
		{Name: "seconds", Value: elapsed.Seconds()},
		{Name: "round trips/s of another client", Value: float64(pingCount) / elapsed.Seconds()},
		{Name: "CPU µs each", Value: float64(cpuTime.Microseconds()) / heldCount},
		{Name: "resident KiB each", Value: (float64(residentBytes) - float64(idleBytes)) / 1024 / heldCount},
	}, err
}

// startPings sends one PING after another until stop, which returns their count.
func startPings(ctx context.Context, address string, config *tls.Config, token string) (stop func() int, err error) {
	conn, err := connectClient(ctx, address, config, token)
	if err != nil {
		return nil, err
	}
	result := make(chan int)
	go func() {
		count, reply := -1, make([]byte, len("+PONG\r\n"))
		for err := error(nil); err == nil; count++ {
			_, _ = io.WriteString(conn, "PING\r\n") // The read reports a failure.
			_, err = io.ReadFull(conn, reply)
		}
		result <- count
	}()
	return func() int {
		_ = conn.Close()
		return <-result
	}, nil
}

func connectClient(ctx context.Context, address string, config *tls.Config, token string) (net.Conn, error) {
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	const expected = "+OK\r\n$-1\r\n"
	_, _ = fmt.Fprintf(conn, "AUTH %s\r\nGET absent\r\n", token) // The read reports a failure.
	replies := make([]byte, len(expected))
	if _, err := io.ReadFull(conn, replies); err != nil || string(replies) != expected {
		_ = conn.Close()
		return nil, fmt.Errorf("replies are %q with error %v, expected %q", replies, err, expected) //nolint:errorlint // err may be nil.
	}
	return conn, nil
}
