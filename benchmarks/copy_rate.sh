#!/usr/bin/env bash
# copy_rate.sh DIRECTORY DATA_SIZE WAVE...
# Measures the rate and CPU time of joins from one source, with TLS, no load and 8 cores for each node. Needs root and gcc.
# A WAVE is a number of joiners, such as 3. With 3@30 they reach the source over a link with a round trip of 30 ms.
# On a tmpfs the disk is no limit. DIRECTORY keeps the source's data for later calls.
# TURNSTILE names another launcher, and CORES the cores that all nodes share.
set -euo pipefail
[[ ${COPY_RATE_HAS_NAMESPACE:-} ]] || COPY_RATE_HAS_NAMESPACE=1 exec unshare --net "$0" "$@"
root_directory=$(cd "$(dirname "$0")/.." && pwd)
launcher=${TURNSTILE:-$root_directory/cli/target/turnstile/bin/turnstile}
directory=$1 data_size=$2
declare -A process_ids
trap 'kill "${process_ids[@]}"; wait; rm -rf "$directory"/{node,state}-[1-9]*' EXIT

# Zone 0 is this network namespace, and zone 1 is behind the link.
run_in_zone() { nsenter --net="/proc/$(($1 ? process_ids[zone] : $$))/ns/net" "${@:2}"; }

create_network() {
  local zone index
  echo 0 >"$directory/delay"
  gcc -O2 -pthread -o "$directory/delay_link" "$root_directory/benchmarks/delay_link.c"
  nice -n -18 "$directory/delay_link" link0 link1 "$directory/delay" &
  process_ids[link]=$!
  unshare --net sleep infinity &
  process_ids[zone]=$!
  sleep 0.5
  ip link set link1 netns "${process_ids[zone]}"
  for zone in 0 1; do
    run_in_zone $zone ip link set lo up
    run_in_zone $zone ip link set "link$zone" mtu 60000 txqueuelen 10000 up
    for index in 0 1 2 3; do run_in_zone $zone ip address add "10.213.$zone.$((index + 1))/16" dev "link$zone"; done
  done
}

# Starts node $2 in zone $1.
start_node() {
  nsenter --net="/proc/$(($1 ? process_ids[zone] : $$))/ns/net" taskset -c "${CORES:-$(($2 * 8))-$(($2 * 8 + 7))}" "$launcher" start \
    --data-dir "$directory/node-$2" --state-dir "$directory/state-$2" --secrets-dir "$directory/secrets" --memory 4GiB --log-retention 256MiB \
    --listen "10.213.$1.$(($2 + 1)):12400" --join 10.213.0.1:12400 --sql-listen "127.0.0.1:$((12000 + $2))" --http-listen "127.0.0.1:$((12200 + $2))" \
    "${@:3}" >"$directory/node-$2.log" 2>&1 &
  process_ids[$2]=$!
}

# Requests path $3 from node $2 in zone $1.
request_path() { run_in_zone "$1" curl -fsk -u "turnstile:$password" "https://127.0.0.1:$((12200 + $2))/$3"; }

wait_until_ready() {
  until request_path "$1" "$2" readyz >/dev/null; do
    kill -0 "${process_ids[$2]}"
    sleep 0.2
  done
}

get_cpu_seconds() { awk '{ print ($14 + $15) / 100 }' "/proc/${process_ids[$1]}/stat"; }

# Prints the figures of the wave's last joiner, and removes the joiners.
run_wave() {
  local count=${1%@*} zone=0 index node_ids=()
  if [[ $1 == *@* ]]; then
    zone=1
    echo $((${1#*@} * 500)) >"$directory/delay"
  fi
  for index in $(seq "$count"); do start_node $zone "$index" --never-vote; done
  for index in $(seq "$count"); do wait_until_ready $zone "$index"; done
  request_path $zone "$count" status | python3 -c '
import json, sys
status = json.load(sys.stdin)
phases, gigabytes = status["phaseMillis"], status["totalBytes"] / 1e9
seconds = (phases["CATCHING_UP"] - phases["COPYING"]) / 1e3
print(f"wave={sys.argv[1]} gb={gigabytes:.2f} copy_s={seconds:.2f} gb_per_s={gigabytes / seconds:.2f} cpu_s={sys.argv[2]}")
' "$1" "$(get_cpu_seconds "$count")"
  for index in $(seq "$count"); do
    node_ids+=("$(request_path $zone "$index" status | python3 -c 'import json, sys; print(json.load(sys.stdin)["nodeId"])')")
  done
  "$launcher" node remove --endpoints 127.0.0.1:12200 --secrets-dir "$directory/secrets" "${node_ids[@]}" >/dev/null
  for index in $(seq "$count"); do
    wait "${process_ids[$index]}" || true
    unset "process_ids[$index]"
    rm -rf "$directory"/{node,state}-"$index"
  done
}

mkdir -p "$directory"
[[ -d $directory/secrets ]] || "$launcher" secrets create --dir "$directory/secrets" >/dev/null
password=$(awk -F: '$4 == "turnstile" { print $5 }' "$directory/secrets/pgpass")
create_network
start_node 0 0 --bootstrap
wait_until_ready 0 0
if [[ ! -f $directory/loaded ]]; then
  "$launcher" workload init --urls 127.0.0.1:12000 --secrets-dir "$directory/secrets" --data-size "$data_size" 2>&1 | tail -n 1
  # Compaction would otherwise compete with the first wave.
  sleep 15
  touch "$directory/loaded"
fi
for wave in "${@:3}"; do run_wave "$wave"; done
