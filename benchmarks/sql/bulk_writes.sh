#!/usr/bin/env bash
# Times bulk writes on a new local cluster, and prints one line of seconds: 1,000-row inserts of four
# clients, and the statements that restore a dump. Each writes ROW_COUNT rows.
set -euo pipefail
launcher=${1:?usage: bulk_writes.sh LAUNCHER NODE_COUNT BASE_PORT ROW_COUNT} row_count=$4
directory=$(mktemp -d)
trap '"$launcher" local stop --dir "$directory/cluster" >/dev/null; rm -r "$directory"' EXIT
"$launcher" local start --dir "$directory/cluster" --nodes "$2" --base-port "$3" -- --memory 4GiB >/dev/null
# shellcheck source=/dev/null
source "$directory/cluster/env"

run_sql() { psql --no-psqlrc --quiet --no-align --tuples-only --command="$1"; }

time_command() {
  local name=$1 start_micros=${EPOCHREALTIME/./}
  "${@:2}" >/dev/null
  printf '%s=%.1f ' "$name" "$((${EPOCHREALTIME/./} - start_micros))e-6"
}

run_sql "CREATE TABLE customers (id int PRIMARY KEY); INSERT INTO customers SELECT generate_series(0, 100000);
  CREATE TABLE orders (id uuid PRIMARY KEY, token uuid UNIQUE, customer_id int REFERENCES customers);
  CREATE INDEX ON orders (customer_id); CREATE TABLE restored (id bigint, token uuid, customer_id int, note text)"
echo "INSERT INTO orders SELECT gen_random_uuid(), gen_random_uuid(), random() * 100000 FROM generate_series(1, 1000)" >"$directory/insert.sql"
time_command insert pgbench --no-vacuum --client=4 --transactions=$((row_count / 4000)) --file="$directory/insert.sql"

run_sql "COPY (SELECT g, md5(g::text)::uuid, g * 7919::bigint % 100000, md5('note' || g)
  FROM generate_series(1, $row_count) g) TO STDOUT" >"$directory/rows"
time_command copy run_sql "COPY restored FROM STDIN" <"$directory/rows"
time_command primary_key run_sql "ALTER TABLE restored ADD PRIMARY KEY (id)"
time_command unique run_sql "ALTER TABLE restored ADD UNIQUE (token)"
time_command foreign_key run_sql "ALTER TABLE restored ADD FOREIGN KEY (customer_id) REFERENCES customers"
echo
[[ $(run_sql "SELECT (SELECT count(*) FROM orders), count(*) FROM restored") == "$row_count|$row_count" ]]
