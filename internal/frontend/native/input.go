package native

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"example.com/lodestar/internal/clock"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/frontend/quota"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/security/auth"
)

const (
	inputBufferBytes = 8 << 10
	// maxBatchKeys bounds the keys of one ReadLocal call.
	maxBatchKeys = 64
	// requestBytes covers a submitted request without its key and value: the
	// frontend.Request, its callback and the node's waiter, and later its reply.
	requestBytes = 320
)

var errRevoked = errors.New("the connection's credentials were revoked")

// input reads a connection's requests, answers the hits and submits the rest.
// It writes the hits itself, so a client that does not read is not read either.
type input struct {
	server  *Server
	conn    net.Conn
	grant   *auth.Grant
	memory  *quota.Account
	output  *output
	frames  *FrameReader
	session *frontend.Session

	receivedAt clock.Instant
	// reads await ReadLocal. Their keys alias the frame buffer.
	reads       []Request
	submissions []*frontend.Request
}

func newInput(server *Server, conn net.Conn, grant *auth.Grant, memory *quota.Account, output *output) *input {
	return &input{
		server: server, conn: conn, grant: grant, memory: memory, output: output,
		frames: NewFrameReader(conn, inputBufferBytes, maxRequestBytes), session: new(frontend.Session),
	}
}

// serveRequests returns the error that ended the connection.
func (in *input) serveRequests() error {
	for {
		_ = in.conn.SetReadDeadline(time.Now().Add(idleTimeout)) // Fill reports a closed connection.
		if err := in.frames.Fill(); err != nil {
			return err
		}
		if in.grant.GetAccess() < auth.AccessRead {
			return errRevoked
		}
		in.receivedAt = clock.Now()
		err := in.handleFrames()
		in.answerReads()
		if err := cmp.Or(err, in.flush()); err != nil {
			return err
		}
	}
}

func (in *input) handleFrames() error {
	isPingAnswered, isMapSent := false, false
	for {
		frame, isParsed, err := in.frames.ParseFrame()
		switch {
		case !isParsed:
			return err
		case frame.Type == TypeRequest && frame.MissingBytes > 0:
			err = in.handleLargeRequest(frame)
		case frame.Type == TypeRequest:
			err = in.handleRequest(frame.Body)
		case frame.Type == TypePing && len(frame.Body) == 0:
			if !isPingAnswered {
				in.output.addPong()
			}
			isPingAnswered = true
		case frame.Type == TypeMapQuery && len(frame.Body) == 0:
			if !isMapSent {
				in.output.addMap(in.server.node.GetPlacement())
			}
			isMapSent = true
		default:
			err = fmt.Errorf("%w: frame has type %d and size %d", wire.ErrMalformed, frame.Type, len(frame.Body)+frame.MissingBytes)
		}
		if err != nil {
			return err
		}
	}
}

// handleLargeRequest receives a request that exceeds the input buffer. Such a
// frame fills the buffer, so no earlier request is waiting for it.
func (in *input) handleLargeRequest(frame Frame) error {
	_ = in.conn.SetReadDeadline(time.Now().Add(in.server.transferTimeout)) // The read reports a closed connection.
	size := len(frame.Body) + frame.MissingBytes
	if !in.memory.ReserveOptional(size) {
		id, _ := binary.Uvarint(frame.Body)
		in.output.addReply(id, quota.Refusal)
		return in.frames.DiscardRemainder(frame)
	}
	err := in.frames.ReadRemainder(&frame)
	in.memory.Release(size)
	if err != nil {
		return err
	}
	in.receivedAt = clock.Now()
	return in.handleRequest(frame.Body)
}

