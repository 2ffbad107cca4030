package postgrestest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

const (
	controlFilePath     = "global/pg_control"
	firstWALSegmentPath = "pg_wal/000000010000000000000001"
	// walSystemIDOffset is the offset of xlp_sysid in a WAL segment. In the control file, the system identifier comes first.
	walSystemIDOffset = 24
)

// template is a data directory as initdb wrote it. Writing a copy takes a tenth of the CPU time of initdb.
// It is held in memory, because nothing could remove a directory when the process exits.
type template []templateEntry

type templateEntry struct {
	path        string
	isDirectory bool
	size        int
	// content omits the trailing zero bytes, which are most of the WAL segment.
	content []byte
}

var (
	// templateGetters maps each Installation to a func() (template, error).
	templateGetters sync.Map
	systemIDCount   atomic.Uint64
)

// createDataDirectory has the effect of initdb. The first server of each installation runs it, and the others copy the result.
func (s *Server) createDataDirectory() error {
	hasRunInitdb := false
	getTemplate, _ := templateGetters.LoadOrStore(s.Installation, sync.OnceValues(func() (template, error) {
		if err := s.runProgram("initdb", "--no-sync", "--auth=trust", "--username=postgres", "--encoding=UTF8", "--locale=C", s.GetDataDirectory()); err != nil {
			return nil, err
		}
		hasRunInitdb = true
		return readTemplate(os.DirFS(s.GetDataDirectory()))
	}))
	entries, err := getTemplate.(func() (template, error))()
	if err != nil || hasRunInitdb {
		return err
	}
	for _, entry := range entries {
		if err := s.writeEntry(entry); err != nil {
			return err
		}
	}
	return s.replaceSystemID(generateSystemID())
}

func readTemplate(directory fs.FS) (entries template, err error) {
	err = fs.WalkDir(directory, ".", func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && !entry.IsDir() {
			content, err = fs.ReadFile(directory, path)
		}
		if err == nil {
			entries = append(entries, templateEntry{path, entry.IsDir(), len(content), bytes.Clone(bytes.TrimRight(content, "\x00"))})
		}
		return err
	})
	return entries, err
}

func (s *Server) writeEntry(entry templateEntry) (err error) {
	path := filepath.Join(s.GetDataDirectory(), entry.path)
	if entry.isDirectory {
		err = os.Mkdir(path, 0o700)
	} else {
		err = errors.Join(os.WriteFile(path, entry.content, 0o600), os.Truncate(path, int64(entry.size)))
	}
	if err != nil || s.credential == nil {
		return err
	}
	return os.Chown(path, int(s.credential.Uid), int(s.credential.Gid))
}

// generateSystemID uses the layout of initdb, which holds the time of creation. A counter replaces its process ID.
func generateSystemID() uint64 {
	now := time.Now()
	return uint64(now.Unix())<<32 | uint64(now.Nanosecond()/1000)<<12 | systemIDCount.Add(1)&0xfff
}

// replaceSystemID makes a copy an unrelated cluster. PostgreSQL refuses to start unless the control file's checksum and the WAL agree with it.
func (s *Server) replaceSystemID(systemID uint64) error {
	path := filepath.Join(s.GetDataDirectory(), controlFilePath)
	control, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	// The checksum follows the fields that it covers, whose size depends on the version.
	table, checksumOffset := crc32.MakeTable(crc32.Castagnoli), 8
	for binary.NativeEndian.Uint32(control[checksumOffset:]) != crc32.Checksum(control[:checksumOffset], table) {
		if checksumOffset += 4; checksumOffset+4 > len(control) {
			return fmt.Errorf("%s has no CRC-32C of its preceding bytes", path)
		}
	}
	binary.NativeEndian.PutUint64(control, systemID)
	binary.NativeEndian.PutUint32(control[checksumOffset:], crc32.Checksum(control[:checksumOffset], table))

	segment, err := os.OpenFile(filepath.Join(s.GetDataDirectory(), firstWALSegmentPath), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = segment.WriteAt(control[:8], walSystemIDOffset)
	return errors.Join(err, segment.Close(), os.WriteFile(path, control, 0o600))
}
