package postgres

import (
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
	lineageFormatVersion = 2
	// replacedSystemTimeline is the floor of a system that the origin has left for another.
	replacedSystemTimeline = math.MaxUint32
	// confirmationRestored starts the comment by which an operator confirms that a superseded history is the current one.
	confirmationRestored = "restored"
	// confirmationRebuilt starts the one by which an operator confirms that no standby predates a restore.
	confirmationRebuilt = "standbys rebuilt"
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
	// token is part of a confirmation. It changes with floors, so that no backup or former primary holds a valid one.
	token string
	// needsStandbyRebuild is set from a possible restore on the same timeline until a confirmation.
	needsStandbyRebuild bool
	// forkedAt, unless zero, is the last server to which the origin may have moved without a change of the timeline. That timeline
	// may have several histories, which no number orders. The slots of those that the origin has left are at most at leftLSN.
	forkedAt         serverIdentity
	leftLSN          pglogrepl.LSN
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
	wire.Slice(c, &l.floors, func(c *wire.Codec, floor *timelineFloor) {
		wire.Int(c, &floor.systemID)
		wire.Int(c, &floor.timeline)
	})
	wire.String(c, &l.token)
	wire.Bool(c, &l.needsStandbyRebuild)
	if version >= 2 {
		codeServerIdentity(c, &l.forkedAt)
		wire.Int(c, &l.leftLSN)
		wire.String(c, &l.followedEndpoint)
	}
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
}

// isOtherRun reports whether server is a restart or a copy of the followed one.
func (l *lineage) isOtherRun(server *probeResult) bool {
	return l.followed != server.serverIdentity && l.followed.hasSameTimeline(server.serverIdentity)
}

func (l *lineage) recordFork(server *probeResult, leftLSN pglogrepl.LSN) {
	if !l.forkedAt.hasSameTimeline(server.serverIdentity) {
		l.leftLSN = 0
	}
	l.forkedAt, l.leftLSN = server.serverIdentity, max(l.leftLSN, leftLSN)
}

// recordDiscontinuity is called if server does not continue the origin's position, which is cursorLSN or, without one, 0.
// slotLSN is that of the server's slot, or nil. A former primary still has the slot where the origin left it.
// A restore needs a restart, and a standby cannot follow one that starts a new timeline behind it.
func (l *lineage) recordDiscontinuity(server *probeResult, slotLSN *pglogrepl.LSN, cursorLSN pglogrepl.LSN, publication string) error {
	if l.isOtherRun(server) {
		hasLeftSlot := slotLSN != nil && *slotLSN <= l.leftLSN && l.forkedAt != server.serverIdentity && l.forkedAt.hasSameTimeline(server.serverIdentity)
		if hasLeftSlot && server.publicationComment != l.formatConfirmation(confirmationRestored) {
			l.leftLSN = max(l.leftLSN, cursorLSN) // A stream may have advanced the slot that far.
			return l.addConfirmationHint(fmt.Errorf("%v: %w by another history of that timeline", server, errSuperseded), publication)
		}
		l.recordFork(server, cursorLSN)
	}
	if l.isOtherRun(server) || l.followed == (serverIdentity{}) {
		l.needsStandbyRebuild, l.token = true, rand.Text()
	}
	return nil
}

func (l *lineage) addConfirmationHint(err error, publication string) error {
	return fmt.Errorf("%w\nif that history was restored on purpose, stop the servers of the later one, and run on the restored server: %s",
		err, l.formatConfirmationStatement(publication, confirmationRestored))
}

// checkStandbysRebuilt takes the comment on the publication as a standby shows it. PostgreSQL lets a standby
// that outlived a restore replay the new WAL over the rows of the lost history, and keeps no record of that.
func (l *lineage) checkStandbysRebuilt(publication, comment string) error {
	if comment == l.formatConfirmation(confirmationRebuilt) {
		l.needsStandbyRebuild = false
	}
	if !l.needsStandbyRebuild {
		return nil
	}
	return fmt.Errorf("the primary may have been restored on its own timeline, so the standby may hold rows of a lost history: "+
		"if it was, rebuild the standbys from a new backup; then run on the primary: %s", l.formatConfirmationStatement(publication, confirmationRebuilt))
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
		if result.IsWritable && l.isSuperseded(result.serverIdentity) && result.publicationComment == l.formatConfirmation(confirmationRestored) {
			l.setFloor(result.SystemID, result.Timeline)
			l.needsStandbyRebuild = true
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

func (l *lineage) formatConfirmation(subject string) string { return subject + " " + l.token }

func (l *lineage) formatConfirmationStatement(publication, subject string) string {
	return fmt.Sprintf("COMMENT ON PUBLICATION %s IS '%s'", mapping.QuoteIdentifier(publication), l.formatConfirmation(subject))
}
