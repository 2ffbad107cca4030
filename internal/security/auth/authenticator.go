package auth

import (
	"crypto/sha256"
	"encoding/hex"
	"sync"
	"sync/atomic"
)

// defaultUser is the name that Redis clients send when they have only a password.
const defaultUser = "default"

// Credential is one secret of a user. A user has two during a rotation.
type Credential struct {
	User   string `json:"user"`
	Access Access `json:"access"`
	// Digest is the SHA-256 of the secret, in hexadecimal.
	Digest string `json:"sha256"`
}

// NewCredential returns the credential that accepts secret.
func NewCredential(user string, access Access, secret string) Credential {
	return Credential{User: user, Access: access, Digest: computeDigest(secret)}
}

func computeDigest(secret string) string {
	digest := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(digest[:])
}

// Grant is the current access of one credential. A long-lived connection keeps
// its grant, and calls GetAccess for each request or batch.
type Grant struct {
	user   string
	access atomic.Uint32
}

func newGrant(user string, access Access) *Grant {
	grant := &Grant{user: user}
	grant.access.Store(uint32(access))
	return grant
}

// GetAccess costs one atomic load. It returns AccessNone once the credential is removed.
func (g *Grant) GetAccess() Access { return Access(g.access.Load()) }

// GetUser returns the user's name, which is "default" for an anonymous or rejected client.
func (g *Grant) GetUser() string { return g.user }

var rejectedGrant = newGrant(defaultUser, AccessNone)

// Authenticator checks secrets. It is safe for concurrent use.
type Authenticator struct {
	anonymous    *Grant
	failureCount atomic.Uint64

	mutex          sync.RWMutex
	grantsByDigest map[string]*Grant
}

// NewAuthenticator returns an authenticator that gives anonymousAccess to
// clients that present no credential.
func NewAuthenticator(anonymousAccess Access, credentials ...Credential) *Authenticator {
	a := &Authenticator{anonymous: newGrant(defaultUser, anonymousAccess)}
	a.SetCredentials(credentials)
	return a
}

// SetCredentials replaces all credentials, and updates the grants that connections hold.
func (a *Authenticator) SetCredentials(credentials []Credential) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	grants := make(map[string]*Grant, len(credentials))
	for _, credential := range credentials {
		grant := a.grantsByDigest[credential.Digest]
		if grant == nil || grant.user != credential.User {
			grant = &Grant{user: credential.User}
		}
		grant.access.Store(uint32(credential.Access))
		grants[credential.Digest] = grant
	}
	for digest, grant := range a.grantsByDigest {
		if grants[digest] != grant {
			grant.access.Store(uint32(AccessNone))
		}
	}
	a.grantsByDigest = grants
}

// IsRequired reports whether a client must present a credential to do anything.
func (a *Authenticator) IsRequired() bool { return a.anonymous.GetAccess() == AccessNone }

// GetAnonymousGrant returns the grant of a connection that has presented no credential.
func (a *Authenticator) GetAnonymousGrant() *Grant { return a.anonymous }

// GetGrant returns the grant of a credential, which has AccessNone if the
// credential is wrong. With an empty or "default" user, secret is a token: it
// identifies its user.
func (a *Authenticator) GetGrant(user, secret string) *Grant {
	// The time of the lookup depends only on the digest, so it reveals nothing of a secret.
	digest := computeDigest(secret)
	a.mutex.RLock()
	grant := a.grantsByDigest[digest]
	a.mutex.RUnlock()
	if grant == nil || user != "" && user != defaultUser && user != grant.user {
		a.failureCount.Add(1)
		return rejectedGrant
	}
	return grant
}

// GetFailureCount returns the number of wrong credentials that were presented.
func (a *Authenticator) GetFailureCount() uint64 { return a.failureCount.Load() }
