package rowstore

import (
	"os"
	"testing"
)

// The sample replaces the settings "stored" with "pending".
func TestPendingSettingsReplaceOnlyTheirBase(t *testing.T) {
	sample, err := os.ReadFile("testdata/" + pendingSettingsFileName)
	requireNoError(t, err)
	for stored, expected := range map[string]string{"stored": "pending", "later": "later"} {
		disk := createKilledStore(t)
		runCurrentRelease(t, disk, func(store *Store) { requireNoError(t, store.SaveSettings([]byte(stored))) })
		replaceFile(t, disk, testDirectory+"/"+pendingSettingsFileName, string(sample))
		if loaded, err := openTestStore(t, disk).LoadSettings(); err != nil || string(loaded) != expected {
			t.Errorf("LoadSettings = %q, %v, expected %q", loaded, err, expected)
		}
	}
}
