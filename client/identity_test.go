package client

import (
	"testing"
	"testing/synctest"

	"example.com/lodestar/internal/frontend/native"
)

// The map lists no instance ID, and a client of an earlier protocol version accepts only a name that is in its map.
func TestResultNamesTheInstanceFromVersion5(t *testing.T) {
	for maxVersion, expectedSuffix := range map[native.Version]string{0: "#00000000000000ab", native.Version3: ""} {
		synctest.Test(t, func(t *testing.T) {
			fleet := startFleet(t, 1, 2)
			for _, node := range fleet.nodes {
				node.maxVersion = maxVersion
				node.SetIdentity(node.GetMember().FormatIdentity(0xab))
			}
			client := fleet.connectClient(Options{})
			for _, node := range fleet.nodes {
				requireAnswerFrom(t, client, fleet.putKey("price", node, "1"), node.GetMember().GetQualifiedName()+expectedSuffix)
			}
		})
	}
}
