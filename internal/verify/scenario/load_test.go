package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/verify/loadgen"
)

func loadText(t *testing.T, content string, size Size) (*Scenario, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "own.toml")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path, size)
}

func TestBuiltInScenariosLoad(t *testing.T) {
	for _, name := range ListNames() {
		for _, size := range []Size{SizeFull, SizeSmall} {
			if scenario, err := Load(name, size); err != nil || len(scenario.Windows) == 0 || scenario.Description == "" {
				t.Errorf("Load(%q, %q) error = %v, expected a scenario with a description and windows", name, size, err)
			}
		}
	}
}

func TestLayersOverrideInOrder(t *testing.T) {
	const content = `extends = "donor-death"
steps = [{ after = "10s", mark = "fault" }, { mark = "donor_killed" }, { mark = "warm", after = "1s", small_after = "3s" }]
[fleet]
items = 5000
origin_budget = 77
log_inline_limit = 0
[small.fleet]
partitions = 4
`
	for _, text := range []string{content, "\uFEFF" + strings.ReplaceAll(content, "\n", "\r\n")} {
		full, err := loadText(t, text, SizeFull)
		if err != nil {
			t.Fatal(err)
		}
		small, err := loadText(t, text, SizeSmall)
		if err != nil {
			t.Fatal(err)
		}
		for name, isCorrect := range map[string]bool{
			"own key":             full.Fleet.Items == 5000 && full.Fleet.LogInlineLimit == 0 && small.Fleet.OriginBudget == 77,
			"inherited key":       full.Fleet.TransferRate == 4<<20 && len(full.Windows) == 3,
			"default key":         full.Fleet.NodesPerRegion == 4 && full.Fleet.Partitions == 256,
			"small tables":        small.Fleet.Partitions == 4 && small.Fleet.Items == 20_000 && small.Fleet.TransferRate == 256<<10,
			"replaced steps":      len(full.Steps) == 3 && full.Steps[0].Do.name == "",
			"scaled delay":        full.getDelay(&full.Steps[0]) == 10*time.Second && small.getDelay(&small.Steps[0]) == 1500*time.Millisecond,
			"small_after":         full.getDelay(&full.Steps[2]) == time.Second && small.getDelay(&small.Steps[2]) == 3*time.Second,
			"added, scaled rates": small.getMix(loadgen.Mix{WriteRate: 500}).WriteRate == 100,
		} {
			if !isCorrect {
				t.Errorf("%s is wrong:\nfull = %+v\nsmall = %+v", name, full, small)
			}
		}
	}
}

func TestInvalidFilesAreRejected(t *testing.T) {
	const steps = "steps = [{ after = \"1s\" }]\n"
	const window = steps + "[[windows]]\nfrom = \"start\"\nto = \"end\"\n"
	for content, expectedError := range map[string]string{
		"":                                         "step count is 0",
		steps + "[fleet]\nitmes = 3":               "own.toml:3:1: unknown key fleet.itmes",
		steps + "[small.fleet]\nbase_port = 3":     "own.toml:3:1: unknown key small.fleet.base_port",
		steps + "[fleet]\nitems = \"3\"":           "own.toml:3:",
		steps + "[fleet]\nregion_rtt = 60":         `duration is "60"`,
		steps + "[fleet]\nregions = 0":             "--regions is 0",
		steps + "[load]\nread_rate = -1":           "read_rate is -1",
		steps + "extends = \"nothing\"":            `scenario "nothing" is not built in`,
		"\nsteps = [":                              "own.toml:2:",
		"\nsteps = [{ do = \"explode\" }]":         "own.toml:2:",
		"\nsteps = [{ afetr = \"1s\" }]":           "own.toml:2:",
		`steps = [{ do = "kill" }]`:                `step 1: do = "kill" requires on`,
		`steps = [{ do = "heal", on = "r1" }]`:     "does not take on",
		`steps = [{ do = "kill", on = "r7" }]`:     `process selector is "r7"`,
		`steps = [{ mark = "a" }, { mark = "a" }]`: `step 2: mark is "a"`,
		`steps = [{ after = "-1s" }]`:              "negative",

		`steps = [{ do = "cut", routes = ["r0>r9"] }]`:                 `region is "r9"`,
		`steps = [{ do = "add_load", load = { max_retries = 1 } }]`:    "only rates",
		steps + "[[windows]]\nfrom = \"restart\"\nto = \"end\"":        `the mark "restart"`,
		window + `classes = ["bots"]`:                                  `class is "bots"`,
		window + `targets = ["fresh >= 0.99"]`:                         "own.toml:5:",
		window + `targets = ["speed >= 1"]`:                            `measure is "speed"`,
		window + `targets = ["time_to(fresh) <= 1s"]`:                  "expected a percentage",
		window + `targets = ["origin_use(fresh) <= 1%"]`:               "expected none",
		window + `targets = ["worst_second(decided_writes) >= 99.9%"]`: "works only with",
	} {
		if _, err := loadText(t, content, SizeFull); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("error for %q = %v, expected %q", content, err, expectedError)
		}
	}
}
