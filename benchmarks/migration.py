#!/usr/bin/env python3
"""Moves a PostgreSQL with the shop's data to Turnstile, and to a second PostgreSQL for comparison.

Each round measures the initial copy against `pg_dump | psql`, the tail against PostgreSQL's subscriber on the same backlog,
and a cutover in each direction under load. `pg_recvlogical` shows how fast the source can send that backlog at all.
BASE_PORT (default 15432) is the first of 1,000 ports, POSTGRES_BIN selects PostgreSQL's programs, and LAUNCHER another build.
"""

import argparse
import json
import os
import re
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

from change_feed import LAUNCHER, start_postgres_server
from local_cluster import BASE_PORT, start_local_cluster

SUBSCRIPTION = "turnstile_migration"
CHANGED_ROWS = "SELECT sum(n_tup_ins + n_tup_upd + n_tup_del) FROM pg_stat_user_tables"


def run_sql(connection_string, sql):
    command = ["psql", "-XqAt", "--set=ON_ERROR_STOP=1", connection_string, "-c", sql]
    return subprocess.check_output(command, text=True).strip()


def read_cpu_seconds(process_ids):
    """Includes their children, whether or not those have ended."""
    ticks = 0
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            fields = path.read_text().rsplit(")", 1)[1].split()
        except OSError:
            continue
        if int(path.parent.name) in process_ids or int(fields[1]) in process_ids:
            ticks += sum(map(int, fields[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


@contextmanager
def measure_time(result, name, process_ids):
    start_seconds, start_cpu_seconds = time.monotonic(), read_cpu_seconds(process_ids)
    yield
    result[f"{name}_seconds"] = round(time.monotonic() - start_seconds, 1)
    result[f"{name}_cpu_seconds"] = round(read_cpu_seconds(process_ids) - start_cpu_seconds, 1)


def get_postmaster_id(server):
    return int((Path(server.run_sql("SHOW data_directory")) / "postmaster.pid").read_text().split()[0])


def apply_backlog(connection_string, end_lsn):
    name = run_sql(connection_string, "SELECT subname FROM pg_subscription")
    run_sql(connection_string, f"ALTER SUBSCRIPTION {name} ENABLE")
    while run_sql(connection_string, f"SELECT latest_end_lsn >= '{end_lsn}' FROM pg_stat_subscription") != "t":
        time.sleep(0.1)


def measure_round(arguments, source, other, cluster):
    result = {"source_bytes": int(source.run_sql("SELECT sum(pg_table_size(relid)) FROM pg_stat_user_tables"))}
    passwords = (cluster.directory / "secrets/pgpass").read_text().splitlines()
    password = next(line.split(":")[-1] for line in passwords if line.split(":")[-2:-1] == ["turnstile"])
    target = f"host=127.0.0.1 port={BASE_PORT} user=turnstile password={password}"
    environment = os.environ | {"TURNSTILE_SOURCE": source.connection_string, "TURNSTILE_TARGET": target}
    node_ids, source_ids, other_ids = cluster.get_process_ids(), [get_postmaster_id(source)], [get_postmaster_id(other)]

    def run_migration(*options):
        return subprocess.check_output([LAUNCHER, "migrate", *options], env=environment, text=True)

    with measure_time(result, "dump", other_ids):
        script = 'set -o pipefail; pg_dump "$1" | psql -Xq --set=ON_ERROR_STOP=1 "$2" >/dev/null'
        subprocess.run(["bash", "-c", script, "bash", source.connection_string, other.connection_string], check=True)
    with measure_time(result, "copy", node_ids):
        run_migration("start")

    run_sql(target, f"ALTER SUBSCRIPTION {SUBSCRIPTION} DISABLE")
    options = "WITH (copy_data = false, enabled = false)"
    other.run_sql(f"CREATE SUBSCRIPTION other CONNECTION '{source.connection_string}' PUBLICATION {SUBSCRIPTION} {options}")
    source.run_sql("SELECT pg_create_logical_replication_slot('receiver', 'pgoutput')")
    row_count = int(source.run_sql(CHANGED_ROWS))
    load_options = ["--mix=shop", "--skip-check", "--isolation=read-committed", "--warmup=0s"]
    source.run_workload("run", *load_options, "--closed-loop", f"--duration={arguments.backlog_seconds}s")
    end_lsn = source.run_sql("SELECT pg_current_wal_flush_lsn()")
    with measure_time(result, "receiver", source_ids):
        options = ["--start", "--slot=receiver", f"--endpos={end_lsn}", "--file=/dev/null", "--fsync-interval=0"]
        plugin_options = ["-o", "proto_version=1", "-o", f"publication_names={SUBSCRIPTION}"]
        subprocess.run(["pg_recvlogical", "-d", source.connection_string, *options, *plugin_options], check=True)
    result["backlog_rows"] = int(source.run_sql(CHANGED_ROWS)) - row_count
    with measure_time(result, "postgres_tail", other_ids):
        apply_backlog(other.connection_string, end_lsn)
    with measure_time(result, "tail", node_ids):
        apply_backlog(target, end_lsn)
    other.run_sql("DROP SUBSCRIPTION other")
    source.run_sql("SELECT pg_drop_replication_slot('receiver')")

    for name, option, urls in [
        ("cutover", "--reverse", source.workload_options),
        ("back", "--back", cluster.get_workload_command("")[3:]),
    ]:
        command = [LAUNCHER, "workload", "run", *urls, *load_options, f"--rate={arguments.rate}", "--duration=1h"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as load:
            try:
                for _ in range(3):
                    load.stdout.readline()
                with measure_time(result, name, node_ids):
                    output = run_migration("cutover", option)
            finally:
                load.kill()
        result[f"{name}_pause_millis"] = int(re.search(r"stopped for (\d+) ms", output)[1])
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-size", default="1GiB")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--memory", default="4GiB")
    parser.add_argument("--backlog-seconds", type=int, default=40)
    parser.add_argument("--rate", type=int, default=2_000, help="of the shop during the cutovers")
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    with start_postgres_server(BASE_PORT + 900, "1GB") as source:
        source.run_workload("init", "--mix=shop", f"--data-size={arguments.data_size}")
        source.run_sql("VACUUM ANALYZE")
        for _ in range(arguments.rounds):
            with (
                start_postgres_server(BASE_PORT + 901, "1GB") as other,
                start_local_cluster(LAUNCHER, arguments.nodes, arguments.memory) as cluster,
            ):
                print(json.dumps(measure_round(arguments, source, other, cluster)), flush=True)


if __name__ == "__main__":
    main()
