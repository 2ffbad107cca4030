package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"example.com/lodestar/internal/frontend/native"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/router"
)

// Options configures a Client. A zero field selects its default.
type Options struct {
	// Addrs lists the RESP addresses (host:port) of one or more gateways or cache
	// nodes. The client learns all others from them. It is required.
	Addrs []string
	// Region is the region whose nodes serve this client. The default is the
	// region of the first address in Addrs that answers.
	Region string
	// BypassesGateways connects the client to every cache node, although its region
	// has gateways. That saves a hop, and suits only a few large processes per region.
	BypassesGateways bool
	// Dial opens a connection to a node of region. For an address in Addrs, whose
	// region is not yet known, region is Region. The default is plain TCP.
	Dial func(ctx context.Context, region, hostPort string) (net.Conn, error)
	// TLSConfig, if set, secures each connection that Dial returns. An empty
	// ServerName stands for the host of the node's address.
	TLSConfig *tls.Config
	// Username and Password authenticate each connection. With an empty Username,
	// Password is a token. Client.SetCredentials replaces them.
	Username, Password string
	// Timeout bounds New and each operation, in addition to its context. When it
	// expires, the error matches context.DeadlineExceeded. The default is 3 s.
	Timeout time.Duration
	// MaxPendingKeys bounds the key reads and writes that await a reply. Past it,
	// operations are refused at once. The default is 262,144.
	MaxPendingKeys int
	// MaxPendingWriteBytes bounds the values that await an acknowledgement. The
	// default is 64 MiB.
	MaxPendingWriteBytes int
	// NearCacheBytes, unless 0, is the memory for copies of hot keys, at least 1 MiB. A copy answers
	// reads for up to 1 s, within the staleness bound, and never hides this client's own writes. It is off by
	// default, because others' writes then show later, and Result.Node is empty for a hit. Set it where a process
	// reads the same keys several times a second. See journal/decisions/near-cache.md.
	NearCacheBytes int
}

func (o *Options) applyDefaults() error {
	if len(o.Addrs) == 0 {
		return errors.New("lodestar: Options.Addrs is empty, expected at least one host:port")
	}
	for index, addr := range o.Addrs {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return fmt.Errorf("lodestar: Options.Addrs[%d]: %w", index, err)
		}
	}
	if o.Username != "" && o.Password == "" {
		return fmt.Errorf("lodestar: Options.Password is empty, expected the password of Options.Username (%q)", o.Username)
	}
	if o.NearCacheBytes != 0 && o.NearCacheBytes < minNearCacheBytes {
		return fmt.Errorf("lodestar: Options.NearCacheBytes is %d, expected 0 or at least %d", o.NearCacheBytes, minNearCacheBytes)
	}
	return errors.Join(
		applyDefault("Timeout", &o.Timeout, router.DefaultTimeout),
		applyDefault("MaxPendingKeys", &o.MaxPendingKeys, router.DefaultMaxPendingKeys),
		applyDefault("MaxPendingWriteBytes", &o.MaxPendingWriteBytes, router.DefaultMaxPendingWriteBytes),
	)
}

func applyDefault[T int | time.Duration](name string, field *T, defaultValue T) error {
	if *field < 0 {
		return fmt.Errorf("lodestar: Options.%s is %v, expected >= 0", name, *field)
	}
	if *field == 0 {
		*field = defaultValue
	}
	return nil
}

// ReadOption changes what a Get or MGet may return.
type ReadOption struct{ options native.ReadOptions }

// MinVersion makes a read return this version or a later one, fresh. It gives
// read-your-writes and monotonic reads across nodes. In an MGet it applies to
// every key. A version that does not exist gives an *InvalidError.
func MinVersion(version uint64) ReadOption {
	return ReadOption{native.ReadOptions{MinVersion: keyspace.Version(version)}}
}

// Strict makes a read return nothing older than a write that was acknowledged
// before the read started.
func Strict() ReadOption { return ReadOption{native.ReadOptions{IsStrict: true}} }

// AllowStale accepts a marked-stale reply, in the families that opt in, when no
// fresh answer can be had.
func AllowStale() ReadOption { return ReadOption{native.ReadOptions{AllowsStale: true}} }

func mergeReadOptions(options []ReadOption) (merged native.ReadOptions) {
	for _, option := range options {
		merged.MinVersion = max(merged.MinVersion, option.options.MinVersion)
		merged.IsStrict = merged.IsStrict || option.options.IsStrict
		merged.AllowsStale = merged.AllowsStale || option.options.AllowsStale
	}
	return merged
}
