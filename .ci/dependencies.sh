# shellcheck shell=bash
# Installs the programs that the stages need, and exports the variables that locate them.
# .ci/run sources this file in the repository's root.

# The compatibility tests run valkey-cli and valkey-benchmark, which conda-forge ships with the server.
if ! command -v valkey-cli >/dev/null; then
  valkey_prefix="${XDG_CACHE_HOME:-$HOME/.cache}/lodestar/valkey"
  if [[ ! -x $valkey_prefix/bin/valkey-cli ]]; then
    micromamba create --yes --quiet --prefix "$valkey_prefix" --override-channels --channel conda-forge valkey-server
  fi
  export PATH="$PATH:$valkey_prefix/bin"
fi

# They also run redis-py, ioredis and node-redis, and check the types of the examples.
python_prefix="${XDG_CACHE_HOME:-$HOME/.cache}/lodestar/redis-py-7.4"
export LODESTAR_PYTHON="${LODESTAR_PYTHON:-$python_prefix/bin/python}"
if [[ ! -x $LODESTAR_PYTHON ]]; then
  micromamba create --yes --quiet --prefix "$python_prefix" --override-channels --channel conda-forge redis-py=7.4 mypy
fi
"$LODESTAR_PYTHON" -c 'import mypy, redis'
npm ci --prefix examples/javascript --no-audit --no-fund

# The monitoring tests drive the status page in Chromium, and run the alert rules in Prometheus. The
# scale scripts need curl, the compatibility tests phpredis, and the stages jq and shellcheck.
# The failover tests run Patroni with etcd. Installing these needs root on Debian.
debian_packages=(chromium curl etcd-server fonts-dejavu-core jq patroni php-cli php-redis prometheus python3-etcd shellcheck)
if ! dpkg --status "${debian_packages[@]}" >/dev/null 2>&1; then
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "${debian_packages[@]}"
fi

# The tests of the PostgreSQL origin start servers of their own.
export LODESTAR_OLDEST_POSTGRES_VERSION=15 LODESTAR_POSTGRES_VERSION=18
LODESTAR_POSTGRES_PATH=$(.ci/install-postgres "$LODESTAR_OLDEST_POSTGRES_VERSION" "$LODESTAR_POSTGRES_VERSION")
export LODESTAR_POSTGRES_PATH

go build -C tools -o ../bin/ github.com/golangci/golangci-lint/v2/cmd/golangci-lint gotest.tools/gotestsum
