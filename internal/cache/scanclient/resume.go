package scanclient

import (
	"time"

	"example.com/lodestar/internal/status"
)

// maxPauseDuration bounds the time in which writes and evictions can remove the rows that a resumed scan skips.
const maxPauseDuration = 10 * time.Minute

// GetResumableProgress is GetProgress, but reports no scan once the last one is too old to resume.
func (c *Client) GetResumableProgress() status.NodeScan {
	if c.env.Now().Sub(c.expiresAt) > maxPauseDuration {
		return status.NodeScan{}
	}
	return c.GetProgress()
}
