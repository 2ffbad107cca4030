package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"example.com/lodestar/internal/fileutil"
)

// typeErrorPattern matches the decoder's message for a value of the wrong type, which names Go's types.
var typeErrorPattern = regexp.MustCompile(`^cannot decode TOML (.+) into .* of type (\S+)$`)

var descriptionsByGoType = map[string]string{
	"int": "a whole number without quotes", "uint64": "a whole number without quotes", "bool": "true or false without quotes",
	"string": "text in quotes", "[]string": `a list such as ["a", "b"]`,
}

// Load reads and checks the file at path. Its error names each wrong setting and its line.
func Load(path string) (*Fleet, error) { return load(path, (*Fleet).findProblems) }

func load(path string, findProblems func(*Fleet, lineIndex) []problem) (*Fleet, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	content = bytes.TrimPrefix(content, []byte("\ufeff"))
	fleet := NewFleet(directory)
	lines, problems := indexLines(content)
	err = toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(fleet)
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		for _, setting := range unknown.Errors {
			line, _ := setting.Position()
			problems = append(problems, problem{line: line, text: "unknown setting " + lines.findName(line, setting.Key())})
		}
	} else if malformed, isMalformed := errors.AsType[*toml.DecodeError](err); isMalformed {
		line, _ := malformed.Position()
		text := strings.TrimPrefix(malformed.Error(), "toml: ")
		if match := typeErrorPattern.FindStringSubmatch(text); match != nil {
			text = fmt.Sprintf("the value is a TOML %s, expected %s", match[1], cmp.Or(descriptionsByGoType[match[2]], "the form in docs/reference/configuration.md"))
		}
		if name := lines.findName(line, malformed.Key()); name != "" {
			text = name + ": " + text
		}
		problems = []problem{{line: line, text: text}}
	} else if err != nil {
		line := findFailingLine(content, err)
		problems = []problem{{line: line, text: lines.findName(line, nil) + ": " + err.Error()}}
	}
	if len(problems) == 0 {
		problems = findProblems(fleet, lines)
	}
	var messages []error
	for _, next := range problems {
		messages = append(messages, fmt.Errorf("%s:%d: %s", path, next.line, next.text))
	}
	if len(messages) > 0 {
		return nil, errors.Join(messages...)
	}
	if database := fleet.Origin.Postgres; database != nil {
		database.PasswordFile = fleet.ResolvePath(database.PasswordFile)
	}
	for _, shard := range fleet.Shards {
		if database := shard.Postgres; database != nil {
			database.PasswordFile = fleet.ResolvePath(database.PasswordFile)
		}
	}
	return fleet, nil
}

// findFailingLine locates an error that the decoder reports without a position,
// such as that of a duration without quotes and a unit.
func findFailingLine(content []byte, cause error) (lineCount int) {
	size := 0
	for line := range bytes.Lines(content) {
		lineCount, size = lineCount+1, size+len(line)
		if err := toml.Unmarshal(content[:size], new(Fleet)); err != nil && err.Error() == cause.Error() {
			break
		}
	}
	return lineCount
}

// Save writes the fleet to path, after the comment header, and returns the result of Load.
func (f *Fleet) Save(path, header string) (*Fleet, error) {
	content, err := toml.Marshal(f)
	if err != nil {
		return nil, err
	}
	if err := fileutil.WriteFile(path, append([]byte("# "+header+"\n"), content...)); err != nil {
		return nil, err
	}
	return Load(path)
}
