package simulated

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/lodestar/internal/network/rpc"
	"example.com/lodestar/internal/origin/host"
)

// Origin is a running simulated origin.
type Origin struct {
	*host.Host

	fs       vfs.FS
	database *Database
}

// Start opens the database and starts the server in env. It is called outside
// the turns.
func Start(env rpc.Env, options host.Options) (*Origin, error) {
	database, err := Open(options.FS, options.Directory, options.GetStoreOptions())
	if err != nil {
		return nil, err
	}
	o := &Origin{fs: options.FS, database: database}
	options.CountKeys = func() uint64 { return uint64(options.Shard.GetPart(int(database.baseKeyCount.Load()))) }
	options.ScanSource = database
	if o.Host, err = host.Start(env, options, database.Store, database, o.exportRunning); err != nil {
		return nil, err
	}
	return o, nil
}
