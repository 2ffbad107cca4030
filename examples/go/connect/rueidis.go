package connect

import (
	"net"

	"github.com/redis/rueidis"
)

// NewRueidis returns a rueidis client. By default it retries only reads.
func NewRueidis(s Settings) (rueidis.Client, error) {
	return rueidis.NewClient(rueidis.ClientOption{
		InitAddress: s.Addresses, ForceSingleClient: !s.IsCluster, AlwaysRESP2: s.Protocol == 2,
		Username: s.Username, Password: s.Password, TLSConfig: s.TLS,
		// DoCache becomes Do. Otherwise it fails, because concurrent callers would share a reply of any age.
		DisableCache:     true,
		ConnWriteTimeout: timeout, Dialer: net.Dialer{Timeout: timeout},
		ClusterOption: rueidis.ClusterOption{ShardsRefreshInterval: refreshInterval},
	})
}
