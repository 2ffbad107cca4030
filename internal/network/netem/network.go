// Package netem emulates the network between regions on one machine. It delays
// and blocks the bytes of real TCP connections, on the side that dialed.
package netem

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestar/internal/clock"

	"example.com/lodestar/internal/network/rawsocket"
)

const faultPollInterval = 10 * time.Millisecond

// Route is one direction of traffic between two regions.
type Route struct{ From, To string }

func (r Route) String() string { return r.From + ">" + r.To }

// WriteFaults atomically replaces the faults file at path. Every Network that
// reads it holds back the bytes of the blocked routes, as TCP does when its
// packets are lost, until a later call omits them.
func WriteFaults(path string, blockedRoutes []Route) error {
	var text strings.Builder
	for _, route := range blockedRoutes {
		text.WriteString(route.String() + "\n")
	}
	if err := os.WriteFile(path+".tmp", []byte(text.String()), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// Network dials on behalf of the processes of one region.
type Network struct {
	region        string
	roundTrip     time.Duration
	hasFaults     bool
	blockedRoutes atomic.Pointer[[]string]
	cancel        context.CancelFunc
	poller        sync.WaitGroup
}

// NewNetwork returns a network that adds roundTrip between region and any other
// region. faultsPath names a file for WriteFaults, or is empty. With neither,
// Dial returns plain TCP connections.
func NewNetwork(region string, roundTrip time.Duration, faultsPath string) *Network {
	ctx, cancel := context.WithCancel(context.Background())
	n := &Network{region: region, roundTrip: roundTrip, hasFaults: faultsPath != "", cancel: cancel}
	n.blockedRoutes.Store(new([]string))
	if n.hasFaults {
		n.loadFaults(faultsPath)
		n.poller.Go(func() {
			for clock.Sleep(ctx, faultPollInterval) == nil {
				n.loadFaults(faultsPath)
			}
		})
	}
	return n
}

// Close stops reading the faults file.
func (n *Network) Close() {
	n.cancel()
	n.poller.Wait()
}

// Dial connects to hostPort in region.
func (n *Network) Dial(ctx context.Context, region, hostPort string) (net.Conn, error) {
	isEmulated := region != n.region && (n.roundTrip > 0 || n.hasFaults)
	outbound, inbound := Route{n.region, region}.String(), Route{region, n.region}.String()
	if isEmulated {
		// The TCP handshake takes one round trip.
		if err := errors.Join(clock.Sleep(ctx, n.roundTrip), n.waitUntilOpen(ctx, outbound), n.waitUntilOpen(ctx, inbound)); err != nil {
			return nil, err
		}
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", hostPort)
	if conn = rawsocket.Wrap(conn); err != nil || !isEmulated {
		return conn, err
	}
	return n.wrapConn(conn, outbound, inbound), nil
}

func (n *Network) loadFaults(path string) {
	if text, err := os.ReadFile(path); err == nil || errors.Is(err, fs.ErrNotExist) {
		n.blockedRoutes.Store(new(strings.Fields(string(text))))
	}
}

func (n *Network) waitUntilOpen(ctx context.Context, route string) error {
	for slices.Contains(*n.blockedRoutes.Load(), route) {
		if err := clock.Sleep(ctx, faultPollInterval); err != nil {
			return err
		}
	}
	return nil
}
