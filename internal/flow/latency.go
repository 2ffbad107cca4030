package flow

// LatencyBuckets are the bounds of latency histograms, in seconds. One is LatencyTarget.
var LatencyBuckets = []float64{0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.25, 0.5, 1}
