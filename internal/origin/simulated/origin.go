package simulated

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/origin"
	"example.com/lodestar/internal/rpc"
	"example.com/lodestar/internal/status"
)

// Options configure Start.
type Options struct {
	// Options configure the server. Start sets Auditor, Settings and IsInvalidationOnly.
	origin.Options
	FS        vfs.FS
	Directory string
	// InlineLimit is the largest value that a record carries; see origin.BuildBatches.
	InlineLimit int
	// StartedAt is the wall-clock time from which the audit counts.
	StartedAt time.Time
}

// Origin is a running simulated origin. The methods of Server and Audit are
// called in turns.
type Origin struct {
	*origin.Server
	Audit *Audit

	env      rpc.Env
	fs       vfs.FS
	database *Database
	// exportMutex is held during an export, and forever after Close.
	exportMutex sync.Mutex
	// exportProgress is nil unless an export is in progress.
	exportProgress atomic.Pointer[status.Export]
}

// Start opens the database and starts the server in env. It is called outside
// the turns.
func Start(env rpc.Env, options Options) (*Origin, error) {
	database, err := Open(options.FS, options.Directory, DatabaseOptions{InlineLimit: options.InlineLimit, Logger: options.Logger})
	if err != nil {
		return nil, err
	}
	o := &Origin{env: env, fs: options.FS, database: database}
	env.Do(func() {
		o.Audit = NewAudit(options.Budget, env.Now(), options.StartedAt)
		options.Auditor, options.Settings, options.IsInvalidationOnly = o.Audit, database, options.InlineLimit == 0
		o.Server, err = origin.NewServer(env, database, options.Options)
	})
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return o, nil
}

// Close waits for an export in progress, records what is sequenced and closes the
// database. It is called after env has stopped.
func (o *Origin) Close() error {
	o.exportMutex.Lock()
	return errors.Join(o.database.TrimOutbox(o.GetSequenced()), o.database.Close())
}
