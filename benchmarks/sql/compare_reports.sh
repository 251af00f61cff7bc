#!/usr/bin/env bash
# Runs reports.sh over 2,000,000 orders alternately on PostgreSQL and on one new node with --memory 1536MiB, which take
# BASE_PORT - 1 and the ports from BASE_PORT on. Then prints the sale's write p99, alone and beside repeated reports.
set -euo pipefail
usage="usage: compare_reports.sh LAUNCHER BASE_PORT [ROUND_COUNT] [SALE_RATE]"
launcher=$(readlink -f "${1:?$usage}") base_port=${2:?$usage} round_count=${3:-3} sale_rate=${4:-2000}
scripts=$(dirname "$(readlink -f "$0")")
directory=$(mktemp -d)
chmod 755 "$directory"
cd "$directory"
trap '"$launcher" local stop --dir cluster >/dev/null; "$scripts/../postgres/stop_server.sh" "$directory/postgres"; rm -r "$directory"' EXIT
"$scripts/../postgres/start_primary.sh" "$directory/postgres" "127.0.0.1:$((base_port - 1))" 127.0.0.1/32 512MB >/dev/null
"$launcher" local start --dir "$directory/cluster" --nodes 1 --base-port "$base_port" -- --memory 1536MiB >/dev/null
# shellcheck source=/dev/null
source cluster/env

run_on_postgres() { PGPORT=$((base_port - 1)) PGSSLMODE=disable "$scripts/reports.sh" "$@"; }

print_write_p99() {
  "$launcher" workload run --url "$PGHOST:$PGPORT" --rate "$sale_rate" --slow-per-thousand 0 --warmup "$2" --duration 12s \
    --skip-check 2>/dev/null | tail -n 1 |
    sed -E 's/.*"writeLatency":\{[^}]*"p99Millis":([0-9.]+).*"refusedWriteCount":([0-9]+).*/'"$1"'_p99_ms=\1 refused=\2/'
}

run_on_postgres load 2000000 &
"$scripts/reports.sh" load 2000000
wait $!
for ((round = 0; round < round_count; round++)); do
  run_on_postgres run >"postgres-$round"
  "$scripts/reports.sh" run >"turnstile-$round"
  diff <(awk '{ print $1, $3 }' "postgres-$round") <(awk '{ print $1, $3 }' "turnstile-$round")
done
echo "Milliseconds of each round, Turnstile/PostgreSQL; the results were equal"
for ((round = 0; round < round_count; round++)); do paste "turnstile-$round" "postgres-$round"; done |
  awk '{ times[$1] = times[$1] " " $2 "/" $6 } END { for (name in times) printf "%-20s%s\n", name, times[name] }' | sort

((sale_rate > 0)) || exit 0
"$launcher" workload init --url "$PGHOST:$PGPORT" --data-size 8MiB --events 4 >/dev/null 2>&1
print_write_p99 alone 8s
(until [[ -e stop ]]; do "$scripts/reports.sh" run; done >beside) &
print_write_p99 beside 1s
touch stop
wait $!
! grep failed beside
