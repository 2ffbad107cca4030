package postgres

import (
	"context"
	"fmt"
	"strings"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/connector/postgres/mapping"
)

// capacityQuery counts the slots and WAL senders that are not those of the shards and replicas of the slot $1.
const capacityQuery = `
WITH own AS (SELECT slot_name, active_pid FROM pg_replication_slots WHERE slot_name ~ ('^' || $1 || '(_s[0-9]+)?(` + replicaSlotInfix + `[0-9]+)?$'))
SELECT current_setting('max_replication_slots')::int AS maxSlotCount, current_setting('max_wal_senders')::int AS maxSenderCount,
	(SELECT count(*) FROM pg_replication_slots) - (SELECT count(*) FROM own) AS otherSlotCount,
	(SELECT count(*) FROM pg_stat_replication WHERE pid NOT IN (SELECT active_pid FROM own WHERE active_pid IS NOT NULL) AND application_name <> '` + setupApplicationName + `') AS otherSenderCount`

// ListReplicaSlots returns the slot of each of the origin's replicas.
func ListReplicaSlots(settings *config.Postgres, replicaCount int) (slots []string) {
	for index := range replicaCount {
		slots = append(slots, getReplicaSlot(settings.GetSlot(), index))
	}
	return slots
}

// CheckCapacity returns an error unless the server has a slot and a WAL sender for each replica of each shard that it serves.
func CheckCapacity(ctx context.Context, settings *config.Postgres, replicaCount int) error {
	conn, err := connectToPrimary(ctx, settings, setupApplicationName, querySettings)
	if err != nil {
		return err
	}
	defer closeConnection(conn)
	slot, ownCount := settings.GetSlot(), replicaCount*settings.CountShards()
	if settings.CountShards() > 1 {
		slot = slot[:strings.LastIndex(slot, "_s")]
	}
	var server struct{ MaxSlotCount, MaxSenderCount, OtherSlotCount, OtherSenderCount int }
	if err := queryObject(ctx, conn, &server, capacityQuery, slot); err != nil {
		return fmt.Errorf("count the replication slots and WAL senders: %w", err)
	}
	var problems mapping.Problems
	require := func(setting string, limit, otherCount int) {
		problems.Require(limit >= ownCount+otherCount, "", "%s is %d, expected at least %d, of which %d are for origin replicas: raise it, on the standbys first, and restart the server",
			setting, limit, ownCount+otherCount, ownCount)
	}
	require("max_replication_slots", server.MaxSlotCount, server.OtherSlotCount)
	require("max_wal_senders", server.MaxSenderCount, server.OtherSenderCount)
	return problems.BuildError()
}
