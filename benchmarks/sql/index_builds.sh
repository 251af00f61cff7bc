#!/usr/bin/env bash
# Loads the mix shop into one new node and builds two indexes. Prints each step's seconds and the node's
# processor seconds. With WRITE_RATE, it then prints the write p99 of the mix at that rate, alone and
# beside repeated builds. Finally "verify" compares every index with its table.
set -euo pipefail
launcher=${1:?usage: index_builds.sh LAUNCHER BASE_PORT DATA_SIZE [WRITE_RATE]} data_size=$3 write_rate=${4:-}
directory=$(mktemp -d)
trap '"$launcher" local stop --dir "$directory/cluster" >/dev/null; rm -r "$directory"' EXIT
"$launcher" local start --dir "$directory/cluster" --nodes 1 --base-port "$2" -- --memory 6GiB >/dev/null
# shellcheck source=/dev/null
source "$directory/cluster/env"
process_id=$(cat "$directory"/cluster/*/pid)

run_sql() { psql --no-psqlrc --quiet --no-align --tuples-only --command="$1"; }

get_cpu_ticks() { awk '{ print $14 + $15 }' "/proc/$process_id/stat"; }

time_command() {
  local name=$1 start_micros=${EPOCHREALTIME/./} start_ticks
  start_ticks=$(get_cpu_ticks)
  "${@:2}" >/dev/null 2>"$directory/errors" || { cat "$directory/errors" >&2 && return 1; }
  printf '%s=%.2f/%.1f ' "$name" "$((${EPOCHREALTIME/./} - start_micros))e-6" "$(($(get_cpu_ticks) - start_ticks))e-2"
}

build_index() { run_sql "CREATE $1 INDEX built ON shop_orders ($2)"; }

print_write_p99() {
  "$launcher" workload run --url "$PGHOST:$PGPORT" --mix shop --rate "$write_rate" --slow-per-thousand 0 \
    --warmup "$2" --duration 8s --skip-check 2>/dev/null | tail -n 1 |
    sed -E 's/.*"writeLatency":\{[^}]*"p99Millis":([0-9.]+).*"refusedWriteCount":([0-9]+).*/'"$1"'_p99_ms=\1 refused=\2/' | tr '\n' ' '
}

repeat_builds() {
  until [[ -e $directory/stop ]]; do
    time_command beside build_index '' customer_id
    run_sql "DROP INDEX built"
  done >"$directory/builds"
}

time_command load "$launcher" workload init --url "$PGHOST:$PGPORT" --mix shop --data-size "$data_size" --events 2
printf 'rows=%d ' "$(run_sql "SELECT total FROM counters WHERE name = 'shop_orders'")"
for _ in 1 2; do
  time_command index build_index '' customer_id
  run_sql "DROP INDEX built"
  time_command unique build_index UNIQUE idempotency_key
  run_sql "DROP INDEX built"
done
if [[ -n $write_rate ]]; then
  print_write_p99 alone 12s
  repeat_builds &
  print_write_p99 beside 2s
  touch "$directory/stop"
  wait $!
  tail -c 100 "$directory/builds"
fi
build_index UNIQUE idempotency_key
"$launcher" verify >/dev/null
echo verified
