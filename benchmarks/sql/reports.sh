#!/usr/bin/env bash
# Times six reports over ORDER_COUNT orders, on Turnstile or PostgreSQL. The PG* environment variables select
# the server. "load" replaces the tables report_customers and report_orders. "run" prints each report's name,
# milliseconds and a checksum of its result.
set -euo pipefail
usage="usage: reports.sh load ORDER_COUNT | run"

run_sql() { psql --no-psqlrc --quiet --no-align --tuples-only --set=ON_ERROR_STOP=1 "$@"; }

load_tables() {
  local customer_count=$(($1 / 5))
  run_sql <<SQL
SET client_min_messages = warning;
DROP TABLE IF EXISTS report_orders, report_customers;
CREATE TABLE report_customers (customer_id int PRIMARY KEY, email text, region int);
CREATE TABLE report_orders (order_id bigint PRIMARY KEY, customer_id int, event_id int, total numeric(10, 2),
  created_at timestamptz, payment_token uuid);
SQL
  run_sql --command="COPY (SELECT g, left(md5(g::text), 12) || '@example.com', g % 50
    FROM generate_series(1, $customer_count) g) TO STDOUT" | run_sql --command='COPY report_customers FROM STDIN'
  # The square makes a few customers far busier than the others.
  run_sql --command="COPY (SELECT g, floor(power(g * 7919::bigint % 1000003 / 1000003::float8, 2) * $customer_count) + 1,
    g % 200, 25 + g * 31::bigint % 9973 * 0.05, timestamptz '2026-01-01 00:00+00' + g * interval '30 seconds', md5(g::text)::uuid
    FROM generate_series(1, $1) g) TO STDOUT" | run_sql --command='COPY report_orders FROM STDIN'
  run_sql --command='VACUUM ANALYZE report_orders' --command='VACUUM ANALYZE report_customers'
}

time_report() {
  local timing
  if timing=$(run_sql --output="$result_file" --command='\timing on' --command="$2"); then
    printf '%-20s %6.0f  %s\n' "$1" "$(cut -d' ' -f2 <<<"$timing")" "$(cksum <"$result_file")"
  else
    printf '%-20s failed\n' "$1"
  fi
}

run_reports() {
  result_file=$(mktemp)
  trap 'rm "$result_file"' EXIT
  export PGTZ=UTC
  time_report revenue_by_day "SELECT date_trunc('day', created_at), count(*), sum(total) FROM report_orders
    GROUP BY 1 ORDER BY 1"
  time_report distinct_buyers 'SELECT event_id, count(DISTINCT customer_id) FROM report_orders GROUP BY 1 ORDER BY 1'
  time_report repeat_purchases 'SELECT customer_id, event_id, count(*), sum(total) FROM report_orders
    GROUP BY 1, 2 HAVING count(*) > 3 ORDER BY 1, 2'
  time_report running_total 'SELECT max(spent), sum(spent) FROM (SELECT sum(total)
    OVER (PARTITION BY customer_id ORDER BY created_at) AS spent FROM report_orders) totals'
  time_report sorted_export 'SELECT * FROM report_orders ORDER BY total DESC, order_id'
  time_report revenue_by_customer 'SELECT email, sum(total) FROM report_orders JOIN report_customers USING (customer_id)
    GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100'
}

case ${1:?$usage} in
  load) load_tables "${2:?$usage}" ;;
  run) run_reports ;;
  *) echo "$usage" >&2 && exit 2 ;;
esac
