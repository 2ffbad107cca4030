package client

// submission asks to start a call or, with an abandonCause, to abandon it.
type submission struct {
	call         *call
	abandonCause error
	next         *submission
}

// submit has the submission applied, in the order of the calls of submit.
//
// Only the caller that finds the stack empty waits for Client.mutex, and it
// applies all that others have added meanwhile. If every caller took the mutex,
// a backlog would pass it on one goroutine wake-up at a time, more slowly than
// callers arrive.
func (c *Client) submit(added *submission) {
	for {
		previous := c.submissions.Load()
		added.next = previous
		if !c.submissions.CompareAndSwap(previous, added) {
			continue
		}
		if previous == nil {
			c.applySubmissions()
		}
		return
	}
}

func (c *Client) applySubmissions() {
	c.mutex.Lock()
	defer c.unlock()
	var oldest *submission
	for newest := c.submissions.Swap(nil); newest != nil; {
		newest.next, oldest, newest = oldest, newest, newest.next
	}
	for oldest != nil {
		current := oldest
		oldest, current.next = current.next, nil
		if current.abandonCause == nil {
			c.startCall(current.call)
		} else {
			c.failCall(current.call, current.abandonCause)
		}
	}
}
