# shellcheck shell=bash
# Installs the programs that the stages need, and exports the variables that locate them.
# .ci/run sources this file in the repository's root.

{
  # These download the modules.
  .ci/retry go list -C tools -deps tool >/dev/null
  .ci/retry go list -C tools -deps -test ./... >/dev/null
  go build -C tools -o ../bin/ github.com/golangci/golangci-lint/v2/cmd/golangci-lint gotest.tools/gotestsum
} &
tools_build_pid=$!

# The compatibility tests run valkey-cli and valkey-benchmark, which conda-forge ships with the server.
if ! command -v valkey-cli >/dev/null; then
  valkey_prefix="${XDG_CACHE_HOME:-$HOME/.cache}/lodestar/valkey"
  if [[ ! -x $valkey_prefix/bin/valkey-cli ]]; then
    .ci/retry micromamba create --yes --quiet --prefix "$valkey_prefix" --override-channels --channel conda-forge valkey-server
  fi
  export PATH="$PATH:$valkey_prefix/bin"
fi

# They also run redis-py, ioredis and node-redis, and check the types of the examples.
python_prefix="${XDG_CACHE_HOME:-$HOME/.cache}/lodestar/redis-py-7.4"
export LODESTAR_PYTHON="${LODESTAR_PYTHON:-$python_prefix/bin/python}"
if [[ ! -x $LODESTAR_PYTHON ]]; then
  .ci/retry micromamba create --yes --quiet --prefix "$python_prefix" --override-channels --channel conda-forge redis-py=7.4 mypy
fi
"$LODESTAR_PYTHON" -c 'import mypy, redis'
.ci/retry npm ci --prefix examples/javascript --no-audit --no-fund

# The monitoring tests drive the status page in Chromium, and run the alert rules in Prometheus. The
# scale scripts need curl, the compatibility tests phpredis and HAProxy, and the stages jq and shellcheck.
# The failover tests run Patroni with etcd, the Kubernetes tests iproute2, and the log's model spin. Installing these needs root on Debian.
debian_packages=(chromium curl etcd-server fonts-dejavu-core haproxy iproute2 jq patroni php-cli php-redis prometheus python3-etcd shellcheck spin)
if ! dpkg --status "${debian_packages[@]}" >/dev/null 2>&1; then
  .ci/retry apt-get update -qq
  DEBIAN_FRONTEND=noninteractive .ci/retry apt-get install -qq --no-install-recommends "${debian_packages[@]}"
fi

# The Kubernetes tests start a control plane. It stays out of PATH, because Patroni uses Debian's etcd.
kubernetes_prefix="${XDG_CACHE_HOME:-$HOME/.cache}/lodestar/kubernetes-1.34.3-helm-4.2.0"
export LODESTAR_KUBERNETES_PATH="$kubernetes_prefix/bin"
if [[ ! -x $LODESTAR_KUBERNETES_PATH/kube-apiserver ]]; then
  .ci/retry micromamba create --yes --quiet --prefix "$kubernetes_prefix" --override-channels --channel conda-forge \
    kubernetes-server=1.34.3 kubernetes-client=1.34.3 kubernetes-helm=4.2.0 etcd=3.4.16
fi

# The tests of the PostgreSQL origin start servers of their own.
export LODESTAR_OLDEST_POSTGRES_VERSION=15 LODESTAR_POSTGRES_VERSION=18
LODESTAR_POSTGRES_PATH=$(.ci/install-postgres "$LODESTAR_OLDEST_POSTGRES_VERSION" "$LODESTAR_POSTGRES_VERSION")
export LODESTAR_POSTGRES_PATH

wait "$tools_build_pid"
