package cdc

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A seed would not replay if the package started a goroutine, waited on a channel, or read a clock or a random source by itself.
func TestPackageUsesOnlyItsScheduler(t *testing.T) {
	forbidden := regexp.MustCompile(`^(time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)|clock\.(Now|Sleep|Ticks)|` +
		`context\.(WithTimeout|WithDeadline|AfterFunc)|sync\.(WaitGroup|Cond)|(rand|errgroup|semaphore)\.\w+|task\.System)$`)
	paths, err := filepath.Glob("*.go")
	requireNoError(t, err)
	files := token.NewFileSet()
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		file, err := parser.ParseFile(files, path, nil, 0)
		requireNoError(t, err)
		for node := range ast.Preorder(file) {
			isForbidden := false
			switch node := node.(type) {
			case *ast.GoStmt, *ast.SelectStmt, *ast.SendStmt:
				isForbidden = true
			case *ast.UnaryExpr:
				isForbidden = node.Op == token.ARROW
			case *ast.SelectorExpr:
				isForbidden = forbidden.MatchString(types.ExprString(node))
			}
			if isForbidden {
				t.Errorf("%v reaches time or concurrency directly, expected a task.Scheduler", files.Position(node.Pos()))
			}
		}
	}
}
