package overlay

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"slices"
	"strings"
)

// parsedFile is a source file and its syntax tree, whose positions are offsets plus 1.
type parsedFile struct {
	*ast.File
	source string
}

func parseSource(path, source string) (parsedFile, error) {
	file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	return parsedFile{file, source}, err
}

func (f parsedFile) getText(start, end token.Pos) string { return f.source[start-1 : end-1] }

func (f parsedFile) getNodeText(node ast.Node) string { return f.getText(node.Pos(), node.End()) }

// insertion is text to add to a file before a position.
type insertion struct {
	position token.Pos
	text     string
}

// CombineVariants returns sources from which one build can run many variants of the code, so that each needs no build of its own.
// variants maps a name to the edited text of files, by absolute path.
//
// Each edited function gets a copy with the edit, which the original calls while selection.Name is the variant's name. No
// original line moves. A variant that edits anything but function bodies is left out, and isCombined is false for its name.
func CombineVariants(variants map[string]map[string]string) (sources map[string]string, isCombined map[string]bool, err error) {
	originals, insertions := map[string]parsedFile{}, map[string][]insertion{}
	isCombined = map[string]bool{}
	for index, name := range slices.Sorted(maps.Keys(variants)) {
		added := map[string][]insertion{}
		for path, source := range variants[name] {
			if originals[path].File == nil {
				if originals[path], err = readSource(path); err != nil {
					return nil, nil, err
				}
			}
			edited, err := parseSource(path, source)
			if err != nil {
				return nil, nil, fmt.Errorf("variant %s: %w", name, err)
			}
			if fileInsertions := copyEditedFunctions(originals[path], edited, name, index); fileInsertions != nil {
				added[path] = fileInsertions
			}
		}
		if isCombined[name] = len(added) == len(variants[name]); isCombined[name] {
			for path := range added {
				insertions[path] = append(insertions[path], added[path]...)
			}
		}
	}
	sources = map[string]string{}
	for path := range insertions {
		sources[path] = applyInsertions(originals[path], insertions[path])
	}
	return sources, isCombined, nil
}

func readSource(path string) (parsedFile, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return parsedFile{}, err
	}
	return parseSource(path, strings.ReplaceAll(string(data), "\r\n", "\n"))
}

func applyInsertions(file parsedFile, insertions []insertion) string {
	insertions = append(insertions, insertion{file.Name.End(), `; import variantselection "example.com/lodestar/internal/verify/overlay/selection"`})
	slices.SortStableFunc(insertions, func(a, b insertion) int { return int(b.position - a.position) })
	source := file.source
	for _, inserted := range insertions {
		source = source[:inserted.position-1] + inserted.text + source[inserted.position-1:]
	}
	return source
}

// copyEditedFunctions returns nil unless the files differ in function bodies, and in nothing else.
func copyEditedFunctions(original, edited parsedFile, name string, variantIndex int) (insertions []insertion) {
	if len(original.Decls) != len(edited.Decls) {
		return nil
	}
	for index, declaration := range original.Decls {
		if original.getNodeText(declaration) == edited.getNodeText(edited.Decls[index]) {
			continue
		}
		function, _ := declaration.(*ast.FuncDecl)
		editedFunction, _ := edited.Decls[index].(*ast.FuncDecl)
		// recover has an effect only in the function that was deferred, and not in one that it calls.
		if function == nil || editedFunction == nil || original.getNodeText(function.Type) != edited.getNodeText(editedFunction.Type) ||
			strings.Contains(edited.getNodeText(editedFunction), "recover()") {
			return nil
		}
		copyName := fmt.Sprintf("variant%d%s", variantIndex, function.Name.Name)
		statements := original.formatCall(function, copyName) + "; return"
		if function.Type.Results.NumFields() > 0 {
			statements = "return " + original.formatCall(function, copyName)
		}
		insertions = append(insertions,
			insertion{function.Body.Lbrace + 1, fmt.Sprintf(" if variantselection.Name == %q { %s };", name, statements)},
			insertion{original.FileEnd, "\n" + edited.getText(editedFunction.Pos(), editedFunction.Name.Pos()) + copyName + edited.getText(editedFunction.Name.End(), editedFunction.End())})
	}
	return insertions
}

// formatCall returns a call of copyName with the receiver and the parameters of function.
func (f parsedFile) formatCall(function *ast.FuncDecl, copyName string) (call string) {
	if function.Recv != nil {
		call = f.listArguments(function.Recv)[0] + "."
	}
	call += copyName
	if function.Type.TypeParams != nil {
		call += "[" + strings.Join(f.listArguments(function.Type.TypeParams), ", ") + "]"
	}
	return call + "(" + strings.Join(f.listArguments(function.Type.Params), ", ") + ")"
}

// listArguments passes a zero value for a parameter without a name, which the copy cannot use either.
func (f parsedFile) listArguments(fields *ast.FieldList) (arguments []string) {
	for _, field := range fields.List {
		_, isVariadic := field.Type.(*ast.Ellipsis)
		for index := range max(len(field.Names), 1) {
			switch hasName := field.Names != nil && field.Names[index].Name != "_"; {
			case hasName && isVariadic:
				arguments = append(arguments, field.Names[index].Name+"...")
			case hasName:
				arguments = append(arguments, field.Names[index].Name)
			case !isVariadic:
				arguments = append(arguments, "(*new("+f.getNodeText(field.Type)+"))")
			}
		}
	}
	return arguments
}
