package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/format/snapshot"
)

// WipeDisk empties the data directory of a stopped process.
func (p *Process) WipeDisk() error {
	if err := p.checkStopped(); err != nil {
		return err
	}
	if err := os.RemoveAll(p.DataDir); err != nil {
		return err
	}
	return os.Mkdir(p.DataDir, 0o700)
}

// CopyDisk copies the data directory of a stopped or paused process to a new directory.
func (p *Process) CopyDisk(copyDirectory string) error {
	if p.IsResponsive() {
		return fmt.Errorf("%s is running, expected it to be stopped or paused", p.Name)
	}
	return os.CopyFS(copyDirectory, os.DirFS(p.DataDir))
}

// RestoreDisk replaces the data directory of a stopped process with a copy from CopyDisk.
func (p *Process) RestoreDisk(copyDirectory string) error {
	if err := p.WipeDisk(); err != nil {
		return err
	}
	return os.CopyFS(p.DataDir, os.DirFS(copyDirectory))
}

// InstallExport makes an origin export the snapshot of a stopped cache node.
func (p *Process) InstallExport(exportDirectory string) error {
	if err := p.checkStopped(); err != nil {
		return err
	}
	return snapshot.Link(vfs.Default, exportDirectory, p.DataDir)
}

// CorruptDisk inverts the middle byte of every file of a stopped process. It is
// an error if there is no such byte.
func (p *Process) CorruptDisk() error {
	if err := p.checkStopped(); err != nil {
		return err
	}
	corruptedCount := 0
	err := filepath.WalkDir(p.DataDir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || len(content) == 0 {
			return err
		}
		content[len(content)/2] ^= 0xff
		corruptedCount++
		// A preloaded file is a hard link that other nodes share, so it is replaced.
		return errors.Join(os.Remove(path), os.WriteFile(path, content, 0o600))
	})
	if err == nil && corruptedCount == 0 {
		return fmt.Errorf("%s has no data to corrupt", p.DataDir)
	}
	return err
}

func (p *Process) checkStopped() error {
	if p.IsRunning() {
		return fmt.Errorf("%s is running, expected it to be stopped", p.Name)
	}
	return nil
}
