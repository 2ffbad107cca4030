package origin

import (
	"bytes"
	"cmp"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/network/rpc"
)

// heldRead has reached a replica whose lease has expired, as during an election in the log. Neither the audit nor
// the database sees it before the next confirmation, since a successor may be using the budget (I6).
type heldRead struct {
	request wire.OriginRead
	session *session
	// stateEpoch is that of the shares with which it was sent.
	stateEpoch uint64
	deadline   clock.Instant
}

func (r *reader) holdRead(conn rpc.Conn, request *wire.OriginRead) {
	s := r.server
	index := s.shares.findSession(conn)
	if index < 0 || s.CheckReady() != nil || len(r.held) >= s.options.Budget {
		r.refuseRead(requester{conn: conn, id: request.ID}, 0, s.CheckConfirmed())
		return
	}
	sender := s.shares.sessions[index]
	held := heldRead{request: *request, session: sender, stateEpoch: sender.confirmedEpoch, deadline: s.env.Now().Add(sequenceTimeout)}
	held.request.Key = bytes.Clone(request.Key)
	r.held = append(r.held, held)
}

// releaseHeldReads refuses those whose shares may have moved or shrunk meanwhile.
func (r *reader) releaseHeldReads() {
	if len(r.held) == 0 {
		return
	}
	s := r.server
	err := s.CheckConfirmed()
	for ; len(r.held) > 0 && (err == nil || r.held[0].deadline <= s.env.Now()); r.held = r.held[1:] {
		held := &r.held[0]
		if conn := held.session.conn; err == nil && held.session.sentEpoch == held.stateEpoch && s.shares.findSession(conn) >= 0 {
			r.handleRead(conn, &held.request)
		} else {
			r.refuseRead(requester{conn: conn, id: held.request.ID}, 0, cmp.Or(err, errUnconfirmed))
		}
	}
}
