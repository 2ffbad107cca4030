package scenario

import (
	"bytes"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"example.com/lodestar/internal/verify/localcluster"
)

//go:embed defaults.toml
var defaultsFile []byte

//go:embed scenarios/*.toml
var builtInFiles embed.FS

// layer is one file's contribution to a scenario. Later layers override earlier ones.
type layer struct {
	fileName string
	content  []byte
}

// ListNames returns the names of the built-in scenarios, sorted.
func ListNames() []string {
	names, _ := fs.Glob(builtInFiles, "scenarios/*.toml") // The pattern is valid.
	for index, name := range names {
		names[index] = strings.TrimSuffix(path.Base(name), ".toml")
	}
	slices.Sort(names)
	return names
}

// Load returns the built-in scenario with this name, or else the one in the file at this path.
func Load(nameOrPath string, size Size) (*Scenario, error) {
	top, err := readBuiltIn(nameOrPath)
	if err != nil {
		content, fileError := os.ReadFile(nameOrPath)
		if fileError != nil {
			return nil, fmt.Errorf("%w, and is not a readable file: %w", err, fileError)
		}
		top = layer{nameOrPath, bytes.TrimPrefix(content, []byte("\uFEFF"))}
	}
	layers, err := collectLayers(top)
	if err != nil {
		return nil, err
	}
	scenario := &Scenario{Name: nameOrPath, Size: size, TimeScale: 1, LoadScale: 1, Fleet: localcluster.NewConfig()}
	for _, next := range layers {
		if err := scenario.applyLayer(next); err != nil {
			return nil, err
		}
	}
	if size == SizeSmall {
		// The [small] tables apply after every [fleet] table.
		overlay := struct{ Small smallSettings }{smallSettings{Fleet: scenario.Fleet}}
		for _, next := range layers {
			if err := toml.Unmarshal(next.content, &overlay); err != nil {
				return nil, next.describeError(err)
			}
		}
		scenario.Fleet, scenario.TimeScale, scenario.LoadScale = overlay.Small.Fleet, overlay.Small.TimeScale, overlay.Small.LoadScale
	}
	scenario.Fleet.BasePort = 0
	scenario.Fleet.NetworkFaults = slices.ContainsFunc(scenario.Steps, func(step Step) bool { return step.Do.name == "cut" || step.Do.name == "heal" })
	if err := scenario.Check(); err != nil {
		return nil, fmt.Errorf("%s: %w", top.fileName, err)
	}
	return scenario, nil
}

// LoadDemo returns the scenario gateway-baseline, sized to this machine and to about a minute.
func LoadDemo() (*Scenario, error) {
	scenario, err := Load("gateway-baseline", SizeSmall)
	if err != nil {
		return nil, err
	}
	coreCount := min(runtime.GOMAXPROCS(0), 32)
	scenario.Fleet.NodesPerRegion = min(max(coreCount/4, 2), 4)
	scenario.Fleet.Items = uint64(max(coreCount, 4)) * 25_000
	scenario.TimeScale, scenario.LoadScale = 0.6, float64(coreCount)/64
	return scenario, nil
}

func readBuiltIn(name string) (layer, error) {
	content, err := builtInFiles.ReadFile("scenarios/" + name + ".toml")
	if err != nil {
		return layer{}, fmt.Errorf("scenario %q is not built in (lodestar verify --list names those)", name)
	}
	return layer{name + ".toml", content}, nil
}

// collectLayers returns the defaults, the scenarios that top extends, and top.
func collectLayers(top layer) ([]layer, error) {
	var header struct{ Extends string }
	if err := toml.Unmarshal(top.content, &header); err != nil {
		return nil, top.describeError(err)
	}
	if header.Extends == "" {
		return []layer{{"defaults.toml", defaultsFile}, top}, nil
	}
	parent, err := readBuiltIn(header.Extends)
	if err != nil {
		return nil, fmt.Errorf("%s: extends: %w", top.fileName, err)
	}
	layers, err := collectLayers(parent)
	return append(layers, top), err
}

// applyLayer overrides the keys that next holds. An array replaces the earlier one.
func (s *Scenario) applyLayer(next layer) error {
	// The decoder would merge new tables into the elements of an existing slice.
	steps, windows := s.Steps, s.Windows
	s.Steps, s.Windows = nil, nil
	if err := toml.NewDecoder(bytes.NewReader(next.content)).DisallowUnknownFields().Decode(s); err != nil {
		return next.describeError(err)
	}
	if s.Steps == nil {
		s.Steps = steps
	}
	if s.Windows == nil {
		s.Windows = windows
	}
	return nil
}

// describeError adds the file name, line and column to a decoding error.
func (l layer) describeError(err error) error {
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		var problems []error
		for _, problem := range unknown.Errors {
			line, column := problem.Position()
			problems = append(problems, fmt.Errorf("%s:%d:%d: unknown key %s", l.fileName, line, column, strings.Join(problem.Key(), ".")))
		}
		return errors.Join(problems...)
	}
	if problem, hasPosition := errors.AsType[*toml.DecodeError](err); hasPosition {
		line, column := problem.Position()
		return fmt.Errorf("%s:%d:%d: %w", l.fileName, line, column, problem)
	}
	return fmt.Errorf("%s: %w", l.fileName, err)
}
