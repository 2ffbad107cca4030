package schedule

import "sync"

// maxIdleWorkers bounds the goroutines that outlast a burst.
const maxIdleWorkers = 4096

// Workers runs each job at once on a goroutine of its own. It reuses the goroutine
// that finished last, whose stack has grown and is in the CPU's cache. It is safe
// for concurrent use.
type Workers[Job any] struct {
	// Perform runs one job.
	Perform func(Job)

	goroutines sync.WaitGroup
	mutex      sync.Mutex // guards the fields below
	idle       []chan Job
	isClosed   bool
}

// Start runs job in the background.
func (w *Workers[Job]) Start(job Job) {
	w.mutex.Lock()
	last := len(w.idle) - 1
	if last < 0 {
		w.mutex.Unlock()
		w.goroutines.Go(func() { w.runWorker(job) })
		return
	}
	jobs := w.idle[last]
	w.idle = w.idle[:last]
	w.mutex.Unlock()
	jobs <- job
}

func (w *Workers[Job]) runWorker(job Job) {
	jobs := make(chan Job, 1)
	for isOpen := true; isOpen; job, isOpen = <-jobs {
		w.Perform(job)
		w.mutex.Lock()
		if w.isClosed || len(w.idle) == maxIdleWorkers {
			close(jobs)
		} else {
			w.idle = append(w.idle, jobs)
		}
		w.mutex.Unlock()
	}
}

// Close waits for the jobs, and ends the goroutines. No Start may follow it.
func (w *Workers[Job]) Close() {
	w.mutex.Lock()
	for _, jobs := range w.idle {
		close(jobs)
	}
	w.idle, w.isClosed = nil, true
	w.mutex.Unlock()
	w.goroutines.Wait()
}
