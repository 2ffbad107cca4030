package native

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"strings"

	"example.com/lodestar/internal/format/wire"
)

const (
	clientBufferBytes = 32 << 10
	// maxErrorLineBytes bounds the part of a RESP error that a Handshake reports.
	maxErrorLineBytes = 256
	// versionErrorPrefix starts each release's reply to a version that it lacks.
	versionErrorPrefix = "-ERR native protocol version "
)

// Credentials are the arguments of AUTH. Without a Password, no AUTH is sent.
type Credentials struct{ Username, Password string }

// RejectionError is a node's RESP error for missing or wrong credentials.
type RejectionError struct{ Line string }

func (e *RejectionError) Error() string { return e.Line }

// handshakePhase names the reply that a Handshake awaits.
type handshakePhase uint8

const (
	awaitingAuthentication handshakePhase = iota
	awaitingUpgrade
	handshakeDone
)

// Handshake is the client's side of the RESP commands that precede the frames.
type Handshake struct {
	// Version is the offer, and the connection's version once IsDone.
	Version Version
	// MinVersion, unless 0, is offered to a server that rejects a later Version.
	MinVersion Version
	phase      handshakePhase
}

// StartHandshake returns a handshake that offers version, and the bytes to send.
func StartHandshake(credentials Credentials, version Version) (Handshake, []byte) {
	h := Handshake{Version: version, phase: awaitingUpgrade}
	var commands []byte
	if password := credentials.Password; password != "" {
		username := cmp.Or(credentials.Username, "default")
		commands = fmt.Appendf(nil, "*3\r\n$4\r\nAUTH\r\n$%d\r\n%s\r\n$%d\r\n%s\r\n", len(username), username, len(password), password)
		h.phase = awaitingAuthentication
	}
	return h, append(commands, FormatUpgradeCommand(version)...)
}

// IsDone reports whether frames follow.
func (h *Handshake) IsDone() bool { return h.phase == handshakeDone }

// HandleInput consumes the first line of input, if it is complete. It returns the line's size, and any command to send.
func (h *Handshake) HandleInput(input []byte) (size int, command string, err error) {
	size = bytes.IndexByte(input, '\n') + 1
	if size == 0 && len(input) >= maxErrorLineBytes || size > maxErrorLineBytes {
		size = maxErrorLineBytes
	}
	line := string(input[:size])
	switch code, _, _ := strings.Cut(line, " "); {
	case size == 0:
	case line == UpgradeReply:
		h.phase++
	case code == "-WRONGPASS" || code == "-NOAUTH" || code == "-NOPERM":
		err = &RejectionError{Line: strings.TrimSpace(line[1:])}
	case h.phase == awaitingAuthentication:
		err = fmt.Errorf("reply to AUTH is %q, expected +OK", line)
	case h.MinVersion != 0 && h.Version > h.MinVersion && strings.HasPrefix(line, versionErrorPrefix):
		h.Version, command = h.MinVersion, FormatUpgradeCommand(h.MinVersion)
	default:
		err = fmt.Errorf("reply to LS.NATIVE %d is %q, expected +OK", h.Version, line)
	}
	return size, command, err
}

// Upgrade authenticates a new RESP connection, switches it to Version2, and returns
// the reader of its replies with the node's Hello. It closes conn if ctx ends meanwhile.
func Upgrade(ctx context.Context, conn net.Conn, credentials Credentials) (*ReplyReader, Hello, error) {
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	frames := NewFrameReader(conn, clientBufferBytes, wire.MaxFrameBytes)
	var hello Hello
	err := runHandshake(conn, frames, credentials)
	if err == nil {
		err = frames.ReadMessage(TypeHello, &hello)
	}
	if !stop() {
		err = ctx.Err()
	}
	return &ReplyReader{FrameReader: frames}, hello, err
}

func runHandshake(conn net.Conn, frames *FrameReader, credentials Credentials) error {
	handshake, commands := StartHandshake(credentials, Version2)
	_, err := conn.Write(commands)
	for err == nil && !handshake.IsDone() {
		var size int
		size, _, err = handshake.HandleInput(frames.unread)
		frames.unread = frames.unread[size:]
		if size == 0 {
			err = frames.Fill()
		}
	}
	return err
}

// ReadMessage skips to the next frame of frameType and decodes it into message.
// A failure frame is returned as a *FailureError.
func (r *FrameReader) ReadMessage(frameType Type, message wire.Coder) error {
	frame, err := r.skipToFrame(frameType)
	if err != nil {
		return err
	}
	return wire.Decode(frame.Body, message)
}

func (r *FrameReader) skipToFrame(frameType Type) (Frame, error) {
	for {
		frame, err := r.ReadFrame()
		switch {
		case err != nil || frame.Type == frameType:
			return frame, err
		case frame.Type == TypeFailure:
			return frame, DecodeFailure(frame)
		}
	}
}

// DecodeFailure returns the error that a frame of TypeFailure carries.
func DecodeFailure(frame Frame) error {
	failure := new(FailureError)
	if err := wire.Decode(frame.Body, failure); err != nil {
		return err
	}
	return failure
}
