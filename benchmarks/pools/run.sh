#!/usr/bin/env bash
# run.sh [NODE_COUNT ADDED_COUNT POOL_COUNT RATE BASE_PORT]
# HikariCP pools buy through HAProxy while a secured cluster gains replicas, one node is starved, and
# the first nodes restart in turn. It changes only the addresses and maxconn in the files of deploy/.
set -euo pipefail
initial_count=${1:-12} added_count=${2:-8} pool_count=${3:-24} rate=${4:-10000} base_port=${5:-15432}
cd "$(dirname "$(readlink -f "$0")")/../.."
source bin/find-jdk.sh
directory=$(mktemp -d) proxy_port=$((base_port - 1)) proxy_process_id=
trap 'kill $proxy_process_id || true; bin/turnstile local stop --dir "$directory/data" >/dev/null; rm -rf "$directory"' EXIT

hikari_version=$(grep -A1 '>HikariCP<' pom.xml | sed -n 's,.*<version>\(.*\)</version>,\1,p')
mvn -B -q -N dependency:copy -Dartifact="com.zaxxer:HikariCP:$hikari_version" -DoutputDirectory="$directory/lib"
bin/turnstile local start --dir "$directory/data" --nodes "$initial_count" --base-port "$base_port" -- --memory 2GiB >/dev/null
cp cli/target/turnstile/lib/{postgresql,slf4j-api,HdrHistogram}-*.jar "$directory/lib"
source "$directory/data/env"
psql -Xqc 'CREATE TABLE purchases (purchase_id bigserial PRIMARY KEY, token uuid DEFAULT gen_random_uuid(), buyer text)'

server_lines=
for ((index = 0; index < initial_count + added_count; index++)); do
  server_lines+="    server db$index 127.0.0.1:$((base_port + index)) port $((base_port + 200 + index)) agent-port $((base_port + 200 + index))\n"
done
sed -e 's/maxconn 20000/maxconn 4000/' -e "s/bind :5432/bind 127.0.0.1:$proxy_port/" -e '/server db[2-9]/d' \
  -e "s/.*server db1 .*/$server_lines/" deploy/haproxy.cfg >"$directory/haproxy.cfg"
haproxy -db -f "$directory/haproxy.cfg" &>"$directory/haproxy.log" &
proxy_process_id=$!
sed -e "s,lb.example.com:5432,127.0.0.1:$proxy_port," -e "s,ca.crt,$PGSSLROOTCERT," deploy/hikari.properties >"$directory/hikari.properties"
# The driver finds the password through PGPASSFILE. HAProxy takes all servers for healthy until its first checks.
sleep 2

log_event() { echo "$EPOCHSECONDS $*"; }
run_scenario() {
  sleep 60
  log_event "adding $added_count replicas"
  bin/turnstile local add --dir "$directory/data" --count "$added_count" --wait >/dev/null
  log_event "the replicas serve"
  sleep 80
  log_event "pausing the last node for 30 ms of every 50 ms"
  read -r process_id _ <"$directory/data/node-$((initial_count + added_count - 1))/pid" || true
  for ((end_second = SECONDS + 60; SECONDS < end_second; )); do
    kill -STOP "$process_id" && sleep 0.03 && kill -CONT "$process_id" && sleep 0.02
  done
  for ((index = 0; index < initial_count; index++)); do
    log_event "restarting node-$index"
    read -r process_id _ <"$directory/data/node-$index/pid" || true
    kill "$process_id"
    tail --pid "$process_id" -f /dev/null
    bin/turnstile local start --dir "$directory/data" >/dev/null
  done
  sleep 30
}
{ run_scenario >&2; echo; } | "$JAVA_HOME/bin/java" -Dslf4j.internal.verbosity=ERROR -cp "$directory/lib/*" \
  benchmarks/pools/PoolShares.java "$directory/hikari.properties" "$pool_count" "$rate" 10
echo "rows=$(psql -XAtc 'SELECT count(*) FROM purchases')"
