package multiplex

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// pacedPoller is an epollPoller that the runtime's poller watches only while the Pacer
// is not polling. Otherwise each socket event would wake an idle thread, to no purpose.
type pacedPoller struct {
	*epollPoller
	pacer Pacer
}

func newPacedPoller(pacer Pacer) (poller, error) {
	system, err := newSystemPoller()
	if err != nil {
		return nil, err
	}
	p := pacedPoller{system.(*epollPoller), pacer}
	defer p.file.Close()
	if p.descriptor, err = p.duplicateDescriptor(); err != nil {
		return nil, errors.Join(os.NewSyscallError("fcntl", err), unix.Close(p.signalDescriptor))
	}
	return p, nil
}

func (p pacedPoller) duplicateDescriptor() (int, error) {
	return unix.FcntlInt(uintptr(p.descriptor), unix.F_DUPFD_CLOEXEC, 0)
}

func (p pacedPoller) run(l *Loop) {
	defer func() { _, _ = unix.Close(p.descriptor), unix.Close(p.signalDescriptor) }()
	for outcome := roundIdle; outcome != roundFinal; {
		if !p.pacer.IsPolling() {
			outcome = p.runOnEvents(l)
			continue
		}
		// A polling loop does not yield: it would wait behind the callers that it has just woken.
		if outcome == roundIdle {
			p.pacer.SleepUntilPoll()
		}
		outcome = p.runRound(l)
	}
}

func (p pacedPoller) runRound(l *Loop) roundOutcome {
	p.queueEvents(l, 0)
	return l.runRound()
}

// runOnEvents runs a round after each event, until the final one or until the Pacer polls.
func (p pacedPoller) runOnEvents(l *Loop) (outcome roundOutcome) {
	descriptor, err := p.duplicateDescriptor()
	if err != nil {
		time.Sleep(roundDuration) // The process is out of descriptors, and its connections must keep working.
		return p.runRound(l)
	}
	file := os.NewFile(uintptr(descriptor), "epoll")
	defer file.Close()
	raw, _ := file.SyscallConn() // It fails only for a nil file.
	_ = raw.Read(func(uintptr) bool {
		outcome = p.runRound(l)
		return outcome == roundFinal || p.pacer.IsPolling()
	})
	return outcome
}
