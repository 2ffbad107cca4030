package rowstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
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
	// Each start writes a manifest, whose entry is durable before Pebble selects it.
	if recordedName := findLastManifest(entries); compareFileNumbers(recordedName, manifestName) < 0 {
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
	for _, entry := range d.entries {
		err = errors.Join(err, entry.verifyFile(d.fs, d.path))
	}
	if err := cmp.Or(err, d.checkRecorded(manifestName)); err != nil {
		return err
	}
	wals, err := d.openReadOnly()
	for _, replayed := range wals {
		err = errors.Join(err, d.checkRecorded(replayed.name))
	}
	return err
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
	if err := cmp.Or(d.checkEarlierReleaseRanLast(recordedName), checkWALsAreContiguous(wals)); err != nil {
		return err
	}
	d.entries = []checksumEntry{newChecksumEntry(manifestName)}
	for _, replayed := range wals {
		d.entries = append(d.entries, newChecksumEntry(replayed.name))
	}
	return nil
}

// wasStartInterrupted relies on Pebble to write a manifest, then a WAL and then an options file at each start.
func (d *database) wasStartInterrupted(manifestName string) bool {
	description, err := pebble.Peek(d.path, d.fs)
	if err != nil {
		return false
	}
	optionsNumber, hasOptions := strings.CutPrefix(d.fs.PathBase(description.OptionsFilename), "OPTIONS-")
	return hasOptions && compareFileNumbers(optionsNumber, strings.TrimPrefix(manifestName, manifestPrefix)) < 0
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
	case !hasEarlierOriginRun && compareFileNumbers(recordedName, string(startManifest)) < 0:
		return d.checkRecorded(string(startManifest))
	case encodedDescriptor == nil:
		return errors.New("it has no descriptor")
	default:
		return nil
	}
}

func findLastManifest(entries []checksumEntry) (lastName string) {
	for _, entry := range entries {
		if name := entry.getName(); strings.HasPrefix(name, manifestPrefix) && compareFileNumbers(lastName, name) < 0 {
			lastName = name
		}
	}
	return lastName
}

// compareFileNumbers orders names that differ only in a decimal number.
func compareFileNumbers(first, second string) int {
	return cmp.Or(cmp.Compare(len(first), len(second)), cmp.Compare(first, second))
}
