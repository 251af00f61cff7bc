#!/usr/bin/env bash
# Times on a new PostgreSQL server what ../sql/index_builds.sh times on Turnstile.
set -euo pipefail
source "$(dirname "$0")/common.sh"
launcher=${1:?usage: time_bulk_work.sh LAUNCHER PORT DATA_SIZE} address=127.0.0.1:$2
directory=$(mktemp -d)
chmod 755 "$directory"
trap '"$(dirname "$0")/stop_server.sh" "$directory/data" >/dev/null; rm -r "$directory"' EXIT
"$(dirname "$0")/start_primary.sh" "$directory/data" "$address" 127.0.0.1/32 2GB

time_command() {
  local name=$1 start_micros=${EPOCHREALTIME/./}
  "${@:2}" >/dev/null
  printf 'postgres_%s=%.2f ' "$name" "$((${EPOCHREALTIME/./} - start_micros))e-6"
}

time_command load "$launcher" workload init --url "$address" --mix shop --data-size "$3" --events 2
time_command index run_sql "$address" turnstile "CREATE INDEX ON shop_orders (customer_id)"
time_command unique run_sql "$address" turnstile "CREATE UNIQUE INDEX ON shop_orders (idempotency_key)"
echo
