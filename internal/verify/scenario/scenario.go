// Package scenario runs a fault scenario on a local fleet under load, and judges
// the result from the clients' history, the origin's audit and the metrics.
// Scenarios are TOML files; docs/develop/scenario-files.md describes the format.
package scenario

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/verify/history"
	"example.com/lodestar/internal/verify/loadgen"
	"example.com/lodestar/internal/verify/localcluster"
	"example.com/lodestar/internal/verify/scoring"
)

// Size selects a scenario's scale.
type Size string

// The sizes.
const (
	// SizeFull runs a scenario as written, and applies its targets.
	SizeFull Size = "full"
	// SizeSmall applies the [small] table, and judges only promises and checks.
	SizeSmall Size = "small"
)

// The marks with a meaning of their own.
const (
	markStart = "start"
	markEnd   = "end"
	// markFault ends the interval that gives a scenario's earlier figures.
	markFault = "fault"
)

const maxStepFactor = 1000

// Scenario is a fleet, a load, a sequence of steps and the windows to score.
type Scenario struct {
	Name string `toml:"-"`
	Size Size   `toml:"-"`
	// TimeScale multiplies each step's delay, and LoadScale each rate.
	TimeScale float64 `toml:"-"`
	LoadScale float64 `toml:"-"`
	// Capacity, unless it is 0, replaces the measured capacity, in key reads per second.
	Capacity float64 `toml:"-"`

	Description string `toml:"description"`
	// Extends names a built-in scenario that supplies every omitted key.
	Extends string `toml:"extends"`
	Seed    uint64 `toml:"seed"`
	// SpareNodes holds the region of each cache node that a step starts later.
	SpareNodes []string `toml:"spare_nodes"`
	// PrimedShare is the share of items, hottest first, to write before the load starts.
	PrimedShare float64 `toml:"primed_share"`
	// ReadBackKeys bounds the written keys that are read back at the end; 0 means all.
	ReadBackKeys int `toml:"read_back_keys"`
	// Clients holds each region's application processes.
	Clients loadgen.ClientCounts `toml:"clients"`
	// IsSampled makes the history keep the operations of only some keys, as in a Plan.
	IsSampled bool `toml:"sampled"`
	// CapacityShare, unless it is 0, scales Load to that share of the fleet's capacity, which a full-size run measures first.
	CapacityShare float64   `toml:"capacity_share"`
	CPUQuota      CPUQuotas `toml:"cpu_quota"`
	// HostCores, unless it is 0, is the GOMAXPROCS of each node and gateway, as on hosts with that many cores.
	HostCores uint8 `toml:"host_cores"`
	// SharedCores holds lists of selectors. The processes of each list share one core.
	SharedCores []string `toml:"shared_cores"`
	// RecoveryChecks must come to hold in every region after the last step, under load, within
	// RecoveryTimeout. They apply at the small size.
	RecoveryChecks  []scoring.Target `toml:"recovery_checks"`
	RecoveryTimeout config.Duration  `toml:"recovery_timeout"`

	Fleet localcluster.Config `toml:"fleet"`
	Load  loadgen.Mix         `toml:"load"`
	Small smallSettings       `toml:"small"`
	Steps []Step              `toml:"steps"`

	Windows []Window `toml:"windows"`
	// Overall and Recovered are windows that a scenario inherits and may adjust.
	Overall   Window `toml:"overall"`
	Recovered Window `toml:"recovered"`
}

type smallSettings struct {
	TimeScale float64             `toml:"time_scale"`
	LoadScale float64             `toml:"load_scale"`
	Fleet     localcluster.Config `toml:"fleet"`
}

