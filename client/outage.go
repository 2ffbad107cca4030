package client

import "errors"

// outage is what happens to an operation for which no link is responsive. It is
// computed once per change of a link, because a scan of all links per operation
// would hold Client.mutex for longer than operations take to arrive.
type outage struct {
	isCurrent bool
	// hasStalledLink is true if a link is expected back: it is stalled, or it
	// reconnects for new credentials.
	hasStalledLink bool
	// rejection is set if a node has rejected the credentials.
	rejection *AuthError
	reason    string
}

// getOutage requires Client.mutex.
func (c *Client) getOutage() *outage {
	if c.outage.isCurrent {
		return &c.outage
	}
	c.outage = outage{isCurrent: true, reason: "no cache node is reachable"}
	var lastError error
	for _, l := range c.links {
		if l.isStalled || l.isRotating && l.connectError == nil {
			c.outage.hasStalledLink = true
		}
		if l.connectError == nil {
			continue
		}
		lastError = l.connectError
		if rejection, isRejected := errors.AsType[*AuthError](lastError); isRejected && c.outage.rejection == nil {
			c.outage.rejection = &AuthError{Node: l.member.Name, Reason: rejection.Reason}
		}
	}
	if lastError != nil {
		c.outage.reason += ": " + lastError.Error()
	}
	return &c.outage
}

// newError returns the error of an operation that does not wait for a stalled link.
func (o *outage) newError() error {
	if o.rejection != nil {
		return new(*o.rejection)
	}
	return newLocalRefusal(o.reason)
}
