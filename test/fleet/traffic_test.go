package fleet

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"example.com/lodestar/internal/config"
)

func TestFamiliesAreCountedEverywhereAndKeysNeedReadAccess(t *testing.T) {
	acquireFleetSlot(t)
	directory := t.TempDir()
	up, processes := startUp(t, directory, "--regions", "1", "--nodes-per-region", "1", "--gateways-per-region", "1", "--sidecars-per-region", "1",
		"--items", "100", "--preload", "0.5", "--partitions", "8", "--secure-clients")
	operator, err := config.OperatorFlags{FileFlags: config.FileFlags{Dir: directory}}.Load()
	requireSuccess(t, err)
	monitorToken := runLodestar(t, "credentials", "--dir", directory, "add", "monitoring", "--access", "monitor")
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: operator.TLS}}
	fetchAs := func(token, url string) string {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, http.NoBody)
		requireSuccess(t, err)
		if request.URL.Scheme == "https" { // The sidecar trusts local users.
			request.Header.Set("Authorization", "Bearer "+token)
		}
		_, body := fetchReply(client, request)
		return body
	}
	baseURLs := []string{"https://" + processes["cache-r0-0"].HTTPAddr, "https://" + processes["gateway-r0-0"].HTTPAddr, "http://" + processes["sidecar-r0-0"].HTTPAddr}
	countsPattern := regexp.MustCompile(`lodestar_family_reads_total\{(family="price",outcome="local"|family="stock",outcome="origin")\} [1-9]`)
	for index, baseURL := range baseURLs {
		waitUntil(t, baseURL+" counts a hit of price and a miss of stock", func() bool {
			fetchAs(operator.Token, fmt.Sprintf("%s/v1/batch?key=price:{1}&key=stock:{%d}", baseURL, 90+index))
			metrics := fetchAs(operator.Token, baseURL+"/metrics")
			return len(countsPattern.FindAllString(metrics, -1)) == 2
		})
	}
	pageURL := waitForStatusPageURL(up)
	waitUntil(t, "the hot key is shown to a reader, and to no monitor", func() bool {
		fetchAs(operator.Token, baseURLs[0]+"/v1/batch?key=price:{1}")
		nodeStatus, page := fetchAs(monitorToken, baseURLs[0]+"/v1/status?hot_keys=true"), fetchAs(monitorToken, pageURL)
		if strings.Contains(nodeStatus, "key_base64") || strings.Contains(page, "price:{1}") {
			t.Fatalf("a monitor sees a key:\n%s\n%s", nodeStatus, page)
		}
		return strings.Contains(nodeStatus, `"hides_hot_keys":true`) && strings.Contains(page, "<td>price</td>") && strings.Contains(fetchAs(operator.Token, pageURL), "price:{1}")
	})
}
