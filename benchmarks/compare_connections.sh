#!/usr/bin/env bash
# Compares few and many connections to one node with TLS, alternately: the sale's peak with 64 and 1,950
# writers, and the latency of 3,300 purchases a second over 64 and 10,000 connections. Needs cc and libpq's
# headers. BASE_PORT (default 15432) is the first of 1,000 ports. ROUND_COUNT defaults to 3.
set -euo pipefail
launcher=${1:?usage: compare_connections.sh LAUNCHER [SERVER_CORES [CLIENT_CORES]]}
server_cores=${2:-0-7} client_cores=${3:-8-23} round_count=${ROUND_COUNT:-3}
benchmark_directory=$(dirname "$0") directory=$(mktemp -d)
trap '"$launcher" local stop --dir "$directory/cluster" >/dev/null; rm -rf "$directory"' EXIT
ulimit -n "$(ulimit -Hn)"
cc -O2 -pthread -I"$(pg_config --includedir)" "$benchmark_directory/connection_latency.c" -lpq -lm -o "$directory/connection_latency"
taskset -c "$server_cores" "$launcher" local start --dir "$directory/cluster" --nodes 1 --base-port "${BASE_PORT:-15432}" -- --memory 16GiB >/dev/null
taskset -pc "$client_cores" $$ >/dev/null
# shellcheck source=/dev/null
source "$directory/cluster/env"

# Runs the sale with $1 writers after a warm-up of $2.
measure_peak() {
  "$launcher" workload run --urls "$PGHOST:$PGPORT" --closed-loop --clients-per-node "$1" --warmup "$2" --duration 6s |
    grep -E '^(total:|check )' | xargs echo "writer_count=$1"
}

"$launcher" workload init --urls "$PGHOST:$PGPORT" --data-size 16MiB >/dev/null
measure_peak 64 15s >/dev/null
for _ in $(seq "$round_count"); do
  measure_peak 64 6s
  measure_peak 1950 6s
done

"$benchmark_directory/pgbench/load.sh"
"$directory/connection_latency" "" 64 10000 10 1 >/dev/null
for _ in $(seq "$round_count"); do
  for connection_count in 64 10000; do
    # The first window includes the first statement of each connection.
    "$directory/connection_latency" "" "$connection_count" 3300 8 2 | xargs echo "connection_count=$connection_count"
  done
done
