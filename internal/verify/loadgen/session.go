package loadgen

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/history"
)

// maxPendingPipelines bounds the pipelines of one Session that await replies.
const maxPendingPipelines = 1024

// Request is one command on a Session: LS.GET, LS.SET or LS.DEL.
type Request struct {
	Kind history.Kind
	Key  history.Key
	// MinVersion is a read's MINVERSION argument, or 0.
	MinVersion keyspace.Version
	// ValueBytes is the size of a set's value. The default is the key's usual size.
	ValueBytes int
}

// Session is one pipelined RESP connection to one node, from that node's region.
// It never resends, redirects or times out, so requests to a paused node get that
// node's first replies after it resumes. It is safe for concurrent use.
type Session struct {
	region     *region
	node       history.NodeID
	connection uint32
	conn       net.Conn
	pending    chan *Pipeline
	reader     sync.WaitGroup

	// mutex orders sends, and guards the fields below.
	mutex        sync.Mutex
	nextPosition uint32
	isClosed     bool
}

// Pipeline is requests that were sent together.
type Pipeline struct {
	operations []history.Operation
	done       chan struct{}
}

// OpenSession connects to the named node.
func (g *Generator) OpenSession(ctx context.Context, nodeName string) (*Session, error) {
	nodeID := g.history.GetNodeID(nodeName)
	if nodeID == history.NoNode {
		return nil, fmt.Errorf("node %q is not in the node list", nodeName)
	}
	node := g.options.Nodes[nodeID-1]
	r := g.findRegion(node.Region)
	if r == nil {
		return nil, fmt.Errorf("node %s is in region %s, where this generator has no clients", nodeName, node.Region)
	}
	conn, err := r.dialNode(ctx, node)
	if err != nil {
		return nil, fmt.Errorf("connect to node %s: %w", nodeName, err)
	}
	s := &Session{
		region:     r,
		node:       nodeID,
		connection: uint32(g.lastConnection.Add(1)),
		conn:       conn,
		pending:    make(chan *Pipeline, maxPendingPipelines),
	}
	s.reader.Go(s.readReplies)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.sessions[s] = struct{}{}
	return s, nil
}

func (g *Generator) getSessions() []*Session {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Collect(maps.Keys(g.sessions))
}

// Send writes requests to the connection, and does not wait for their replies.
// They are recorded as history.ClassProbe.
func (s *Session) Send(requests ...Request) *Pipeline {
	operations := make([]history.Operation, len(requests))
	valueSizes := make([]int, len(requests))
	now := s.region.history.Now()
	for index, request := range requests {
		operations[index] = s.region.newOperation(history.ClassProbe, request.Kind, request.Key, now)
		operations[index].MinVersion = request.MinVersion
		valueSizes[index] = request.ValueBytes
	}
	return s.sendOperations(operations, valueSizes)
}

// Wait returns the pipeline's operations once all have ended. If the connection
// fails first, the unanswered ones have history.OutcomeUnknown.
func (p *Pipeline) Wait(ctx context.Context) ([]history.Operation, error) {
	select {
	case <-p.done:
		return p.operations, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for %d replies: %w", len(p.operations), ctx.Err())
	}
}

// sendOperations sends operations. valueSizes holds Request.ValueBytes at the index of each set.
func (s *Session) sendOperations(operations []history.Operation, valueSizes []int) *Pipeline {
	pipeline := &Pipeline{operations: operations, done: make(chan struct{})}
	var commands []byte
	for index := range operations {
		operation := &operations[index]
		var value []byte
		if operation.Kind == history.KindSet {
			value = s.region.newValue(operation.Key, valueSizes[index])
			operation.Digest = history.DigestValue(value)
		}
		commands = AppendCommand(commands, operation, value)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed || len(s.pending) == cap(s.pending) {
		s.region.recordUnsent(operations)
		close(pipeline.done)
		return pipeline
	}
	sent := s.region.history.Now()
	for index := range operations {
		operation := &operations[index]
		operation.Sent, operation.Node, operation.Connection, operation.Position = sent, s.node, s.connection, s.nextPosition
		s.nextPosition++
	}
	s.pending <- pipeline
	err := s.conn.SetWriteDeadline(time.Now().Add(s.region.options.Timeout))
	if err == nil {
		_, err = s.conn.Write(commands)
	}
	if err != nil {
		_ = s.conn.Close()
		s.stopSendingLocked()
	}
	return pipeline
}

func (s *Session) readReplies() {
	recorder := s.region.history
	replies := &blockingReader{source: s.conn}
	var err error
	for pipeline := range s.pending {
		for index := range pipeline.operations {
			operation := &pipeline.operations[index]
			var value []byte
			if err == nil {
				err = replies.readWhole(func(reader *replyReader) (err error) {
					value, err = reader.readReply(operation)
					return err
				})
				if err != nil {
					s.handleReadError(pipeline.operations[:index+1], replies.input, err)
				}
			}
			if err != nil {
				operation.Outcome = history.OutcomeUnknown
			}
			operation.Received = recorder.Now()
			s.region.replies.checkedCount.Add(s.region.checkReply(operation, value))
		}
		recorder.Append(pipeline.operations...)
		close(pipeline.done)
	}
}

// handleReadError follows the failure of the last of operations, which are a pipeline's first.
func (s *Session) handleReadError(operations []history.Operation, following []byte, err error) {
	if errors.Is(err, errMalformedReply) {
		var lines []string
		for index := range operations {
			lines = append(lines, s.region.history.FormatOperation(&operations[index]))
		}
		s.region.reportProtocolError(fmt.Errorf("%w, followed by %.64q, to the last of:\n%s", err, following, strings.Join(lines, "\n")))
	}
	s.disconnect()
}

// disconnect closes the connection first, which ends a blocked write.
func (s *Session) disconnect() {
	_ = s.conn.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopSendingLocked()
}

func (s *Session) stopSendingLocked() {
	if !s.isClosed {
		s.isClosed = true
		close(s.pending)
	}
}

func (s *Session) isOpen() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.isClosed
}

// Close closes the connection, and records unanswered requests as unknown.
func (s *Session) Close() {
	s.disconnect()
	s.reader.Wait()
	g := s.region.Generator
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.sessions, s)
}
