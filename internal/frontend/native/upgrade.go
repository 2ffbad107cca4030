package native

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"strings"

	"example.com/lodestar/internal/format/wire"
)

const (
	clientBufferBytes = 32 << 10
	// maxErrorLineBytes bounds the part of a RESP error that Upgrade reports.
	maxErrorLineBytes = 256
)

// Credentials are the arguments of AUTH. Without a Password, no AUTH is sent.
type Credentials struct{ Username, Password string }

// RejectionError is a node's RESP error for missing or wrong credentials.
type RejectionError struct{ Line string }

func (e *RejectionError) Error() string { return e.Line }

// Upgrade authenticates a new RESP connection, switches it to the protocol, and
// returns the reader of its frames with the node's Hello. It takes one round
// trip. It closes conn if ctx ends meanwhile.
func Upgrade(ctx context.Context, conn net.Conn, credentials Credentials) (*FrameReader, Hello, error) {
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	frames := NewFrameReader(conn, clientBufferBytes, wire.MaxFrameBytes)
	var hello Hello
	err := sendUpgradeCommands(conn, frames, credentials)
	if err == nil {
		err = frames.ReadMessage(TypeHello, &hello)
	}
	if !stop() {
		err = ctx.Err()
	}
	return frames, hello, err
}

func sendUpgradeCommands(conn net.Conn, frames *FrameReader, credentials Credentials) error {
	commands, names := UpgradeCommand, []string{"LS.NATIVE 1"}
	if password := credentials.Password; password != "" {
		username := cmp.Or(credentials.Username, "default")
		commands = fmt.Sprintf("*3\r\n$4\r\nAUTH\r\n$%d\r\n%s\r\n$%d\r\n%s\r\n%s", len(username), username, len(password), password, commands)
		names = append([]string{"AUTH"}, names...)
	}
	if _, err := io.WriteString(conn, commands); err != nil {
		return err
	}
	for _, name := range names {
		line, err := frames.readLine()
		code, _, _ := strings.Cut(line, " ")
		switch {
		case err != nil:
			return fmt.Errorf("read the reply to %s: %w", name, err)
		case code == "-WRONGPASS" || code == "-NOAUTH" || code == "-NOPERM":
			return &RejectionError{Line: strings.TrimSpace(line[1:])}
		case line != UpgradeReply:
			return fmt.Errorf("reply to %s is %q, expected +OK", name, line)
		}
	}
	return nil
}

// readLine returns the next RESP line, or its first maxErrorLineBytes.
func (r *FrameReader) readLine() (string, error) {
	for {
		size := bytes.IndexByte(r.unread, '\n') + 1
		if size == 0 && len(r.unread) >= maxErrorLineBytes || size > maxErrorLineBytes {
			size = maxErrorLineBytes
		}
		if size > 0 {
			line := string(r.unread[:size])
			r.unread = r.unread[size:]
			return line, nil
		}
		if err := r.Fill(); err != nil {
			return "", err
		}
	}
}

// ReadMessage skips to the next frame of frameType and decodes it into message.
// A failure frame is returned as a *FailureError.
func (r *FrameReader) ReadMessage(frameType Type, message wire.Coder) error {
	for {
		frame, err := r.ReadFrame()
		switch {
		case err != nil:
			return err
		case frame.Type == frameType:
			return wire.Decode(frame.Body, message)
		case frame.Type == TypeFailure:
			return DecodeFailure(frame)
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
