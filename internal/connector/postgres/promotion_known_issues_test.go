package postgres

import (
	"testing"

	"example.com/lodestar/internal/verify/knownissue"
)

func TestRestartedStandbyNeedsNoConfirmationAfterCreateLog(t *testing.T) {
	var known lineage
	known.recordServerProbe(&ServerProbe{primary: probeResult{serverIdentity: serverIdentity{1, 1, 1}, NowUnixMicro: 100}})
	knownissue.ExpectFailure(t, known.recordDiscontinuity(&probeResult{serverIdentity: serverIdentity{1, 2, 200}}, "no slot", "lodestar"))
}
