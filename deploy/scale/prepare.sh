#!/bin/bash
# Writes the directory that every host of a scale test needs. docs/scale-test.md describes it.
set -euo pipefail
if (($# < 4)); then
	echo "usage: $0 EXECUTABLE INVENTORY FLEET_DIRECTORY ITEMS [CACHE_MEMORY [TRANSFER_RATE [PARTITIONS]]]" >&2
	exit 2
fi
executable=$1 inventory=$2 fleet_directory=$3 preloaded_items=$4
cache_memory=${5:-3GiB} transfer_rate=${6:-64MiB} partition_count=${7:-4096}
script_directory=$(dirname "$0")

mkdir "$fleet_directory"
cp -r "$script_directory/host.sh" "$script_directory/plans" "$fleet_directory"
cp "$executable" "$fleet_directory/lodestar"

# Each line of the process list is NAME ROLE REGION HOST PORT.
tr -d '\r' <"$inventory" | awk '
	{ sub(/#.*/, "") }
	NF == 0 { next }
	NF < 3 || NF > 4 || $1 !~ /^(origin|log|admission|cache|gateway|load)$/ || NF == 4 && ($1 !~ /^(cache|gateway|load)$/ || $4 !~ /^[1-9][0-9]*$/) {
		printf "inventory line %d is \"%s\", expected ROLE REGION HOST, and optionally a count for cache, gateway or load\n", NR, $0 >"/dev/stderr"
		exit 1
	}
	{
		for (copy = 0; copy < (NF == 4 ? $4 : 1); copy++) {
			if ($1 == "cache") print "cache-" $2 "-" counts[$1 $2]++, $1, $2, $3, 8000 + 3 * ports[$1 $3]++
			else if ($1 == "gateway") print "gateway-" $2 "-" counts[$1 $2]++, $1, $2, $3, 7800 + 2 * ports[$1 $3]++
			else if ($1 == "load") print "load-" counts[$1]++, $1, $2, $3, 7500 + ports[$1 $3]++
			else print $1 ($1 == "origin" ? "" : "-" counts[$1]++), $1, $2, $3, ($1 == "origin" ? 7411 : $1 == "log" ? 7421 : 7431)
		}
	}' >"$fleet_directory/processes"

format_servers() { awk -v role="$1" '$2 == role { printf "%s{ region = \"%s\", host = \"%s\" }", separator, $3, $4; separator = ", " }' "$fleet_directory/processes"; }

# write_config RETENTION. One item in 300 is in no cache, for the runs that need misses.
write_config() {
	cat <<-END
		regions = [$(awk '!seen[$3]++ { printf "%s\"%s\"", separator, $3; separator = ", " }' "$fleet_directory/processes")]
		partitions = $partition_count
		profiling = true

		[origin]
		server = $(format_servers origin)
		budget = $(awk '$2 == "cache" { budget += 100 } END { print budget }' "$fleet_directory/processes")

		[origin.simulated]
		items = $((preloaded_items + preloaded_items / 300 + 1))

		[log]
		replicas = [$(format_servers log)]
		retention = "$1"
		retention_bytes = "6GiB"

		[admission]
		servers = [$(format_servers admission)]

		[cache]
		memory = "$cache_memory"
		transfer_rate = "$transfer_rate"
		initial_nodes = $(awk '$2 == "cache" && ++counts[$3] > most { most = counts[$3] } END { print most }' "$fleet_directory/processes")

		[families.catalog]
		max_stale = "10m"
	END
}
write_config 120s >"$fleet_directory/lodestar.toml"
write_config 30s >"$fleet_directory/short-retention.toml"
echo "$preloaded_items" >"$fleet_directory/preloaded-items"

"$executable" init --dir "$fleet_directory" | sed -n 's/^Created a log that starts after offset \(.*\)\.$/\1/p' >"$fleet_directory/log-start"
# A test fleet issues no further certificate, and no host may have the signing key.
rm -r "$fleet_directory/secrets/authority"
