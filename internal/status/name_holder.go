package status

import (
	"context"
	"net"
)

// HolderProbePath is where a cache node accepts a NameHolder, by POST, and returns a HolderProbe.
const HolderProbePath = "/v1/holder-probes"

// holderDialTimeout leaves half of a call's default timeout for the call itself.
const holderDialTimeout = DefaultTimeout / 2

// NameHolder is an address that has a cache node's name, or may still have its lease.
type NameHolder struct {
	Name    string `json:"name"`
	RPCAddr string `json:"rpc_addr"`
	// IsFormer means that the name has left the address.
	IsFormer bool `json:"is_former,omitempty"`
	// IsAlive means that the log gets the heartbeats of this current holder.
	IsAlive bool `json:"is_alive,omitempty"`
}

// HolderProbe says whether the address of a NameHolder accepts connections, as that of a paused process does too.
type HolderProbe struct {
	IsReachable bool `json:"is_reachable"`
}

// ProbeHolder calls dial once.
func ProbeHolder(ctx context.Context, dial func(context.Context) (net.Conn, error)) HolderProbe {
	ctx, cancel := context.WithTimeout(ctx, holderDialTimeout)
	defer cancel()
	stream, err := dial(ctx)
	if err == nil {
		_ = stream.Close()
	}
	return HolderProbe{IsReachable: err == nil}
}
