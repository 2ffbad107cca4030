// Package postgres is the connector of package cdc to PostgreSQL tables that applications
// also write with plain SQL. It needs no trigger and no version column.
//
// Its stream is logical decoding, and its marker is a logical message. Each snapshot includes
// the catalogs, and whatever DDL is not known to leave a family's keys unchanged is a gap (I7).
package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/lodestar/internal/config"
	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin/cdc"
	"example.com/lodestar/internal/origin/host"
	"example.com/lodestar/internal/origin/rowstore"
	"example.com/lodestar/internal/task"
)

const (
	metricPrefix = "lodestar_postgres_"
	pollInterval = 5 * time.Millisecond
)

// Origin is a running PostgreSQL origin.
type Origin struct {
	*cdc.Origin
	env        rpc.Env
	connector  *connector
	stop       context.CancelFunc
	goroutines sync.WaitGroup
}

// connector implements cdc.Connector. It holds what outlives a session.
type connector struct {
	config       *config.Postgres
	replicaIndex int
	store        *rowstore.Store
	logger       *slog.Logger
	metrics      *metrics
	lineage      *lineageStore
	families     *trackerSet
	streams      streamHistory

	decodeFailures, writeFailures *cdc.FamilyFailures
	// misplacedRowLogTimes maps the name of a table to the time.Time of its last warning.
	misplacedRowLogTimes sync.Map
	// wideReads admits one read that exceeds a connection's share of the server's lock table.
	wideReads *semaphore.Weighted
	shardLock shardLock
	// slotRecord is what the database last had. It is nil until a session has claimed the slot.
	slotRecord atomic.Pointer[slotRecord]
	// session is nil while there is none.
	session atomic.Pointer[session]
	// settings sets mappings and standbyPolicy.
	settings *settingsStore
	// mappings replaces config.Tables.
	mappings atomic.Pointer[mappingSet]
	// standbyPolicy replaces unpromotable_standbys and failover in config.
	standbyPolicy atomic.Pointer[standbyPolicy]
	// rowCounts has an estimate of the keys of each family, by its name.
	rowCounts atomic.Pointer[map[string]uint64]
}

// Start opens the data directory, starts the server in env, and keeps connecting
// to the database. It is called outside the turns.
func Start(env *rpc.Loop, options host.Options, settings *config.Postgres) (*Origin, error) {
	policy, err := newStandbyPolicy(settings)
	if err != nil {
		return nil, err
	}
	store, err := rowstore.Open(options.FS, options.Directory, storeKind, options.GetStoreOptions())
	if err != nil {
		return nil, err
	}
	c := &connector{
		config: settings, replicaIndex: options.ReplicaIndex, lineage: &lineageStore{store: store}, store: store, logger: options.Logger, metrics: newMetrics(options.Registerer),
		families: &trackerSet{logger: options.Logger}, wideReads: semaphore.NewWeighted(1),
		decodeFailures: cdc.NewFamilyFailures(task.System{}), writeFailures: cdc.NewFamilyFailures(task.System{}),
	}
	c.standbyPolicy.Store(policy)
	c.registerStandbyMetrics(options.Registerer)
	c.settings = &settingsStore{store: store, logger: options.Logger, hasReplicas: options.HasStandbys(), apply: c.applySettings}
	if err := c.settings.replaceLocal(settings, func() bool { return false }); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	options.Config, options.IsBudgetRecorded = c, c.isBudgetRecorded
	options.ListStandbyWarnings = func() []string { return c.getStandbyMonitor().listWarnings() }
	// A write can wait for a standby indefinitely, and closing env waits for the write.
	started, err := cdc.Start(env.GetContext(), env, store, cdc.Options{Options: options, Scheduler: task.System{}, Connector: c, DatabaseName: "PostgreSQL", MetricPrefix: metricPrefix})
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(env.GetContext())
	o := &Origin{Origin: started, env: env, connector: c, stop: stop}
	o.goroutines.Go(func() { c.monitorSlot(ctx, started.GetBackend().GetFamilies) })
	o.goroutines.Go(func() { o.recordBudgets(ctx) })
	return o, nil
}

// Close disconnects from the database and closes the store. It is called after env has stopped.
func (o *Origin) Close() error {
	o.stop()
	o.goroutines.Wait()
	err := o.Origin.Close()
	if o.connector.wideReads.TryAcquire(1) { // Otherwise the server ends the session.
		o.connector.shardLock.disconnect()
		o.connector.wideReads.Release(1)
	}
	return err
}

// awaitLineage returns nil once a successor would have each earlier change of the lineage.
func (o *Origin) awaitLineage() error {
	ctx, cancel := context.WithTimeout(context.Background(), statementTimeout)
	defer cancel()
	if err := o.GetBackend().AwaitMetadata(ctx); err != nil {
		return fmt.Errorf("the log may lack the record of the standbys: %w", err)
	}
	return nil
}
