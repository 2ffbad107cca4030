package rowstore

import (
	"errors"
	"io"
	"log/slog"
	"maps"
	"path"
	"slices"
	"strings"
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

// readFiles returns the content of each file of the database.
func readFiles(t *testing.T, fs vfs.FS) map[string]string {
	t.Helper()
	names, err := fs.List("/origin/database")
	if err != nil {
		t.Fatal(err)
	}
	contents := map[string]string{}
	for _, name := range names {
		file, err := fs.Open("/origin/database/" + name)
		if err != nil {
			t.Fatal(err)
		}
		content, err := io.ReadAll(file)
		if err := errors.Join(err, file.Close()); err != nil {
			t.Fatal(err)
		}
		contents[name] = string(content)
	}
	return contents
}

func TestTruncatedManifestIsRefusedUnchanged(t *testing.T) {
	complete := vfs.NewMem()
	createBoundStore(t, complete)
	files := readFiles(t, complete)
	manifestNames := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool { return !strings.HasPrefix(name, "MANIFEST-") })
	manifestName := manifestNames[len(manifestNames)-1]
	for byteCount := range len(files[manifestName]) {
		fs := vfs.NewMem()
		if _, err := vfs.Clone(complete, fs, "/origin", "/origin"); err != nil {
			t.Fatal(err)
		}
		manifest, err := fs.Create("/origin/database/"+manifestName, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := manifest.Write([]byte(files[manifestName][:byteCount])); errors.Join(err, manifest.Close()) != nil {
			t.Fatal(err)
		}
		expectedFiles := readFiles(t, fs)
		if store, err := Open(fs, "/origin", "test", Options{Logger: slog.Default()}); err == nil {
			t.Fatalf("the store opened with %d bytes of the manifest, expected a refusal; Close returned %v", byteCount, store.Close())
		} else if !maps.Equal(readFiles(t, fs), expectedFiles) {
			t.Fatalf("with %d bytes of the manifest, a refused start changed the directory", byteCount)
		}
	}
}
