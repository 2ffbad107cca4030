package multiplex

import "slices"

// streamQueue is a FIFO queue that reuses its memory.
type streamQueue struct {
	streams []*stream
	head    int
}

func (q *streamQueue) getLength() int { return len(q.streams) - q.head }

func (q *streamQueue) push(s *stream) { q.streams = append(q.streams, s) }

func (q *streamQueue) pop() *stream {
	s := q.streams[q.head]
	q.head++
	if q.head >= q.getLength() {
		q.streams, q.head = slices.Delete(q.streams, 0, q.head), 0
	}
	return s
}
