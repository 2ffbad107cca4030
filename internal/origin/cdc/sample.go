package cdc

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/status"
	"example.com/lodestar/internal/task"
)

// This file serves lodestar audit. Its queries run as those of misses do, so they have the same permits and
// fences (I6). But no value comes from the store or the stream. See journal/decisions/sql-audit.md.

var errNoKeySampler = errors.New("the database cannot select random rows")

// KeySampler is a Reader that can select rows at random.
type KeySampler interface {
	// SampleKeys returns the keys of at most rowCount rows, and reads no others. Its errors are those of a Reader.
	SampleKeys(family *Family, rowCount int) ([][]byte, error)
}

// PartitionedMapping is a Mapping for whose rows SampleKeys has equal chances only from a certain rowCount.
type PartitionedMapping interface {
	CountPartitions() int
}

// ListFamilyNames returns the names of the mapped families, in order.
func (b *Backend) ListFamilyNames() []string { return b.GetFamilies().listNames() }

func (b *Backend) findSampledFamily(name string) (*Family, error) {
	families := b.GetFamilies()
	if families[name] == nil {
		return nil, fmt.Errorf("family is %q, expected one of %q", name, families.listNames())
	}
	return families[name], families[name].Failure
}

// SampleRows queries the keys of request.
func (b *Backend) SampleRows(ctx context.Context, request *status.RowsRequest) (*status.RowSamples, error) {
	s, err := b.sessions.awaitSession()
	if err != nil {
		return nil, err
	}
	reads, queries := b.prepareSampleReads(request.Keys)
	permitCount, err := b.querySamples(ctx, s, queries)
	if err != nil {
		return nil, err
	}
	// The marker shows that the server had not been replaced, and that the store has a version for each commit that the query saw.
	progress, err := s.awaitProgress()
	if err != nil {
		return nil, err
	}
	samples := &status.RowSamples{Rows: make([]status.RowSample, len(reads)), PermitCount: permitCount}
	var lastIndex keyspace.Index
	for index, read := range reads {
		var stored origin.Row
		if read.err == nil {
			stored, read.err = b.history.readChangedRow(read.family, read.state.Key)
		}
		if samples.Rows[index], err = b.buildRowSample(read, stored.Version, &progress); err != nil {
			samples.Rows[index] = status.RowSample{Error: err.Error()}
		}
		lastIndex = max(lastIndex, stored.Index)
	}
	return samples, b.awaitSequencedInSession(s, lastIndex)
}

// prepareSampleReads returns a read for each key, and those of them that need a query.
func (b *Backend) prepareSampleReads(keys [][]byte) (reads, queries []*keyRead) {
	families := b.GetFamilies()
	for _, key := range keys {
		read := &keyRead{state: origin.Write{Key: key, IsDelete: true}, reserve: func([]byte) error { return nil }}
		if read.family, read.err = families.findReadable(key); read.err == nil {
			read.texts, read.err = read.family.Mapping.ParseKey(key)
		}
		if read.err == nil {
			queries = append(queries, read)
		} else if errors.Is(read.err, ErrImpossibleKey) {
			read.err = nil
		}
		reads = append(reads, read)
	}
	return reads, queries
}

// querySamples borrows a permit for each key. As for a miss, the further rows of a list are paid for after the query.
func (b *Backend) querySamples(ctx context.Context, s *session, queries []*keyRead) (permitCount int, _ error) {
	if len(queries) == 0 {
		return 0, nil
	}
	returnPermits, err := b.server.host.BorrowPermits(ctx, len(queries))
	if err != nil {
		return 0, err
	}
	for _, read := range queries {
		read.deadline = s.scheduler.Now().Add(readTimeout)
	}
	err = s.queries.submitRequest(s.ctx, &queryRequest{reads: queries}, readTimeout)
	if returnPermits(); err != nil {
		return 0, err
	}
	for _, read := range queries {
		permitCount += max(read.rowCount, 1)
	}
	// The gate has counted those rows, so a shortage here need not waste the result.
	if returnPermits, err = b.server.host.BorrowPermits(s.ctx, permitCount-len(queries)); err == nil {
		returnPermits()
	}
	return permitCount, nil
}

