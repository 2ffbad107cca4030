// Package connect creates go-redis and rueidis clients that never resend a write, and that leave a hung node.
package connect

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"strings"
	"time"
)

const (
	// timeout exceeds the node's request timeout of 1 s.
	timeout         = 1500 * time.Millisecond
	refreshInterval = 2 * time.Second
)

// Settings say how to reach a region.
type Settings struct {
	// Addresses are RESP addresses. A standalone client uses the first.
	Addresses []string
	IsCluster bool
	// Protocol is the RESP version: 2 or 3.
	Protocol           int
	Username, Password string
	// TLS is nil for plain TCP.
	TLS *tls.Config
}

// ReadSettings reads the LODESTAR_ environment variables.
func ReadSettings() (settings Settings, err error) {
	settings = Settings{
		Addresses: strings.Split(cmp.Or(os.Getenv("LODESTAR_ADDRESSES"), "127.0.0.1:7400"), ","), IsCluster: true, Protocol: 3,
		Username: os.Getenv("LODESTAR_USERNAME"), Password: os.Getenv("LODESTAR_PASSWORD"),
	}
	if path := os.Getenv("LODESTAR_CA_FILE"); path != "" {
		settings.TLS, err = LoadTLSConfig(path)
	}
	return settings, err
}

// LoadTLSConfig trusts the certificate authority in the PEM file at path.
func LoadTLSConfig(path string) (*tls.Config, error) {
	certificates, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("%s has no PEM certificate", path)
	}
	return &tls.Config{RootCAs: roots}, nil
}
