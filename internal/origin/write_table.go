package origin

import (
	"cmp"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// writesPerGeneration is about 2 s of the reference load. The table keeps two generations.
const writesPerGeneration = 1 << 18

const reasonWriteIDExpired = "the write's ID predates the writes that the origin remembers"

// writeTable applies a write that has an ID at most once, and answers every copy of it (I1).
type writeTable struct {
	server            *Server
	current, previous map[uint64]*identifiedWrite
	// Every accepted write whose WriteID.After is at least minAfter is in the table.
	minAfter keyspace.Index
	// The highest WriteID.After in each generation.
	currentAfter, previousAfter keyspace.Index
}

type identifiedWrite struct {
	waiting []requester
	reply   *wire.WriteReply
}

// recordingConn receives the replies of the write path, whose IDs are nonces.
type recordingConn struct {
	rpc.Conn
	table *writeTable
}

func (t *writeTable) findWrite(nonce uint64) *identifiedWrite {
	return cmp.Or(t.current[nonce], t.previous[nonce])
}

func (t *writeTable) handleWrite(conn rpc.Conn, request *wire.Write) {
	id, client := request.WriteID, requester{conn: conn, id: request.ID}
	known := t.findWrite(id.Nonce)
	switch {
	case id.Nonce == 0:
		t.server.writer.handleWrite(conn, request)
	case known != nil && known.reply != nil:
		known.reply.ID = client.id
		conn.Send(known.reply)
	case known != nil:
		known.waiting = append(known.waiting, client)
	case id.After.LogID != t.server.publisher.logID || id.After.Index < t.minAfter:
		t.server.refuseWrite(client, reasonWriteIDExpired)
	default:
		t.addWrite(id, client)
		request.ID = id.Nonce
		t.server.writer.handleWrite(recordingConn{conn, t}, request)
	}
}

func (t *writeTable) addWrite(id wire.WriteID, client requester) {
	if len(t.current) == writesPerGeneration {
		t.minAfter = max(t.minAfter, t.previousAfter+1)
		t.previous, t.previousAfter = t.current, t.currentAfter
		t.current = map[uint64]*identifiedWrite{}
	}
	t.current[id.Nonce] = &identifiedWrite{waiting: []requester{client}}
	t.currentAfter = max(t.currentAfter, id.After.Index)
}

func (c recordingConn) Send(message wire.Message) {
	reply := *message.(*wire.WriteReply)
	known := c.table.findWrite(reply.ID)
	if known == nil {
		return
	}
	for _, client := range known.waiting {
		reply.ID = client.id
		client.conn.Send(&reply)
		// A later copy may have been sent after the version was replaced, so its node must not cache the value.
		reply.IsRewritten = true
	}
	known.waiting, known.reply = nil, &reply
}
