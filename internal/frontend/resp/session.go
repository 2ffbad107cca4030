package resp

import (
	"bytes"
	"strings"

	"example.com/lodestar/internal/security/auth"
)

const (
	// compatibleVersion is the Redis version that clients are told. They choose commands by it.
	compatibleVersion  = "7.2.4"
	maxClientNameBytes = 128

	// cachingReply rejects each read after CLIENT CACHING YES. Such a client gives the reply to callers that
	// arrive after the request, however late, so no reply is known to be fresh for them.
	cachingReply = "-ERR reads after CLIENT CACHING YES are not supported, because a cached or shared reply can be stale; " +
		"disable client-side caching (in rueidis and valkey-go, set DisableCache)\r\n"
)

var pongReply = []byte("+PONG\r\n")

func (*connection) handlePing(arguments [][]byte) []byte {
	if len(arguments) == 0 {
		return pongReply
	}
	return appendBulk(make([]byte, 0, len(arguments[0])+argumentFramingBytes), arguments[0])
}

func (c *connection) handleQuit([][]byte) []byte {
	c.phase = phaseClosing
	return okReply
}

// handleReadMode accepts READONLY and READWRITE. Every node answers every command.
func (*connection) handleReadMode([][]byte) []byte { return okReply }

func (*connection) handleSelect(arguments [][]byte) []byte {
	if string(arguments[0]) != "0" {
		return appendErrorf(nil, "ERR DB index is %s, expected 0: Lodestar has one key space", quoteText(arguments[0]))
	}
	return okReply
}

func checkClientName(name []byte) (errorReply []byte) {
	if len(name) > maxClientNameBytes {
		return appendErrorf(nil, "ERR client name size in bytes is %d, which exceeds the limit of %d", len(name), maxClientNameBytes)
	}
	if index := bytes.IndexFunc(name, func(character rune) bool { return character <= ' ' || character > '~' }); index >= 0 {
		return appendErrorf(nil, "ERR client name has an invalid character at byte %d, expected printable ASCII without spaces", index)
	}
	return nil
}

// handleHello changes nothing unless all its arguments are valid.
func (c *connection) handleHello(arguments [][]byte) []byte {
	protocol, name, grant := c.protocol, c.name, c.authentication.grant
	if len(arguments) > 0 {
		if version := string(arguments[0]); version != "2" && version != "3" {
			return appendErrorf(nil, "NOPROTO unsupported protocol version, expected 2 or 3")
		}
		protocol = protocolVersion(arguments[0][0] - '0')
	}
	for index := 1; index < len(arguments); {
		var errorReply []byte
		switch rest := arguments[index:]; {
		case isKeyword(rest[0], "AUTH") && len(rest) >= 3:
			grant, errorReply = c.checkCredential(rest[1], rest[2])
			index += 3
		case isKeyword(rest[0], "SETNAME") && len(rest) >= 2:
			name, errorReply = string(rest[1]), checkClientName(rest[1])
			index += 2
		default:
			// The argument is not quoted, because it may be a part of a secret.
			errorReply = appendErrorf(nil, "ERR syntax error at argument %d, expected HELLO [2|3] [AUTH user password] [SETNAME name]", index+1)
		}
		if errorReply != nil {
			return errorReply
		}
	}
	if grant.GetAccess() == auth.AccessNone {
		return noAuthReply
	}
	c.protocol = protocol
	c.setName(name)
	c.setGrant(grant)
	output := appendBulks(protocol.appendMapHeader(nil, 7), "server", "lodestar", "version", compatibleVersion, "proto")
	output = appendInteger(appendBulk(appendInteger(output, int(protocol)), "id"), int(c.id))
	return appendArrayHeader(appendBulks(output, "mode", "cluster", "role", "master", "modules"), 0)
}

// setName also applies a comma-separated part "lodestar-region=NAME", by which a stock client can say where it runs.
func (c *connection) setName(name string) {
	_, region, hasRegion := strings.Cut(name, "lodestar-region=")
	region, _, _ = strings.Cut(region, ",")
	c.name = name
	c.publishDescription()
	c.pipeline.isFailover = hasRegion && region != c.server.options.Node.GetMember().Region
}

func (c *connection) handleClient(arguments [][]byte) []byte {
	subcommand, arguments := arguments[0], arguments[1:]
	switch {
	case isKeyword(subcommand, "ID") && len(arguments) == 0:
		return appendInteger(nil, int(c.id))
	case isKeyword(subcommand, "GETNAME") && len(arguments) == 0:
		if c.name == "" {
			return c.protocol.appendNull(nil)
		}
		return appendBulk(nil, c.name)
	case isKeyword(subcommand, "SETNAME") && len(arguments) == 1:
		if errorReply := checkClientName(arguments[0]); errorReply != nil {
			return errorReply
		}
		c.setName(string(arguments[0]))
		return okReply
	case isKeyword(subcommand, "SETINFO") && len(arguments) == 2 && (isKeyword(arguments[0], "LIB-NAME") || isKeyword(arguments[0], "LIB-VER")):
		if isKeyword(arguments[0], "LIB-NAME") {
			c.needsSingleSlotRange = bytes.HasPrefix(arguments[1], []byte("ioredis"))
		}
		return okReply
	case isKeyword(subcommand, "LIST"):
		return c.handleClientList(arguments)
	case isKeyword(subcommand, "INFO") && len(arguments) == 0:
		return c.describeClients(c.slot)
	case isKeyword(subcommand, "TRACKING"):
		return c.handleTracking(arguments)
	case isKeyword(subcommand, "CACHING") && len(arguments) == 1:
		if !c.isTracking || !isKeyword(arguments[0], "YES") {
			return appendErrorf(nil, "ERR only CLIENT CACHING YES is supported, after CLIENT TRACKING ON OPTIN")
		}
		c.expectsMulti = true
		return okReply
	}
	return explainSubcommand("CLIENT", subcommand, "ID, INFO, LIST, GETNAME, SETNAME, SETINFO, TRACKING or CACHING")
}

// handleTracking accepts only the mode in which a client announces each read that it would cache.
func (c *connection) handleTracking(arguments [][]byte) []byte {
	switch {
	case len(arguments) == 1 && isKeyword(arguments[0], "OFF"):
		c.isTracking = false
	case len(arguments) == 2 && isKeyword(arguments[0], "ON") && isKeyword(arguments[1], "OPTIN"):
		c.isTracking = true
	default:
		return appendErrorf(nil, "ERR only CLIENT TRACKING ON OPTIN and OFF are supported, because Lodestar sends no invalidations; disable client-side caching")
	}
	return okReply
}

func (c *connection) handleNative(arguments [][]byte) []byte {
	switch {
	case c.server.options.AdoptNative == nil:
		return appendErrorf(nil, "ERR this server does not offer the native protocol")
	case len(arguments[0]) != 1 || arguments[0][0] < '2' || arguments[0][0] > '5':
		return appendErrorf(nil, "ERR native protocol version is %s, expected 2 to 5", quoteText(arguments[0]))
	}
	c.phase, c.nativeVersion = phaseNative, int(arguments[0][0]-'0')
	return okReply
}
