// Package pki issues and loads the certificates of a fleet. A role certificate
// names one role, and is the only identity that another role accepts.
package pki

import (
	"crypto/x509"
	"fmt"
	"slices"
)

// Role is the job of a process.
type Role string

// The roles.
const (
	RoleOrigin    Role = "origin"
	RoleLog       Role = "log"
	RoleAdmission Role = "admission"
	RoleCache     Role = "cache"
	RoleGateway   Role = "gateway"
)

// Roles lists every role.
var Roles = []Role{RoleOrigin, RoleLog, RoleAdmission, RoleCache, RoleGateway}

// ServerName is in every server certificate, so a client that sets it can reach
// a process by any address.
const ServerName = "lodestar.internal"

// The files of a role's directory. A certificate and its key share a file, so
// that no reader sees one without the other.
const (
	TrustFileName             = "ca.pem"
	RoleCertificateFileName   = "role.pem"
	ServerCertificateFileName = "server.pem"
)

func (r Role) getDNSName() string { return string(r) + ".role." + ServerName }

// GetCertificateRole returns the role that a verified certificate names, or "" if it names none or several.
func GetCertificateRole(certificate *x509.Certificate) Role {
	named := slices.DeleteFunc(slices.Clone(Roles), func(role Role) bool { return !slices.Contains(certificate.DNSNames, role.getDNSName()) })
	if len(named) != 1 {
		return ""
	}
	return named[0]
}

func (r Role) checkCertificate(certificate *x509.Certificate) error {
	if GetCertificateRole(certificate) != r {
		return fmt.Errorf("the certificate's DNS names are %q, expected %s and no other role's", certificate.DNSNames, r.getDNSName())
	}
	return nil
}

// ServesKeys reports whether clients read and write keys at a process of the role.
func (r Role) ServesKeys() bool { return r == RoleCache || r == RoleGateway }
