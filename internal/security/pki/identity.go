package pki

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"slices"
	"time"
)

// ReauthenticationProtocol is the ALPN name of an RPC connection that only renews the certificates of another.
const ReauthenticationProtocol = "lodestar-reauthentication/1"

// Identity is the immutable content of a role's directory.
type Identity struct {
	// RPCServer accepts only the role certificates of the fleet.
	RPCServer *tls.Config
	// RPCClients holds, for each role, a configuration that accepts only that role as the server.
	RPCClients map[Role]*tls.Config
	// ClientServer serves RESP and HTTP. It asks for no certificate.
	ClientServer *tls.Config
	// ExpiresAt is the earliest expiry of the certificates and their authorities.
	ExpiresAt time.Time
	// Authorities are the trusted ones.
	Authorities []*x509.Certificate
	// RoleAuthority and ServerAuthority are the trusted ends of the two certificates' chains.
	RoleAuthority, ServerAuthority *x509.Certificate
}

// IsTrusted reports whether authority is one of Authorities.
func (i *Identity) IsTrusted(authority *x509.Certificate) bool {
	return slices.ContainsFunc(i.Authorities, func(trusted *x509.Certificate) bool { return IsSameAuthority(trusted, authority) })
}

// IsSameAuthority also holds for a renewed certificate of an authority that has kept its key.
func IsSameAuthority(a, b *x509.Certificate) bool {
	return bytes.Equal(a.RawSubject, b.RawSubject) && bytes.Equal(a.RawSubjectPublicKeyInfo, b.RawSubjectPublicKeyInfo)
}

// LoadIdentity reads directory, and checks that its certificates are valid, are
// signed by an authority that it trusts, and belong to role.
func LoadIdentity(directory string, role Role) (*Identity, error) {
	authorities, err := loadAuthorities(FindTrustPath(directory))
	if err != nil {
		return nil, err
	}
	identity, err := LoadIdentityWithTrust(directory, role, newCertPool(authorities))
	if err == nil {
		identity.Authorities = authorities
	}
	return identity, err
}

// LoadIdentityWithTrust is LoadIdentity with trust instead of the directory's ca.pem. It sets no Authorities.
func LoadIdentityWithTrust(directory string, role Role, trust *x509.CertPool) (*Identity, error) {
	rolePaths, serverPaths := findPairPaths(directory)
	rolePair, roleChain, roleError := loadPair(rolePaths, role.getDNSName(), trust, x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)
	serverPair, serverChain, serverError := loadPair(serverPaths, ServerName, trust, x509.ExtKeyUsageServerAuth)
	if err := cmp.Or(roleError, serverError); err != nil {
		return nil, err
	}
	if err := role.checkCertificate(rolePair.Leaf); err != nil {
		return nil, fmt.Errorf("%s: %w", rolePaths.certificate, err)
	}
	identity := &Identity{
		// A restarted process holds no session tickets, so they would only add work. Full-size
		// records from the start save system calls. journal/decisions/transport-security.md has the figures.
		RPCServer: &tls.Config{
			MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519},
			SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
			Certificates: []tls.Certificate{rolePair}, RootCAs: trust, ClientCAs: trust, ClientAuth: tls.RequireAndVerifyClientCert,
		},
		ClientServer: &tls.Config{
			MinVersion: tls.VersionTLS12, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
			Certificates: []tls.Certificate{serverPair},
		},
		RPCClients: map[Role]*tls.Config{},
		ExpiresAt:  slices.MinFunc(slices.Concat(roleChain, serverChain), func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter,

		RoleAuthority: roleChain[len(roleChain)-1], ServerAuthority: serverChain[len(serverChain)-1],
	}
	for _, serverRole := range Roles {
		client := identity.RPCServer.Clone()
		client.ServerName = serverRole.getDNSName()
		identity.RPCClients[serverRole] = client
	}
	identity.RPCServer.NextProtos = []string{ReauthenticationProtocol}
	return identity, nil
}

// loadPair also returns the certificate's chain, which is valid for dnsName and for each of usages.
func loadPair(paths pairPaths, dnsName string, trust *x509.CertPool, usages ...x509.ExtKeyUsage) (pair tls.Certificate, chain []*x509.Certificate, err error) {
	certificatePEM, err := os.ReadFile(paths.certificate)
	keyPEM := certificatePEM
	if err == nil && paths.key != paths.certificate {
		keyPEM, err = os.ReadFile(paths.key)
	}
	if err != nil {
		return pair, nil, err
	}
	if pair, err = tls.X509KeyPair(certificatePEM, keyPEM); err != nil {
		return pair, nil, fmt.Errorf("%s: %w", paths.certificate, err)
	}
	intermediates, err := x509.ParseCertificates(bytes.Join(pair.Certificate[1:], nil))
	if err != nil {
		return pair, nil, fmt.Errorf("%s: %w", paths.certificate, err)
	}
	for _, usage := range usages {
		chains, err := pair.Leaf.Verify(x509.VerifyOptions{DNSName: dnsName, Roots: trust, Intermediates: newCertPool(intermediates), KeyUsages: []x509.ExtKeyUsage{usage}})
		if err != nil {
			return pair, nil, fmt.Errorf("%s, for the usage %v: %w", paths.certificate, usage, err)
		}
		chain = chains[0]
	}
	return pair, chain, nil
}

// LoadTrust reads the authorities in path. A partly written file is an error.
func LoadTrust(path string) (*x509.CertPool, error) {
	authorities, err := loadAuthorities(path)
	if err != nil {
		return nil, err
	}
	return newCertPool(authorities), nil
}

func newCertPool(authorities []*x509.Certificate) *x509.CertPool {
	trust := x509.NewCertPool()
	for _, authority := range authorities {
		trust.AddCert(authority)
	}
	return trust
}

func loadAuthorities(path string) (authorities []*x509.Certificate, err error) {
	remainder, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for {
		var block *pem.Block
		if block, remainder = pem.Decode(remainder); block == nil {
			return nil, fmt.Errorf("%s is empty or incomplete, expected PEM certificates", path)
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		authorities = append(authorities, certificate)
		if len(bytes.TrimSpace(remainder)) == 0 {
			return authorities, nil
		}
	}
}
