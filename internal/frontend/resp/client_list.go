package resp

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/auth"
)

// maxListedClientCount bounds the time for which CLIENT LIST holds its loop, and the size of its reply.
const maxListedClientCount = 10000

// typicalLineBytes is the size of a line of CLIENT LIST without its name.
const typicalLineBytes = 160

// clientDescription is what other connections may know of one. It is immutable.
type clientDescription struct {
	id       int64
	openedAt clock.Instant
	// remoteAddress and localAddress are nil in a simulation.
	remoteAddress, localAddress net.Addr
	name                        string
	grant                       *auth.Grant
	protocol                    protocolVersion
}

// isVisibleTo reports whether viewer may see the connection and its commands.
func (d *clientDescription) isVisibleTo(viewer *auth.Grant) bool {
	return viewer.GetAccess() >= auth.AccessAdmin || d.grant.GetAccess() != auth.AccessNone && d.grant.GetUser() == viewer.GetUser()
}

// appendAddress appends one field of a line. The path of a socket may contain white space.
func appendAddress(text []byte, address net.Addr) []byte {
	switch address := address.(type) {
	case nil:
		return text
	case *net.TCPAddr:
		addressPort := address.AddrPort()
		return netip.AddrPortFrom(addressPort.Addr().Unmap(), addressPort.Port()).AppendTo(text)
	default:
		return append(text, strings.Join(strings.Fields(address.String()), "_")...)
	}
}

// publishDescription follows each change of the connection's name, grant or protocol.
func (c *connection) publishDescription() {
	description := &clientDescription{id: c.id, openedAt: c.openedAt, name: c.name, grant: c.authentication.grant, protocol: c.protocol}
	if socket := c.stream.GetConn(); socket != nil {
		description.remoteAddress, description.localAddress = socket.RemoteAddr(), socket.LocalAddr()
	}
	c.slot.description.Store(description)
}

// clientTable holds the open connections of all loops.
type clientTable struct {
	mutex sync.Mutex // guards slots
	slots map[int64]*connectionSlot
}

func (t *clientTable) addClient(id int64, slot *connectionSlot) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.slots == nil {
		t.slots = map[int64]*connectionSlot{}
	}
	t.slots[id] = slot
}

func (t *clientTable) removeClient(id int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.slots, id)
}

// listClients returns the connections that viewer may see: those of ids, or all if that is nil.
func (t *clientTable) listClients(viewer *auth.Grant, ids []int64) (slots []*connectionSlot) {
	addSlot := func(slot *connectionSlot) {
		if slot != nil && slot.description.Load().isVisibleTo(viewer) {
			slots = append(slots, slot)
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range ids {
		addSlot(t.slots[id])
	}
	if ids == nil {
		for _, slot := range t.slots {
			addSlot(slot)
		}
	}
	return slots
}

func (c *connection) handleClientList(arguments [][]byte) []byte {
	var ids []int64
	switch {
	case len(arguments) == 0, len(arguments) == 2 && isKeyword(arguments[0], "TYPE") && isKeyword(arguments[1], "NORMAL"):
	case len(arguments) == 2 && isKeyword(arguments[0], "TYPE") && slices.Contains([]string{"MASTER", "PRIMARY", "REPLICA", "SLAVE", "PUBSUB"}, normalizeName(arguments[1])):
		return c.protocol.encodeText(nil)
	case len(arguments) >= 2 && isKeyword(arguments[0], "ID"):
		for _, argument := range arguments[1:] {
			id, err := strconv.ParseInt(string(argument), 10, 64)
			if err != nil {
				return appendErrorf(nil, "ERR client ID is %s, expected an integer", quoteText(argument))
			}
			ids = append(ids, id)
		}
	default:
		return appendErrorf(nil, "ERR syntax error at %s, expected CLIENT LIST [TYPE normal|master|replica|pubsub] or CLIENT LIST ID id...", quoteText(arguments[0]))
	}
	slots := c.server.clients.listClients(c.authentication.grant, ids)
	if len(slots) > maxListedClientCount {
		return appendErrorf(nil, "ERR %v; send CLIENT LIST ID id...", &keyspace.LimitError{Quantity: "client count", Size: len(slots), Limit: maxListedClientCount})
	}
	slices.SortFunc(slots, func(first, second *connectionSlot) int {
		return cmp.Compare(first.description.Load().id, second.description.Load().id)
	})
	return c.describeClients(slots...)
}

// describeClients allocates nothing for each line, because the other connections of its loop wait meanwhile.
func (c *connection) describeClients(slots ...*connectionSlot) []byte {
	text, now := make([]byte, 0, len(slots)*(maxClientNameBytes+typicalLineBytes)), clock.Now()
	for _, slot := range slots {
		d := slot.description.Load()
		text = strconv.AppendInt(append(text, "id="...), d.id, 10)
		text = appendAddress(append(text, " addr="...), d.remoteAddress)
		text = appendAddress(append(text, " laddr="...), d.localAddress)
		text = append(append(text, " name="...), d.name...)
		text = strconv.AppendInt(append(text, " age="...), int64(now.Sub(d.openedAt)/time.Second), 10)
		text = strconv.AppendInt(append(text, " idle="...), int64(slot.GetIdleTime(now)/time.Second), 10)
		text = append(append(text, " flags=N db=0 sub=0 psub=0 user="...), cmp.Or(d.grant.GetUser(), "default")...)
		text = append(strconv.AppendInt(append(text, " resp="...), int64(d.protocol), 10), '\n')
	}
	return c.protocol.encodeText(text)
}
