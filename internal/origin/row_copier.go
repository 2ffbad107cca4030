package origin

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
)

// pageTimeoutTickCount is the time after which a query for a page is repeated.
const pageTimeoutTickCount = 100

var errNoActiveReplica = errors.New("no other configured replica is active")

// rowCopier fetches the active replica's rows for a standby that the log cannot bring up to date.
// The source keeps no state, so a copy continues after a failover or a restart.
type rowCopier struct {
	follower *follower
	// link is nil before the first holder is known.
	link *rpc.Link
	// position is that of the next page to ask for.
	position []byte
	// needsFirstPage is set until the store is replaced, and isFinished once the last page is taken.
	needsFirstPage, isFinished bool
	// isAvoidable is set before the first page if a log replica that was out of reach may have the store's next commit.
	isAvoidable bool
	// queryID is that of the last query, which is pending for pendingTickCount ticks if isPending.
	queryID          uint64
	isPending        bool
	pendingTickCount int
	// page waits for the store. through is the index of the last page, which no later one may precede.
	page    *wire.RowsReply
	through keyspace.Index

	byteCount int
	failure   error
}

// startCopy continues from position, or starts again if that is empty.
func (f *follower) startCopy(position []byte) {
	f.endCopy()
	f.copier = &rowCopier{follower: f, position: position, needsFirstPage: len(position) == 0, through: f.state.Applied}
	f.isCaughtUp = false
	f.copier.handleTick()
}

func (f *follower) endCopy() {
	if f.copier != nil && f.copier.link != nil {
		f.copier.link.Close()
	}
	f.copier = nil
}

func (c *rowCopier) mayApplyThrough(index keyspace.Index) bool {
	return !c.needsFirstPage && index <= c.through
}

func (c *rowCopier) describeProgress() error {
	if c.failure != nil {
		return fmt.Errorf("the standby must copy the active replica's rows: %w", c.failure)
	}
	return fmt.Errorf("the standby is copying the active replica's rows, and has %d MiB", c.byteCount>>20)
}

func (c *rowCopier) handleTick() {
	s := c.follower.server
	address, isFound := s.election.findHolder()
	switch {
	case !isFound:
		c.failure = errNoActiveReplica
		return
	case c.link != nil && c.link.GetAddress() == address:
	default:
		if c.link != nil {
			c.link.Close()
		}
		c.link = rpc.NewLink(s.env, address, rpc.LinkCallbacks{OnConnect: c.requestPage, OnMessage: c.handleMessage, OnDisconnect: func() { c.isPending = false }})
	}
	if c.pendingTickCount++; c.pendingTickCount > pageTimeoutTickCount {
		c.isPending = false
	}
	if !c.link.IsConnected() {
		c.failure = fmt.Errorf("the last active replica, at %s, is not connected", address.HostPort)
	}
	c.requestPage()
}

func (c *rowCopier) requestPage() {
	if !c.isPending && c.page == nil && !c.isFinished && c.link.GetVersion() >= wire.Version5 {
		c.queryID++
		c.isPending, c.pendingTickCount = c.link.Send(&wire.RowsQuery{ID: c.queryID, Position: c.position}), 0
	}
}

// handleMessage leaves the retry after a failure to the next tick.
func (c *rowCopier) handleMessage(message wire.Message) {
	reply, isReply := message.(*wire.RowsReply)
	if !isReply || reply.ID != c.queryID || !c.isPending {
		return
	}
	switch c.isPending = false; {
	case reply.Reason != "":
		c.failure = errors.New(reply.Reason)
	case reply.Applied.LogID != c.follower.server.publisher.logID:
		c.failure = fmt.Errorf("the active replica is bound to log %016x", uint64(reply.Applied.LogID))
	case reply.Applied.Index < c.through && !c.needsFirstPage:
		c.failure = fmt.Errorf("its rows are as of index %d, expected at least %d", reply.Applied.Index, c.through)
	default:
		reply.Descriptor, reply.Rows, reply.Next = bytes.Clone(reply.Descriptor), bytes.Clone(reply.Rows), bytes.Clone(reply.Next)
		c.page, c.through, c.failure, c.byteCount = reply, reply.Applied.Index, nil, c.byteCount+len(reply.Rows)
		c.follower.advance()
	}
}

// takePage asks for the next page while the store writes this one.
func (c *rowCopier) takePage() (page *wire.RowsReply, isFirst bool) {
	page, isFirst = c.page, c.needsFirstPage
	c.page, c.position, c.needsFirstPage, c.isFinished = nil, page.Next, false, len(page.Next) == 0
	c.isAvoidable = false
	c.requestPage()
	return page, isFirst
}

// handleRowsQuery is the active replica's end of a copy.
func (s *Server) handleRowsQuery(conn rpc.Conn, query *wire.RowsQuery) {
	id, position := query.ID, bytes.Clone(query.Position)
	err := s.CheckReady()
	if s.election == nil || !s.election.isReplicating {
		err = cmp.Or(err, errors.New("the active origin does not replicate: list the replicas in its config file, and upgrade every log replica"))
	}
	if err != nil {
		conn.Send(&wire.RowsReply{ID: id, Reason: err.Error()})
		return
	}
	var reply wire.RowsReply
	s.env.Go(func() { reply, err = s.options.ReplicaStore.ReadPage(position) }, func() {
		if err != nil {
			reply = wire.RowsReply{Reason: err.Error()}
		} else if len(position) == 0 {
			s.requestBudgetRecord() // The standby needs a commit after its first page.
		}
		reply.ID = id
		conn.Send(&reply)
	})
}
