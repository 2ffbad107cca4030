package client

// submission is work for the holder of Client.mutex. It sets one of call, arrival and idleLink.
type submission struct {
	// call is to be started or, with an abandonCause, abandoned.
	call         *call
	abandonCause error
	arrival      *arrival
	// idleLink has a writer that can take another batch.
	idleLink *link
	next     *submission
}

// submit has the submission applied, in the order of the calls of submit.
//
// Only the goroutine that finds the stack empty waits for Client.mutex, and it
// applies all that others have added meanwhile. If each took the mutex,
// a backlog would pass it on one goroutine wake-up at a time, more slowly than
// they arrive.
func (c *Client) submit(added *submission) {
	for {
		previous := c.submissions.Load()
		added.next = previous
		if !c.submissions.CompareAndSwap(previous, added) {
			continue
		}
		if previous == nil {
			c.lock()
			c.unlock()
		}
		return
	}
}

// lock takes Client.mutex, and applies the submissions.
func (c *Client) lock() {
	c.mutex.Lock()
	var oldest *submission
	for newest := c.submissions.Swap(nil); newest != nil; {
		newest.next, oldest, newest = oldest, newest, newest.next
	}
	for oldest != nil {
		current := oldest
		oldest, current.next = current.next, nil
		switch {
		case current.arrival != nil:
			c.applyArrival(current.arrival)
		case current.idleLink != nil:
			current.idleLink.requestBatch()
		case current.abandonCause == nil:
			c.startCall(current.call)
		default:
			c.failCall(current.call, current.abandonCause)
		}
	}
}
