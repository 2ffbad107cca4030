package postgres

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"

	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin/cdc"
)

const (
	lineageFormatVersion = 6
	// replacedSystemTimeline is the floor of a system that the origin has left for another.
	replacedSystemTimeline = math.MaxUint32
	// confirmationRestored starts the comment by which an operator confirms that a server has the current history.
	confirmationRestored = "restored"
)

var (
	errSuperseded       = errors.New("the server takes writes, but its history is superseded")
	errSeveralPrimaries = errors.New("url leads to several servers that take writes")
)

// lineage is what the origin knows about the succession of the database's histories. It does no I/O.
//
// The origin follows a server only if that continues the accepted history: it is the accepted run, its stream repeats
// the cursor's anchor, or it was promoted from that history. Any other may be a former primary, and needs a confirmation.
type lineage struct {
	// followed is the server of the last applied marker, or zero.
	followed serverIdentity
	// accepted is the last run that was shown or confirmed to have the current history, or zero.
	accepted serverIdentity
	floors   []timelineFloor
	// token is part of a confirmation. It changes with floors and at each acceptance, so that no backup or former primary holds a valid one.
	token string
	// A promoted server whose ReplayedUnixMicro is below minReplayedUnixMicro may have an abandoned history.
	// maxReplayedUnixMicro is the highest of any accepted server.
	minReplayedUnixMicro, maxReplayedUnixMicro int64
	// probed, unless zero, is a primary that create-log found and could not accept. Only it may repeat formerAnchor, which is that
	// of the cursor that create-log deleted, because a former primary can have the anchor of an old copy of the origin's directory.
	probed       serverIdentity
	formerAnchor cdc.Position
	// standbys is empty in formats before 5, so the hosts of url must identify themselves after an upgrade.
	standbys standbySet
}

// timelineFloor is the latest timeline that any server of a system has shown. Earlier ones are superseded.
type timelineFloor struct {
	systemID int64
	timeline uint32
}

// Code implements wire.Coder.
func (l *lineage) Code(c *wire.Codec) {
	version := lineageFormatVersion
	if wire.Int(c, &version); version < 1 || version > lineageFormatVersion {
		c.Fail("format version is %d, expected 1 to %d", version, lineageFormatVersion)
	}
	codeServerIdentity(c, &l.followed)
	wire.Slice(c, &l.floors, codeTimelineFloor)
	wire.String(c, &l.token)
	if version < 4 {
		l.decodeLegacy(c, version)
		return
	}
	codeServerIdentity(c, &l.accepted)
	wire.Int(c, &l.minReplayedUnixMicro)
	wire.Int(c, &l.maxReplayedUnixMicro)
	codeServerIdentity(c, &l.probed)
	l.formerAnchor.Code(c)
	if version == 5 {
		decodeNamedStandbys(c, &l.standbys)
	} else if version > 5 {
		codeStandbySet(c, &l.standbys)
	}
}

// decodeLegacy skips the fields by which formats 1 to 3 recognized the slot of a former primary.
func (l *lineage) decodeLegacy(c *wire.Codec, version int) {
	var forkedAt serverIdentity
	if version < 3 {
		wire.Bool(c, new(bool))
	}
	if version >= 2 {
		codeServerIdentity(c, &forkedAt)
		wire.Int(c, new(uint64))
		wire.String(c, new(string))
	}
	if version == 3 {
		codeTimelineFloor(c, new(timelineFloor))
		wire.Bool(c, new(bool))
		codeServerIdentity(c, &l.probed)
		l.formerAnchor.Code(c)
	}
	l.accepted, l.minReplayedUnixMicro = l.followed, max(l.followed.StartUnixMicro, forkedAt.StartUnixMicro, l.probed.StartUnixMicro)
}

func codeTimelineFloor(c *wire.Codec, floor *timelineFloor) {
	wire.Int(c, &floor.systemID)
	wire.Int(c, &floor.timeline)
}

