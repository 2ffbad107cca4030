// Package docs_test checks the references to and within the manual and the journal.
package docs_test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

const journalIndexPath = "journal/README.md"

var (
	ignoredDirectories = []string{".git", "bin", "node_modules", "testdata"}

	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern  = regexp.MustCompile("`[^`\n]*`")
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.+)$`)
	linkPattern      = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	// rootPathPattern matches a path from the repository's root, unless it is part of a URL or of a longer path.
	rootPathPattern = regexp.MustCompile(`(?:^|[^\w/-]|\.\./)((?:docs|journal)/[\w/-]+\.(?:md|png|svg)(?:#[\w-]+)?)`)
	// punctuationPattern matches what GitHub removes from a heading to form its anchor.
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// repository maps each file's path to its content.
type repository map[string]string

func readRepository(t *testing.T, root fs.FS) repository {
	t.Helper()
	files := repository{}
	err := fs.WalkDir(root, ".", func(filePath string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains(ignoredDirectories, entry.Name()):
			return fs.SkipDir
		case !entry.Type().IsRegular():
			files[filePath] = ""
			return nil
		}
		content, err := fs.ReadFile(root, filePath)
		files[filePath] = strings.ReplaceAll(string(content), "\r\n", "\n")
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func listAnchors(markdown string) []string {
	var anchors []string
	counts := map[string]int{}
	for _, match := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(markdown, ""), -1) {
		anchor := strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
		counts[anchor]++
		if counts[anchor] > 1 {
			anchor = fmt.Sprintf("%s-%d", anchor, counts[anchor]-1)
		}
		anchors = append(anchors, anchor)
	}
	return anchors
}

// listReferences returns the targets of a file's references, as paths from the root with an optional anchor.
func (r repository) listReferences(filePath string) []string {
	var targets []string
	text := r[filePath]
	if path.Ext(filePath) == ".md" {
		prose := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(text, ""), "")
		for _, match := range linkPattern.FindAllStringSubmatch(prose, -1) {
			if strings.HasPrefix(match[1], "#") {
				targets = append(targets, filePath+match[1])
			} else if !strings.Contains(match[1], "://") {
				targets = append(targets, path.Join(path.Dir(filePath), match[1]))
			}
		}
		text = linkPattern.ReplaceAllString(text, "")
	}
	for _, match := range rootPathPattern.FindAllStringSubmatch(text, -1) {
		targets = append(targets, match[1])
	}
	return targets
}

func (r repository) findBrokenReferences() []string {
	var broken []string
	for filePath := range r {
		for _, target := range r.listReferences(filePath) {
			targetPath, anchor, hasAnchor := strings.Cut(target, "#")
			content, exists := r[targetPath]
			if !exists || hasAnchor && !slices.Contains(listAnchors(content), anchor) {
				broken = append(broken, filePath+" -> "+target)
			}
		}
	}
	slices.Sort(broken)
	return broken
}

func TestReferencesResolve(t *testing.T) {
	for _, reference := range readRepository(t, os.DirFS("..")).findBrokenReferences() {
		t.Errorf("%s: the file or heading does not exist", reference)
	}
}

func TestBrokenReferencesAreFound(t *testing.T) {
	// The paths are concatenated so that TestReferencesResolve does not match them in this file.
	const directory = "docs" + "/"
	files := readRepository(t, fstest.MapFS{
		directory + "a.md": {Data: []byte("# The `a` page\r\n[1](#the-a-page) [2](b.md#two-1) [3](b.md#code) [4](c.md) `[5](d.md)` [6](https://example.com/docs/e.md)")},
		directory + "b.md": {Data: []byte("# Two\n# Two\n```\n# Code\n```\n")},
		"main.go":          {Data: []byte("// See " + directory + "b.md and " + directory + "f.md.")},
	})
	expected := []string{
		directory + "a.md -> " + directory + "b.md#code",
		directory + "a.md -> " + directory + "c.md",
		"main.go -> " + directory + "f.md",
	}
	if broken := files.findBrokenReferences(); !slices.Equal(broken, expected) {
		t.Errorf("broken references = %q, expected %q", broken, expected)
	}
}

func TestJournalIndexIsComplete(t *testing.T) {
	files := readRepository(t, os.DirFS(".."))
	indexedPaths := files.listReferences(journalIndexPath)
	for filePath := range files {
		if strings.HasPrefix(filePath, "journal/") && path.Ext(filePath) == ".md" && filePath != journalIndexPath && !slices.Contains(indexedPaths, filePath) {
			t.Errorf("%s is missing from %s", filePath, journalIndexPath)
		}
	}
}
