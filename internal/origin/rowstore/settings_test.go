package rowstore

import (
	"os"
	"slices"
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

func TestDamagedPendingSettingsAreRefused(t *testing.T) {
	sample, err := os.ReadFile("testdata/" + pendingSettingsFileName)
	requireNoError(t, err)
	disk := createKilledStore(t)
	store := openTestStore(t, disk)
	for index := range sample {
		for _, damaged := range [][]byte{sample[:index], slices.Concat(sample[:index], []byte{^sample[index]}, sample[index+1:])} {
			replaceFile(t, disk, testDirectory+"/"+pendingSettingsFileName, string(damaged))
			if _, err := store.LoadSettings(); err == nil {
				t.Fatalf("LoadSettings accepted %x", damaged)
			}
		}
	}
}

func TestDamagedLocalBudgetIsRefused(t *testing.T) {
	disk := createKilledStore(t)
	store := openTestStore(t, disk)
	requireNoError(t, store.SaveLocalBudget([]byte("budget")))
	if loaded, err := store.LoadLocalBudget(); err != nil || string(loaded) != "budget" {
		t.Fatalf("LoadLocalBudget = %q, %v, expected %q", loaded, err, "budget")
	}
	for _, damaged := range []string{"", "budget", string(computeDigest([]byte("budget"))) + "budge"} {
		replaceFile(t, disk, testDirectory+"/"+localBudgetFileName, damaged)
		if _, err := store.LoadLocalBudget(); err == nil {
			t.Errorf("LoadLocalBudget accepted %x", damaged)
		}
	}
}
