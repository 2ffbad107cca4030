package status

// RemovalPath is where the log's leader accepts a Removal, by POST.
const RemovalPath = "/v1/node-removals"

// Removal removes dead cache nodes from the placement map.
type Removal struct {
	Names []string `json:"names"`
	// GatewayNames lists gateways that have stopped for good. Every replica accepts them, and has its own list.
	GatewayNames []string `json:"gateway_names,omitempty"`
}
