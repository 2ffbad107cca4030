package overlay

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// meteredDirectories hold, with their subdirectories, the code that serves requests.
var meteredDirectories = []string{"cache", "flow", "format", "frontend", "gateway", "keyspace", "network/routing", "network/rpc", "placement", "router"}

// AddMeter adds to sources a copy of each file that serves requests, in which every
// block adds its statements to meter.StatementCount. It keeps the edits that sources has.
func AddMeter(t *testing.T, internalDirectory string, sources map[string]string) {
	t.Helper()
	root, err := filepath.Abs(internalDirectory)
	requireNoError(t, err)
	getSource := func(path string) string {
		data, err := os.ReadFile(path)
		requireNoError(t, err)
		return cmp.Or(sources[path], string(data))
	}
	for _, directory := range meteredDirectories {
		requireNoError(t, filepath.WalkDir(filepath.Join(root, directory), func(path string, _ fs.DirEntry, err error) error {
			isTestCode := strings.HasSuffix(path, "_test.go") || strings.HasSuffix(filepath.Dir(path), "test")
			if err != nil || isTestCode || filepath.Ext(path) != ".go" {
				return err
			}
			sources[path], err = insertCounters(path, getSource(path))
			return err
		}))
	}
	path := filepath.Join(root, "verify/meter/meter.go")
	sources[path] = strings.Replace(getSource(path), "IsEnabled = false", "IsEnabled = true", 1)
}

// insertCounters adds no line, so stack traces stay valid.
func insertCounters(path, source string) (string, error) {
	source = strings.ReplaceAll(source, "maphash.Bytes(", "statementmeter.Bytes(")
	if strings.Contains(source, `"sync"`) {
		source = strings.ReplaceAll(source, "sync.Pool", "statementmeter.Pool") + "var _ sync.Mutex\n"
	}
	fileSet := token.NewFileSet()
	file, err := parser.ParseFile(fileSet, path, source, parser.SkipObjectResolution)
	if err != nil {
		return "", err
	}
	insertions := map[token.Pos]string{}
	for _, declaration := range file.Decls {
		// A function literal in a variable, such as that of a sync.Pool, runs at unpredictable times.
		if _, isFunction := declaration.(*ast.FuncDecl); !isFunction {
			continue
		}
		for node := range ast.Preorder(declaration) {
			if statements := listStatements(node); len(statements) > 0 {
				insertions[statements[0].Pos()] = fmt.Sprintf("statementmeter.StatementCount += %d; ", len(statements))
			}
		}
	}
	if len(insertions) > 0 {
		insertions[file.Name.End()] = `; import statementmeter "example.com/lodestar/internal/verify/meter"`
	}
	for _, position := range slices.Backward(slices.Sorted(maps.Keys(insertions))) {
		offset := fileSet.Position(position).Offset
		source = source[:offset] + insertions[position] + source[offset:]
	}
	return source, nil
}

// listStatements returns the statements of a block or a clause, and nil for any other node.
func listStatements(node ast.Node) []ast.Stmt {
	switch node := node.(type) {
	case *ast.CaseClause:
		return node.Body
	case *ast.CommClause:
		return node.Body
	case *ast.BlockStmt:
		if !slices.ContainsFunc(node.List, isClause) {
			return node.List
		}
	}
	return nil
}

func isClause(statement ast.Stmt) bool {
	switch statement.(type) {
	case *ast.CaseClause, *ast.CommClause:
		return true
	default:
		return false
	}
}
