// Package flow holds the flow control that the roles and the Go client share:
// rate limits, batching, stall detection and the popularity of keys.
package flow
