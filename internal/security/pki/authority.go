package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strings"
	"time"
)

const (
	// DefaultValidity is the lifetime of role and server certificates.
	DefaultValidity   = 365 * 24 * time.Hour
	authorityValidity = 10 * DefaultValidity
	// clockTolerance dates certificates back, for hosts whose clocks are behind.
	clockTolerance = 24 * time.Hour
	// maxPrefixHostBits bounds the addresses that one prefix adds to a certificate.
	maxPrefixHostBits = 10
)

// hostNamePattern rejects a numeric last label, which is a mistyped IPv4 address.
var hostNamePattern = regexp.MustCompile(`^(\*\.)?(([A-Za-z0-9_-]+\.)*[A-Za-z0-9_-]*[A-Za-z_-][A-Za-z0-9_-]*)$`)

// Authority signs certificates.
type Authority struct{ pair tls.Certificate }

// GenerateAuthority returns the PEM certificate and key of a new authority.
func GenerateAuthority() ([]byte, error) {
	return generatePair(&x509.Certificate{
		Subject: pkix.Name{CommonName: "Lodestar CA " + rand.Text()[:8]},
		IsCA:    true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}, authorityValidity, nil)
}

// ParseAuthority parses the result of GenerateAuthority.
func ParseAuthority(content []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(content, content)
	return &Authority{pair}, err
}

// GetName returns the common name of the authority, which has a random part.
func (a *Authority) GetName() string { return a.pair.Leaf.Subject.CommonName }

// GetCertificatePEM returns the authority's certificate, without its key.
func (a *Authority) GetCertificatePEM() []byte { return encodeCertificate(a.pair.Leaf.Raw) }

// IssueRoleCertificate returns the content of a role's role.pem.
func (a *Authority) IssueRoleCertificate(role Role, validity time.Duration) ([]byte, error) {
	return generatePair(&x509.Certificate{
		Subject: pkix.Name{CommonName: "Lodestar " + string(role)}, DNSNames: []string{role.getDNSName()},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, validity, a)
}

// IssueServerCertificate returns the content of a server.pem that is valid for
// ServerName and hosts. It names no role, so no RPC port accepts it.
func (a *Authority) IssueServerCertificate(hosts []string, validity time.Duration) ([]byte, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Lodestar server"}, DNSNames: []string{ServerName},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range hosts {
		if err := addHost(template, host); err != nil {
			return nil, err
		}
	}
	return generatePair(template, validity, a)
}

// CheckHost returns an error if IssueServerCertificate would reject host.
func CheckHost(host string) error { return addHost(new(x509.Certificate), host) }

func addHost(template *x509.Certificate, host string) error {
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = append(template.IPAddresses, ip)
		return nil
	}
	if prefix, err := netip.ParsePrefix(host); err == nil && prefix.Addr().BitLen()-prefix.Bits() <= maxPrefixHostBits {
		for address := prefix.Masked().Addr(); prefix.Contains(address); address = address.Next() {
			template.IPAddresses = append(template.IPAddresses, address.AsSlice())
		}
		return nil
	}
	if !hostNamePattern.MatchString(host) || strings.HasSuffix(strings.ToLower(host), ".role."+ServerName) {
		return fmt.Errorf("host is %q, expected a name, *.domain, an IP address or a prefix of at most %d addresses", host, 1<<maxPrefixHostBits)
	}
	template.DNSNames = append(template.DNSNames, host)
	return nil
}

// generatePair returns a new key and its certificate, which is self-signed if issuer is nil.
func generatePair(template *x509.Certificate, validity time.Duration, issuer *Authority) ([]byte, error) {
	if validity <= 0 {
		return nil, fmt.Errorf("validity is %v, expected more than 0", validity)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template.NotBefore, template.NotAfter, template.BasicConstraintsValid = time.Now().Add(-clockTolerance), time.Now().Add(validity), true
	parent, signer := template, any(key)
	if issuer != nil {
		parent, signer = issuer.pair.Leaf, issuer.pair.PrivateKey
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	if err != nil {
		return nil, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return append(encodeCertificate(certificate), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...), nil
}

func encodeCertificate(certificate []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
}
