package wire

const (
	typePing = firstLinkType + iota
	typePong
	typeHello
)

func newLinkMessage(messageType Type) Message {
	switch messageType {
	case typePing:
		return new(Ping)
	case typePong:
		return new(Pong)
	case typeHello:
		return new(Hello)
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
type Pong struct {
	// SentAt is a reading of the sender's clock. It is 0, and takes no bytes, until the sender has received a Hello.
	SentAt int64
}

// Type implements Message.
func (*Pong) Type() Type { return typePong }

// Code implements Coder.
func (m *Pong) Code(c *Codec) {
	if m.SentAt != 0 || c.HasUnreadBytes() {
		Int(c, &m.SentAt)
	}
}

// Hello states the latest Version that its sender knows.
type Hello struct{ Version Version }

// Type implements Message.
func (*Hello) Type() Type { return typeHello }

// Code implements Coder.
func (m *Hello) Code(c *Codec) { Int(c, &m.Version) }