func (in *input) handleRequest(body []byte) error {
	// The request is decoded where a read waits for ReadLocal.
	in.reads = slices.Grow(in.reads, 1)
	request := &in.reads[:len(in.reads)+1][len(in.reads)]
	if err := decodeRequest(body, request); err != nil {
		return err
	}
	switch {
	case len(request.Key) > keyspace.MaxKeyBytes || len(request.Value) > keyspace.MaxValueBytes:
		err := cmp.Or(keyspace.CheckKeySize(len(request.Key)), keyspace.CheckValueSize(len(request.Value)))
		in.output.addReply(request.ID, frontend.Result{Status: frontend.StatusInvalid, Reason: err.Error()})
	case request.Operation != frontend.OperationRead && in.grant.GetAccess() < auth.AccessWrite:
		in.output.addReply(request.ID, frontend.Result{Status: frontend.StatusInvalid, Reason: ReasonReadOnly})
	case request.Operation != frontend.OperationRead || request.IsStrict:
		in.addSubmission(request)
	default:
		if in.reads = in.reads[:len(in.reads)+1]; len(in.reads) == maxBatchKeys {
			in.answerReads()
		}
		return nil
	}
	*request = Request{} // It may refer to a large frame.
	if in.output.isFull() {
		return in.flush()
	}
	return nil
}

// answerReads empties in.reads.
func (in *input) answerReads() {
	for reads := in.reads; len(reads) > 0; {
		reads = reads[in.answerPrefix(reads):]
		if in.output.isFull() && in.flush() != nil {
			break // The connection is closed, which ends serveRequests.
		}
	}
	in.reads = in.reads[:0]
}

// answerPrefix answers or submits a prefix of reads, and returns its length.
func (in *input) answerPrefix(reads []Request) int {
	lookup := in.server.lookups.Get().(*lookup)
	defer in.server.lookups.Put(lookup)
	keys := lookup.keys[:len(reads)]
	for index := range reads {
		keys[index] = reads[index].Key
	}
	in.output.beginLookup()
	results := lookup.results[:lookup.reader.ReadLocal(in.receivedAt, keys, lookup.results[:len(keys)])]
	for index := range results {
		if results[index].Version < reads[index].MinVersion {
			results[index].Status = frontend.StatusPending
		}
	}
	in.output.addHits(reads, results)
	for index := range results {
		if results[index].Status == frontend.StatusPending {
			in.addSubmission(&reads[index])
		}
	}
	return len(results)
}

// submission is a request that the node holds.
type submission struct {
	frontend.Request
	output        *output
	id            uint64
	reservedBytes int
	// writeStartedAt is zero for a read.
	writeStartedAt time.Time
	// storage holds a short key and value, which saves an allocation.
	storage [40]byte
}

func (s *submission) complete(result frontend.Result) {
	isSlowWrite := !s.writeStartedAt.IsZero() && time.Since(s.writeStartedAt) > hitsInterval
	s.output.addCompletion(s.id, s.Key, &result, s.reservedBytes, isSlowWrite)
}

// addSubmission copies request for the next Submit, or refuses it.
func (in *input) addSubmission(request *Request) {
	keySize := len(request.Key)
	reservedBytes := requestBytes + keySize + len(request.Value)
	if !in.memory.ReserveOptional(reservedBytes) {
		in.output.addReply(request.ID, quota.Refusal)
		return
	}
	s := &submission{output: in.output, id: request.ID, reservedBytes: reservedBytes}
	if request.Operation != frontend.OperationRead {
		s.writeStartedAt = time.Now()
	}
	data := append(append(slices.Grow(s.storage[:0], keySize+len(request.Value)), request.Key...), request.Value...)
	s.Request = frontend.Request{
		Operation: request.Operation, Key: data[:keySize:keySize], Value: data[keySize:], ReceivedAt: in.receivedAt,
		MinVersion: request.MinVersion, IsStrict: request.IsStrict, AllowsStale: request.AllowsStale, Session: in.session,
		Done: s.complete,
	}
	in.submissions = append(in.submissions, &s.Request)
}

// flush submits first, because the socket write may block.
func (in *input) flush() error {
	if len(in.submissions) > 0 {
		in.output.beginSubmit(len(in.submissions))
		in.server.node.Submit(in.submissions...)
		clear(in.submissions)
		in.submissions = in.submissions[:0]
	}
	return in.output.flush()
}
