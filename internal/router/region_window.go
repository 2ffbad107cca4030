package router

// A link counts for at most 1/regionWindowDivisor of its region's window, so a few slow nodes cannot fill that.
const regionWindowDivisor = 4

// regionWindow bounds the sum of the replyWindows of one region's nodes, whose replies share a
// path, and at least this machine's interface. Each of those admits two replies of any size (I9).
type regionWindow struct {
	windowSize
	// chargedCount is the sum of the channels' regionCharge.
	chargedCount int
}

func (w *regionWindow) getMaxCharge() int {
	return (w.size + regionWindowDivisor - 1) / regionWindowDivisor
}

// limitRoom returns how many of count further attempts c may send.
func (w *regionWindow) limitRoom(c *channel, count int) int {
	if w == nil || w.size-(w.chargedCount-c.regionCharge) >= w.getMaxCharge() {
		return count
	}
	return min(count, max(w.size-w.chargedCount, 0))
}

// chargeRegion follows a change of c's unacknowledged attempts. The window has yet to record encodedCount of them.
func (c *channel) chargeRegion(encodedCount int) {
	w := c.window.region
	if w == nil {
		return
	}
	charge := min(c.window.unacknowledgedCount+encodedCount, w.getMaxCharge())
	if c.isStalled {
		charge = 0
	}
	w.chargedCount, c.regionCharge = w.chargedCount+charge-c.regionCharge, charge
}

// updateRegionWindows resizes the windows, and charges each link again.
func (d *Dispatcher) updateRegionWindows() {
	d.regionWindowsUpdatedAt = d.now
	for _, c := range d.channels {
		if c.role != roleNode {
			continue
		}
		if c.window.region == nil {
			if d.regionWindows[c.regionName] == nil {
				d.regionWindows[c.regionName] = new(regionWindow)
			}
			c.window.region = d.regionWindows[c.regionName]
		}
		if w := c.window.region; w.updatedAt != d.now {
			w.minRoundTrip = c.regionRoundTrip.load()
			w.resize(d.now, d.activeCount, w.chargedCount > 0)
		}
		c.window.region.chargedCount, c.regionCharge = 0, 0
	}
	for _, c := range d.channels {
		c.chargeRegion(0)
	}
}
