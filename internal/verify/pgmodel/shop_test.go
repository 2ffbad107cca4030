package pgmodel

import (
	"context"
	"flag"
	"os"
	"testing"
	"time"

	"github.com/redis/go-redis/v9/logging"

	"example.com/lodestar/internal/verify/testsize"
)

var isShopFullSize = flag.Bool("full-size", false, "run TestShop with 2M prices in three regions, and allow no lost read")

type shopSize struct {
	layout layout
	// productsPerSecond is the rate of each shopper, and updatesPerSecond the highest rate of each seller.
	productCount, productsPerSecond, updatesPerSecond int
	serverSettings                                    []string
	// maxLostShare bounds the reads that stalls of the machine cost the families that a step does not affect.
	maxLostShare float64
}

var (
	// smallShop shares its machine with other tests, which can stall it for longer than a request's timeout.
	smallShop = shopSize{layout: layout{shardCount: 1, regionCount: 2, nodeCount: 1, hasGateways: true}, productCount: 20_000, productsPerSecond: 60, updatesPerSecond: 20, maxLostShare: 0.1}
	fullShop  = shopSize{
		layout: layout{shardCount: 1, regionCount: 3, nodeCount: 2, hasGateways: true}, productCount: 500_000, productsPerSecond: 300, updatesPerSecond: 100,
		serverSettings: []string{"fsync = on", "shared_buffers = 1GB"},
	}
)

// shopVariant is how the fleet reaches the database, and how the shoppers read.
type shopVariant struct {
	name string
	// A Unix socket buffers only a few hundred decoded rows, unlike the connection to a managed service.
	usesUnixSocket bool
	// sharesShoppers lets a slow family delay the others.
	sharesShoppers  bool
	productsPerPage int
}

var shopVariants = []shopVariant{{name: "tcp", productsPerPage: 15}, {name: "unix", usesUnixSocket: true, sharesShoppers: true, productsPerPage: 3}}

type shopStep struct {
	name string
	run  func(*shop)
	// affected lists the families that may lose reads. Ratings are errors until they are mapped.
	affected []*shopFamily
	// discarded, unless nil, may lose its entries.
	discarded *shopFamily
}

var shopSteps = []shopStep{
	{name: "steady", run: (*shop).sleepPastBound, affected: []*shopFamily{ratingFamily}},
	{name: "additive migration", run: (*shop).extendSchema, affected: []*shopFamily{ratingFamily}},
	{name: "rewriting migration", run: (*shop).rewriteStock, affected: []*shopFamily{stockFamily, ratingFamily}, discarded: stockFamily},
	{name: "repricing", run: (*shop).repriceProducts, affected: []*shopFamily{priceFamily, ratingFamily}},
	{name: "new table", run: (*shop).addRatings, affected: []*shopFamily{ratingFamily}},
	{name: "before switchover", run: (*shop).waitForSlotCopy},
	{name: "switchover", run: (*shop).promoteStandby, affected: shopFamilies},
	{name: "after switchover", run: (*shop).sleepPastBound},
	{name: "new currency", run: (*shop).addCurrency},
}

// sleepPastBound leaves time for a step to end the proofs, and for the reads that then wait to time out.
func (s *shop) sleepPastBound() { time.Sleep(2 * stalenessBound) }

// extendSchema runs while a write transaction is open on another table.
func (s *shop) extendSchema() {
	s.runSQL("CREATE INDEX CONCURRENTLY ON products (listed_at)", "CREATE TABLE orders (product_id product_id)")
	order := s.connectAsOwner()
	s.runOnConnection(order, "BEGIN; INSERT INTO orders VALUES (1)")
	s.runSQL("ALTER TABLE products ADD brand text DEFAULT 'none'", "CREATE TABLE stock_sin PARTITION OF stock FOR VALUES IN ('SIN')",
		"INSERT INTO stock SELECT id, 'SIN', id FROM generate_series(1, 1000) id")
	s.sleepPastBound()
	s.runOnConnection(order, "COMMIT")
}

