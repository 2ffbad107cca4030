package connect

import "github.com/redis/go-redis/v9"

// NewGoRedis returns a go-redis client.
func NewGoRedis(s Settings) redis.UniversalClient {
	if !s.IsCluster {
		return redis.NewClient(&redis.Options{
			Addr: s.Addresses[0], Protocol: s.Protocol, Username: s.Username, Password: s.Password, TLSConfig: s.TLS,
			MaxRetries: -1, ReadTimeout: timeout, DialTimeout: timeout, DialerRetries: 1,
		})
	}
	return redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: s.Addresses, Protocol: s.Protocol, Username: s.Username, Password: s.Password, TLSConfig: s.TLS,
		MaxRetries: -1, MaxRedirects: -1, ReadTimeout: timeout, DialTimeout: timeout, DialerRetries: 1,
		ClusterStateReloadInterval: refreshInterval,
	})
}