// Step is a delay followed by an optional action. Steps run in sequence.
type Step struct {
	After config.Duration `toml:"after"`
	// SmallAfter replaces the scaled After at the small size.
	SmallAfter *config.Duration `toml:"small_after"`
	// Mark names the instant between the delay and the action.
	Mark string     `toml:"mark"`
	Do   actionName `toml:"do"`
	// On is a comma-separated list of process selectors.
	On string `toml:"on"`

	Key        *keyText    `toml:"key"`
	Count      int         `toml:"count"`
	ValueBytes int         `toml:"value_bytes"`
	Routes     []routeText `toml:"routes"`
	Load       loadgen.Mix `toml:"load"`
	// Factor multiplies the load of Regions, or the CPU quota of the processes.
	Factor  float64  `toml:"factor"`
	Regions []string `toml:"regions"`
	// Share is the part of the time for which each process stalls.
	Share float64 `toml:"share"`
	// Interval is the delay after each process of a rolling restart, or the length of a surge.
	Interval config.Duration `toml:"interval"`
}

// Window selects operations and processes in an interval, and sets bounds on them.
type Window struct {
	Name string  `toml:"name"`
	From instant `toml:"from"`
	To   instant `toml:"to"`

	Regions      []string `toml:"regions"`
	Classes      []string `toml:"classes"`
	Clients      []string `toml:"clients"`
	Families     []string `toml:"families"`
	Keys         string   `toml:"keys"`
	Shards       []int    `toml:"shards"`
	HottestItems uint64   `toml:"hottest_items"`
	RepliedBy    string   `toml:"replied_by"`
	// On selects the processes whose metrics and logs are measured.
	On string `toml:"on"`

	// Counters are series whose growth is reported without a bound.
	Counters []string `toml:"counters"`
	// Targets apply at the full size only, and Checks at every size.
	Targets []scoring.Target `toml:"targets"`
	Checks  []scoring.Target `toml:"checks"`
}

// The values of Window.Keys.
const (
	keysHot          = "hot"
	keysPreloaded    = "preloaded"
	keysNotPreloaded = "not_preloaded"
)

// instant is a mark plus an offset, written as "restart" or "end-5s". Offsets
// are never scaled.
type instant struct {
	mark   string
	offset time.Duration
}

const markSyntax = `[a-z][a-z0-9_]*`

var (
	markPattern    = regexp.MustCompile(`^` + markSyntax + `$`)
	instantPattern = regexp.MustCompile(`^(` + markSyntax + `)([+-].+)?$`)
)

func (i *instant) UnmarshalText(text []byte) (err error) {
	parts := instantPattern.FindStringSubmatch(strings.ReplaceAll(string(text), " ", ""))
	if parts == nil {
		return fmt.Errorf("instant is %q, expected a mark with an optional offset, such as restart or end-5s", text)
	}
	*i = instant{mark: parts[1]}
	if parts[2] != "" {
		i.offset, err = time.ParseDuration(parts[2])
	}
	return err
}

type keyText struct{ key history.Key }

func (k *keyText) UnmarshalText(text []byte) (err error) {
	k.key, err = history.ParseKey(string(text))
	return err
}

type routeText struct{ from, to string }

func (r *routeText) UnmarshalText(text []byte) error {
	r.from, r.to, _ = strings.Cut(string(text), ">")
	if r.from == "" || r.to == "" || r.from == r.to {
		return fmt.Errorf("route is %q, expected two regions, such as r1>r0", text)
	}
	return nil
}

// SetShardCount divides the fleet into shards. It adds nodes and partitions until each shard has two of each per region,
// and a gateway for RESP clients, whose pages span the shards.
func (s *Scenario) SetShardCount(count int) {
	s.Fleet.Shards = count
	if count > 1 {
		s.Fleet.NodesPerRegion = max(s.Fleet.NodesPerRegion, 2*count)
		s.Fleet.Partitions = max(s.Fleet.Partitions, 2*int(s.Fleet.GetShardCount().GetMinPartitionCount()))
	}
	if count > 1 && s.Clients.HasRESPClients() {
		s.Fleet.GatewaysPerRegion = max(s.Fleet.GatewaysPerRegion, 1)
	}
}

