package client

import (
	"errors"
	"slices"

	"example.com/lodestar/internal/frontend/native"
)

// rotationDivisor limits the links that reconnect at once for new credentials
// to this fraction of all, or one.
const rotationDivisor = 8

// SetCredentials replaces Options.Username and Options.Password. The client then
// replaces its connections a few at a time, each after its last reply, so no
// operation fails. If nodes reject the new credentials, the remaining connections
// stay open. Call it after the nodes accept the new password, and some seconds
// before they revoke the old one.
func (c *Client) SetCredentials(username, password string) {
	c.credentials.Store(&native.Credentials{Username: username, Password: password})
}

// rotateCredentials takes links with replaced credentials out of use. checkLinks
// resets each once it has no pending request. It requires Client.mutex.
func (c *Client) rotateCredentials() {
	current := c.credentials.Load()
	isOutdated := func(l *link) bool { return l.isConnected && !l.isRotating && *l.credentials != *current }
	if !slices.ContainsFunc(c.links, isOutdated) {
		return
	}
	freeCount := max(1, len(c.links)/rotationDivisor)
	for _, l := range c.links {
		if l.isRotating {
			freeCount--
		}
	}
	for _, l := range c.links {
		if freeCount > 0 && isOutdated(l) {
			l.isRotating = true
			freeCount--
		}
	}
}

// recordConnectFailure keeps err for the operations that find no node.
func (c *Client) recordConnectFailure(l *link, err error) {
	c.mutex.Lock()
	defer c.unlock()
	l.connectError, c.outage.isCurrent = err, false
	if _, isRejected := errors.AsType[*AuthError](err); !isRejected {
		l.isRotating = false
	}
}
