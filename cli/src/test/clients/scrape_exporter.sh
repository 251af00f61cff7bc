#!/usr/bin/env bash
# Prints one scrape and the log of a postgres_exporter on the loopback port $1. The PG* variables select the server.
set -euo pipefail
DATA_SOURCE_NAME="host=$PGHOST port=$PGPORT" prometheus-postgres-exporter --web.listen-address="127.0.0.1:$1" 2>&1 &
trap 'kill $!' EXIT
curl --silent --fail --noproxy '*' --retry 30 --retry-delay 1 --retry-connrefused "http://127.0.0.1:$1/metrics"
