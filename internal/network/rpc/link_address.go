package rpc

// SetAddress points the link at address. If that is a change, it ends the connection and redials.
func (l *Link) SetAddress(address Address) {
	if address != l.address {
		l.address = address
		l.Reset()
	}
}