func (s *Scenario) getDelay(step *Step) time.Duration {
	if s.Size == SizeSmall && step.SmallAfter != nil {
		return step.SmallAfter.Duration
	}
	return s.scaleDuration(step.After)
}

func (s *Scenario) scaleDuration(duration config.Duration) time.Duration {
	return time.Duration(float64(duration.Duration) * s.TimeScale)
}

func getRates(mix *loadgen.Mix) []*float64 {
	return []*float64{
		&mix.ReadRate, &mix.WriteRate, &mix.HotWriteRate, &mix.CrawlerRate, &mix.ChurnReadRate, &mix.ChurnWriteRate, &mix.RESPRate, &mix.TurnoverRate,
	}
}

// getMix returns the scenario's load plus the rates of extra, scaled.
func (s *Scenario) getMix(extra loadgen.Mix) loadgen.Mix {
	mix := s.Load
	extraRates := getRates(&extra)
	for index, rate := range getRates(&mix) {
		*rate = (*rate + *extraRates[index]) * s.LoadScale
	}
	return mix
}

func (s *Scenario) hasMark(mark string) bool {
	return mark == markStart || mark == markEnd || slices.ContainsFunc(s.Steps, func(step Step) bool { return step.Mark == mark })
}

// getWindows returns the windows to score. The small size omits a window that
// has an offset and no check, because its interval may not exist at that scale.
func (s *Scenario) getWindows() []Window {
	windows := slices.Clone(s.Windows)
	if s.hasMark(markFault) && !s.IsSampled {
		windows = append(windows, s.Recovered)
	}
	return slices.DeleteFunc(append(windows, s.Overall), func(window Window) bool {
		return s.Size == SizeSmall && len(window.Checks) == 0 && (window.From.offset != 0 || window.To.offset != 0)
	})
}

// Check returns an error that names each invalid setting.
func (s *Scenario) Check() error {
	var problems []error
	report := func(where string, err error) {
		if err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", where, err))
		}
	}
	if err := s.Fleet.Check(); err != nil {
		return fmt.Errorf("fleet: %w", err)
	}
	report("load", s.getMix(loadgen.Mix{}).Validate())
	report("spare_nodes", scoring.CheckMembers("region", s.SpareNodes, s.Fleet.GetRegionNames()))
	require := func(isValid bool, name string, value any, expected string) {
		if !isValid {
			problems = append(problems, fmt.Errorf("%s is %v, expected %s", name, value, expected))
		}
	}
	require(s.Fleet.Items > 0, "fleet.items", s.Fleet.Items, "at least 1")
	require(len(s.Steps) > 0, "step count", len(s.Steps), "at least 1")
	require(s.TimeScale > 0, "time scale", s.TimeScale, "more than 0")
	require(s.LoadScale > 0, "load scale", s.LoadScale, "more than 0")
	require(s.PrimedShare >= 0 && s.PrimedShare <= 1, "primed_share", s.PrimedShare, "0 to 1")
	require(s.ReadBackKeys >= 0, "read_back_keys", s.ReadBackKeys, "at least 0")
	require(s.CapacityShare == 0 || s.CapacityShare > 0 && s.Load.ReadRate > 0, "capacity_share", s.CapacityShare, "0, or more with a read_rate")
	require(s.Capacity == 0 || s.Capacity > 0 && s.CapacityShare > 0, "capacity", s.Capacity, "0, or more with a capacity_share")
	require(min(s.CPUQuota.Cache, s.CPUQuota.Gateway) >= 0 && max(s.CPUQuota.Cache, s.CPUQuota.Gateway) <= 1, "cpu_quota", s.CPUQuota, "shares of 0 to 1")
	report("shared_cores", s.checkSelectors(strings.Join(s.SharedCores, ",")))
	report("recovery_checks", scoring.CheckNeeds(s.RecoveryChecks, scoring.NeedsScore))
	marks := []string{markStart, markEnd}
	for index, step := range s.Steps {
		report(fmt.Sprintf("step %d", index+1), s.checkStep(&step, marks))
		marks = append(marks, step.Mark)
	}
	for _, window := range s.getWindows() {
		report(fmt.Sprintf("window %q", window.Name), s.checkWindow(&window))
	}
	return errors.Join(problems...)
}

