package config

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"time"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/security/secrets"
	"example.com/lodestar/internal/status"
)

// FileFlags select the config file.
type FileFlags struct {
	Config string `env:"LODESTAR_CONFIG" default:"lodestar.toml" placeholder:"FILE" help:"Config file of the fleet. The default is lodestar.toml."`
	Dir    string `placeholder:"DIR" help:"Use DIR/lodestar.toml instead, such as the file that lodestar up writes."`
}

// LoadFleet reads the selected file.
func (f FileFlags) LoadFleet() (*Fleet, error) {
	if f.Dir != "" {
		return Load(filepath.Join(f.Dir, FileName))
	}
	fleet, err := Load(f.Config)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; name the config file with --config, or a local fleet with --dir", err)
	}
	return fleet, err
}

// ShardFlag selects one shard.
type ShardFlag struct {
	Shard *int `env:"LODESTAR_SHARD" placeholder:"INDEX" help:"Index in the config file's [[shards]], from 0. It is required if there are several."`
}

// LoadShard reads the selected file, and returns the view of the selected shard.
func (f ShardFlag) LoadShard(files FileFlags) (*Fleet, error) {
	fleet, err := files.LoadFleet()
	switch {
	case err != nil:
		return nil, err
	case f.Shard != nil:
		return fleet.SelectShard(*f.Shard)
	case fleet.GetShardCount() > 1:
		return nil, fmt.Errorf("--shard is missing, expected 0 to %d", fleet.GetShardCount()-1)
	default:
		return fleet.SelectShard(0)
	}
}

// OperatorFlags are embedded by the commands that connect to a running fleet.
type OperatorFlags struct {
	FileFlags `embed:""`
	TokenFile string `env:"LODESTAR_TOKEN_FILE" placeholder:"FILE" help:"File that holds a token or password. The default is the operator's, in the secrets directory."`
}

// Operator is what a command needs to connect to a fleet.
type Operator struct {
	Fleet *Fleet
	// TLS accepts any RESP or HTTP server of the fleet. It is nil if clients.tls is false.
	TLS *tls.Config
	// Token is a password that needs no user name.
	Token string
	// HTTPClient sends Token, and uses the fleet's scheme whatever the URL's is. It has no timeout.
	HTTPClient *http.Client
}

// Load reads the config file, the trusted authorities and the token.
func (f OperatorFlags) Load() (*Operator, error) {
	fleet, err := f.LoadFleet()
	if err != nil {
		return nil, err
	}
	return fleet.LoadOperator(f.TokenFile)
}

// LoadOperator reads the trusted authorities, and the token in tokenPath or else the operator's.
func (f *Fleet) LoadOperator(tokenPath string) (*Operator, error) {
	token, err := secrets.ReadSecret(cmp.Or(tokenPath, f.GetSecrets().GetTokenPath()))
	if err != nil {
		return nil, fmt.Errorf("--token-file: %w", err)
	}
	operator := &Operator{Fleet: f, Token: token}
	if f.Clients.TLS {
		trust, err := pki.LoadTrust(f.GetSecrets().GetTrustPath())
		if err != nil {
			return nil, err
		}
		operator.TLS = &tls.Config{RootCAs: trust, ServerName: pki.ServerName, MinVersion: tls.VersionTLS13}
	}
	operator.HTTPClient = operator.NewHTTPClient(&http.Transport{MaxIdleConnsPerHost: 32, IdleConnTimeout: 30 * time.Second, TLSHandshakeTimeout: 10 * time.Second})
	return operator, nil
}

// NewHTTPClient returns a client like HTTPClient that uses transport.
func (o *Operator) NewHTTPClient(transport *http.Transport) *http.Client {
	transport.TLSClientConfig = o.TLS.Clone()
	return &http.Client{
		Transport: &fleetTransport{transport, o},
		// The token goes only to the address that the caller chose.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// NewStatusClient returns a client whose seeds are the processes that the file lists.
func (o *Operator) NewStatusClient() *status.Client {
	client := &status.Client{HTTP: o.HTTPClient}
	for _, process := range o.Fleet.ListServers() {
		client.Seeds = append(client.Seeds, process.GetStatusMember())
	}
	return client
}

type fleetTransport struct {
	*http.Transport
	operator *Operator
}

func (t *fleetTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+t.operator.Token)
	if t.operator.TLS != nil {
		request.URL.Scheme = "https"
	}
	return t.Transport.RoundTrip(request)
}
