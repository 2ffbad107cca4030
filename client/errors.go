package client

import (
	"fmt"
	"time"

	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/router"
)

// ErrClosed is the error of an operation on a closed Client. A write that fails
// with it was not applied, unless the error is also an *UnknownWriteError.
var ErrClosed = router.ErrClosed

// RefusalCode is the cause of a refusal. A later release may add codes.
type RefusalCode = frontend.RefusalCode

// The causes.
const (
	// RefusalOther is any cause without a code of its own.
	RefusalOther = frontend.RefusalOther
	// RefusalOverloaded means that the process has no capacity for the request.
	RefusalOverloaded = frontend.RefusalOverloaded
	// RefusalOverBudget means that more reads need the origin than its budget allows.
	RefusalOverBudget = frontend.RefusalOverBudget
	// RefusalNoHead means that freshness cannot be proved without a head from the log.
	RefusalNoHead = frontend.RefusalNoHead
	// RefusalNoOrigin means that the origin is unreachable or shutting down.
	RefusalNoOrigin = frontend.RefusalNoOrigin
	// RefusalNoAdmission means that no admission server is reachable.
	RefusalNoAdmission = frontend.RefusalNoAdmission
	// RefusalNoLease means that the node may not answer under its name.
	RefusalNoLease = frontend.RefusalNoLease
	// RefusalStarting means that the process has not yet read a head.
	RefusalStarting = frontend.RefusalStarting
	// RefusalTimeout means that no fresh value was available by the deadline.
	RefusalTimeout = frontend.RefusalTimeout
	// RefusalNoRoute means that no node is reachable.
	RefusalNoRoute = frontend.RefusalNoRoute
	// RefusalInvalidKey means that the origin rejected the key. It travels only between processes: a client gets StatusInvalid.
	RefusalInvalidKey = frontend.RefusalInvalidKey
	// RefusalWrongShard means that the client's only node belongs to another shard, and has no placement map yet.
	RefusalWrongShard = frontend.RefusalWrongShard
)

// RefusedError reports an operation that was not performed and may be retried.
// A refused write was not applied.
type RefusedError struct {
	// Node is the cache node that refused. It is empty if the client refused,
	// because no node is reachable or its queue is full.
	Node       string
	RetryAfter time.Duration
	// Reason is for people, and may be reworded. Programs act on Code.
	Reason string
	Code   RefusalCode
}

func (e *RefusedError) Error() string {
	return fmt.Sprintf("lodestar: %srefused, retry after %v: %s", formatNode(e.Node), e.RetryAfter, e.Reason)
}

// UnknownWriteError reports a write that may or may not have been applied. It
// may still apply, once, at any later time. A write that fails with any other
// error was not applied.
type UnknownWriteError struct {
	// Node is the cache node that the write was sent to.
	Node   string
	Reason string
	// Cause is the error that ended the wait, such as the context's. It is nil if
	// the node itself reported the outcome as unknown.
	Cause error
}

func (e *UnknownWriteError) Error() string {
	return fmt.Sprintf("lodestar: %swrite outcome is unknown: %s", formatNode(e.Node), e.Reason)
}

// Unwrap returns e.Cause.
func (e *UnknownWriteError) Unwrap() error { return e.Cause }

// InvalidError reports a request that a retry cannot fix, such as a MinVersion
// that names a version that does not exist.
type InvalidError struct {
	Node   string
	Reason string
}

func (e *InvalidError) Error() string {
	return fmt.Sprintf("lodestar: %sinvalid request: %s", formatNode(e.Node), e.Reason)
}

// AuthError reports credentials that are missing, wrong or revoked, or a write
// with credentials that allow only reads. The operation was not performed.
type AuthError struct {
	// Node is empty in the error of New.
	Node   string
	Reason string
}

func (e *AuthError) Error() string {
	return fmt.Sprintf("lodestar: %saccess denied, check Options.Username and Options.Password: %s", formatNode(e.Node), e.Reason)
}

// LimitError reports a key, value or key count past its limit. Its fields are
// Quantity, Size and Limit. Nothing was sent.
type LimitError = keyspace.LimitError

func formatNode(name string) string {
	if name == "" {
		return ""
	}
	return "node " + name + ": "
}
