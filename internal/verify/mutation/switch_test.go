package mutation

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// reviewedSwitches are the boolean options of the packages that hold safety rules.
// Add one only if every promise holds with either value.
var reviewedSwitches = []string{"IsInvalidationOnly", "HasSpare", "SharesMemory"}

// testServerPackage reads the environment to find PostgreSQL for tests, so importing it counts as a switch.
const testServerPackage = "postgrestest"

// A rule could be disabled at run time by an option, a flag of its own package or
// an environment variable.
func TestNoSwitchReachesSafetyRules(t *testing.T) {
	for _, directory := range strings.Fields("admission cache changelog clock connector format frontend gateway origin placement router task") {
		requireNoError(t, filepath.WalkDir(filepath.Join(internalDirectory, directory), func(path string, _ fs.DirEntry, err error) error {
			if filepath.Base(path) == testServerPackage {
				return fs.SkipDir
			}
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
			if err != nil {
				return err
			}
			for _, name := range findSwitches(file) {
				if !slices.Contains(reviewedSwitches, name) {
					t.Errorf("%s has the switch %s, expected only those in reviewedSwitches", path, name)
				}
			}
			return nil
		}))
	}
}

func findSwitches(file *ast.File) (names []string) {
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.ImportSpec:
			if node.Path.Value == `"flag"` || strings.Contains(node.Path.Value, testServerPackage) {
				names = append(names, node.Path.Value)
			}
		case *ast.SelectorExpr:
			if slices.Contains([]string{"Getenv", "LookupEnv", "Environ"}, node.Sel.Name) {
				names = append(names, node.Sel.Name)
			}
		case *ast.TypeSpec:
			if options, isStruct := node.Type.(*ast.StructType); isStruct && node.Name.Name == "Options" {
				names = append(names, listBooleanFields(options)...)
			}
		}
	}
	return names
}

func listBooleanFields(options *ast.StructType) (names []string) {
	for _, field := range options.Fields.List {
		if fieldType, isNamed := field.Type.(*ast.Ident); isNamed && fieldType.Name == "bool" {
			for _, name := range field.Names {
				names = append(names, name.Name)
			}
		}
	}
	return names
}

func TestFindSwitchesFindsEachKind(t *testing.T) {
	const source = `package p; import "flag"; type Options struct{ SkipsFence bool; Count int }; var v = os.Getenv("V")`
	file, err := parser.ParseFile(token.NewFileSet(), "", source, parser.SkipObjectResolution)
	requireNoError(t, err)
	if names, expected := findSwitches(file), []string{`"flag"`, "SkipsFence", "Getenv"}; !slices.Equal(names, expected) {
		t.Fatalf("switches = %v, expected %v", names, expected)
	}
}
