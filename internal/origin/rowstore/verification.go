package rowstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	iofs "io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

const manifestMarkerPrefix = "marker.manifest."

// verifyAndOpen opens Pebble read-only, and returns an error unless the files are complete and all of one age.
func (d *database) verifyAndOpen() error {
	manifestName, manifestErr := d.readManifestName()
	markers, markerErr := d.listManifestMarkers()
	entries, err := readChecksumEntries(d.fs, d.directory)
	if err := errors.Join(manifestErr, markerErr, err); err != nil {
		return err
	}
	// A manifest's entry is durable before Pebble selects it.
	if recordedName := findLastManifest(entries); parseFileNumber(recordedName) < parseFileNumber(manifestName) {
		return d.openWithoutChecksums(manifestName, recordedName, markers)
	}
	d.entries = slices.DeleteFunc(entries, func(entry checksumEntry) bool { return entry == checksumEntry{} })
	return d.openWithChecksums(manifestName)
}

// listManifestMarkers fails if two markers have the same iteration, because Pebble would select either.
func (d *database) listManifestMarkers() ([]string, error) {
	names, err := d.fs.List(d.path)
	markerByIteration := map[string]string{}
	for _, name := range names {
		if suffix, isMarker := strings.CutPrefix(name, manifestMarkerPrefix); isMarker {
			iteration, _, _ := strings.Cut(suffix, ".")
			if other := markerByIteration[iteration]; other != "" {
				return nil, fmt.Errorf("%s and %s are of different directories (copy into an empty one)", other, name)
			}
			markerByIteration[iteration] = name
		}
	}
	return slices.Sorted(maps.Values(markerByIteration)), err
}

func (d *database) openWithChecksums(manifestName string) (err error) {
	// Without a batch to flush, an earlier release starts on the same manifest. It removes obsolete files, and adds WALs.
	mayHaveRolledBack := !d.hasBatchInLastWAL(manifestName)
	d.entries = slices.DeleteFunc(d.entries, func(entry checksumEntry) bool {
		fileErr := entry.verifyFile(d.fs, d.path)
		mayBeObsolete := isWAL(entry.getName()) || parseFileNumber(entry.getName()) < parseFileNumber(manifestName)
		if mayHaveRolledBack && mayBeObsolete && errors.Is(fileErr, iofs.ErrNotExist) {
			return true
		}
		err = errors.Join(err, fileErr)
		return false
	})
	if err := cmp.Or(err, d.checkRecorded(manifestName)); err != nil {
		return err
	}
	wals, err := d.openReadOnly()
	if mayHaveRolledBack && err == nil {
		return d.adoptWALs(wals)
	}
	for _, replayed := range wals {
		err = errors.Join(err, d.checkRecorded(replayed.name))
	}
	return err
}

// hasBatchInLastWAL reports whether the last recorded WAL follows the manifest, and has synced bytes.
func (d *database) hasBatchInLastWAL(manifestName string) (hasBatch bool) {
	lastNumber := parseFileNumber(manifestName)
	for _, entry := range d.entries {
		if number := parseFileNumber(entry.getName()); isWAL(entry.getName()) && number > lastNumber {
			lastNumber, hasBatch = number, entry.ByteCount > 0
		}
	}
	return hasBatch
}

// adoptWALs adds entries for the WALs of an earlier release.
func (d *database) adoptWALs(wals []replayedWAL) error {
	for _, replayed := range wals {
		if d.checkRecorded(replayed.name) != nil {
			d.entries = append(d.entries, newChecksumEntry(replayed.name))
		}
	}
	return checkWALsAreContiguous(wals)
}

func (d *database) checkRecorded(name string) error {
	if slices.ContainsFunc(d.entries, func(entry checksumEntry) bool { return entry.getName() == name }) {
		return nil
	}
	return fmt.Errorf("%s has no entry for %s", checksumFileName, name)
}

// openWithoutChecksums accepts only a database that a release without checksums was the last to
// open. recordedName is the last manifest in the checksum file, or empty.
func (d *database) openWithoutChecksums(manifestName, recordedName string, markers []string) error {
	// Pebble removes a marker right after it creates the next. A copy over an earlier copy keeps both.
	if len(markers) > 1 {
		return fmt.Errorf("%w, and the markers %q are of different runs (copy the data of an earlier release into an empty directory)", d.checkRecorded(manifestName), markers)
	}
	wals, err := d.openReadOnly()
	if err != nil {
		return err
	}
	if len(wals) == 0 && !d.wasStartInterrupted(manifestName) {
		return errors.New("the last *.log file is missing")
	}
	if err := d.checkEarlierReleaseRanLast(recordedName); err != nil {
		return err
	}
	d.entries = []checksumEntry{newChecksumEntry(manifestName)}
	return d.adoptWALs(wals)
}

// wasStartInterrupted relies on Pebble to write a manifest, then a WAL and then an options file at a start that removes WALs.
func (d *database) wasStartInterrupted(manifestName string) bool {
	description, err := pebble.Peek(d.path, d.fs)
	return err == nil && description.OptionsFilename != "" && parseFileNumber(description.OptionsFilename) < parseFileNumber(manifestName)
}

func (d *database) checkEarlierReleaseRanLast(recordedName string) error {
	digest, digestErr := readValue(d, hasChecksumsKey)
	settings, settingsErr := readValue(d, settingsKey)
	startManifest, manifestErr := readValue(d, startManifestKey)
	encodedDescriptor, descriptorErr := readValue(d, descriptorKey)
	// Each run of an origin replaces the settings, and that of an earlier release leaves their digest.
	hasEarlierOriginRun := digest == nil || len(digest) > 0 && !bytes.Equal(digest, computeDigest(settings))
	switch err := errors.Join(digestErr, settingsErr, manifestErr, descriptorErr); {
	case err != nil:
		return err
	case !hasEarlierOriginRun && recordedName == "":
		return fmt.Errorf("%s is missing or empty", checksumFileName)
	case !hasEarlierOriginRun && parseFileNumber(recordedName) < parseFileNumber(string(startManifest)):
		return d.checkRecorded(string(startManifest))
	case encodedDescriptor == nil:
		return errors.New("it has no descriptor")
	default:
		return nil
	}
}

func findLastManifest(entries []checksumEntry) (lastName string) {
	for _, entry := range entries {
		if name := entry.getName(); strings.HasPrefix(name, manifestPrefix) && parseFileNumber(lastName) < parseFileNumber(name) {
			lastName = name
		}
	}
	return lastName
}

// parseFileNumber returns the number of a WAL, manifest or options file, or of a marker's manifest. It returns 0 for any other name.
func parseFileNumber(name string) uint64 {
	number, _ := strconv.ParseUint(strings.TrimSuffix(name[strings.LastIndex(name, "-")+1:], ".log"), 10, 64)
	return number
}
