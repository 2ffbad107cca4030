package postgres

import (
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
)

// Only a flush position advances a slot, and PostgreSQL takes it for a standby's if synchronous_standby_names matches the stream, as * does.
// That setting can change while a status update is in transit. So the stream reports only a position before which no commit can still wait.

const (
	// horizonSampleInterval and maxHorizonSampleCount bound the samples that an open transaction holds back.
	horizonSampleInterval = time.Second
	maxHorizonSampleCount = 4096
)

// horizonSample is a position that the server had at takenAt. Each commit before it is of a transaction whose ID precedes nextID.
type horizonSample struct {
	lsn     pglogrepl.LSN
	takenAt time.Time
	nextID  transactionID
}

// commitHorizon finds, from the markers of one session, a position before which no commit waits for a synchronous standby.
// The stream cannot show that, since it omits other tables and databases. It is safe for concurrent use.
type commitHorizon struct {
	mutex sync.Mutex // guards the fields below
	// reached is the horizon. previous is the last marker, and lacks its nextID.
	reached, previous horizonSample
	pending           []horizonSample
}

// recordMarker takes a committed marker, the ID of its transaction, and whether synchronous_standby_names was set after its message.
func (h *commitHorizon) recordMarker(marker *observation, id transactionID, hasSynchronousStandbys bool, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	sample := horizonSample{h.previous.lsn, h.previous.takenAt, id}
	h.previous = horizonSample{lsn: marker.markerLSN, takenAt: now}
	if !hasSynchronousStandbys {
		h.reached, h.pending = h.previous, nil
		return
	}
	for len(h.pending) > 0 && h.pending[0].nextID.precedes(marker.snapshot.xmin) {
		h.reached, h.pending = h.pending[0], h.pending[1:]
	}
	if count := len(h.pending); count == 0 || count < maxHorizonSampleCount && sample.takenAt.Sub(h.pending[count-1].takenAt) >= horizonSampleInterval {
		h.pending = append(h.pending, sample)
	}
}

// getReached returns a zero sample until the horizon is known.
func (h *commitHorizon) getReached() horizonSample {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.reached
}
