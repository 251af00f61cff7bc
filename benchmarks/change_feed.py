#!/usr/bin/env python3
"""Follows the sale with one logical replication slot, and then reads the same changes as a backlog.

The consumer is FeedConsumer.java, for Turnstile (with TLS) and for PostgreSQL (without). Each run checks that it received
every audit row. BASE_PORT (default 15432) is the first of 1,000 ports, and POSTGRES_BIN selects PostgreSQL's programs.
"""

import argparse
import json
import os
import subprocess
import tempfile
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from local_cluster import BASE_PORT, start_local_cluster

BENCHMARK_DIRECTORY = Path(__file__).resolve().parent
ROOT_DIRECTORY = BENCHMARK_DIRECTORY.parent
LAUNCHER = os.environ.get("LAUNCHER", str(ROOT_DIRECTORY / "bin/turnstile"))
BACKLOG_SLOTS = ["backlog_1", "backlog_2"]


@dataclass
class Server:
    connection_string: str
    jdbc_url: str
    workload_options: list

    def run_sql(self, sql):
        command = ["psql", "-XqAt", "--set=ON_ERROR_STOP=1", self.connection_string, "-c", sql]
        return subprocess.check_output(command, text=True).strip()

    def run_workload(self, verb, *options):
        output = subprocess.run([LAUNCHER, "workload", verb, *self.workload_options, *options], stdout=subprocess.PIPE, text=True)
        return json.loads(output.stdout.splitlines()[-1])

    def start_consumer(self, slot_name, warmup_seconds):
        script = 'source bin/find-jdk.sh && exec "$JAVA_HOME/bin/java" -cp "cli/target/turnstile/lib/*" "$@"'
        arguments = ["benchmarks/FeedConsumer.java", self.jdbc_url, slot_name, str(warmup_seconds)]
        return subprocess.Popen(["bash", "-c", script, "bash", *arguments], cwd=ROOT_DIRECTORY, stdout=subprocess.PIPE)


@contextmanager
def start_turnstile(arguments):
    with start_local_cluster(LAUNCHER, arguments.nodes, arguments.memory) as cluster:
        last_index = arguments.nodes - 1
        passwords = (cluster.directory / "secrets/pgpass").read_text().splitlines()
        password = next(line.split(":")[-1] for line in passwords if line.split(":")[-2:-1] == ["turnstile"])
        yield Server(
            cluster.get_connection_string(last_index),
            f"jdbc:postgresql://127.0.0.1:{BASE_PORT + last_index}/turnstile?user=turnstile&password={password}",
            cluster.get_workload_command("")[3:],
        )


@contextmanager
def start_postgres_server(port, shared_buffers):
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o755)
        data_directory, address = f"{directory}/data", f"127.0.0.1:{port}"
        environment = os.environ | {"POSTGRES_WAL_LEVEL": "logical", "HOME": directory}
        script = BENCHMARK_DIRECTORY / "postgres/start_primary.sh"
        subprocess.run([script, data_directory, address, "127.0.0.1/32", shared_buffers], check=True, cwd=directory, env=environment)
        try:
            yield Server(
                f"host=127.0.0.1 port={port} user=turnstile",
                f"jdbc:postgresql://{address}/turnstile?user=turnstile",
                [f"--urls={address}"],
            )
        finally:
            subprocess.run([BENCHMARK_DIRECTORY / "postgres/stop_server.sh", data_directory], cwd=directory)


def read_result(consumer, expected_audit_rows):
    result = json.loads(consumer.communicate()[0])
    if result["audit_rows"] != expected_audit_rows:
        raise SystemExit(f"the consumer received audit_rows={result['audit_rows']}; expected {expected_audit_rows}")
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("server", choices=["turnstile", "postgres"])
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--memory", default="4GiB")
    parser.add_argument("--rate", type=int, default=40_000)
    parser.add_argument("--clients", type=int, default=768)
    parser.add_argument("--warmup-seconds", type=int, default=20)
    parser.add_argument("--seconds", type=int, default=20)
    arguments = parser.parse_args()
    is_postgres = arguments.server == "postgres"
    with start_postgres_server(BASE_PORT, "4GB") if is_postgres else start_turnstile(arguments) as server:
        server.run_workload("init", "--data-size=1MiB")
        server.run_sql("CREATE TABLE feed_end (id int PRIMARY KEY); CREATE PUBLICATION sale FOR ALL TABLES")
        for slot_name in ["live", *BACKLOG_SLOTS]:
            server.run_sql(f"SELECT pg_create_logical_replication_slot('{slot_name}', 'pgoutput')")
        with server.start_consumer("live", arguments.warmup_seconds) as consumer:
            try:
                load = server.run_workload(
                    "run",
                    "--skip-check",
                    "--isolation=read-committed",
                    f"--rate={arguments.rate}",
                    f"--clients-per-node={arguments.clients // (1 if is_postgres else arguments.nodes)}",
                    f"--warmup={arguments.warmup_seconds}s",
                    f"--duration={arguments.seconds}s",
                )["load"]
            finally:
                server.run_sql("INSERT INTO feed_end VALUES (1)")
            audit_rows = int(server.run_sql("SELECT count(*) FROM audit"))
            live = read_result(consumer, audit_rows)
        # The first second is the consumer's warm-up.
        backlog_rates = [read_result(server.start_consumer(name, 1), audit_rows)["rows_per_second"] for name in BACKLOG_SLOTS]
    summary = {"server": arguments.server, "writes_per_second": round(load["writesPerSecond"]), "live": live}
    print(json.dumps(summary | {"backlog_rows_per_second": backlog_rates}))


if __name__ == "__main__":
    main()
