package status

import (
	"maps"
	"strings"
	"testing"
	"time"

	"example.com/lodestar/internal/security/pki"
)

func TestCountTrafficSurvivesRestartsAndGaps(t *testing.T) {
	newNode := func(name string, startedUnixMS int64, uptimeSeconds float64, localCount uint64) Process {
		return Process{
			Member: Member{Name: name, Role: pki.RoleCache, Region: name}, StartedUnixMS: startedUnixMS, UptimeSeconds: uptimeSeconds,
			Cache: &Cache{Reads: Reads{Local: localCount}},
		}
	}
	previous := NewFleet(time.UnixMilli(10_000), []Process{newNode("steady", 1, 9, 100), newNode("restarted", 1, 9, 100), newNode("lost", 1, 9, 100)})
	current := NewFleet(time.UnixMilli(11_000), []Process{
		newNode("steady", 1, 10, 130), newNode("restarted", 10_500, 0.5, 7), newNode("joined", 10_500, 0.5, 5), newNode("returned", 1, 10, 900),
	})
	if counts, expected := CountTraffic(previous, current).Regions, map[string]Outcomes{"steady": {Reads: Reads{Local: 30}}, "restarted": {Reads: Reads{Local: 7}}, "joined": {Reads: Reads{Local: 5}}}; !maps.Equal(counts, expected) {
		t.Fatalf("counts = %v, expected %v", counts, expected)
	}
}

func TestHeadlineNamesARegionThatLacksAShard(t *testing.T) {
	newProcess := func(role pki.Role, region string, shard int) Process {
		return Process{Member: Member{Name: region, Role: role, Region: region, Shard: shard}, State: StateReady}
	}
	origins := []Process{newProcess(pki.RoleOrigin, "r0", 0), newProcess(pki.RoleOrigin, "r0", 1)}
	origins[0].Origin, origins[1].Origin = &Origin{Budget: 100}, &Origin{Budget: 100}
	fleet := NewFleet(time.Now(), append(origins, newProcess(pki.RoleCache, "r0", 0), newProcess(pki.RoleCache, "r0", 1), newProcess(pki.RoleCache, "r1", 0)))
	if h := BuildHeadline(fleet, new(Traffic)); h.Health != HealthImpaired || !strings.HasPrefix(h.Causes[0], "No cache node of shard 1 is ready in r1,") {
		t.Fatalf("headline = %+v, expected an impaired fleet and the missing shard", h)
	}
}
