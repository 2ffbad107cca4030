// Package pki issues and loads the certificates of a fleet. A role certificate
// names one role, and is the only identity that another role accepts.
package pki

import (
	"crypto/x509"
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

// GetCertificateRole returns the role that a verified certificate names, or "".
func GetCertificateRole(certificate *x509.Certificate) Role {
	for _, role := range Roles {
		if slices.Equal(certificate.DNSNames, []string{role.getDNSName()}) {
			return role
		}
	}
	return ""
}

// ServesKeys reports whether clients read and write keys at a process of the role.
func (r Role) ServesKeys() bool { return r == RoleCache || r == RoleGateway }
