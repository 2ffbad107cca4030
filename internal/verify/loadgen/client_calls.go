package loadgen

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/lodestar/client"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/verify/history"
)

var sources = [...]history.Source{
	client.SourceLocal:  history.SourceLocal,
	client.SourcePeer:   history.SourcePeer,
	client.SourceOrigin: history.SourceOrigin,
}

func (r *region) sendReads(operations []history.Operation) { r.sendReadsThrough(r.client, operations) }

func (r *region) sendReadsThrough(through Client, operations []history.Operation) {
	r.retryRefusals(0, operations, func(operations []history.Operation) time.Duration {
		return r.performReads(context.Background(), through, operations)
	})
}

func (r *region) sendWrite(operations []history.Operation) {
	if r.shouldUseDatabase() {
		r.writeDatabase(&operations[0], 0)
	} else {
		r.retryRefusals(0, operations, r.performWrite)
	}
}

// retryRefusals calls perform, which returns the longest retry-after, and offers
// the refused operations again if the mix says so.
func (r *region) retryRefusals(retryCount int, operations []history.Operation, perform func([]history.Operation) time.Duration) {
	retryAfter := perform(operations)
	mix := r.mix.Load()
	if retryCount >= mix.MaxRetries {
		return
	}
	if mix.IgnoresRetryAfter {
		retryAfter = 0
	}
	var retries []history.Operation
	for index := range operations {
		if refused := &operations[index]; refused.Outcome == history.OutcomeRefused {
			retries = append(retries, r.newOperation(history.ClassRetry, refused.Kind, refused.Key, r.history.Now()+retryAfter))
		}
	}
	if len(retries) == 0 {
		return
	}
	retry := call{retries, func(retries []history.Operation) { r.retryRefusals(retryCount+1, retries, perform) }}
	if !r.waitingRetries.add(retries[0].Scheduled, retry) {
		r.recordUnsent(retries)
	}
}

// performReads reads the keys of operations, which are of one Kind, in one MGet.
// It records them and returns the longest retry-after.
func (r *region) performReads(ctx context.Context, through Client, operations []history.Operation) (retryAfter time.Duration) {
	keys := formatKeys(operations)
	option := client.AllowStale()
	if operations[0].Kind == history.KindStrictGet {
		option = client.Strict()
	}
	sent := r.history.Now()
	results, callError := through.MGet(ctx, keys, option)
	returned := r.history.Now()
	missing := client.KeyResult{Err: callError}
	for index := range operations {
		operation := &operations[index]
		operation.Sent, operation.Received = sent, returned
		result := &missing
		if index < len(results) {
			result = &results[index]
		}
		// The client can hold back a refusal or a marked-stale reply while it tries
		// another node, so only a fresh answer counts from its arrival.
		if result.Err == nil && !result.IsStale && !result.ReceivedAt.IsZero() {
			operation.Received = max(result.ReceivedAt.Sub(r.history.Start()), sent)
		}
		if result.Err != nil {
			retryAfter = max(retryAfter, r.applyError(operation, result.Err))
			continue
		}
		r.applyVersion(operation, result.Node, result.Version)
		operation.Source = sources[result.Source]
		if result.IsStale {
			operation.Outcome = history.OutcomeStale
		}
		if result.Exists {
			operation.Digest = history.DigestValue(result.Value)
		}
	}
	r.checkReplies(operations, func(index int) []byte { return results[index].Value })
	r.history.Append(operations...)
	return retryAfter
}

// formatKeys returns the text of each operation's key. The texts share one allocation.
func formatKeys(operations []history.Operation) []string {
	keys := make([]string, len(operations))
	var text strings.Builder
	text.Grow(24 * len(operations))
	var buffer [32]byte
	for index := range operations {
		start := text.Len()
		text.Write(operations[index].Key.Append(buffer[:0]))
		keys[index] = text.String()[start:]
	}
	return keys
}

// performWrite sends and records one write, and returns its retry-after.
func (r *region) performWrite(operations []history.Operation) (retryAfter time.Duration) {
	operation := &operations[0]
	var result client.WriteResult
	var err error
	if operation.Kind == history.KindDelete {
		operation.Sent = r.history.Now()
		result, err = r.client.Delete(context.Background(), operation.Key.String())
	} else {
		value := r.newValue(operation.Key, 0)
		operation.Digest, operation.Sent = history.DigestValue(value), r.history.Now()
		result, err = r.client.Set(context.Background(), operation.Key.String(), value)
	}
	operation.Received = r.history.Now()
	if err == nil {
		r.applyVersion(operation, result.Node, result.Version)
		r.lastAcknowledged.Store(operation)
	} else {
		retryAfter = r.applyError(operation, err)
	}
	r.history.Append(operations...)
	return retryAfter
}

func (g *Generator) applyVersion(operation *history.Operation, nodeName string, version uint64) {
	operation.Outcome, operation.Version = history.OutcomeOK, keyspace.Version(version)
	if operation.Node = g.history.GetNodeID(nodeName); operation.Node == history.NoNode {
		g.reportProtocolError(fmt.Errorf("reply for %v names node %q, which is not in the node list", operation.Key, nodeName))
	}
}

// applyError records a client's error in operation, and returns its retry-after.
func (g *Generator) applyError(operation *history.Operation, err error) time.Duration {
	if unknown, ok := errors.AsType[*client.UnknownWriteError](err); ok {
		operation.Outcome, operation.Node = history.OutcomeUnknown, g.history.GetNodeID(unknown.Node)
	} else if refused, ok := errors.AsType[*client.RefusedError](err); ok {
		operation.Outcome, operation.Node = history.OutcomeRefused, g.history.GetNodeID(refused.Node)
		return refused.RetryAfter
	} else if invalid, ok := errors.AsType[*client.InvalidError](err); ok {
		operation.Outcome, operation.Node = history.OutcomeInvalid, g.history.GetNodeID(invalid.Node)
	} else if operation.Kind.IsWrite() {
		// The client promises that a write with any other error was not applied.
		operation.Outcome = history.OutcomeUnsent
	} else {
		operation.Outcome = history.OutcomeUnknown
	}
	return 0
}
