package checker

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"
)

// Audit is one reply of the origin's GET /v1/audit.
type Audit struct {
	// Shard is the index of the origin's shard, and Replica its index in that. An AuditCollector sets them.
	Shard   int `json:"shard"`
	Replica int `json:"replica,omitempty"`
	// StartedUnixMillis identifies a process of that replica.
	StartedUnixMillis int64 `json:"started_unix_ms"`
	Budget            int64 `json:"budget"`
	ReadsTotal        int64 `json:"reads_total"`
	RejectedTotal     int64 `json:"rejected_total"`
	// ReadsPerMillisecond holds pairs of a Unix millisecond and a count.
	ReadsPerMillisecond [][2]int64 `json:"reads_per_ms"`
	// NowUnixMillis is the audit's time when the origin replied.
	NowUnixMillis int64 `json:"now_unix_ms"`
	// BudgetChanges holds pairs of a Unix millisecond and the budget of the
	// seconds that end from then on. Without any, Budget always applies.
	BudgetChanges [][2]int64 `json:"budget_changes"`
}

// FetchAudit returns the audit of the origin at httpAddr, a host and port, from
// since on. The zero time selects all that the origin retains.
func FetchAudit(ctx context.Context, httpAddr string, since time.Time) (Audit, error) {
	return fetchAudit(ctx, http.DefaultClient, httpAddr, since)
}

func fetchAudit(ctx context.Context, client *http.Client, httpAddr string, since time.Time) (Audit, error) {
	url := fmt.Sprintf("http://%s/v1/audit?since_ms=%d", httpAddr, max(since.UnixMilli(), 0))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, http.NoBody)
	if err != nil {
		return Audit{}, err
	}
	response, err := client.Do(request)
	if err != nil {
		return Audit{}, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return Audit{}, fmt.Errorf("GET %s: status is %s, expected 200", url, response.Status)
	}
	var audit Audit
	if err := json.NewDecoder(response.Body).Decode(&audit); err != nil {
		return Audit{}, fmt.Errorf("GET %s: %w", url, err)
	}
	return audit, nil
}

type auditSample struct{ unixMillis, count int64 }

// mergeAudits returns the reads of all origin processes in time order. Two audits
// of one process count a millisecond once, at the higher count, because the
// earlier audit may have been taken during it.
func mergeAudits(audits []Audit) []auditSample {
	type processMillisecond struct{ shard, replica, started, unixMillis int64 }
	processCounts := make(map[processMillisecond]int64)
	for _, audit := range audits {
		for _, pair := range audit.ReadsPerMillisecond {
			key := processMillisecond{int64(audit.Shard), int64(audit.Replica), audit.StartedUnixMillis, pair[0]}
			processCounts[key] = max(processCounts[key], pair[1])
		}
	}
	counts := make(map[int64]int64)
	for key, count := range processCounts {
		counts[key.unixMillis] += count
	}
	samples := make([]auditSample, 0, len(counts))
	for _, unixMillis := range slices.Sorted(maps.Keys(counts)) {
		samples = append(samples, auditSample{unixMillis, counts[unixMillis]})
	}
	return samples
}
