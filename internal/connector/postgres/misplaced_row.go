package postgres

import (
	"time"

	"example.com/lodestar/internal/connector/postgres/mapping"
	"example.com/lodestar/internal/keyspace"
)

// misplacedRowLogInterval is the least time between the warnings about one table.
const misplacedRowLogInterval = 10 * time.Second

// checkRowPlacement reports the row of key if the key's shard reads another database, and so never serves the row.
func (c *connector) checkRowPlacement(family *mapping.Family, key []byte) {
	shard, isMisplaced := c.config.FindForeignShard(key)
	if key == nil || !isMisplaced {
		return
	}
	c.metrics.misplacedRows.Inc()
	if loggedAt, isLogged := c.misplacedRowLogTimes.Load(family.TableName); isLogged && time.Since(loggedAt.(time.Time)) < misplacedRowLogInterval {
		return
	}
	c.misplacedRowLogTimes.Store(family.TableName, time.Now())
	c.logger.Warn("a row is not served, because the shard of its key has another database; move the row there",
		"table", family.TableName, "key", string(key), "slot", keyspace.GetSlot(key), "expected_shard", shard.GetIndex())
}
