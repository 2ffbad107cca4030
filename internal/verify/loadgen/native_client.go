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

// maxSeedCount bounds the addresses that a Go client is given.
const maxSeedCount = 4

// nativeClient is one Go client.
type nativeClient struct {
	*region
	client Client
}

func (r *region) connectNativeClient(ctx context.Context, index int) (*nativeClient, error) {
	options := client.Options{Region: r.name, Timeout: r.options.Timeout, Dial: r.network.Dial, TLSConfig: r.options.TLS, Password: r.options.Token}
	nodes := r.listEntryNodes(r.name)
	seedCount := len(nodes)
	if r.options.Part != nil {
		seedCount = min(seedCount, maxSeedCount)
	}
	for distance := range seedCount {
		options.Addrs = append(options.Addrs, r.getNode(nodes[(index+distance)%len(nodes)]).Addr)
	}
	connected, err := r.options.Connect(ctx, options)
	if err != nil {
		return nil, err
	}
	return &nativeClient{r, connected}, nil
}

func (n *nativeClient) Close() error { return n.client.Close() }

func (n *nativeClient) startCall(c *call) {
	fleet, isLodestar := n.client.(*client.Client)
	if !isLodestar || c.operations[0].Kind.IsWrite() {
		n.workers.Start(c)
		return
	}
	keys, sent := formatKeys(c.operations), n.history.Now()
	fleet.StartMGet(context.Background(), keys, func(results []client.KeyResult) {
		c.failure = n.applyResults(c.operations, sent, results, nil)
		n.finishCall(c)
	}, selectReadOption(c.operations))
}

func (n *nativeClient) performCall(c *call) {
	if c.operations[0].Kind.IsWrite() {
		n.prepareValue(c)
		c.failure = n.performWrite(&c.operations[0], c.value)
	} else {
		c.failure = n.performReads(context.Background(), c.operations)
	}
	n.finishCall(c)
}

// performReads reads the keys of operations, which are of one Kind, in one MGet.
func (n *nativeClient) performReads(ctx context.Context, operations []history.Operation) failure {
	keys, sent := formatKeys(operations), n.history.Now()
	results, callError := n.client.MGet(ctx, keys, selectReadOption(operations))
	return n.applyResults(operations, sent, results, callError)
}

func selectReadOption(operations []history.Operation) client.ReadOption {
	if operations[0].Kind == history.KindStrictGet {
		return client.Strict()
	}
	return client.AllowStale()
}

func (n *nativeClient) applyResults(operations []history.Operation, sent time.Duration, results []client.KeyResult, callError error) (failed failure) {
	returned := n.history.Now()
	var checkedCount int64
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
			operation.Received = max(result.ReceivedAt.Sub(n.history.Start()), sent)
		}
		if result.Err != nil {
			n.applyError(operation, result.Err, &failed)
			continue
		}
		n.applyVersion(operation, result.Node, result.Version)
		operation.Source = sources[result.Source]
		if result.IsStale {
			operation.Outcome = history.OutcomeStale
		}
		if result.Exists {
			operation.Digest = history.DigestValue(result.Value)
		}
		checkedCount += n.checkReply(operation, result.Value)
	}
	n.replies.checkedCount.Add(checkedCount)
	return failed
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

// performWrite sends one write.
func (n *nativeClient) performWrite(operation *history.Operation, value []byte) (failed failure) {
	var result client.WriteResult
	var err error
	operation.Sent = n.history.Now()
	if operation.Kind == history.KindDelete {
		result, err = n.client.Delete(context.Background(), operation.Key.String())
	} else {
		result, err = n.client.Set(context.Background(), operation.Key.String(), value)
	}
	operation.Received = n.history.Now()
	if err == nil {
		n.applyVersion(operation, result.Node, result.Version)
	} else {
		n.applyError(operation, err, &failed)
	}
	return failed
}

// findNode accepts the NAME@ADDRESS by which a gateway identifies itself to a Go client.
func (g *Generator) findNode(reportedName string) history.NodeID {
	name, _, _ := strings.Cut(reportedName, "@")
	return g.history.GetNodeID(name)
}

func (g *Generator) applyVersion(operation *history.Operation, nodeName string, version uint64) {
	operation.Outcome, operation.Version = history.OutcomeOK, keyspace.Version(version)
	if operation.Node = g.findNode(nodeName); operation.Node == history.NoNode {
		g.reportProtocolError(fmt.Errorf("reply for %v names node %q, which is not in the node list", operation.Key, nodeName))
	}
}

// applyError records a client's error in operation and failed.
func (g *Generator) applyError(operation *history.Operation, err error, failed *failure) {
	if unknown, ok := errors.AsType[*client.UnknownWriteError](err); ok {
		operation.Outcome, operation.Node = history.OutcomeUnknown, g.findNode(unknown.Node)
	} else if refused, ok := errors.AsType[*client.RefusedError](err); ok {
		operation.Outcome, operation.Node = history.OutcomeRefused, g.findNode(refused.Node)
		failed.retryAfter, failed.reason = max(failed.retryAfter, refused.RetryAfter), refused.Reason
	} else if invalid, ok := errors.AsType[*client.InvalidError](err); ok {
		operation.Outcome, operation.Node = history.OutcomeInvalid, g.findNode(invalid.Node)
	} else if operation.Kind.IsWrite() {
		// The client promises that a write with any other error was not applied.
		operation.Outcome = history.OutcomeUnsent
	} else {
		operation.Outcome = history.OutcomeUnknown
	}
	if failed.reason == "" {
		failed.reason = err.Error()
	}
}
