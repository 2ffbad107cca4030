#!/bin/bash
# Performs one step of a scale test for the processes of one host. It runs from the
# directory that prepare.sh wrote. docs/develop/scale-test.md describes the steps.
set -euo pipefail
if (($# < 4)); then
	echo "usage: $0 HOST DATA_DIRECTORY OUTPUT_DIRECTORY install | start [UNIX_TIME [CONFIG]] | wait | run PLAN UNIX_TIME [FACTOR [CLIENTS]] | inject ACTION SELECTORS | fetch PATH | stop" >&2
	exit 2
fi
host=$1 data_directory=$2 output_directory=$3 step=$4
shift 4
fleet_directory=$(cd "$(dirname "$0")" && pwd)
lodestar=$fleet_directory/lodestar
config=$fleet_directory/lodestar.toml
preloaded_items=$(<"$fleet_directory/preloaded-items")
reference_node_count=400
daily_reads_per_node=$((15000 * 86400))
ready_timeout_seconds=300
mkdir -p "$data_directory" "$output_directory"

# select_processes CONDITION prints the lines of the process list for which the awk condition holds.
select_processes() { awk -v host="$host" "$1" "$fleet_directory/processes"; }
list_servers() { select_processes '$4 == host && $2 != "load"'; }
format_addresses() { select_processes "\$2 == \"$1\" { print \$1 \"=\" \$3 \"@\" \$4 \":\" \$5 \"/\" \$6 }" | paste -sd,; }

# list_selected_processes SELECTORS prints this host's processes that match one of the comma-separated selectors:
# all cache nodes, those of REGION, or those of ROLE-REGION. A suffix :N selects the first N.
list_selected_processes() {
	local selector
	for selector in ${1//,/ }; do
		awk -v host="$host" -v selector="$selector" 'BEGIN { split(selector, parts, ":") }
			($2 == "cache" && (selector == "all" || $3 == parts[1]) || $2 "-" $3 == parts[1]) && (parts[2] == "" || ++count <= parts[2]) && $4 == host
		' "$fleet_directory/processes"
	done
}

sleep_until() {
	local milliseconds=$(($1 * 1000 - ${EPOCHREALTIME/./} / 1000))
	if ((milliseconds > 0)); then sleep "${milliseconds}e-3"; fi
}

# send_signal SIGNAL NAME signals a process if it still runs. Its ID may have been reused after a reboot.
send_signal() {
	local pid_file=$output_directory/$2.pid
	[[ -f $pid_file ]] && grep -qsF "$fleet_directory" "/proc/$(<"$pid_file")/cmdline" && kill "-$1" "$(<"$pid_file")"
}

# start_in_background NAME COMMAND... does nothing if that process runs.
start_in_background() {
	local name=$1
	shift
	if ! send_signal 0 "$name"; then
		"$@" >>"$output_directory/$name.log" 2>&1 </dev/null &
		echo $! >"$output_directory/$name.pid"
	fi
}

# The functions below that take NAME ROLE REGION HOST PORT SHARD are called through visit_processes.
visit_processes() {
	local fields
	while read -ra fields; do "$1" "${fields[@]}"; done
}

# get_loopback_host HOST prints the address on which a sidecar of HOST listens.
get_loopback_host() { if [[ $1 == 127.* ]]; then echo "$1"; else echo 127.0.0.1; fi; }

start_process() {
	local flags=(--config "$config" --data-dir "$data_directory/$1")
	case $2 in
	cache) flags+=(--name "$1" --shard "$6" --region "$3" --host "$4" --resp-port "$5" --http-port $(($5 + 1)) --rpc-port $(($5 + 2))) ;;
	gateway) flags=(--config "$config" --name "$1" --region "$3" --host "$4" --resp-port "$5" --http-port $(($5 + 1)) --rpc-port $(($5 + 2))) ;;
	sidecar)
		flags=(--name "$1" --region "$3" --resp-address "$(get_loopback_host "$4"):$5" --http-address "$(get_loopback_host "$4"):$(($5 + 1))"
			--addrs "$(awk -v region="$3" '$3 == region && $2 ~ /gateway|cache/ && count[$2]++ < 3 { print $4 ":" $5 }' "$fleet_directory/processes" | paste -sd,)"
			--ca-file "$fleet_directory/secrets/operator/ca.pem" --password-file "$fleet_directory/secrets/operator/token" --trust-local-users)
		;;
	origin | log | admission) flags+=(--name "$1") ;;
	esac
	start_in_background "$1" "$lodestar" "$2" "${flags[@]}"
}

pause_process() { send_signal STOP "$1"; }
resume_process() { send_signal CONT "$1"; }

# slow_process takes half of the host's CPU time from its processes until the plan's end, with a busy loop on each core.
slow_process() {
	local core end_time=$((start_time + $(list_plan_events | awk '$2 == "end" { print $1 }')))
	for ((core = 0; core < $(getconf _NPROCESSORS_ONLN); core++)); do
		timeout $((end_time - EPOCHSECONDS)) taskset -c "$core" bash -c 'while :; do :; done' &>/dev/null </dev/null &
	done
}

