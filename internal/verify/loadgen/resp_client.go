package loadgen

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.com/lodestar/internal/verify/history"
)

// respClient behaves as a Redis library does. It pipelines, sends a page as one LS.MGET,
// reconnects on demand, and resends a read whose connection failed. It never resends a write
// that may have arrived. Writes have their own connections, as they would get from a
// pool, because replies are in order and a write takes a round trip to the origin.
type respClient struct {
	*region
	loop       *respLoop
	routes     respRoutes
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	connectionMutex sync.Mutex
	connections     map[connectionKey]*respConnection
}

type connectionKey struct {
	node        history.NodeID
	isForWrites bool
}

func (r *region) connectRESPClient(ctx context.Context, kind history.ClientKind, index int) (*respClient, error) {
	loop, err := r.selectLoop()
	if err != nil {
		return nil, err
	}
	c := &respClient{region: r, loop: loop, connections: map[connectionKey]*respConnection{}}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	defer context.AfterFunc(ctx, c.cancel)()
	c.routes = c.newRoutes(kind, index)
	nodes, err := c.routes.discoverNodes()
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	for _, node := range nodes {
		// A node that is down is dialed again on demand.
		_, _ = c.ping(connectionKey{node, false}), c.ping(connectionKey{node, true})
	}
	return c, nil
}

func (c *respClient) Close() error {
	c.cancel()
	c.goroutines.Wait()
	return nil
}

func (c *respClient) startCall(next *call) {
	c.prepareValue(next)
	first := &next.operations[0]
	c.sendExchange(connectionKey{c.routes.selectNode(first.Key), first.Kind.IsWrite()}, next)
}

// sendExchange opens a connection if there is none.
func (c *respClient) sendExchange(key connectionKey, next exchange) {
	for connection := c.getConnection(key, nil); !connection.send(next); {
		connection = c.getConnection(key, connection)
	}
}

// getConnection returns a connection other than closed.
func (c *respClient) getConnection(key connectionKey, closed *respConnection) *respConnection {
	c.connectionMutex.Lock()
	defer c.connectionMutex.Unlock()
	connection := c.connections[key]
	if connection == closed {
		connection = &respConnection{respClient: c, node: key.node, id: uint32(c.lastConnection.Add(1))}
		c.connections[key] = connection
		c.goroutines.Go(connection.run)
	}
	return connection
}

func (c *call) isPage() bool { return c.operations[0].PageIndex != 0 }

func (c *call) appendCommands(destination []byte, connection *respConnection, sent time.Duration) []byte {
	c.failure, c.answeredCount, c.hasPageHeader = failure{}, 0, false
	for index := range c.operations {
		operation := &c.operations[index]
		operation.Sent, operation.Node, operation.Connection, operation.Position = sent, connection.node, connection.id, connection.nextPosition
		connection.nextPosition++
		if !c.isPage() {
			destination = AppendCommand(destination, operation, c.value)
		}
	}
	if c.isPage() {
		return appendPageCommand(destination, c.operations)
	}
	return destination
}

func (c *call) readReplies(reader *replyReader, connection *respConnection) error {
	var checkedCount int64
	reader.failure = c.failure
	defer func() {
		c.failure = reader.failure
		connection.replies.checkedCount.Add(checkedCount)
	}()
	if c.isPage() && !c.hasPageHeader {
		err := reader.readOrRestore(func(*replyReader) (err error) {
			c.hasPageHeader, err = reader.readPageHeader(c.operations)
			return err
		})
		if !c.hasPageHeader {
			return err
		}
	}
	for ; c.answeredCount < len(c.operations); c.answeredCount++ {
		operation, input := &c.operations[c.answeredCount], reader.input
		value, err := reader.readReply(operation)
		if err != nil {
			reader.input = input
			return err
		}
		checkedCount += connection.checkReply(operation, value)
	}
	return nil
}

func (c *call) finish(connection *respConnection) {
	received := connection.history.Now()
	for index := range c.operations {
		c.operations[index].Received = received
	}
	connection.finishCall(c)
}

func (c *call) handleFailure(connection *respConnection, isSent bool) {
	outcome := history.OutcomeUnsent
	if isSent {
		outcome = history.OutcomeUnknown
	}
	for index := range c.operations {
		operation := &c.operations[index]
		operation.Outcome, operation.Version, operation.Source = outcome, 0, history.SourceNone
		if !operation.Kind.IsWrite() {
			operation.Digest = history.Absent
		}
	}
	c.resendCount++
	first, delay := &c.operations[0], connection.routes.getResendDelay(c.resendCount)
	if isSent && first.Kind.IsWrite() || connection.history.Now()+delay >= first.Scheduled+connection.options.Timeout {
		c.finish(connection)
		return
	}
	time.AfterFunc(delay, func() { connection.startCall(c) })
}

// query is a command outside the history.
type query struct {
	arguments []string
	readReply func(*replyReader) error
	result    chan error
}

var errConnectionFailed = errors.New("the connection failed")

func (q query) appendCommands(destination []byte, _ *respConnection, _ time.Duration) []byte {
	return appendArguments(destination, q.arguments...)
}
func (q query) readReplies(reader *replyReader, _ *respConnection) error {
	return reader.readOrRestore(q.readReply)
}
func (q query) finish(*respConnection)              { q.result <- nil }
func (q query) handleFailure(*respConnection, bool) { q.result <- errConnectionFailed }

func (c *respClient) runQuery(key connectionKey, readReply func(*replyReader) error, arguments ...string) error {
	if err := c.lifetime.Err(); err != nil {
		return err
	}
	result := make(chan error, 1)
	c.sendExchange(key, query{arguments, readReply, result})
	return <-result
}

func (c *respClient) ping(key connectionKey) error {
	return c.runQuery(key, (*replyReader).readStatus, "PING")
}
