#!/usr/bin/env python3
"""Alternates sysbench's oltp_read_write on 20,000 skewed rows between local nodes and PostgreSQL, with TLS.

Both commit on two of three servers, at SERIALIZABLE. Prints each run's transactions a second.
BASE_PORT (default 15432) is the first of 1,000 ports, and POSTGRES_BIN selects PostgreSQL's programs.
"""

import argparse
import os
import re
import subprocess
import tempfile
from collections import defaultdict
from contextlib import ExitStack, contextmanager

from compare_reads import DIRECTORY, POSTGRES_PORT, start_postgres
from local_cluster import BASE_PORT, start_local_cluster

ROW_COUNT = 20_000
CLIENT_COUNTS = 1, 8, 32


@contextmanager
def start_standby(index):
    with tempfile.TemporaryDirectory() as parent:
        os.chmod(parent, 0o755)
        directory, address = f"{parent}/data", f"127.0.0.1:{POSTGRES_PORT - 1 - index}"
        options = [directory, address, "quorum", str(index), "0", f"127.0.0.1:{POSTGRES_PORT}"]
        subprocess.run([DIRECTORY / "postgres/start_standby.sh", *options], check=True, cwd=parent, stdout=subprocess.DEVNULL)
        try:
            yield
        finally:
            subprocess.run([DIRECTORY / "postgres/stop_server.sh", directory], cwd=parent)


def run_sql(port, *statements):
    command = ["psql", "-XqAt", "--set=ON_ERROR_STOP=1", f"host=127.0.0.1 port={port} user=turnstile"]
    return subprocess.check_output([*command, *(f"--command={statement}" for statement in statements)], text=True).strip()


def run_sysbench(port, *options):
    target = ["--db-driver=pgsql", "--pgsql-host=127.0.0.1", f"--pgsql-port={port}", "--pgsql-user=turnstile", "--pgsql-db=turnstile"]
    return subprocess.check_output(["sysbench", "oltp_read_write", *target, f"--table-size={ROW_COUNT}", *options], text=True)


def measure_rate(port, client_count, seconds):
    output = run_sysbench(port, f"--threads={client_count}", f"--time={seconds}", "run")
    row_count = int(run_sql(port, "SELECT count(*) FROM sbtest1"))
    if row_count != ROW_COUNT:
        raise RuntimeError(f"port={port} has row_count={row_count}; expected {ROW_COUNT}")
    return float(re.search(r"transactions:\s+\d+\s+\(([\d.]+)", output)[1])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", default="bin/turnstile")
    parser.add_argument("--warmup-seconds", type=int, default=30)
    parser.add_argument("--seconds", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    with ExitStack() as servers:
        cluster = servers.enter_context(start_local_cluster(arguments.launcher, 3, "4GiB"))
        os.environ["PGPASSFILE"] = f"{cluster.directory}/secrets/pgpass"
        servers.enter_context(start_postgres(cluster.directory / "secrets"))
        for index in range(2):
            servers.enter_context(start_standby(index))
        run_sql(
            POSTGRES_PORT,
            "ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (quorum0, quorum1)'",
            "ALTER SYSTEM SET default_transaction_isolation = serializable",
            "ALTER SYSTEM SET commit_delay = 0",
            "SELECT pg_reload_conf()",
        )
        ports_by_name = {"turnstile": BASE_PORT, "postgres": POSTGRES_PORT}
        for port in ports_by_name.values():
            run_sysbench(port, "prepare")
        measure_rate(BASE_PORT, 8, arguments.warmup_seconds)
        rates_by_case = defaultdict(list)
        for _ in range(arguments.rounds):
            for client_count in CLIENT_COUNTS:
                for name, port in ports_by_name.items():
                    rates_by_case[name, client_count].append(measure_rate(port, client_count, arguments.seconds))
    for (name, client_count), rates in rates_by_case.items():
        print(f"{name} client_count={client_count}:", ", ".join(f"{rate:.0f}/s" for rate in rates))


if __name__ == "__main__":
    main()