func codeServerIdentity(c *wire.Codec, server *serverIdentity) {
	wire.Int(c, &server.SystemID)
	wire.Int(c, &server.Timeline)
	wire.Int(c, &server.StartUnixMicro)
}

func (l *lineage) getFloor(systemID int64) uint32 {
	for _, floor := range l.floors {
		if floor.systemID == systemID {
			return floor.timeline
		}
	}
	return 0
}

func (l *lineage) setFloor(systemID int64, timeline uint32) {
	l.floors = slices.DeleteFunc(l.floors, func(floor timelineFloor) bool { return floor.systemID == systemID })
	l.floors, l.token = append(l.floors, timelineFloor{systemID, timeline}), rand.Text()
}

func (l *lineage) isSuperseded(server serverIdentity) bool {
	return server.Timeline < l.getFloor(server.SystemID)
}

// recordTimelines raises the floors. A standby's timeline shows a promotion too.
func (l *lineage) recordTimelines(results ...probeResult) {
	for _, result := range results {
		if result.err == nil && result.Timeline > l.getFloor(result.SystemID) {
			l.setFloor(result.SystemID, result.Timeline)
		}
	}
}

// recordFollowed is called once a stream of server has passed the cursor, before anything from it is served.
func (l *lineage) recordFollowed(server *probeResult) {
	if l.followed != (serverIdentity{}) && l.followed.SystemID != server.SystemID {
		l.setFloor(l.followed.SystemID, replacedSystemTimeline)
	}
	if l.followed != server.serverIdentity {
		l.standbys.awaitFormerPrimary(l.followed)
	}
	l.followed = server.serverIdentity
	l.acceptServer(server)
}

func (l *lineage) acceptServer(server *probeResult) {
	l.accepted, l.token = server.serverIdentity, rand.Text()
	l.maxReplayedUnixMicro = max(l.maxReplayedUnixMicro, server.ReplayedUnixMicro)
	l.probed, l.formerAnchor = serverIdentity{}, cdc.Position{}
}

// hasAcceptedHistory reports whether server is the accepted run, or was promoted from its history.
func (l *lineage) hasAcceptedHistory(server *probeResult) bool {
	isPromoted := server.SystemID == l.accepted.SystemID && server.Timeline > l.accepted.Timeline
	return server.serverIdentity == l.accepted || isPromoted && server.ReplayedUnixMicro >= l.minReplayedUnixMicro
}

// excludeEarlierPromotions records that a server which was promoted before unixMicro may have an abandoned history.
func (l *lineage) excludeEarlierPromotions(unixMicro int64) {
	l.minReplayedUnixMicro = max(l.minReplayedUnixMicro, l.maxReplayedUnixMicro+1, unixMicro)
}

// hasEarlierHistory reports whether create-log, an upgrade or a confirmation has occurred.
func (l *lineage) hasEarlierHistory() bool { return l.minReplayedUnixMicro > 0 }

// recordServerProbe is called by create-log, for a lineage that may be empty or an old copy. Without any record, the probe names the history.
func (l *lineage) recordServerProbe(serverProbe *ServerProbe) {
	l.recordTimelines(serverProbe.results...)
	l.formerAnchor, l.standbys = cmp.Or(serverProbe.anchor, l.formerAnchor), serverProbe.standbys
	if l.followed == (serverIdentity{}) && l.formerAnchor == (cdc.Position{}) || l.hasAcceptedHistory(&serverProbe.primary) {
		l.acceptServer(&serverProbe.primary)
	} else {
		// The origin may have left the run that an old copy names, and used its token.
		l.probed, l.accepted, l.token = serverProbe.primary.serverIdentity, serverIdentity{}, rand.Text()
	}
	l.excludeEarlierPromotions(serverProbe.primary.NowUnixMicro)
}

