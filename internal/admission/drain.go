package admission

// BeginDrain makes the server decline new fetches, which go to the next server.
func (s *Server) BeginDrain() { s.isDraining = true }

// IsDrained reports whether every waiter has been answered. A node repeats at
// another server any fetch whose reply the exit destroys.
func (s *Server) IsDrained() bool { return len(s.leases.waiters) == 0 && len(s.batcher.holding) == 0 }
