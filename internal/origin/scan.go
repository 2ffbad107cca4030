package origin

import (
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/origin/scanner"
)

// GetScanner returns the scanner that warms the cache nodes.
func (s *Server) GetScanner() *scanner.Scanner { return s.scanner }

// NewLimiter returns a limiter whose rows take the server's permits.
func (s *Server) NewLimiter() *scanner.Limiter { return s.scanner.NewLimiter() }

// GetCommitted implements scanner.Host.
func (s *Server) GetCommitted() keyspace.Offset {
	return keyspace.Offset{LogID: s.publisher.logID, Index: s.publisher.committed}
}

// AddToPage adds the row of key to the page of a scan.
func (r *Row) AddToPage(page *scanner.Page, key []byte) {
	page.AddRow(&keyspace.Entry{Key: key, Value: r.Value, Version: r.Version, Kind: r.Kind}, r.Index)
}
