package multiplex

import (
	"maps"
	"net"
	"slices"
	"sync"
	"time"
)

// roundDuration is the time after which a loop lets other goroutines run, so that
// clients cannot starve control traffic (I9).
const roundDuration = time.Millisecond

// poller reports the input of a loop's sockets.
type poller interface {
	// watch starts to report the input of s. It returns false for a connection that it cannot watch.
	watch(s *stream) bool
	// run calls l.runRound after each signal and each socket event, until the loop is finished.
	run(l *Loop)
	signal()
}

// roundOutcome tells a poller how it may wait.
type roundOutcome uint8

const (
	roundIdle roundOutcome = iota
	// roundYield means that other goroutines have work, or must get the chance to.
	roundYield
	roundFinal
)

// Loop runs the handlers of many streams in one goroutine.
type Loop struct {
	poller poller

	// Only Run's goroutine uses these.
	finishRound            func() bool
	wokenQueue, inputQueue streamQueue
	// reading is the stream whose turn it is to read, or nil.
	reading *stream
	clock   queueClock

	mutex   sync.Mutex // guards the fields below
	streams map[*stream]struct{}
	woken   []*stream
	// isWaiting is true if no round will start without a signal or a socket event.
	isWaiting, isStopping bool
	// isRoundRequested is true from RequestRound until a round starts.
	isRoundRequested bool
}

// NewLoop returns a loop. The caller must call Run.
func NewLoop() (*Loop, error) {
	p, err := newSystemPoller()
	if err != nil {
		return nil, err
	}
	return newLoop(p), nil
}

func newLoop(p poller) *Loop {
	return &Loop{poller: p, streams: map[*stream]struct{}{}, clock: queueClock{start: time.Now(), waitingStreams: new(WaitingStreams)}, isWaiting: true}
}

// ShareWaitingStreams joins the loop to the others of its server. It must precede Run.
func (l *Loop) ShareWaitingStreams(waitingStreams *WaitingStreams) {
	l.clock.waitingStreams = waitingStreams
}

// Serve runs one handler over any connection, until it closes its stream. It makes no
// system call, so it also works under testing/synctest.
func Serve(conn net.Conn, newHandler func(Stream) Handler) {
	l := newLoop(newChannelPoller())
	l.Attach(conn, newHandler)
	l.Stop()
	l.Run(func() bool { return false })
}

// Attach takes over conn, whose TLS handshake, if any, has completed. newHandler runs in
// the loop's goroutine, and the handler runs after it. Attach must not follow Stop.
func (l *Loop) Attach(conn net.Conn, newHandler func(Stream) Handler) {
	if tcp, isTCP := conn.(*net.TCPConn); isTCP {
		conn = NewConn(tcp)
	}
	s := &stream{loop: l, conn: conn}
	s.handler = starter{s, newHandler}
	l.mutex.Lock()
	l.streams[s] = struct{}{}
	l.mutex.Unlock()
	s.wakeForInput()
}

// starter is a stream's first handler.
type starter struct {
	stream     *stream
	newHandler func(Stream) Handler
}

func (h starter) ServeStream() {
	s := h.stream
	if !s.loop.poller.watch(s) {
		s.socket = startBlockingSocket(s)
	}
	s.SetHandler(h.newHandler(s))
}

// WakeAll wakes every stream.
func (l *Loop) WakeAll() {
	l.mutex.Lock()
	streams := slices.Collect(maps.Keys(l.streams))
	l.mutex.Unlock()
	for _, s := range streams {
		s.Wake()
	}
}

// RequestRound has a round start after the call, for the sake of its finishRound. It is safe for concurrent use.
func (l *Loop) RequestRound() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isRoundRequested = true
	l.signalLocked()
}

// Stop makes Run return once every handler has closed its stream.
func (l *Loop) Stop() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isStopping = true
	l.signalLocked()
}

// Run runs the handlers in rounds, and each at most once for input in a round. finishRound follows
// them, for work that handlers batch. It reports whether it has given other goroutines work.
func (l *Loop) Run(finishRound func() bool) {
	l.finishRound = finishRound
	l.poller.run(l)
}

func (l *Loop) runRound() roundOutcome {
	l.takeWoken()
	l.clock.advance()
	end := l.clock.elapsed + roundDuration
	for l.wokenQueue.getLength() > 0 && l.clock.elapsed < end {
		s := l.wokenQueue.pop()
		s.isWoken.Store(false)
		s.runHandler()
		l.clock.advance()
	}
	// One stream reads in every round, so woken streams cannot stop all input.
	for remaining := l.inputQueue.getLength(); remaining > 0; remaining-- {
		l.reading = l.inputQueue.pop()
		l.reading.isInInputQueue = false
		l.reading.runHandler()
		l.clock.advance()
		if l.clock.elapsed >= end {
			break
		}
	}
	l.reading = nil
	hasStartedWork := l.finishRound()
	l.clock.finishRound(l.inputQueue.getLength())
	return l.prepareToWait(hasStartedWork)
}

func (l *Loop) takeWoken() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, s := range l.woken {
		l.wokenQueue.push(s)
	}
	clear(l.woken)
	l.woken, l.isWaiting, l.isRoundRequested = l.woken[:0], false, false
}

func (l *Loop) prepareToWait(hasStartedWork bool) roundOutcome {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isStopping && len(l.streams) == 0 {
		return roundFinal
	}
	l.isWaiting = true
	hasWork := l.isRoundRequested || len(l.woken)+l.wokenQueue.getLength()+l.inputQueue.getLength() > 0
	if hasWork {
		l.signalLocked()
	}
	if hasWork || hasStartedWork {
		return roundYield
	}
	return roundIdle
}

// signalLocked does nothing after the final round, when the poller is closed.
func (l *Loop) signalLocked() {
	if l.isWaiting {
		l.isWaiting = false
		l.poller.signal()
	}
}

func (l *Loop) addWoken(s *stream) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.woken = append(l.woken, s)
	l.signalLocked()
}

func (l *Loop) queueForInput(s *stream, waitingSince time.Duration) {
	if !s.isInInputQueue {
		s.isInInputQueue, s.waitingSince = true, waitingSince
		l.inputQueue.push(s)
	}
}

func (l *Loop) removeStream(s *stream) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.streams, s)
}
