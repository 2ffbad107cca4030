package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"example.com/lodestar/internal/security/pki"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/loadgen"
	"example.com/lodestar/internal/verify/localcluster"
	"example.com/lodestar/internal/verify/scoring"
)

// Plan is a scenario for a fleet on separate machines, whose load several
// generators share. It has no steps: its faults are injected from outside, at its marks.
type Plan struct {
	Description string `toml:"description"`
	// Marks holds the seconds from the start to each named instant. "end" is required.
	Marks map[string]int `toml:"marks"`
	// Faults describes, by mark, what is injected then. It labels the plot.
	Faults map[string]string `toml:"faults"`
	Load   loadgen.Mix       `toml:"load"`
	// ReadsUncachedItems extends the load to the items that were not preloaded.
	ReadsUncachedItems bool `toml:"reads_uncached_items"`
	// Burst reads one key that was not preloaded, through the clients of the main load. Its count is never scaled.
	Burst struct {
		At    instant `toml:"at"`
		Count int     `toml:"count"`
	} `toml:"burst"`
	// Windows select nodes with REGION, REGION:N for the first N cache nodes of a region, gateway or sidecar.
	Windows []Window `toml:"windows"`

	source layer
}

// LoadPlan reads the plan in the file at path.
func LoadPlan(path string) (*Plan, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parsePlan(layer{path, bytes.TrimPrefix(content, []byte("\uFEFF"))})
}

func parsePlan(source layer) (*Plan, error) {
	plan := &Plan{Marks: map[string]int{}, source: source}
	if err := toml.NewDecoder(bytes.NewReader(source.content)).DisallowUnknownFields().Decode(plan); err != nil {
		return nil, source.describeError(err)
	}
	plan.Marks[markStart] = 0
	if err := plan.check(); err != nil {
		return nil, fmt.Errorf("%s: %w", source.fileName, err)
	}
	return plan, nil
}

func (p *Plan) check() error {
	if p.Marks[markEnd] <= 0 || p.Burst.Count < 0 {
		return fmt.Errorf("marks.end is %d and burst.count is %d, expected above 0 and at least 0", p.Marks[markEnd], p.Burst.Count)
	}
	checkInstant := func(name string, at instant) error {
		if offset := p.getOffset(at); offset < 0 || offset > p.getOffset(instant{mark: markEnd}) {
			return fmt.Errorf("%s is %v after the start, expected from the start to the end", name, offset)
		}
		return scoring.CheckMembers(name, []string{at.mark}, slices.Sorted(maps.Keys(p.Marks)))
	}
	problems := []error{p.Load.Validate()}
	for _, mark := range slices.Sorted(maps.Keys(p.Faults)) {
		problems = append(problems, checkInstant("a key of faults", instant{mark: mark}))
	}
	if p.Burst.Count > 0 {
		problems = append(problems, checkInstant("burst.at", p.Burst.At))
	}
	for _, window := range p.Windows {
		err := errors.Join(checkInstant("from", window.From), checkInstant("to", window.To), scoring.CheckMembers("class", window.Classes, history.ClassNames[:]))
		if p.getOffset(window.From) >= p.getOffset(window.To) {
			err = errors.Join(err, errors.New("from is not before to"))
		}
		if len(window.Families)+len(window.Shards)+len(window.Keys)+len(window.Counters)+len(window.Checks) > 0 || window.HottestItems > 0 {
			err = errors.Join(err, errors.New("a plan's window takes no families, shards, keys, hottest_items, counters or checks"))
		}
		err = errors.Join(err, scoring.CheckNeeds(window.Targets, scoring.NeedsCPU), scoring.CheckMembers("client", window.Clients, history.ClientKindNames[:]))
		if err != nil {
			problems = append(problems, fmt.Errorf("window %q: %w", window.Name, err))
		}
	}
	return errors.Join(problems...)
}

// GetDuration returns the length of the load.
func (p *Plan) GetDuration() time.Duration { return p.getOffset(instant{mark: markEnd}) }

func (p *Plan) getOffset(at instant) time.Duration {
	return time.Duration(p.Marks[at.mark])*time.Second + at.offset
}

// listFilters returns a filter for each window, and then one for each region's whole run.
func (p *Plan) listFilters(start time.Time, nodes []history.Node) (filters []history.Filter, err error) {
	regions := history.New(nodes).Regions()
	for _, window := range p.Windows {
		filter := history.Filter{From: start.Add(p.getOffset(window.From)), To: start.Add(p.getOffset(window.To)), Regions: window.Regions, Classes: window.getClasses()}
		filter.Clients = window.getClientKinds()
		filter.Nodes, err = selectNodes(window.RepliedBy, nodes)
		_, onError := selectNodes(window.On, nodes)
		if err := errors.Join(err, onError, scoring.CheckMembers("region", window.Regions, regions)); err != nil {
			return nil, fmt.Errorf("%s: window %q: %w", p.source.fileName, window.Name, err)
		}
		filters = append(filters, filter)
	}
	for _, region := range regions {
		filters = append(filters, history.Filter{From: start, To: start.Add(p.getOffset(instant{mark: markEnd})), Regions: []string{region}})
	}
	return filters, nil
}

// selectNodes returns the names of the nodes that a comma-separated list of REGION, REGION:N, gateway or sidecar selects.
func selectNodes(list string, nodes []history.Node) (names []string, err error) {
	for selector := range strings.FieldsFuncSeq(list, func(character rune) bool { return character == ',' || character == ' ' }) {
		region, countText, _ := strings.Cut(selector, ":")
		remainingCount, err := strconv.Atoi(cmp.Or(countText, strconv.Itoa(len(nodes))))
		previousCount := len(names)
		for _, node := range nodes {
			group := node.Region
			if node.IsGateway {
				group = string(pki.RoleGateway)
			} else if node.IsSidecar {
				group = string(localcluster.RoleSidecar)
			}
			if group == region && remainingCount > 0 {
				names, remainingCount = append(names, node.Name), remainingCount-1
			}
		}
		if err != nil || len(names) == previousCount {
			return nil, fmt.Errorf("selector is %q, expected REGION, REGION:N, gateway or sidecar with at least one node", selector)
		}
	}
	return names, nil
}
