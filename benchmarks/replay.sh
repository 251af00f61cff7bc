#!/usr/bin/env bash
# Times a replica that shares no file with its source and has missed 2% more shop orders, against an empty
# one, on one idle machine. Run it in a built checkout, on Linux. DIRECTORY is prepared with DATA_GIB of
# data unless it exists, and is kept. Each CASE is "empty" or "stale"; VERIFY=1 also compares all data.
set -euo pipefail
if (($# < 2)); then
  echo "usage: $0 DIRECTORY DATA_GIB [empty|stale]..." >&2
  exit 2
fi
directory=$1 data_gib=$2
shift 2
# shellcheck source=benchmarks/local_nodes.sh
source "$(dirname "$0")/local_nodes.sh"
trap stop_all_nodes EXIT
memory=${MEMORY:-16GiB}

[[ -d $directory ]] && is_prepared=true || is_prepared=false
mkdir -p "$directory"
start_node 0 --bootstrap --memory "$memory"
wait_until_serving 0
if ! $is_prepared; then
  # A replica that applies the load itself writes other files than its source.
  start_node 1 --never-vote --memory "$memory"
  wait_until_serving 1
  "$launcher" workload init --urls "$(get_address 0 1)" --mix shop --data-size "${data_gib}GiB" >/dev/null
  "$launcher" workload run --urls "$(get_address 1 1)" --mix shop --rate 100 --warmup 0s --duration 1s >/dev/null
  stop_node 1 TERM
  mv "$directory/1" "$directory/stale"
  # A GiB has 1.4 million orders, and 28% of the writes add one.
  "$launcher" workload run --urls "$(get_address 0 1)" --mix shop --rate 25000 --clients-per-node 512 \
    --warmup 0s --duration "$((4 * data_gib))s" | tail -n 1 | cut -c1-100
fi

for name in "$@"; do
  rm -rf "${directory:?}/1"
  if [[ $name == stale ]]; then
    # Only table files never change.
    cp -al "$directory/stale" "$directory/1"
    (cd "$directory/stale" && find . -type f ! -name '*.sst' -exec cp -a --remove-destination --parents -t ../1 {} +)
  fi
  sync
  start_node 1 --never-vote --memory "$memory"
  wait_until_serving 1
  echo "case=$name serving_millis=$(((${EPOCHREALTIME/./} - start_micros) / 1000))" \
    "$(curl -s "$(get_address 1 2)/status" | grep -oE '"(snapshotBytesReceived|logBytesAppended)":[0-9]+' | xargs)"
  [[ -z ${VERIFY:-} ]] || "$launcher" verify --endpoints "$(get_address 1 2)" | tail -n 1
  stop_node 1 KILL
done
