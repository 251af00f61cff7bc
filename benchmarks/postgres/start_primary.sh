#!/usr/bin/env bash
# Creates and starts a PostgreSQL primary with user and database "turnstile".
# CLIENT_CIDR gets trust authentication: use a private network.
set -euo pipefail
source "$(dirname "$0")/common.sh"
usage="usage: start_primary.sh DATA_DIRECTORY LISTEN_HOST:PORT CLIENT_CIDR [SHARED_BUFFERS]"
data_directory=${1:?$usage} listen_address=${2:?$usage} client_cidr=${3:?$usage} shared_buffers=${4:-4GB}

create_data_directory "$data_directory"
run_as_owner initdb --pgdata="$data_directory" --username=turnstile --locale=C --encoding=UTF8 --auth=trust >/dev/null
printf 'host %s all %s trust\n' all "$client_cidr" replication "$client_cidr" >>"$data_directory/pg_hba.conf"
cat >>"$data_directory/postgresql.conf" <<CONFIGURATION
unix_socket_directories = ''
max_connections = 1000
shared_buffers = $shared_buffers
effective_cache_size = 12GB
maintenance_work_mem = 512MB
random_page_cost = 1.1
jit = off

fsync = on
synchronous_commit = on
wal_compression = lz4
wal_buffers = 64MB
commit_delay = 1000
min_wal_size = 1GB
max_wal_size = 4GB
checkpoint_timeout = 15min

# Slow transactions keep the predicate locks of every concurrent transaction alive.
max_pred_locks_per_transaction = 512
max_pred_locks_per_page = 256
# The orders table is small and turns over every second.
autovacuum_naptime = 5s

# A concurrent backup's checkpoint can remove a backup's first segment before its slot exists.
wal_keep_size = 1GB
wal_level = ${POSTGRES_WAL_LEVEL:-replica}
max_wal_senders = 64
max_replication_slots = 64
wal_sender_timeout = 300s
CONFIGURATION
start_server "$data_directory" "$listen_address" --wait
run_sql "$listen_address" postgres 'CREATE DATABASE turnstile'