func (s *shop) addCurrency() {
	s.runSQL("ALTER TYPE currency ADD VALUE 'CHF'", "INSERT INTO prices SELECT id, 'CHF', id FROM generate_series(1, 1000) id")
	s.sleepPastBound()
}

func (s *shop) rewriteStock() {
	s.runSQL("ALTER TABLE stock ALTER quantity TYPE bigint")
	s.warmFleet(stockFamily.name)
	s.sleepPastBound()
}

func (s *shop) repriceProducts() {
	conn := s.connectAsOwner()
	s.runOnConnection(conn, "BEGIN; UPDATE prices SET amount = amount + 0.50")
	sentAt := time.Now()
	s.runOnConnection(conn, "COMMIT")
	s.history.cents.recordCommit("50", sentAt)
	s.waitUntilReadable(priceFamily)
	s.t.Logf("STRICT reads of prices were answered %v after the repricing's COMMIT was sent", time.Since(sentAt).Round(time.Millisecond))
	s.sleepPastBound()
}

func (s *shop) addRatings() {
	s.runSQL("CREATE TABLE ratings (product_id product_id PRIMARY KEY, score integer); INSERT INTO ratings SELECT product_id, product_id FROM products")
	s.addMappings(ratingFamily)
	s.runCommand("reload")
	s.startSeller(ratingFamily)
	s.warmFleet(ratingFamily.name)
	s.sleepPastBound()
}

func (s *shop) waitForSlotCopy() {
	requireNoError(s.t, waitUntilTrue(s.t.Context(), s.standby,
		"SELECT synced AND NOT temporary AND invalidation_reason IS NULL FROM pg_replication_slots WHERE slot_name = 'lodestar'"))
	s.sleepPastBound()
}

func (s *shop) promoteStandby() {
	requireNoError(s.t, s.primary.Stop("fast"))
	_, err := runQuery(s.t.Context(), s.standby, "SELECT pg_promote()")
	requireNoError(s.t, err)
	s.waitUntilReadable(productFamily)
}

// TestShop takes a marketplace through the operations of docs/connectors/postgres.md, while redis-py reads through gateways and sellers write in SQL.
func TestShop(t *testing.T) {
	testsize.SkipIfShort(t)
	logging.Disable()
	python := findPython(t)
	for _, variant := range shopVariants {
		t.Run(variant.name, func(t *testing.T) { runShop(t, variant, python) })
	}
}

func runShop(t *testing.T, variant shopVariant, python string) {
	s := &shop{shopSize: smallShop, shopVariant: variant, t: t, history: shopHistory{cents: keyHistory{periods: []period{{value: "00"}}}}}
	if *isShopFullSize {
		s.shopSize = fullShop
	}
	if !*ignoresStalls {
		directory, probeResult := t.TempDir(), make(chan error, 1)
		go func() { probeResult <- s.history.stalls.runProbes(t.Context(), directory) }()
		t.Cleanup(func() { requireNoError(t, <-probeResult) })
	}
	s.sellerContext, s.cancelSellers = context.WithCancel(t.Context())
	firstFamilies := []*shopFamily{productFamily, priceFamily, stockFamily}
	s.startDatabase()
	s.startFleet(firstFamilies...)
	for _, f := range firstFamilies {
		s.startSeller(f)
	}
	s.warmFleet()
	s.startShoppers(python)
	for _, step := range shopSteps {
		s.history.startPhase(&step)
		step.run(s)
	}
	s.stopClients()
	endedAt := time.Now()

	requireNoError(t, s.fleet.checkExits())
	for shopper, gatewayName := range s.shoppers {
		output, err := os.Open(shopper.LogFile)
		requireNoError(t, err)
		defer output.Close()
		requireNoError(t, s.history.checkPages(gatewayName, output))
	}
	t.Logf("%d updates in SQL%s", s.tokens.count.Load(), s.history.formatCounts(endedAt))
	requireNoError(t, s.history.checkAvailability(s.maxLostShare))
}
