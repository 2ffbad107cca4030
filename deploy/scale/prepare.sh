#!/bin/bash
# Writes the directory that every host of a scale test needs. docs/develop/scale-test.md describes it.
set -euo pipefail
if (($# < 4)); then
	echo "usage: $0 EXECUTABLE INVENTORY FLEET_DIRECTORY ITEMS [CACHE_MEMORY [TRANSFER_RATE [PARTITIONS]]]" >&2
	exit 2
fi
executable=$1 inventory=$2 fleet_directory=$3 preloaded_items=$4
cache_memory=${5:-3GiB} transfer_rate=${6:-1GiB} partition_count=${7:-4096}
script_directory=$(dirname "$0")

mkdir "$fleet_directory"
cp -r "$script_directory/host.sh" "$script_directory/plans" "$fleet_directory"
cp "$executable" "$fleet_directory/lodestar"

# Each line of the process list is NAME ROLE REGION HOST PORT SHARD.
read_inventory() { tr -d '\r' <"$inventory" | sed 's/#.*//'; }
shard_count=$(read_inventory | awk 'split($1, parts, "/") == 2 && parts[2] + 0 > last { last = parts[2] + 0 } END { print last + 1 }')
read_inventory | awk -v shard_count="$shard_count" '
	BEGIN {
		first_ports["origin"] = 7000; first_ports["log"] = 7130; first_ports["admission"] = 7330
		first_ports["load"] = 7500; first_ports["sidecar"] = 7650; first_ports["gateway"] = 7800; first_ports["cache"] = 8000
	}
	NF == 0 { next }
	NF < 3 || NF > 4 || $1 !~ /^((origin|log|admission|cache)(\/[0-9]+)?|gateway|sidecar|load)$/ || NF == 4 && ($1 !~ /^(cache|gateway|sidecar|load)/ || $4 !~ /^[1-9][0-9]*$/) {
		printf "inventory line %d is \"%s\", expected ROLE[/SHARD] REGION HOST, and optionally a count for cache, gateway, sidecar or load\n", NR, $0 >"/dev/stderr"
		exit 1
	}
	{
		split($1, parts, "/")
		role = parts[1]; shard = parts[2] + 0
		prefix = role ~ /cache|gateway|sidecar/ ? role "-" $2 : role == "load" || shard_count == 1 ? role : role "-s" shard
		for (copy = 0; copy < (NF == 4 ? $4 : 1); copy++)
			print prefix (counts[prefix]++ || role != "origin" ? "-" counts[prefix] - 1 : ""), role, $2, $3, first_ports[role] + 3 * ports[role $3]++, shard
	}' >"$fleet_directory/processes"

# format_servers ROLE SHARD
format_servers() {
	awk -v role="$1" -v shard="$2" '$2 == role && $6 == shard {
		printf "%s{ region = \"%s\", host = \"%s\", http_port = %d, rpc_port = %d }", separator, $3, $4, $5, $5 + 1; separator = ", "
	}' "$fleet_directory/processes"
}

# write_config RETENTION. One item in 300 is in no cache, for the runs that need misses.
write_config() {
	cat <<-END
		regions = [$(awk '!seen[$3]++ { printf "%s\"%s\"", separator, $3; separator = ", " }' "$fleet_directory/processes")]
		partitions = $partition_count
		profiling = true

		[origin]
		budget = $(awk '$2 == "cache" { budget += 100 } END { print (budget < 40000 ? budget : 40000) }' "$fleet_directory/processes")

		[origin.simulated]
		items = $((preloaded_items + preloaded_items / 300 + 1))
		text_values = ${TEXT_VALUES:-false}

		[log]
		retention = "$1"
		retention_bytes = "6GiB"

		[cache]
		memory = "$cache_memory"
		transfer_rate = "$transfer_rate"
		initial_nodes = $(awk '$2 == "cache" && ++counts[$3] > most { most = counts[$3] } END { print most }' "$fleet_directory/processes")

		[families.catalog]
		max_stale = "10m"
	END
	for ((shard = 0; shard < shard_count; shard++)); do
		cat <<-END

			[[shards]]
			origin_replicas = [$(format_servers origin "$shard")]
			log_replicas = [$(format_servers log "$shard")]
			admission_servers = [$(format_servers admission "$shard")]
		END
	done
}
write_config 120s >"$fleet_directory/lodestar.toml"
write_config 30s >"$fleet_directory/short-retention.toml"
echo "$preloaded_items" >"$fleet_directory/preloaded-items"

"$executable" init --dir "$fleet_directory" | sed -n 's/.*Created a log that starts after offset \(.*\)\.$/\1/p' >"$fleet_directory/log-start"
# A test fleet issues no further certificate, and no host may have the signing key.
rm -r "$fleet_directory/secrets/authority"
