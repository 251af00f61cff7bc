#!/usr/bin/env bash
# Experiment: the write p99 beside variants of the index build. A variant begins with its thread count.
set -euo pipefail
launcher=$PWD/bin/turnstile directory=$(mktemp -d)
export EXPERIMENT_FILE=$directory/experiment
echo 8 >"$EXPERIMENT_FILE"
trap '"$launcher" local stop --dir "$directory/cluster" >/dev/null; rm -r "$directory"' EXIT
TURNSTILE_JAVA_OPTS="-Xlog:safepoint:file=$directory/pauses-%p" "$launcher" local start --dir "$directory/cluster" --nodes 1 --base-port 19000 -- --memory 6GiB >/dev/null
source "$directory/cluster/env"
pauses=$directory/pauses-$(cat "$directory"/cluster/*/pid)
"$launcher" workload init --url "$PGHOST:$PGPORT" --mix shop --data-size 512MiB --events 8 >/dev/null 2>&1
"$launcher" workload run --url "$PGHOST:$PGPORT" --mix shop --rate 2000 --slow-per-thousand 0 --warmup 0s --duration 1h --skip-check >"$directory/load" 2>/dev/null &
load_id=$!
for variant in 8 none "$@"; do
  echo "$variant" >"$EXPERIMENT_FILE"
  first_line=$(wc -l <"$directory/load") first_pause=$(wc -l <"$pauses") start=${EPOCHREALTIME/./} count=0
  while ((${EPOCHREALTIME/./} - start < 6000000)); do
    [[ $variant == none ]] || psql -Xq -h 127.0.0.1 -p 19000 -c 'CREATE INDEX built ON shop_orders (customer_id)' -c 'DROP INDEX built'
    [[ $variant != none && $variant != 0 ]] || sleep 1
    count=$((count + 1))
  done
  echo -n "$variant ms=$(((${EPOCHREALTIME/./} - start) / 1000 / count)) pauses="
  tail -n +$((first_pause + 1)) "$pauses" | sed -E 's/.*Total: ([0-9]+).*/\1/' | awk '$1 > 1e6 { n++; t += $1 } END { printf "%d/%dms p99:", n, t / 1e6 }'
  tail -n +$((first_line + 2)) "$directory/load" | sed -E 's/.* p99 ([0-9.]+),.*/ \1/' | tr -d '\n'
  echo
done
kill $load_id
