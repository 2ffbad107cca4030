package provision

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"example.com/lodestar/internal/daemon"
	"example.com/lodestar/internal/security/auth"
)

// ErrRestart ends a run of a role, whose process then starts the next one.
var ErrRestart = fmt.Errorf("%w: a step of the log's creation restarts the role", daemon.ErrFatal)

// participant serves Path during one run of a role. Its callbacks never overlap.
type participant struct {
	process *daemon.Process
	// stop ends the run.
	stop     context.CancelCauseFunc
	getState func() (State, error)
	// takeStep is nil in a role without steps.
	takeStep func(*step) (Plan, error)

	mutex    sync.Mutex // guards the callbacks and hasEnded
	runID    string
	hasEnded bool
}

func (p *participant) registerRoutes() {
	p.runID = rand.Text()
	p.process.Handle(auth.AccessAdmin, "GET "+Path, p.newHandler(func(*http.Request) (any, error) {
		state, err := p.getState()
		state.Name, state.RunID = p.process.Self.Name, p.runID
		return state, err
	}))
	if p.takeStep == nil {
		return
	}
	p.process.Handle(auth.AccessAdmin, "POST "+Path, http.MaxBytesHandler(p.newHandler(func(request *http.Request) (any, error) {
		var next step
		if err := json.NewDecoder(request.Body).Decode(&next); err != nil {
			return nil, fmt.Errorf("decode the request body: %w", err)
		}
		if next.RunID != p.runID {
			return nil, retryableError{fmt.Errorf("run_id is %q, expected that of the current run", next.RunID)}
		}
		return p.takeStep(&next)
	}), maxStepBodyBytes))
}

func (p *participant) newHandler(handle func(*http.Request) (any, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.hasEnded {
			writeReply(writer, nil, retryableError{errors.New("the process is restarting or stopping")})
			return
		}
		body, err := handle(request)
		writeReply(writer, body, err)
	}
}

// restartRole is called by a step, which is then the last of the run.
func (p *participant) restartRole() {
	p.hasEnded = true
	p.stop(ErrRestart)
}

// endRun waits for a step in progress, and refuses later ones.
func (p *participant) endRun() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasEnded = true
}

// getStateInTurn fails if the loop has stopped.
func getStateInTurn(process *daemon.Process, getState func() State) (state State, err error) {
	err = retryableError{errors.New("the process is stopping")}
	process.Loop.Do(func() { state, err = getState(), nil })
	return state, err
}

func newStepError(next *step) error {
	return fmt.Errorf("kind is %q, expected a step that this process can take in its state", next.Kind)
}

// ServeState serves the State of a process without a data directory. hasSeenLog runs in a turn.
func ServeState(process *daemon.Process, hasSeenLog func() bool) {
	p := &participant{process: process, getState: func() (State, error) {
		return getStateInTurn(process, func() State { return State{HasSeenLog: hasSeenLog()} })
	}}
	p.registerRoutes()
}
