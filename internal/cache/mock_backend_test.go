package cache

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"example.com/lodestar/internal/format/wire"
	"example.com/lodestar/internal/frontend"
	"example.com/lodestar/internal/keyspace"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/placement"
)

// mockBackend plays the log, the origin and admission, under a test's control.
type mockBackend struct {
	// brokenFamily, unless empty, is refused by the origin.
	brokenFamily string

	env       rpc.Env
	logID     keyspace.LogID
	records   []keyspace.Record // records[i] has index i+1
	trimPoint keyspace.Index
	rows      map[string]keyspace.Record
	consumers []*mockConsumer
	placement *placement.Map

	isPlain            bool // records carry no value
	isInvalidationOnly bool
	originLatency      time.Duration
	refusesFetches     bool
	// budget, unless 0, is the origin reads that admission grants in each second.
	budget, readsInSecond int
	budgetSecond          time.Duration
	originReadCount       int
	lastFetch             wire.Fetch
	laggingFamilies       []string
	versionFloors         wire.VersionFloors
	// headDelay delays head replies after the head is read.
	headDelay time.Duration
	// The nodes with these names get no heads, or no records.
	withoutHeads, withoutRecords []string
	// recordLimit, unless 0, is the last index that any node gets.
	recordLimit keyspace.Index
	// writeDelay delays acknowledgements after the commit.
	writeDelay time.Duration
	// onScanRequest must be set before a node joins a scan.
	onScanRequest func(rpc.Conn, *wire.ScanRequest)
}

type mockConsumer struct {
	conn         rpc.Conn
	name         string
	subscription wire.Subscribe
	mapEpoch     uint64
	heartbeat    wire.Heartbeat
}

func (b *mockBackend) getHead() keyspace.Offset {
	return keyspace.Offset{LogID: b.logID, Index: keyspace.Index(len(b.records))}
}

// commit writes key, or deletes it if value is nil. Versions are unrelated to indexes.
func (b *mockBackend) commit(key string, value []byte) keyspace.Record {
	record := keyspace.Record{
		Entry: keyspace.Entry{Key: []byte(key), Value: bytes.Clone(value), Version: b.rows[key].Version + 1, Kind: keyspace.KindValue},
		Index: b.getHead().Index + 1, Slot: keyspace.GetSlot([]byte(key)),
	}
	if value == nil {
		record.Kind = keyspace.KindAbsent
	}
	b.rows[key] = record
	if b.isPlain {
		record.Kind, record.Value = keyspace.KindInvalidated, nil
	}
	b.records = append(b.records, record)
	return record
}

// replaceLog starts an empty log. Its indexes are unrelated to the previous log's.
func (b *mockBackend) replaceLog() {
	b.logID, b.records, b.trimPoint = b.logID+1, nil, 0
	for key, row := range b.rows {
		row.Index = 0
		b.rows[key] = row
	}
}

func (b *mockBackend) getConsumer(conn rpc.Conn) *mockConsumer {
	index := slices.IndexFunc(b.consumers, func(c *mockConsumer) bool { return c.conn == conn })
	if index < 0 {
		index, b.consumers = len(b.consumers), append(b.consumers, &mockConsumer{conn: conn})
	}
	return b.consumers[index]
}

func (b *mockBackend) HandleClose(conn rpc.Conn, _ error) {
	b.consumers = slices.DeleteFunc(b.consumers, func(c *mockConsumer) bool { return c.conn == conn })
}

func (b *mockBackend) HandleMessage(conn rpc.Conn, message wire.Message) {
	consumer := b.getConsumer(conn)
	switch message := message.(type) {
	case *wire.Heartbeat:
		consumer.name, consumer.heartbeat = message.Member.Name, *message
	case *wire.Subscribe:
		consumer.subscription = *message
	case *wire.HeadQuery:
		if !slices.Contains(b.withoutHeads, consumer.name) {
			reply := &wire.HeadReply{ID: message.ID, Head: b.getHead(), TrimPoint: b.trimPoint, Retention: 20 * time.Second, LaggingFamilies: b.laggingFamilies}
			reply.VersionFloors = b.versionFloors
			b.env.After(b.headDelay, func() { conn.Send(reply) })
		}
	case *wire.Write:
		value := append([]byte{}, message.Value...)
		if message.IsDelete {
			value = nil
		}
		record := b.commit(string(message.Key), value)
		reply := &wire.WriteReply{ID: message.ID, Status: wire.WriteSequenced, Version: record.Version, WrittenAt: b.getHead(), IsInvalidation: b.isInvalidationOnly}
		b.env.After(b.writeDelay, func() { conn.Send(reply) })
	case *wire.ScanRequest:
		b.onScanRequest(conn, message)
	case *wire.Fetch:
		b.handleFetch(conn, message)
	}
}

func (b *mockBackend) handleFetch(conn rpc.Conn, fetch *wire.Fetch) {
	b.lastFetch = *fetch
	if second := time.Duration(b.env.Now()).Truncate(time.Second); second != b.budgetSecond {
		b.budgetSecond, b.readsInSecond = second, 0
	}
	if b.readsInSecond++; b.refusesFetches || b.budget > 0 && b.readsInSecond > b.budget {
		refusal := &wire.FetchReply{ID: fetch.ID, Status: wire.FetchRefused, RetryAfter: time.Second, Reason: frontend.ReasonOverBudget}
		b.env.After(b.originLatency, func() { conn.Send(refusal) })
		return
	}
	if string(keyspace.GetFamily(fetch.Key)) == b.brokenFamily && b.brokenFamily != "" {
		conn.Send(&wire.FetchReply{ID: fetch.ID, Status: wire.FetchRefused, RetryAfter: time.Second, Reason: frontend.ReasonOriginRefused + ": the table is locked"})
		return
	}
	b.originReadCount++
	row := b.rows[string(fetch.Key)]
	reply := &wire.FetchReply{
		ID: fetch.ID, Status: wire.FetchHit, Kind: row.Kind, Version: row.Version, Value: row.Value, IsFromOrigin: true,
		Evidence: wire.Evidence{LogID: b.logID, WrittenAt: row.Index, AsOf: b.getHead().Index},
	}
	if row.Version == 0 {
		reply.Kind = keyspace.KindAbsent
	}
	b.env.After(b.originLatency, func() { conn.Send(reply) })
}

// flush sends each consumer its new map and records.
func (b *mockBackend) flush() {
	through := cmp.Or(b.recordLimit, b.getHead().Index)
	for _, c := range b.consumers {
		if c.name != "" && c.mapEpoch < b.placement.Epoch {
			c.mapEpoch = b.placement.Epoch
			c.conn.Send(&wire.Placement{LogID: b.logID, Map: wire.Append(nil, b.placement)})
		}
		s := &c.subscription
		switch {
		case len(s.Partitions) == 0 || slices.Contains(b.withoutRecords, c.name):
		case s.After.Index < b.trimPoint || s.After.LogID != b.logID:
			c.conn.Send(&wire.Gap{SubscriptionID: s.ID, TrimPoint: keyspace.Offset{LogID: b.logID, Index: b.trimPoint}})
			s.Partitions = nil
		case s.After.Index < through:
			var records []byte
			for _, record := range b.records[s.After.Index:through] {
				if slices.Contains(s.Partitions, b.placement.PartitionCount.GetPartition(record.Slot)) {
					records = wire.AppendRecord(records, &record)
				}
			}
			s.After.Index = through
			c.conn.Send(&wire.Records{SubscriptionID: s.ID, Through: s.After.Index, Records: records})
		}
	}
}