func (s *Scenario) checkStep(step *Step, earlierMarks []string) error {
	action := actions[step.Do.name]
	extra := step.Load
	for _, rate := range getRates(&extra) {
		*rate = 0
	}
	switch {
	case s.getDelay(step) < 0 || step.Interval.Duration < 0 || step.Count < 0 || step.ValueBytes < 0:
		return errors.New("after, interval, count or value_bytes is negative")
	case step.Mark != "" && (!markPattern.MatchString(step.Mark) || slices.Contains(earlierMarks, step.Mark)):
		return fmt.Errorf("mark is %q, expected an unused name of lower-case letters, digits and underscores", step.Mark)
	case !(step.Factor >= 0 && step.Factor <= maxStepFactor):
		return fmt.Errorf("factor is %v, expected above 0 and at most %d", step.Factor, maxStepFactor)
	case !(step.Share >= 0 && step.Share < 1):
		return fmt.Errorf("share is %v, expected above 0 and below 1", step.Share)
	case extra != loadgen.Mix{}:
		return errors.New("load may hold only rates")
	}
	for _, argument := range []struct {
		name    string
		isGiven bool
	}{
		{"on", step.On != ""}, {"key", step.Key != nil}, {"routes", len(step.Routes) > 0}, {"load", step.Load != loadgen.Mix{}},
		{"count", step.Count != 0}, {"value_bytes", step.ValueBytes != 0}, {"interval", step.Interval.Duration != 0},
		{"factor", step.Factor != 0}, {"regions", len(step.Regions) > 0}, {"share", step.Share != 0},
	} {
		isRequired := slices.Contains(strings.Fields(action.required), argument.name)
		if isRequired && !argument.isGiven {
			return fmt.Errorf("do = %q requires %s", step.Do.name, argument.name)
		}
		if argument.isGiven && !isRequired && !slices.Contains(strings.Fields(action.optional), argument.name) {
			return fmt.Errorf("do = %q does not take %s", step.Do.name, argument.name)
		}
	}
	regions := slices.Clone(step.Regions)
	for _, route := range step.Routes {
		regions = append(regions, route.from, route.to)
	}
	return errors.Join(step.Load.Validate(), s.checkSelectors(step.On), scoring.CheckMembers("region", regions, s.Fleet.GetRegionNames()))
}

func (s *Scenario) checkWindow(window *Window) error {
	for _, bound := range []instant{window.From, window.To} {
		if !s.hasMark(bound.mark) {
			return fmt.Errorf("from or to names the mark %q, expected start, end or the mark of a step", bound.mark)
		}
	}
	if slices.ContainsFunc(window.Shards, func(shard int) bool { return shard < 0 || shard >= s.Fleet.Shards }) {
		return fmt.Errorf("shards is %v, expected indexes from 0 to %d", window.Shards, s.Fleet.Shards-1)
	}
	if s.IsSampled {
		if err := window.checkTallied(); err != nil {
			return err
		}
	}
	return errors.Join(
		scoring.CheckMembers("client", window.Clients, history.ClientKindNames[:]),
		scoring.CheckMembers("region", window.Regions, s.Fleet.GetRegionNames()),
		scoring.CheckMembers("class", window.Classes, history.ClassNames[:]),
		scoring.CheckMembers("family", window.Families, dataset.Families[:]),
		scoring.CheckMembers("keys", strings.Fields(window.Keys), []string{keysHot, keysPreloaded, keysNotPreloaded}),
		s.checkSelectors(window.On), s.checkSelectors(window.RepliedBy),
	)
}
