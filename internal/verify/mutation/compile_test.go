package mutation

import (
	"bytes"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/lodestar/internal/verify/testsize"
)

// listedPackage is the output of go list for one package.
type listedPackage struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
}

// typeChecker finds the compile errors of a mutant without building it.
type typeChecker struct {
	fileSet     *token.FileSet
	config      types.Config
	byDirectory map[string]listedPackage
	// originalFiles caches the unedited files by path.
	originalFiles map[string]*ast.File
}

func newTypeChecker(t *testing.T) *typeChecker {
	t.Helper()
	var stderr bytes.Buffer
	list := exec.CommandContext(t.Context(), "go", "list", "-export", "-deps", "-json=ImportPath,Dir,Export,GoFiles", internalDirectory+"/...")
	list.Stderr = &stderr
	output, err := list.Output()
	if err != nil {
		t.Fatalf("go list: %v\n%s", err, &stderr)
	}
	c := &typeChecker{fileSet: token.NewFileSet(), byDirectory: map[string]listedPackage{}, originalFiles: map[string]*ast.File{}}
	exportPaths := map[string]string{}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed listedPackage
		requireNoError(t, decoder.Decode(&listed))
		c.byDirectory[listed.Dir], exportPaths[listed.ImportPath] = listed, listed.Export
	}
	c.config.Importer = importer.ForCompiler(c.fileSet, "gc", func(importPath string) (io.ReadCloser, error) { return os.Open(exportPaths[importPath]) })
	return c
}

// checkMutant returns the first error in a package that m edits. Each package is
// checked against the unedited versions of its imports.
func (c *typeChecker) checkMutant(m *mutant) error {
	sources, err := m.applyEdits()
	if err != nil {
		return err
	}
	directories := map[string]bool{}
	for path := range sources {
		directories[filepath.Dir(path)] = true
	}
	for directory := range directories {
		listed, isListed := c.byDirectory[directory]
		if !isListed {
			return fmt.Errorf("go list has no package in %s", directory)
		}
		files := make([]*ast.File, len(listed.GoFiles))
		for index, name := range listed.GoFiles {
			if files[index], err = c.parseFile(filepath.Join(directory, name), sources); err != nil {
				return err
			}
		}
		if _, err := c.config.Check(listed.ImportPath, c.fileSet, files, nil); err != nil {
			return err
		}
	}
	return nil
}

func (c *typeChecker) parseFile(path string, sources map[string]string) (_ *ast.File, err error) {
	if source, isEdited := sources[path]; isEdited {
		return parser.ParseFile(c.fileSet, path, source, parser.SkipObjectResolution)
	}
	if c.originalFiles[path] == nil {
		c.originalFiles[path], err = parser.ParseFile(c.fileSet, path, nil, parser.SkipObjectResolution)
	}
	return c.originalFiles[path], err
}

// A rename can break a replacement and leave its pattern intact.
func TestEveryMutantCompiles(t *testing.T) {
	testsize.SkipIfShort(t)
	checker := newTypeChecker(t)
	for _, m := range loadMutants(t) {
		if err := checker.checkMutant(m); err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
	}
	invalid := &mutant{Edits: [][3]string{{"cache/node.go", "func New(", "var _ = undefinedName\nfunc New("}}}
	if err := checker.checkMutant(invalid); err == nil || !strings.Contains(err.Error(), "undefined: undefinedName") {
		t.Errorf("error = %v for an invalid mutant, expected one that names undefinedName", err)
	}
}
