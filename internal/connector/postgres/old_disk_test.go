package postgres

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The start of a generation commits no record, so a copy from before it is not behind the log.
func TestDiskCopyFromARecoveryKeepsNoReplacedValue(t *testing.T) {
	t.Parallel()
	for name, startRecovery := range map[string]func(*testFleet) (finishRecovery func()){
		"blocked table": func(f *testFleet) func() {
			f.execute("ALTER TABLE products DROP CONSTRAINT products_pkey")
			f.startOrigin()
			f.waitUntil("a marker follows the discard", func() bool {
				progress, err := f.backend.AwaitProgress()
				return err == nil && progress.Index > 0
			})
			return func() { f.execute("ALTER TABLE products ADD PRIMARY KEY (id)") }
		},
		"open writer": func(f *testFleet) func() {
			f.execute("TRUNCATE products")
			writer := f.connect()
			f.executeOn(writer, "BEGIN; INSERT INTO products VALUES (1, 1)")
			f.startOrigin()
			f.waitForStatus(": transaction ")
			return func() { f.executeOn(writer, "COMMIT") }
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, productsSchema, priceTable)
			f.expectValue("price:{1}", "1.00")
			f.stopOrigin()
			disk := vfs.NewCrashableMem()
			_, err := vfs.Clone(f.disk, disk, "/origin", "/origin")
			f.requireNoError(err)
			f.originDisk = disk
			finishRecovery := startRecovery(f)
			diskCopy := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
			finishRecovery()
			f.expectValue("price:{1}", "1.00")

			f.stopOrigin()
			f.execute("UPDATE products SET price = 2 WHERE id = 1")
			f.originDisk = diskCopy
			f.startOrigin()
			f.expectValue("price:{1}", "2.00")
		})
	}
}
