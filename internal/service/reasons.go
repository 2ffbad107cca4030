package service

// ReasonNoOrigin is the Reason of a write that a node refused because it cannot
// reach the origin. A node of another region may reach it.
const ReasonNoOrigin = "the origin is unreachable"
