package postgres

import (
	"errors"
	"fmt"
	"testing"

	"example.com/lodestar/internal/verify/knownissue"
)

// url lists the successor at an address where nothing listens, as if a network partition separated it from the origin.
func TestUnfencedFormerPrimaryIsRefusedWhileItsSuccessorIsUnreachable(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.stopOrigin()
	directory := getSocketDirectory(f.server)
	f.config.URL = formatMultiHostURL(directory, directory+"/unreachable")
	f.startOrigin()
	f.expectValue("price:{1}", "1.00")
	f.executeAt(f.startPromotedStandby(), "UPDATE products SET price = 7 WHERE id = 1")
	var symptom error
	f.waitUntil("the origin serves the key or refuses the former primary", func() bool {
		entry, err := f.readAtOrigin("price:{1}")
		if err == nil && string(entry.Value) != "7.00" {
			symptom = fmt.Errorf("price:{1} = %q, expected 7.00 or a refusal", entry.Value)
		}
		return err == nil || findConfirmationStatement(f.backend.CheckAvailable()) != ""
	})
	knownissue.ExpectFailure(t, symptom)
}

// The open connection still leads to the primary, and only a login, for which requests no longer wait, reaches the successor.
func TestMoveOfAnAddressWithSlowLoginsStopsProgress(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	successor := f.startPromotedStandby()
	proxy := f.listBehindProxy(f.server)
	s, m := f.startMonitoredSession()
	m.logins.timeout = otherHostLoginTimeout
	defer f.pausePostmaster(successor)()
	proxy.target.Store(successor)
	var symptom error
	if s.checkOtherEndpoints() == nil {
		symptom = errors.New("checkOtherEndpoints = nil, expected an error after the second address has moved")
	}
	knownissue.ExpectFailure(t, symptom)
}
