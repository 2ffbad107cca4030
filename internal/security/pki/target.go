package pki

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"strings"
)

const targetSuffix = ".process." + ServerName

// Target is the process that a dialer means. A certificate names only a role, and a stale DNS record can lead
// to another process of that role, so the dialer states its target as the TLS server name, which the listener checks.
type Target struct {
	Role Role
	// Address is the advertised HOST:PORT of the RPC port.
	Address string
	// Name is empty unless the config file lists the process. It identifies the process while the files differ in its host.
	Name string
}

func computeLabel(text string) string { return fmt.Sprintf("%.10x", sha256.Sum256([]byte(text))) }

func (t Target) getServerName() string {
	return computeLabel(t.Address) + "." + computeLabel(t.Name) + targetSuffix
}

// MatchesServerName reports whether a dialer that sent serverName may mean t. One of an earlier release names only the role.
func (t Target) MatchesServerName(serverName string) bool {
	labels, hasTarget := strings.CutSuffix(serverName, targetSuffix)
	addressLabel, nameLabel, _ := strings.Cut(labels, ".")
	return !hasTarget || addressLabel == computeLabel(t.Address) || t.Name != "" && nameLabel == computeLabel(t.Name)
}

// NewRPCClient returns the configuration for one connection to target. Its handshake passes the peer's trusted authority to onVerified.
func (i *Identity) NewRPCClient(target Target, onVerified func(authority *x509.Certificate)) *tls.Config {
	return cloneWithServerName(i.RPCClients[target.Role], target.getServerName(), func(chain []*x509.Certificate) error {
		onVerified(chain[len(chain)-1])
		return target.Role.checkCertificate(chain[0]) // The name's verification accepts a wildcard, or the names of several roles.
	})
}

// CloneForHost returns a configuration that accepts the same certificates as config, and tells the server which host it has dialed.
func CloneForHost(config *tls.Config, host string) *tls.Config {
	return cloneWithServerName(config, host, func([]*x509.Certificate) error { return nil })
}

// cloneWithServerName returns a configuration that sends serverName, but still verifies the certificate for base.ServerName, and then calls checkChain.
func cloneWithServerName(base *tls.Config, serverName string, checkChain func([]*x509.Certificate) error) *tls.Config {
	config := base.Clone()
	config.ServerName, config.InsecureSkipVerify = serverName, true // VerifyConnection replaces the default verification.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		chains, err := state.PeerCertificates[0].Verify(x509.VerifyOptions{DNSName: base.ServerName, Roots: base.RootCAs, Intermediates: newCertPool(state.PeerCertificates[1:])})
		if err == nil {
			err = checkChain(chains[0])
		}
		if err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		return nil
	}
	return config
}
