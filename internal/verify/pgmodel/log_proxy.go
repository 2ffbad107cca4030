package pgmodel

import (
	"context"
	"fmt"
	"net"
	"path/filepath"

	"example.com/lodestar/internal/verify/localcluster"
)

// logProxy carries one origin replica's connections to its log, whose port the replica's own config file replaces.
type logProxy struct {
	*proxy
	configPath string
	// logServer is the log's table in the fleet's settings.
	logServer map[string]any
}

func (b *fleetBuilder) addLogProxy(replica *localcluster.Process, logServer map[string]any) error {
	address := fmt.Sprint(loopbackHost, ":", logServer["rpc_port"])
	started, err := startProxyTo(context.Background(), func(ctx context.Context, _ *proxy) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})
	if err != nil {
		return err
	}
	added := &logProxy{proxy: started, configPath: filepath.Join(b.directory, replica.Name+".toml"), logServer: logServer}
	b.logProxies[replica], replica.Argv[3] = added, added.configPath
	return nil
}

func (p *logProxy) writeConfig(f *fleet) error {
	port := p.logServer["rpc_port"]
	defer func() { p.logServer["rpc_port"] = port }()
	p.logServer["rpc_port"] = p.listener.Addr().(*net.TCPAddr).Port
	return f.writeSettings(p.configPath)
}
