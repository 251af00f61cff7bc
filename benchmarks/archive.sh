#!/usr/bin/env bash
# Measures the archive's lag under the sale, and the time to restore that sale, on one machine. Run it in
# a built checkout. DIRECTORY must be absent, and is kept. The restored cluster is checked against the
# clients' history. RATE (40000), DURATION_SECONDS (60), MIX (sale) and DATA_SIZE (64MiB) set the load.
set -euo pipefail
if (($# != 1)); then
  echo "usage: $0 DIRECTORY" >&2
  exit 2
fi
directory=$1 duration_seconds=${DURATION_SECONDS:-60} mix=${MIX:-sale}
# shellcheck source=benchmarks/local_nodes.sh
source "$(dirname "$0")/local_nodes.sh"
trap stop_all_nodes EXIT
mkdir "$directory"
TURNSTILE_ENDPOINTS=$(get_address 0 2)
export TURNSTILE_ENDPOINTS
start_node 0 --bootstrap --memory 16GiB
wait_until_serving 0
"$launcher" workload init --urls "$(get_address 0 1)" --mix "$mix" --data-size "${DATA_SIZE:-64MiB}" >/dev/null
"$launcher" log archive --archive "$directory/archive" 2>"$directory/archiver.log" &
process_ids[1]=$!
"$launcher" backup --output "$directory/backup" 2>/dev/null

"$launcher" workload run --urls "$(get_address 0 1)" --mix "$mix" --rate "${RATE:-40000}" --clients-per-node 512 \
  --warmup 10s --duration "$((duration_seconds - 10))s" --history "$directory/history" >"$directory/sale.out" &
sale_process_id=$!
while kill -0 $sale_process_id 2>/dev/null; do
  curl -s "$TURNSTILE_ENDPOINTS/metrics" | awk '$1 == "turnstile_archive_lag_seconds" { print $2 }'
  sleep 0.1
done | sort -g >"$directory/lags"
wait $sale_process_id
tail -n 1 "$directory/sale.out" | cut -c1-400
echo "max_lag_seconds=$(tail -n 1 "$directory/lags")"
stop_node 1 KILL
"$launcher" log archive --archive "$directory/archive" --once 2>>"$directory/archiver.log"
stop_node 0 TERM
rm -r "${directory:?}/0"

TIMEFORMAT="sale_seconds=$duration_seconds archive_mb=$(du -sBMB "$directory/archive" | cut -dM -f1) restore_seconds=%R user_seconds=%U system_seconds=%S"
time "$launcher" restore --backup "$directory/backup" --archive "$directory/archive" --new-cluster --data-dir "$directory/0"
start_node 0 --bootstrap
wait_until_serving 0
"$launcher" workload check --urls "$(get_address 0 1)" --history "$directory/history" | tail -n 1
