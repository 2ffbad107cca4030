package storage

// A replicated commit is atomic, so that no origin ever continues from records without their source state.
// Its entries are adjacent, because one leader appends them in one step. Only the last advances the head,
// so those that a change of leader separates from it add no record.

// isLeadingPart reports whether the command is of a replicated commit, and not its last.
func (m *Command) isLeadingPart() bool {
	return !m.Commit.IsZero() && m.GetLastRecord() < m.Commit.Last
}

// releaseParts makes the earlier entries of a commit deliverable, once its last one is accepted.
func (s *Log) releaseParts(last *CachedEntry) {
	for position, head := range last.PartHeads {
		if index := last.GetIndex() - uint64(len(last.PartHeads)-position); index > s.Base.Index {
			info := s.GetInfo(index)
			info.Head = max(info.Head, head)
		} else {
			s.Base.Head = max(s.Base.Head, head)
		}
	}
}
