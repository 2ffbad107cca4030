// Package compatibility has only tests. They run stock Redis clients, and the
// programs in examples/, against Lodestar.
//
// A test skips a client that is not installed. valkey-cli and valkey-benchmark come
// from PATH, redis-py and mypy from $LODESTAR_PYTHON or python3, and ioredis and
// node-redis from `npm ci` in examples/javascript.
package compatibility
