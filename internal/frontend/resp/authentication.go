package resp

import (
	"errors"
	"time"

	"example.com/lodestar/internal/security/auth"
)

const (
	defaultAuthenticationTimeout = 10 * time.Second
	// maxUnauthenticatedBytes bounds one command before authentication. It is the smallest pooled buffer.
	maxUnauthenticatedBytes = 2 << 10
	// maxUnauthenticatedCommands bounds a connection's guesses and buffers. It
	// exceeds the commands that a client pipelines when it connects.
	maxUnauthenticatedCommands = 16

	// tlsHandshakeRecord is the first byte that a TLS client sends.
	tlsHandshakeRecord = 0x16
)

// No error here contains client input, which may be a secret. Clients match the first sentence of each.
var (
	noAuthReply    = []byte("-NOAUTH Authentication required. Send AUTH [user] password, or HELLO 3 AUTH user password.\r\n")
	revokedReply   = []byte("-NOAUTH Authentication required. This connection's credential was revoked; reconnect with a current one.\r\n")
	wrongPassReply = []byte("-WRONGPASS invalid username-password pair or user is disabled.\r\n")
	oversizedReply = appendErrorf(nil, "NOAUTH Authentication required. Before AUTH, a command may have at most %d bytes.", maxUnauthenticatedBytes)

	errMalformedBeforeAuthentication = errors.New("malformed command before authentication, expected AUTH [user] password")
)

// authenticationState is what a connection has proved.
type authenticationState struct {
	grant *auth.Grant
	// timer closes the socket. It is nil unless the connection has yet to authenticate.
	timer *time.Timer
	// commandCount counts the commands before authentication.
	commandCount int
}

// startAuthentication gives the connection the anonymous grant. If that allows
// nothing, the client has until the authentication timeout to present a credential.
func (c *connection) startAuthentication() {
	c.authentication.grant = c.server.options.Authenticator.GetAnonymousGrant()
	if c.isAuthorized() {
		return
	}
	c.authentication.timer = time.AfterFunc(c.server.options.AuthenticationTimeout, func() {
		c.server.closeCounters.WithLabelValues("unauthenticated").Inc()
		_ = c.stream.GetConn().Close()
	})
}

func (c *connection) stopAuthenticationTimer() {
	if c.authentication.timer != nil {
		c.authentication.timer.Stop()
		c.authentication.timer = nil
	}
}

// isAuthorized reports whether the connection may read. It costs one atomic load.
func (c *connection) isAuthorized() bool {
	return c.authentication.grant.GetAccess() >= auth.AccessRead
}

func (c *connection) canWrite() bool { return c.authentication.grant.GetAccess() >= auth.AccessWrite }

func (c *connection) explainReadOnly(definition *command) []byte {
	return appendErrorf(nil, "NOPERM User %s has no permissions to run the '%s' command: its credential is read-only",
		quoteText([]byte(c.authentication.grant.GetUser())), definition.name)
}

// executeUnauthorized replaces executeNext while isAuthorized is false. It
// executes one command, and uses neither a workspace nor the node.
func (c *connection) executeUnauthorized() executionStatus {
	if c.authentication.timer == nil {
		return c.closeWithReply("revoked", revokedReply)
	}
	var f frame
	input := c.input.getUnexecuted()
	input = input[:min(len(input), maxUnauthenticatedBytes)]
	arguments, err := f.parse(input, nil)
	switch {
	case errors.Is(err, errHTTPRequest):
		return c.failProtocol(err)
	case err != nil, input[0] == tlsHandshakeRecord:
		return c.failProtocol(errMalformedBeforeAuthentication)
	case !f.isComplete && (f.requiredBytes > maxUnauthenticatedBytes || f.argumentCount > maxUnauthenticatedBytes):
		return c.closeWithReply("unauthenticated", oversizedReply)
	case !f.isComplete && len(input) < cap(c.input.buffer):
		return statusNeedsInput
	case !f.isComplete:
		outcome := c.growInput(&f)
		if errorReply := c.explainReservation(outcome); errorReply != nil {
			return c.closeWithReply("limit", errorReply)
		} else if outcome != reservationGranted {
			return getWaitStatus(outcome)
		}
		return statusNeedsInput
	}
	c.queueReply(c.handleUnauthenticated(&f, arguments))
	c.finishCommand(f.size)
	if c.authentication.commandCount++; c.authentication.commandCount == maxUnauthenticatedCommands && !c.isAuthorized() {
		c.server.closeCounters.WithLabelValues("unauthenticated").Inc()
		c.phase = phaseClosing
	}
	return statusContinue
}

func (c *connection) handleUnauthenticated(f *frame, arguments [][]byte) []byte {
	definition := findCommand(f.name)
	switch {
	case f.name == nil:
		return nil
	case definition == nil || !definition.precedesAuthentication:
		return noAuthReply
	}
	if err := validateFrame(definition, f, arguments); err != nil {
		return appendErrorf(nil, "ERR %v", err)
	}
	return definition.handle(c, arguments)
}

func (c *connection) handleAuth(arguments [][]byte) []byte {
	var user []byte
	if len(arguments) == 2 {
		user = arguments[0]
	}
	grant, errorReply := c.checkCredential(user, arguments[len(arguments)-1])
	if errorReply != nil {
		return errorReply
	}
	c.setGrant(grant)
	return okReply
}

// checkCredential returns the grant of a credential, or an error. user is nil for the one-argument AUTH.
func (c *connection) checkCredential(user, secret []byte) (grant *auth.Grant, errorReply []byte) {
	authenticator := c.server.options.Authenticator
	grant = authenticator.GetGrant(string(user), string(secret))
	switch {
	case grant.GetAccess() == auth.AccessMonitor:
		return nil, appendErrorf(nil, "NOPERM User %s has monitor access, expected read, write or admin on this port", quoteText([]byte(grant.GetUser())))
	case grant.GetAccess() != auth.AccessNone:
		return grant, nil
	case authenticator.IsRequired():
	case string(user) == "default":
		// As in Redis, any password passes for a default user that has none.
		return authenticator.GetAnonymousGrant(), nil
	case user == nil:
		return nil, appendErrorf(nil, "ERR AUTH <password> called without any password configured for the default user; connect without a password")
	}
	c.server.authenticationFailures.Inc()
	return nil, wrongPassReply
}

func (c *connection) setGrant(grant *auth.Grant) {
	c.authentication.grant = grant
	c.publishDescription()
	c.slot.MarkAuthenticated()
	c.stopAuthenticationTimer()
}