# kill_process returns once every thread has ended and the port is closed, which can be later.
kill_process() {
	send_signal KILL "$1" || return 0
	while grep -qs '^State:[[:space:]]*[^Z[:space:]]' "/proc/$(<"$output_directory/$1.pid")"/task/*/status; do sleep 0.05; done
	while (($# > 1)) && (: <"/dev/tcp/$4/$5") 2>/dev/null; do sleep 0.05; done
}

wipe_process() {
	kill_process "$@"
	rm -rf "${data_directory:?}/$1"
}

install_process() {
	wipe_process "$@"
	case $2 in
	origin | log)
		if [[ $2 == origin && $1 =~ -[0-9]+$ ]]; then return; fi # A standby starts empty.
		cp -r "$fleet_directory/data/$1" "$data_directory/$1"
		sync -f "$data_directory/$1" # A power loss would otherwise empty the copied files.
		;;
	cache)
		"$lodestar" export-share --config "$config" --log-start "$(sed -n "$(($6 + 1))p" "$fleet_directory/log-start")" --data-dir "$data_directory/$1" \
			--preloaded-items "$preloaded_items" --name "$1" --region "$3" \
			--prior-reads "$(select_processes "\$2 == \"cache\" && \$3 == \"$3\" { count++ } END { print count * $daily_reads_per_node }")" \
			--region-nodes "$(select_processes "\$2 == \"cache\" && \$3 == \"$3\" && \$6 == $6 { print \$1 }" | paste -sd,)"
		;;
	esac
}

fetch_path() {
	local port=$5
	if [[ $2 == sidecar ]]; then
		curl --silent --show-error --fail-with-body --max-time 60 "http://$(get_loopback_host "$4"):$((port + 1))$url_path"
		return
	fi
	if [[ $2 == cache || $2 == gateway ]]; then port=$((port + 1)); fi
	curl --silent --show-error --fail-with-body --max-time 60 --cacert "$fleet_directory/secrets/operator/ca.pem" --connect-to "::$4:$port" \
		--header @<(printf 'Authorization: Bearer %s\n' "$(<"$fleet_directory/secrets/operator/token")") "https://localhost$url_path"
}

wait_for_readiness() {
	local url_path=/readyz reply
	until reply=$(fetch_path "$@" 2>&1); do
		if ((SECONDS > ready_timeout_seconds)) || ! send_signal 0 "$1"; then
			echo "$1 is not ready: $reply" >&2
			tail -n 3 "$output_directory/$1.log" >&2
			return 1
		fi
		sleep 1
	done
}

# list_sample_targets prints this host's processes as lodestar verify-sample takes them.
list_sample_targets() { list_servers | awk '$2 != "sidecar" { print $1 "," $2 "," $3 "," $4 ":" $5 + ($2 ~ /cache|gateway/) }'; }

# list_plan_events prints SECONDS ACTION SELECTOR for the plan's end, and for each entry of its [faults] that a host performs.
list_plan_events() {
	tr -d '\r"' <"$plan" | awk '
		/^\[/ { table = $1 }
		table == "[marks]" && $2 == "=" { seconds[$1] = $3 }
		table == "[faults]" && $2 == "=" && $3 ~ /^(wipe|start|pause|resume|slow)$/ { print seconds[$1], $3, $4 }
		END { print seconds["end"], "end", "none" }' | sort -n
}

# inject_faults returns at the plan's end.
inject_faults() {
	local seconds action selector
	while read -r seconds action selector; do
		sleep_until $((start_time + seconds))
		list_selected_processes "$selector" | visit_processes "${action}_process"
	done < <(list_plan_events)
}

start_load() {
	local name
	name=$output_directory/$(basename "$plan" .toml)-$start_time-$1
	"$lodestar" verify-load --config "$config" --plan "$plan" --start "$start_time" --name "$1" --output "$name.json.gz" \
		--nodes "$(format_addresses cache)" --generators "$(format_addresses load)" --preloaded-items "$preloaded_items" \
		--load-scale "$(select_processes "\$2 == \"cache\" { count++ } END { print count * $load_factor / $reference_node_count }")" \
		--gateways "$(format_addresses gateway)" --sidecars "$(format_addresses sidecar)" --clients "$clients" \
		--certificate "$fleet_directory/secrets/cache/server.pem" >"$name.log" </dev/null &
	load_pids+=($!)
}

case $step in
install)
	visit_processes install_process < <(list_servers)
	;;
start)
	config=$fleet_directory/${2:-lodestar.toml}
	mapfile -t sample_targets < <(list_sample_targets)
	start_in_background "$host.samples" "$lodestar" verify-sample --config "$config" "${sample_targets[@]}"
	sleep_until "${1:-0}"
	visit_processes start_process < <(list_servers)
	;;
wait)
	visit_processes wait_for_readiness < <(list_servers)
	;;
run)
	plan=$fleet_directory/plans/$1.toml start_time=$2 load_factor=${3:-1} clients=${4:-native=1} load_pids=()
	if [[ ! -f $plan ]] || ((start_time <= EPOCHSECONDS)); then
		echo "plan is $plan and start time is $start_time, expected a file and a time after $EPOCHSECONDS" >&2
		exit 1
	fi
	visit_processes start_load < <(select_processes '$4 == host && $2 == "load"')
	inject_faults
	sleep 2 # The report needs a CPU sample after the plan's end.
	exit_code=0
	for pid in "${load_pids[@]}"; do wait "$pid" || exit_code=$?; done
	exit $exit_code
	;;
inject)
	list_selected_processes "$2" | visit_processes "$1_process"
	;;
fetch)
	url_path=$1
	visit_processes fetch_path < <(list_servers)
	;;
stop)
	visit_processes kill_process < <(list_servers)
	kill_process "$host.samples"
	;;
*)
	echo "step is $step, expected install, start, wait, run, inject, fetch or stop" >&2
	exit 2
	;;
esac
