package memory

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/cdc/cdctest"
	"example.com/lodestar/internal/verify/testsize"
)

// defect is one breach of the connector contract.
type defect string

const (
	claimsVisibility     defect = "every commit is said to be visible"
	keepsSubtransactions defect = "no subtransaction is said to be aborted"
	forgetsCursor        defect = "the cursor is not restored"
	forgetsRevisions     defect = "a gap during a restart is not reported"
	hidesCommits         defect = "a marker's snapshot lacks earlier commits"
	skipsRows            defect = "a page omits its first row"
	reordersWrites       defect = "writes are applied in reverse"
	altersExportedValues defect = "an export's rows have other values than a query's"
)

func TestConformanceSuiteRejectsBrokenConnectors(t *testing.T) {
	testsize.SkipIfShort(t)
	t.Parallel()
	for broken, expected := range map[defect]struct{ checkName, message string }{
		claimsVisibility:     {"InvisibleCommitIsHeldBack", `price:{1} is "new", expected "old"`},
		keepsSubtransactions: {"AbortedChangesAreOmitted", `expected "kept"`},
		forgetsCursor:        {"StreamResumesWithoutAGap", "expected it to keep"},
		forgetsRevisions:     {"UnstreamedChangeIsAGapOfItsFamily", `price:{1} is "second", expected ""`},
		hidesCommits:         {"MarkerFollowsEachEarlierCommit", "after a marker"},
		skipsRows:            {"ScanReadsEachRowOnce", "the scan has"},
		reordersWrites:       {"WritesApplyInOrder", "with a higher version"},
		altersExportedValues: {"ExportHoldsEachRow", "the export has {value:altered"},
	} {
		t.Run(string(broken), func(t *testing.T) {
			t.Parallel()
			check := cdctest.Checks[slices.IndexFunc(cdctest.Checks, func(c cdctest.Check) bool { return c.Name == expected.checkName })]
			database := newTestDatabase(func(c *Connector) cdc.Connector { return brokenConnector{c, broken} })
			if err := check.Run(database, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), expected.message) {
				t.Fatalf("%s returned %v, expected an error with %q", check.Name, err, expected.message)
			}
		})
	}
}

type brokenConnector struct {
	*Connector
	defect defect
}

func (c brokenConnector) DecodeState(encoded []byte) (cdc.State, error) {
	state, err := c.Connector.DecodeState(encoded)
	if c.defect == forgetsCursor {
		state.Cursor = cdc.Cursor{}
	}
	if c.defect == forgetsRevisions {
		for name, f := range c.families {
			f.revision = c.database.tables[c.database.getTableName(name)].revision
		}
	}
	return state, err
}

func (c brokenConnector) OpenSession(ctx context.Context, options cdc.SessionOptions) (cdc.Session, error) {
	opened, err := c.Connector.OpenSession(ctx, options)
	if err != nil {
		return nil, err
	}
	return brokenSession{opened.(*session), c.defect}, nil
}

type brokenSession struct {
	*session
	defect defect
}

func (s brokenSession) OpenStream() (cdc.Stream, error) {
	opened, err := s.session.OpenStream()
	return brokenStream{opened.(*stream), s.defect}, err
}

func (s brokenSession) ListReaders() []cdc.Reader {
	return []cdc.Reader{brokenReader{reader{s.session}, s.defect}}
}

func (s brokenSession) SendWrites(writes []*cdc.Write) error {
	if s.defect == reordersWrites {
		slices.Reverse(writes)
	}
	return s.session.SendWrites(writes)
}

func (s brokenSession) OpenExport(ctx context.Context, server string, start cdc.Sequence) (cdc.ExportReader, error) {
	opened, err := s.session.OpenExport(ctx, server, start)
	if s.defect == altersExportedValues {
		opened = alteringExportReader{opened}
	}
	return opened, err
}

type alteringExportReader struct{ cdc.ExportReader }

func (r alteringExportReader) OpenTable(family *cdc.Family) cdc.TableReader {
	return alteringTableReader{r.ExportReader.OpenTable(family)}
}

type alteringTableReader struct{ cdc.TableReader }

func (r alteringTableReader) ReadPage(ctx context.Context, rowCount int, visit func(origin.Write)) (isLast bool, _ error) {
	return r.TableReader.ReadPage(ctx, rowCount, func(row origin.Write) { visit(origin.Write{Key: row.Key, Value: []byte("altered")}) })
}

type brokenStream struct {
	*stream
	defect defect
}

// fixedSnapshot gives one answer for all transactions.
type fixedSnapshot bool

func (s fixedSnapshot) HasEnded(cdc.TransactionID) bool { return bool(s) }

func (s brokenStream) TakeSnapshot() (cdc.Snapshot, error) {
	return s.replaceSnapshot(s.stream.TakeSnapshot())
}

func (s brokenStream) AdoptSnapshot(marker cdc.Snapshot) (cdc.Snapshot, error) {
	return s.replaceSnapshot(s.stream.AdoptSnapshot(marker))
}

func (s brokenStream) replaceSnapshot(seen cdc.Snapshot, err error) (cdc.Snapshot, error) {
	if s.defect == claimsVisibility || s.defect == hidesCommits {
		return fixedSnapshot(s.defect == claimsVisibility), err
	}
	return seen, err
}

func (s brokenStream) ListAborted(ids []cdc.TransactionID) ([]cdc.TransactionID, error) {
	if s.defect == keepsSubtransactions {
		return nil, nil
	}
	return s.stream.ListAborted(ids)
}

type brokenReader struct {
	reader
	defect defect
}

func (r brokenReader) ReadPage(query cdc.PageQuery, visit func(origin.Write) bool) ([]string, error) {
	isSkipped := r.defect == skipsRows
	return r.reader.ReadPage(query, func(row origin.Write) bool {
		if isSkipped {
			row.Key, isSkipped = nil, false
		}
		return visit(row)
	})
}
