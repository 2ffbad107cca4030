package postgres

import (
	"errors"
	"fmt"
	"testing"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/verify/knownissue"
)

func TestFormerPrimaryWithoutASlotIsRefused(t *testing.T) {
	former := &probeResult{serverIdentity: serverIdentity{5, 1, 1}, endpoint: endpoint{host: "a"}, IsWritable: true}
	for name, replacePrimary := range map[string]func(*lineage){
		"same timeline": func(l *lineage) {
			l.recordFollowed(former, 100)
			l.recordFollowed(&probeResult{serverIdentity: serverIdentity{5, 1, 2}}, 200)
		},
		"newer system after a lost lineage": func(l *lineage) { l.recordSurvey(&Survey{primary: serverIdentity{4, 1, 2}}) },
	} {
		t.Run(name, func(t *testing.T) {
			var known lineage
			replacePrimary(&known)
			var symptom error
			_, err := known.selectPrimary([]probeResult{*former}, "lodestar")
			if err = errors.Join(err, known.recordDiscontinuity(former, nil, 300, "lodestar")); err == nil {
				symptom = errors.New("the former primary is accepted, expected errSuperseded")
			} else if !errors.Is(err, errSuperseded) {
				t.Fatal(err)
			}
			knownissue.ExpectFailure(t, symptom)
		})
	}
}

// The stored value stands for one that an earlier release got under a login trigger or from a standby_url, removed since.
func TestUpgradeRemovesAWrongValueWhoseCauseWasRemoved(t *testing.T) {
	f := startFleet(t, productsSchema, priceTable)
	f.expectValue("price:{1}", "1.00")
	f.stopOriginWithoutLineage()
	f.requireNoError(rowstore.AccessStore(f.disk, "/origin", 0, func(store *rowstore.Store) error {
		_, err := store.Commit([]origin.Write{{Key: []byte("price:{1}"), Value: []byte("wrong")}}, rowstore.CommitOptions{})
		return err
	}))
	f.startOrigin()
	var value string
	f.waitUntil("the origin serves the key", func() bool {
		entry, err := f.readAtOrigin("price:{1}")
		value = string(entry.Value)
		return err == nil
	})
	var symptom error
	if value != "1.00" {
		symptom = fmt.Errorf("price:{1} = %q, expected 1.00", value)
	}
	knownissue.ExpectFailure(t, symptom)
}
