package storage

import (
	"errors"
	"time"
)

// discountDowntime makes the recovered entries younger, if necessary, so that the
// newest has half the retention left. After a long outage of the whole fleet,
// cache nodes need those entries to replay their snapshots.
func (s *Log) discountDowntime() {
	var excess time.Duration
	for _, info := range s.entries {
		if info.hasCommand {
			excess = max(s.env.Now().Sub(info.StoredAt)-s.options.Retention/2, 0)
		}
	}
	for index := range s.entries {
		s.entries[index].StoredAt = s.entries[index].StoredAt.Add(excess)
	}
}

// TrimExpiredEntries enforces the age and size limits. Each replica trims by
// itself, since the trim point is no part of the replicated state. An entry's
// age counts from when this replica stored it, so that neither another machine's
// clock nor a step of the wall clock trims it early or late.
// Only the size limit trims a record after NeededAfter.
func (s *Log) TrimExpiredEntries() {
	cutoff := s.env.Now().Add(-s.options.Retention)
	through, remainingBytes := s.Base.Index, s.RetainedBytes
	for index := through + 1; s.IsReleasable(index); index++ {
		info := s.GetInfo(index)
		isOversized := remainingBytes > s.limitBytes
		if !isOversized && info.hasCommand && (info.StoredAt > cutoff || s.NeededAfter != nil && info.Head > *s.NeededAfter) {
			break
		}
		if isOversized || info.hasCommand {
			through = index
		}
		remainingBytes -= int64(info.Size)
	}
	s.trimThrough(through)
}

// trimThrough discards the entries through index, which must be releasable.
// The trim point becomes durable only when that frees a segment; a restart
// derives it again from the limits.
func (s *Log) trimThrough(index uint64) {
	if index <= s.Base.Index {
		return
	}
	for s.tailIndex <= index {
		s.shrinkTail()
	}
	last := *s.GetInfo(index)
	trimmed := s.entries[:index-s.Base.Index]
	for _, info := range trimmed {
		s.RetainedBytes -= int64(info.Size)
	}
	clear(trimmed)
	s.entries = s.entries[len(trimmed):]
	s.Base.LogPosition, s.Base.Head = LogPosition{Term: last.term, Index: index}, last.Head
	for len(s.StateChanges) > 0 && s.StateChanges[0].Index <= index {
		change := s.StateChanges[0]
		s.Base.Members, s.Base.Spare, s.Base.Origin, s.StateChanges = change.Members, change.Spare, change.Origin, s.StateChanges[1:]
	}
	if len(s.entries) == 0 || last.position.segment == s.Writer.end.segment {
		s.Writer.rotateSegment()
	}
	if s.getFirstNeededSegment() > s.firstSegment {
		s.SaveCheckpoint()
	}
}

func (s *Log) getFirstNeededSegment() SegmentNumber {
	if len(s.entries) == 0 {
		return s.Writer.end.segment
	}
	return s.entries[0].position.segment
}

// SaveCheckpoint stores the identity and the trim point, and then removes the
// segments before it.
func (s *Log) SaveCheckpoint() {
	first, end := s.firstSegment, s.getFirstNeededSegment()
	s.firstSegment, s.hasUnflaggedCheckpoint = end, false
	s.Writer.replaceCheckpoint(&checkpoint{
		Identity: s.Identity, term: s.CurrentTerm, vote: computeFlaggedVote(end), base: s.getBaseState(), firstSegment: end, version: s.checkpointVersion,
	})
	s.Writer.RunWhenDurable(func() {
		var err error
		s.env.Go(func() {
			for segment := first; segment < end; segment++ {
				err = errors.Join(err, s.options.FS.Remove(s.getSegmentPath(segment)))
			}
			createReserve(s.options)
		}, func() {
			if err != nil {
				s.options.Logger.Warn("removing trimmed segments failed", "error", err)
			}
		})
	})
}

func (s *Log) getSegmentPath(segment SegmentNumber) string {
	return s.options.FS.PathJoin(s.options.Directory, segment.GetFileName())
}
