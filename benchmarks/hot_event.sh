#!/usr/bin/env bash
# Closed-loop rates of the hot-event mix on two local nodes, for each total number of clients.
# Usage: [taskset -c 0-5] hot_event.sh DIRECTORY BASE_PORT [CLIENT_COUNT...]
set -euo pipefail
turnstile=${TURNSTILE:-$(dirname "$(readlink -f "$0")")/../bin/turnstile}
directory=$1 base_port=$2
shift 2
urls=127.0.0.1:$base_port,127.0.0.1:$((base_port + 1))
mkdir "$directory"
trap '"$turnstile" local stop --dir "$directory" >/dev/null; rm -r "$directory"' EXIT
"$turnstile" local start --dir "$directory" --nodes 2 --base-port "$base_port" --insecure -- --memory 4GiB >/dev/null
warmup=25s
for client_count in ${@:-64 768 1800}; do
  "$turnstile" workload init --urls "$urls" --data-size 10MiB --drop >/dev/null
  "$turnstile" workload run --urls "$urls" --mix hot-event --closed-loop --clients-per-node $((client_count / 2)) --warmup $warmup --duration 8s |
    sed -n "s/^total:/client_count=$client_count/p"
  warmup=7s
done
