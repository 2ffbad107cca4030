// Package storagetest lets tests read and damage the files of a log.
package storagetest

import (
	"errors"
	"io"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Directory holds the log in a test's file system.
const Directory = "/data/log"

// ReadFile returns the content of a file in Directory.
func ReadFile(t testing.TB, fs vfs.FS, name string) []byte {
	file, err := fs.Open(fs.PathJoin(Directory, name))
	requireNoError(t, err)
	data, err := io.ReadAll(file)
	requireNoError(t, err)
	requireNoError(t, file.Close())
	return data
}

// WriteFile replaces a file in Directory durably.
func WriteFile(t testing.TB, fs vfs.FS, name string, data []byte) {
	requireNoError(t, fs.MkdirAll(Directory, os.ModePerm))
	file, err := fs.Create(fs.PathJoin(Directory, name), vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.Write(append([]byte(nil), data...))
	requireNoError(t, err)
	directory, err := fs.OpenDir(Directory)
	requireNoError(t, err)
	requireNoError(t, errors.Join(file.Sync(), file.Close(), directory.Sync(), directory.Close()))
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
