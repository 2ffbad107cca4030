package wire

const (
	typePing = firstLinkType + iota
	typePong
)

func newLinkMessage(messageType Type) Message {
	switch messageType {
	case typePing:
		return new(Ping)
	case typePong:
		return new(Pong)
	default:
		return nil
	}
}

// Ping asks for a Pong. The receiver's event loop answers it.
type Ping struct{}

// Type implements Message.
func (*Ping) Type() Type { return typePing }

// Code implements Coder.
func (*Ping) Code(*Codec) {}

// Pong answers a Ping.
type Pong struct{}

// Type implements Message.
func (*Pong) Type() Type { return typePong }

// Code implements Coder.
func (*Pong) Code(*Codec) {}
