package status

// RemovalPath is where the log's leader accepts a Removal, by POST.
const RemovalPath = "/v1/node-removals"

// Removal removes dead cache nodes from the placement map.
type Removal struct {
	Names []string `json:"names"`
}
