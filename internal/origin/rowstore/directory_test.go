package rowstore

import (
	"errors"
	"log/slog"
	"path"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func createBoundStore(t *testing.T, fs vfs.FS) {
	t.Helper()
	createErr := Create(fs, "/origin", Description{Kind: "test"}, 0)
	if _, err := BindLog(fs, "/origin", 7); errors.Join(createErr, err) != nil {
		t.Fatal(createErr, err)
	}
}

func TestIncompleteDirectoryIsRefusedUnchanged(t *testing.T) {
	for _, pattern := range []string{"marker.manifest.*", "marker.format-version.*", "marker.*", "MANIFEST-*", "*.log", "*.sst"} {
		t.Run(pattern, func(t *testing.T) {
			fs := vfs.NewMem()
			createBoundStore(t, fs)
			listFiles := func() []string {
				names, _ := fs.List("/origin/database")
				return slices.Sorted(slices.Values(names))
			}
			for _, name := range listFiles() {
				if isMatch, _ := path.Match(pattern, name); isMatch && fs.Remove("/origin/database/"+name) != nil {
					t.Fatalf("cannot remove %s", name)
				}
			}
			expectedNames := listFiles()
			_, openErr := Open(fs, "/origin", "test", Options{Logger: slog.Default()})
			_, bindErr := BindLog(fs, "/origin", 8)
			for index, err := range []error{openErr, bindErr, Create(fs, "/origin", Description{}, 0)} {
				if err == nil || errors.Is(err, ErrNoDatabase) {
					t.Errorf("call %d returned %v, expected a refusal other than ErrNoDatabase", index, err)
				}
			}
			if names := listFiles(); !slices.Equal(names, expectedNames) {
				t.Errorf("the directory has %q, expected %q", names, expectedNames)
			}
		})
	}
}
