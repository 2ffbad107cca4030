package config

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// problem is one wrong setting.
type problem struct {
	line int
	text string
}

// lineIndex maps the path of a setting, such as log.replicas[1].host, to its line.
type lineIndex map[string]int

// findLine returns the line of setting or, if it is omitted, of the nearest table that contains it.
func (index lineIndex) findLine(setting string) int {
	for setting != "" {
		if line, isPresent := index[setting]; isPresent {
			return line
		}
		setting = setting[:max(strings.LastIndexAny(setting, ".["), 0)]
	}
	return 1
}

// findName returns the path of the setting on line that the decoder calls key.
// Without a key, it returns the outermost setting on that line.
func (index lineIndex) findName(line int, key []string) string {
	name := strings.Join(key, ".")
	var candidates []string
	for setting, settingLine := range index {
		if settingLine == line && (len(key) == 0 || strings.HasSuffix("."+setting, "."+key[len(key)-1])) {
			candidates = append(candidates, setting)
		}
	}
	if len(candidates) == 0 {
		return name
	}
	return slices.Min(candidates)
}

type lineIndexer struct {
	parser   unstable.Parser
	lines    lineIndex
	problems []problem
	// elementCounts holds the length so far of each array of tables.
	elementCounts map[string]int
}

// indexLines also reports a setting that is given twice in different letter
// case, which the decoder accepts. It stops at a syntax error.
func indexLines(content []byte) (lineIndex, []problem) {
	indexer := lineIndexer{lines: lineIndex{}, elementCounts: map[string]int{}}
	indexer.parser.Reset(content)
	var table string
	for indexer.parser.NextExpression() {
		expression := indexer.parser.Expression()
		if expression.Kind == unstable.KeyValue {
			indexer.addKeyValue(table, expression)
			continue
		}
		var line int
		table, line = indexer.readKey("", expression)
		if expression.Kind == unstable.ArrayTable {
			indexer.elementCounts[table]++
			table = indexer.selectLastElement(table)
		}
		indexer.lines[table] = line
	}
	return indexer.lines, indexer.problems
}

// selectLastElement returns path, with the index of its latest element if it is an array of tables.
func (x *lineIndexer) selectLastElement(path string) string {
	if count := x.elementCounts[path]; count > 0 {
		return fmt.Sprintf("%s[%d]", path, count-1)
	}
	return path
}

// readKey returns the path of node's key inside table.
func (x *lineIndexer) readKey(table string, node *unstable.Node) (path string, line int) {
	path = table
	for parts := node.Key(); parts.Next(); {
		part := string(parts.Node().Data)
		if path != "families" { // Only the names of families are case-sensitive.
			part = strings.ToLower(part)
		}
		path, line = strings.TrimPrefix(x.selectLastElement(path)+"."+part, "."), x.parser.Shape(parts.Node().Raw).Start.Line
		if _, isPresent := x.lines[path]; !isPresent && !parts.IsLast() {
			x.lines[path] = line
		}
	}
	return path, line
}

func (x *lineIndexer) addKeyValue(table string, node *unstable.Node) {
	path, line := x.readKey(table, node)
	if earlierLine, isRepeated := x.lines[path]; isRepeated {
		x.problems = append(x.problems, problem{line, fmt.Sprintf("%s is already set on line %d", path, earlierLine)})
	}
	x.addValue(path, line, node.Value())
}

func (x *lineIndexer) addValue(path string, line int, value *unstable.Node) {
	x.lines[path] = line
	for children, index := value.Children(), 0; children.Next(); index++ {
		child := children.Node()
		if child.Kind == unstable.KeyValue {
			x.addKeyValue(path, child)
			continue
		}
		if child.Raw.Length > 0 {
			line = x.parser.Shape(child.Raw).Start.Line
		}
		x.addValue(fmt.Sprintf("%s[%d]", path, index), line, child)
	}
}
