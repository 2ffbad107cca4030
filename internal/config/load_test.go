package config

import (
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/security/pki"
)

const validFile = `regions = ["us", "eu"]
[origin]
server = { region = "us", host = "10.0.0.1" }
budget = 1200
[log]
replicas = [
  { region = "us", host = "2001:db8::1" },
  { region = "eu", host = "log.example", rpc_port = 9000 },
]
[[admission.servers]]
region = "us"
host = "10.0.0.1"
[[admission.servers]]
region = "us"
host = "10.0.0.2"
[cache]
initial_nodes = 2
hosts = ["10.1.0.0/24"]
memory = "1GiB"
[families]
price = { weight = 4 }
catalog = { max_stale = "10m" }
Reviews = { max_stale = "1h", weight = 2 }
`

func loadText(t *testing.T, directory, text string) (*Fleet, error) {
	t.Helper()
	path := filepath.Join(directory, FileName)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestLoadAppliesSettingsAndSecureDefaults(t *testing.T) {
	directory := t.TempDir()
	fleet, err := loadText(t, directory, validFile)
	if err != nil {
		t.Fatal(err)
	}
	if !fleet.Clients.TLS || !fleet.Clients.RequireCredentials || fleet.Profiling || fleet.Origin.Budget != 1200 || fleet.Cache.Memory != 1<<30 {
		t.Errorf("fleet = %+v, expected the file's values and secure defaults", fleet)
	}
	if limits := fleet.GetMaxStaleByFamily(); !maps.Equal(limits, map[string]time.Duration{"catalog": 10 * time.Minute, "Reviews": time.Hour}) {
		t.Errorf("GetMaxStaleByFamily = %v", limits)
	}
	if weights := fleet.GetWeightByFamily(); !maps.Equal(weights, map[string]int{"price": 4, "Reviews": 2}) {
		t.Errorf("GetWeightByFamily = %v", weights)
	}
	var addresses []string
	for _, process := range fleet.ListServers() {
		addresses = append(addresses, process.Name+" "+process.RPCAddr)
	}
	expected := []string{"origin 10.0.0.1:7412", "log-0 [2001:db8::1]:7422", "log-1 log.example:9000", "admission-0 10.0.0.1:7432", "admission-1 10.0.0.2:7432"}
	if !slices.Equal(addresses, expected) {
		t.Errorf("addresses = %q, expected %q", addresses, expected)
	}
	if hosts := fleet.ListCertificateHosts()[pki.RoleCache]; !slices.Contains(hosts, "10.1.0.0/24") || slices.Contains(hosts, "log.example") {
		t.Errorf("hosts of the cache certificate = %q, expected cache.hosts and no other role's host", hosts)
	}

	savedOnWindows := "\ufeff" + strings.ReplaceAll(strings.Replace(validFile, "budget", "Budget", 1), "\n", "\r\n\r\n")
	if variant, err := loadText(t, directory, savedOnWindows); err != nil || !reflect.DeepEqual(variant, fleet) {
		t.Errorf("with a byte order mark and CRLF, Load = %+v, %v, expected the same fleet", variant, err)
	}
	if saved, err := fleet.Save(filepath.Join(directory, "saved.toml"), "header"); err != nil || !reflect.DeepEqual(saved, fleet) {
		t.Errorf("Save = %+v, %v, expected the same fleet", saved, err)
	}
}

func TestLockedNodesAcceptEveryFormOfLoopback(t *testing.T) {
	if _, err := loadText(t, t.TempDir(), validFile+"[emulation]\nlocked_nodes = ['127.0.0.1:7402', '[::1]:7402', 'localhost:7402']\n"); err != nil {
		t.Fatal(err)
	}
}

func TestLoadNamesTheWrongSettingAndItsLine(t *testing.T) {
	for _, test := range []struct{ original, replacement, expectedError string }{
		{"budget", "budgte", ":4: unknown setting origin.budgte"},
		{"rpc_port", "port", ":8: unknown setting log.replicas[1].port"},
		{"[cache]", "[origin.mysql]\n[cache]", ":16: unknown setting origin.mysql"},
		{"{ weight = 4 }", "{ wieght = 4 }", ":21: unknown setting families.price.wieght"},
		{"1200", `"many"`, ":4: origin.budget: the value is a TOML string, expected a whole number without quotes"},
		{`["us", "eu"]`, `"us, eu"`, ":1: regions: the value is a TOML string, expected a list"},
		{`"10.0.0.2"`, `"10.0.0.256"`, `:15: admission.servers[1].host is "10.0.0.256"`},
		{"1200", "0", ":4: origin.budget is 0, expected at least 1"},
		{"1200", "100000001", ":4: origin.budget is 100000001, expected at least 1 and at most 100000000"},
		{`"1GiB"`, `"4096GiB"`, ":19: cache.memory is 4398046511104, expected at least 60MiB and at most 2048GiB"},
		{"1200", "1200\nBUDGET = 5", ":5: origin.budget is already set on line 4"},
		{"1200", "1200\nbudget = 5", ":5: origin.budget"},
		{"1200", "", ":4: "},
		{`"1GiB"`, `"much"`, `:19: cache.memory: size is "much"`},
		{`"1GiB"`, `"1MiB"`, ":19: cache.memory is 1048576, expected at least"},
		{`"10m"`, "600", `:22: families.catalog: duration is "600"`},
		{"[log]", "[log]\nretention = 600", `:6: log.retention: duration is "600"`},
		{"[families]", "[emulation]\nlocked_nodes = ['10.0.0.20:7402']\n[families]", `:21: emulation.locked_nodes is "10.0.0.20:7402", expected a loopback`},
		{`"10m"`, `"-1s"`, ":22: families.catalog.max_stale is -1s"},
		{"{ weight = 4 }", `{ max_stale = "1s" }`, ":21: families.price.max_stale is 1s, expected 0s"},
		{"weight = 4", "weight = 0", ":21: families.price.weight is 0, expected 1 to"},
		{"catalog =", `"catalog:" =`, `:22: families.catalog: is "catalog:"`},
		{`["us", "eu"]`, `["us", "eu", "us"]`, `:1: regions[2] is "us", expected each region once`},
		{`"eu", host = "log`, `"asia", host = "log`, `:8: log.replicas[1].region is "asia", expected one of regions`},
		{`"10.0.0.2"`, `"10.0.0.1"`, ":13: admission.servers[1].http_port is 7431, expected a port that is free on its host, but admission.servers[0].http_port on line 10"},
		{`"10.0.0.2"`, `"10.0.0.2:7432"`, `:15: admission.servers[1].host is "10.0.0.2:7432"`},
		{`"10.0.0.2"`, `"0.0.0.0"`, `:15: admission.servers[1].host is "0.0.0.0"`},
		{`"10.0.0.2"`, `"localhost"`, `:15: admission.servers[1].host is "localhost", expected all hosts or none to be loopback`},
		{"9000", "70000", ":8: log.replicas[1].rpc_port is 70000"},
		{"/24", "/8", `:18: cache.hosts[0]: host is "10.1.0.0/8"`},
		{"10.1.0.0/24", "*.role.lodestar.internal", ":18: cache.hosts[0]: host is"},
		{`server = { region = "us", host = "10.0.0.1" }`, "", `:2: origin.server.host is ""`},
		{"[origin]", "partitions = 100\n[origin]", ":2: partitions is 100"},
		{"[families]", "[clients]\nrequire_credentials = false\n[families]", `:3: origin.server.host is "10.0.0.1", expected a loopback address, because clients.require_credentials is false on line 21`},
		{"[families]", "[clients]\nidle_timeout = \"1s\"\n[families]", ":21: clients.idle_timeout is 1s, expected at least twice cache.request_timeout"},
		{validFile, "", ":1: log.replicas is a list of 0"},
	} {
		_, err := loadText(t, t.TempDir(), strings.Replace(validFile, test.original, test.replacement, 1))
		if err == nil || !strings.Contains(err.Error(), FileName+test.expectedError) {
			t.Errorf("with %q, error = %v, expected %q", test.replacement, err, test.expectedError)
		}
	}
}

func TestExampleFileLoads(t *testing.T) {
	if _, err := Load("../../deploy/lodestar.toml"); err != nil {
		t.Fatal(err)
	}
}