func (b *Backend) buildRowSample(read *keyRead, lastVersion keyspace.Version, progress *markerProgress) (sample status.RowSample, _ error) {
	family, state := read.family, &read.state
	switch {
	case read.err != nil:
		return sample, read.err
	case state.IsInvalidation:
		return sample, fmt.Errorf("the value exceeds the limit of %d bytes", keyspace.MaxValueBytes)
	case slices.Contains(progress.LaggingFamilies, family.Name), slices.Contains(progress.suspendedFamilies, family.Name):
		return sample, errLagging
	case !b.GetFamilies().continues(family):
		return sample, errGenerationEnded
	}
	sample.LastVersion, sample.History = lastVersion, fmt.Sprint(b.history.store.GetLogID(), family.generation)
	if sample.Exists = !state.IsDelete; sample.Exists {
		digest := sha256.Sum256(state.Value)
		if sample.Digest = digest[:]; len(state.Value) <= status.MaxSampleValueBytes {
			sample.Value = state.Value
		}
	}
	return sample, nil
}

// awaitSequencedInSession returns nil if the log has committed the records of s through index. After s, they may be those of a successor.
func (b *Backend) awaitSequencedInSession(s *session, index keyspace.Index) error {
	for deadline := s.scheduler.Now().Add(EvidenceTimeout); s.scheduler.Now().Before(deadline); {
		isSequenced := false
		b.server.env.Do(func() { isSequenced = b.server.host.CheckNotStandby() == nil && b.server.host.GetSequenced() >= index })
		if isSequenced && s.ctx.Err() == nil {
			return nil
		}
		if task.Sleep(s.ctx, s.scheduler, pollInterval) != nil {
			return ErrDisconnected
		}
	}
	return fmt.Errorf("the log has not committed index %d within %v", index, EvidenceTimeout)
}

// SampleKeys returns the keys of random rows of a family.
func (b *Backend) SampleKeys(ctx context.Context, request *status.KeysRequest) (*status.KeySamples, error) {
	s, err := b.sessions.awaitSession()
	if err != nil {
		return nil, err
	}
	family, err := b.findSampledFamily(request.Family)
	if err != nil {
		return nil, err
	}
	samples := &status.KeySamples{PermitCount: request.Count}
	if partitioned, hasPartitions := family.Mapping.(PartitionedMapping); hasPartitions {
		samples.PermitCount = max(request.Count, partitioned.CountPartitions())
	}
	returnPermits, err := b.server.host.BorrowPermits(ctx, samples.PermitCount)
	if err != nil {
		return nil, err
	}
	defer returnPermits()
	query := &keySampleQuery{family: family, rowCount: samples.PermitCount}
	if err := s.queries.submitRequest(s.ctx, &queryRequest{sample: query}, readTimeout); err != nil {
		return nil, err
	}
	samples.Keys = query.keys
	return samples, query.err
}

// keySampleQuery is one call of KeySampler.SampleKeys.
type keySampleQuery struct {
	family   *Family
	rowCount int
	keys     [][]byte
	err      error
}

// answerKeySample returns an error only if the connection is unusable. It records no failure, because misses may still succeed.
func (r *queryRunner) answerKeySample(ctx context.Context, reader Reader, query *keySampleQuery) error {
	sampler, isSampler := reader.(KeySampler)
	if query.err = r.failures.CheckUnlocked(query.family); !isSampler {
		query.err = errNoKeySampler
	}
	if query.err != nil {
		return nil
	}
	var permitCount int
	if permitCount, query.err = r.awaitPermits(ctx, query.rowCount, r.scheduler.Now().Add(readTimeout)); query.err != nil {
		return nil
	}
	query.keys, query.err = sampler.SampleKeys(query.family, permitCount)
	if _, err := splitError(query.err); err != nil {
		return fmt.Errorf("select random rows: %w", err) // The query may still run, so its permits stay in use.
	}
	r.permits.ReleasePermits(permitCount)
	return nil
}