// recordDiscontinuity is called if no stream of server can continue the origin's position, for the reason in cause.
func (l *lineage) recordDiscontinuity(server *probeResult, cause, publication string) error {
	if !l.hasAcceptedHistory(server) {
		return l.addConfirmationHint(fmt.Errorf("%v: %w, or may be: it has restarted or is another server, and %s", server, errSuperseded, cause), publication)
	}
	l.acceptServer(server)
	return nil
}

func (l *lineage) addConfirmationHint(err error, publication string) error {
	return fmt.Errorf("%w\nif that history is the current one, or was restored on purpose, stop the servers of any other, and run on this server: %s",
		err, formatCommentStatement(publication, l.formatConfirmation()))
}

// findPrimary returns the first endpoint of the one server that takes writes and is not superseded.
func (l *lineage) findPrimary(results []probeResult) (primary probeResult, _ error) {
	var failures []error
	for _, result := range results {
		switch {
		case result.err != nil:
			failures = append(failures, result.err)
		case !result.IsWritable:
			failures = append(failures, fmt.Errorf("%v: %w", result.endpoint, errReadOnly))
		case l.isSuperseded(result.serverIdentity):
			failures = append(failures, fmt.Errorf("%v: %w by %s", &result, errSuperseded, l.describeSuccessor(result.SystemID)))
		case !primary.IsWritable:
			primary = result
		case primary.serverIdentity != result.serverIdentity:
			return probeResult{}, buildSeveralPrimariesError(&primary, &result)
		}
	}
	if !primary.IsWritable {
		return primary, errors.Join(failures...)
	}
	return primary, nil
}

// checkUnrivaled records other, and returns an error if that shows a later timeline than that of followed, or a second primary.
func (l *lineage) checkUnrivaled(followed, other *probeResult) error {
	if l.recordTimelines(*other); l.isSuperseded(followed.serverIdentity) {
		return fmt.Errorf("%v: %w by %v", followed, errSuperseded, other)
	}
	_, err := l.findPrimary([]probeResult{*followed, *other})
	return err
}

func (l *lineage) describeSuccessor(systemID int64) string {
	if timeline := l.getFloor(systemID); timeline != replacedSystemTimeline {
		return fmt.Sprint("timeline ", timeline)
	}
	return fmt.Sprint("system ", l.followed.SystemID)
}

func buildSeveralPrimariesError(first, second *probeResult) error {
	return fmt.Errorf("%w, %v and %v: stop the one that the application does not use, or make it read-only", errSeveralPrimaries, first, second)
}

// selectPrimary records results, which are in the order of the URL, and returns the server that the origin must follow.
func (l *lineage) selectPrimary(results []probeResult, publication string) (probeResult, error) {
	for _, result := range results {
		if result.IsWritable && result.publicationComment == l.formatConfirmation() {
			l.excludeEarlierPromotions(result.NowUnixMicro)
			l.setFloor(result.SystemID, result.Timeline)
			l.acceptServer(&result)
			l.standbys.withdrawAll()
		}
	}
	l.recordTimelines(results...)
	primary, err := l.findPrimary(results)
	if errors.Is(err, errSuperseded) {
		return primary, l.addConfirmationHint(err, publication)
	}
	if err != nil {
		return primary, err
	}
	// An application with the same URL still uses the first writable host, so a standby may have been promoted by mistake.
	first := results[slices.IndexFunc(results, func(result probeResult) bool { return result.IsWritable })]
	if !l.followed.hasSameTimeline(primary.serverIdentity) && first.serverIdentity != primary.serverIdentity {
		return probeResult{}, buildSeveralPrimariesError(&first, &primary)
	}
	for _, result := range results {
		l.standbys.recordWritable(primary.serverIdentity, &result)
	}
	return primary, nil
}

func (l *lineage) formatConfirmation() string { return confirmationRestored + " " + l.token }

func formatCommentStatement(publication, comment string) string {
	return fmt.Sprintf("COMMENT ON PUBLICATION %s IS '%s'", mapping.QuoteIdentifier(publication), comment)
}
