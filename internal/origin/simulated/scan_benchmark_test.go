package simulated

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/origin/dataset"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/origin/scanner"
)

// BenchmarkScanPage scans an origin of which 1% of the keys were written.
func BenchmarkScanPage(b *testing.B) {
	const pageRowCount = 20_000
	requireNoError := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	disk, base := vfs.NewMem(), dataset.Dataset{Items: 3_000_000, PriceBytes: 32, StockBytes: 16, CatalogBytes: 256}
	requireNoError(Create(disk, "/origin", base))
	_, err := rowstore.BindLog(disk, "/origin", 1)
	requireNoError(err)
	database, err := Open(disk, "/origin", rowstore.Options{Logger: slog.New(slog.DiscardHandler)})
	requireNoError(err)
	requireNoError(database.EnableWrites())
	defer database.Close()
	for keyIndex := uint64(0); keyIndex < base.CountKeys(); keyIndex += 100 {
		_, err = database.Commit([]origin.Write{{Key: dataset.AppendKeyAt(nil, keyIndex), Value: make([]byte, 32)}})
		requireNoError(err)
	}
	query := scanner.PageQuery{MaxRowCount: pageRowCount}
	for b.Loop() {
		query.Cursor, err = database.ScanPage(query, new(scanner.Page))
		requireNoError(err)
	}
	b.ReportMetric(float64(b.N*pageRowCount)/b.Elapsed().Seconds(), "rows/s")
}
