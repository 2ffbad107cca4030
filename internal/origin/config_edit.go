package origin

import (
	"errors"
	"fmt"
	"slices"

	"example.com/lodestar/internal/format/wire"
)

var errApplyingEdit = errors.New("the active replica is about to apply the edit that every replica's config file has")

// ReplicatedConfig is a backend's settings that the replicas share, although each has its own config file.
// Nothing shows the age of one file, so a start or a takeover applies none. An edit applies once every replica reports it.
type ReplicatedConfig interface {
	// GetPendingEdit returns wire.OriginReplica.PendingEdit. It is called in turns, so it must not block.
	GetPendingEdit() uint64
	// ApplyEdit puts the file's settings in force if edit is still pending. It is called outside the turns.
	ApplyEdit(edit uint64) error
}

func (s *Server) getPendingEdit() uint64 {
	if s.options.Config == nil {
		return 0
	}
	return s.options.Config.GetPendingEdit()
}

// findUnanimousEdit returns the pending edit of every configured replica, or 0. A report may be old,
// but its edit includes the revision in force, so one from before a reload matches none after it.
func (e *election) findUnanimousEdit() uint64 {
	edit := e.server.getPendingEdit()
	if len(e.peers) < len(e.server.options.Replicas)-1 || slices.ContainsFunc(e.peers, func(peer wire.OriginReplica) bool { return peer.PendingEdit != edit }) {
		return 0
	}
	return edit
}

func (e *election) applyUnanimousEdit() {
	s, edit := e.server, e.findUnanimousEdit()
	if edit == 0 || e.isApplyingEdit || s.checkWritable() != nil {
		return
	}
	e.isApplyingEdit = true
	var err error
	s.env.Go(func() { err = s.options.Config.ApplyEdit(edit) }, func() {
		if e.isApplyingEdit = false; err != nil {
			s.fail(fmt.Errorf("apply the edit of the config files: %w", err))
		}
	})
}
