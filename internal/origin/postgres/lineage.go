package postgres

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pglogrepl"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/origin/postgres/mapping"
)

const (
	lineageFormatVersion = 3
	// replacedSystemTimeline is the floor of a system that the origin has left for another.
	replacedSystemTimeline = math.MaxUint32
	// confirmationRestored starts the comment by which an operator confirms that a superseded history is the current one.
	confirmationRestored = "restored"
)

var (
	errSuperseded       = errors.New("the server takes writes, but its history is superseded")
	errSeveralPrimaries = errors.New("url leads to several servers that take writes")
)

// lineage is what the origin knows about the succession of the database's histories. It does no I/O.
type lineage struct {
	// followed is the server of the last applied marker, or zero.
	followed serverIdentity
	floors   []timelineFloor
	// token is part of a confirmation. It changes with floors and at a discontinuity, so that no backup or former primary holds a valid one.
	token string
	// leftTimeline, unless zero, and the earlier ones may each have several histories, which no number orders.
	leftTimeline timelineFloor
	// leftLSN bounds the slots of those that the origin has left, unless isIncomplete is set.
	leftLSN      pglogrepl.LSN
	isIncomplete bool
	// forkedAt, unless zero, is the last server to which the origin may have moved from one of them.
	forkedAt serverIdentity
	// surveyed, unless zero, is the primary that create-log found while every host replied.
	surveyed serverIdentity
	// formerAnchor, unless zero, is that of the cursor that create-log deleted.
	formerAnchor     position
	followedEndpoint string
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
	if version < 3 {
		wire.Bool(c, new(bool)) // The flag for a confirmation of the standbys, which is now always needed.
	}
	if version >= 2 {
		codeServerIdentity(c, &l.forkedAt)
		wire.Int(c, &l.leftLSN)
		wire.String(c, &l.followedEndpoint)
	}
	if version < 3 {
		l.leftTimeline = timelineFloor{l.forkedAt.SystemID, l.forkedAt.Timeline}
		return
	}
	codeTimelineFloor(c, &l.leftTimeline)
	wire.Bool(c, &l.isIncomplete)
	codeServerIdentity(c, &l.surveyed)
	codePosition(c, &l.formerAnchor)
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

// recordFollowed is called at the first marker of server, before anything from it is served.
func (l *lineage) recordFollowed(server *probeResult, markerLSN pglogrepl.LSN) {
	if l.followed != (serverIdentity{}) && l.followed.SystemID != server.SystemID {
		l.setFloor(l.followed.SystemID, replacedSystemTimeline)
	}
	// A copy of the data directory continues the history, and the original may still exist.
	if l.isOtherRun(server) && l.followedEndpoint != server.endpoint.String() {
		l.recordFork(server, markerLSN)
	}
	l.followed, l.followedEndpoint = server.serverIdentity, server.endpoint.String()
	l.surveyed, l.formerAnchor = serverIdentity{}, position{}
}

// isOtherRun reports whether server is a restart or a copy of the followed one.
func (l *lineage) isOtherRun(server *probeResult) bool {
	return l.followed != server.serverIdentity && l.followed.hasSameTimeline(server.serverIdentity)
}

func (l *lineage) raiseLeftTimeline(systemID int64, timeline uint32) {
	if systemID != l.leftTimeline.systemID || timeline > l.leftTimeline.timeline {
		l.leftTimeline = timelineFloor{systemID, timeline}
	}
}

// recordFork takes the bound of the slot that the origin leaves for server, or 0 if that is unknown.
func (l *lineage) recordFork(server *probeResult, leftLSN pglogrepl.LSN) {
	l.raiseLeftTimeline(server.SystemID, server.Timeline)
	l.forkedAt, l.leftLSN, l.isIncomplete = server.serverIdentity, max(l.leftLSN, leftLSN), l.isIncomplete || leftLSN == 0
}

// recordUnknownForks records that the origin may have left a slot at any LSN, on any timeline but the system's later ones.
func (l *lineage) recordUnknownForks(systemID int64, timeline uint32) {
	l.raiseLeftTimeline(systemID, timeline)
	l.isIncomplete = true
}

// recordSurvey is called by create-log, for a lineage that may be empty or an old copy.
func (l *lineage) recordSurvey(survey *Survey) {
	l.recordTimelines(survey.results...)
	l.formerAnchor = cmp.Or(survey.anchor, l.formerAnchor)
	if l.followed != survey.primary {
		l.recordUnknownForks(survey.primary.SystemID, survey.primary.Timeline)
		// The origin may have left the runs that an old copy names, and used its token.
		l.surveyed, l.forkedAt, l.followed.StartUnixMicro, l.token = survey.primary, serverIdentity{}, 0, rand.Text()
	}
}

// mayHaveLeft reports whether server can be a former primary: one that still has the slot where the origin left it, or an older system.
// slotLSN is nil without a slot.
func (l *lineage) mayHaveLeft(server serverIdentity, slotLSN *pglogrepl.LSN) bool {
	isLater := server.SystemID == l.leftTimeline.systemID && server.Timeline > l.leftTimeline.timeline
	if l.leftTimeline == (timelineFloor{}) || isLater || server == l.followed || server == l.forkedAt {
		return false
	}
	if slotLSN == nil {
		// A major upgrade drops the replaced system's slot, and an incomplete lineage may lack that system's floor.
		// A system ID is unsigned, and its high bits are the time of initdb.
		return l.isIncomplete && uint64(server.SystemID) < uint64(l.leftTimeline.systemID)
	}
	return *slotLSN <= l.leftLSN || l.isIncomplete && server != l.surveyed
}

// findRequiredAnchor returns the transaction that server must repeat in place of a confirmation, or zero. Only the surveyed
// primary qualifies, because a former primary can have the anchor of an old copy of the origin's directory.
func (l *lineage) findRequiredAnchor(server serverIdentity, slotLSN *pglogrepl.LSN) position {
	if server != l.surveyed || !l.mayHaveLeft(server, slotLSN) {
		return position{}
	}
	return l.formerAnchor
}

// recordStream precedes a stream from cursorLSN, which can advance a former primary's slot that far before it shows the discontinuity.
func (l *lineage) recordStream(server *probeResult, slotLSN *pglogrepl.LSN, cursorLSN pglogrepl.LSN) {
	if l.mayHaveLeft(server.serverIdentity, slotLSN) && *slotLSN <= l.leftLSN {
		l.leftLSN = max(l.leftLSN, cursorLSN)
	}
}

// recordDiscontinuity is called if server does not continue the origin's position, which is cursorLSN or, without one, 0.
func (l *lineage) recordDiscontinuity(server *probeResult, slotLSN *pglogrepl.LSN, cursorLSN pglogrepl.LSN, publication string) error {
	needsConfirmation := l.mayHaveLeft(server.serverIdentity, slotLSN)
	if needsConfirmation && server.publicationComment != l.formatConfirmation() {
		return l.addConfirmationHint(fmt.Errorf("%v: %w, or may be: it has the origin's slot or is an older system, but does not continue its position", server, errSuperseded), publication)
	}
	isOtherSystem := l.leftTimeline != (timelineFloor{}) && l.leftTimeline.systemID != server.SystemID
	if (needsConfirmation || isOtherSystem || l.isOtherRun(server)) && l.forkedAt != server.serverIdentity {
		l.recordFork(server, cursorLSN)
	}
	l.token = rand.Text()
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
		if result.IsWritable && l.isSuperseded(result.serverIdentity) && result.publicationComment == l.formatConfirmation() {
			l.recordUnknownForks(result.SystemID, l.getFloor(result.SystemID))
			l.setFloor(result.SystemID, result.Timeline)
			l.forkedAt = result.serverIdentity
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
	return primary, nil
}

func (l *lineage) formatConfirmation() string { return confirmationRestored + " " + l.token }

func formatCommentStatement(publication, comment string) string {
	return fmt.Sprintf("COMMENT ON PUBLICATION %s IS '%s'", mapping.QuoteIdentifier(publication), comment)
}
