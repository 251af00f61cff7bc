#!/usr/bin/env bash
# Run after "turnstile workload init" and before any standby starts. Freezes and analyzes the loaded
# rows, so that no background work from the load disturbs the measurement.
set -euo pipefail
source "$(dirname "$0")/common.sh"
# The audit and orders tables are empty: statistics would make prepared plans scan them.
table_names=$(run_sql "${1:?usage: prepare_primary.sh PRIMARY_HOST:PORT}" turnstile \
  "SELECT string_agg(quote_ident(tablename), ', ') FROM pg_tables WHERE schemaname = 'public' AND tablename NOT IN ('audit', 'orders')")
run_sql "$1" turnstile \
  "VACUUM (FREEZE, ANALYZE) $table_names" \
  'ALTER DATABASE turnstile SET enable_seqscan = off' CHECKPOINT
