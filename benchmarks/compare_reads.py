#!/usr/bin/env python3
"""Alternates pgbench's seat maps and point reads between local nodes and PostgreSQL, with TLS.

All servers share --server-cores, and one at a time has load. Prints each run's reads a second and
the servers' CPU time for a read. BASE_PORT (default 15432) is the first of 1,000 ports.
"""

import argparse
import os
import re
import subprocess
import tempfile
import time
from collections import defaultdict
from contextlib import ExitStack, contextmanager
from pathlib import Path

from local_cluster import BASE_PORT, start_local_cluster

DIRECTORY = Path(__file__).parent
POSTGRES_PORT = BASE_PORT + 199
CLIENT_COUNT = 96
# A backend's CPU time counts once the postmaster has waited for it.
BACKEND_EXIT_SECONDS = 0.5
STALE_OPTIONS = " options=-cturnstile.max_staleness=500ms"


def pin_process(core_list):
    subprocess.run(["taskset", "-pc", core_list, str(os.getpid())], check=True, stdout=subprocess.DEVNULL)


def read_cpu_seconds(process_ids):
    """Includes the children that have exited, such as PostgreSQL's backends."""
    fields = [Path(f"/proc/{process_id}/stat").read_text().rsplit(")")[-1].split() for process_id in process_ids]
    return sum(int(ticks) for row in fields for ticks in row[11:15]) / os.sysconf("SC_CLK_TCK")


@contextmanager
def start_postgres(secrets_directory):
    """Yields the postmaster's process ID."""
    with tempfile.TemporaryDirectory() as parent:
        os.chmod(parent, 0o755)
        directory = Path(parent, "data")
        address = f"127.0.0.1:{POSTGRES_PORT}"
        subprocess.run([DIRECTORY / "postgres/start_primary.sh", directory, address, "127.0.0.1/32", "1GB"], check=True)
        try:
            for source, target in ("node.crt", "server.crt"), ("node.key", "server.key"):
                (directory / target).write_bytes((secrets_directory / source).read_bytes())
                (directory / target).chmod(0o600)
                os.chown(directory / target, directory.stat().st_uid, -1)
            with open(directory / "postgresql.conf", "a") as configuration:
                configuration.write("ssl = on\n")
            subprocess.run(["psql", f"host=127.0.0.1 port={POSTGRES_PORT} user=turnstile", "-Xqto/dev/null", "-cSELECT pg_reload_conf()"], check=True)
            yield int((directory / "postmaster.pid").read_text().split()[0])
        finally:
            subprocess.run([DIRECTORY / "postgres/stop_server.sh", directory])


def run_pgbench(connection_strings, script, seconds):
    """Returns the number of reads, and their rate without the time to connect."""
    options = ["--no-vacuum", "--protocol=prepared", f"--time={seconds}", f"--file={DIRECTORY}/pgbench/{script}.sql"]
    options += [f"--client={CLIENT_COUNT // len(connection_strings)}", "--jobs=4"]
    clients = [subprocess.Popen(["pgbench", *options, f"{target} sslmode=require"], stdout=subprocess.PIPE, text=True) for target in connection_strings]
    outputs = [client.communicate()[0] for client in clients]
    if any(client.returncode for client in clients):
        raise RuntimeError(f"pgbench failed on script={script}")
    read_count = sum(int(re.search(r"actually processed: (\d+)", output)[1]) for output in outputs)
    return read_count, sum(float(re.search(r"tps = ([\d.]+)", output)[1]) for output in outputs)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", default="bin/turnstile")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--memory", default="4GiB")
    parser.add_argument("--server-cores", default="0-5")
    parser.add_argument("--client-cores", default="8-23")
    parser.add_argument("--warmup-seconds", type=int, default=20, help="for each script")
    parser.add_argument("--seconds", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    pin_process(arguments.server_cores)
    with ExitStack() as servers:
        cluster = servers.enter_context(start_local_cluster(arguments.launcher, arguments.nodes, arguments.memory))
        postgres_process_id = servers.enter_context(start_postgres(cluster.directory / "secrets"))
        pin_process(arguments.client_cores)
        for port in BASE_PORT, POSTGRES_PORT:
            target = {"PGHOST": "127.0.0.1", "PGPORT": str(port), "PGUSER": "turnstile", "PGPASSFILE": f"{cluster.directory}/secrets/pgpass"}
            subprocess.run([DIRECTORY / "pgbench/load.sh"], env=os.environ | target, check=True)
        postgres = f"host=127.0.0.1 port={POSTGRES_PORT} user=turnstile"
        subprocess.run(["psql", postgres, "-XqcVACUUM ANALYZE"], check=True)
        nodes = [cluster.get_connection_string(index) for index in range(arguments.nodes)]
        targets = {
            "strict": (nodes, cluster.get_process_ids()),
            "stale": ([node + STALE_OPTIONS for node in nodes], cluster.get_process_ids()),
            "postgres": ([postgres] * arguments.nodes, [postgres_process_id]),
        }
        for script in "seat_map", "point_read":
            run_pgbench(nodes, script, arguments.warmup_seconds)
            results_by_name = defaultdict(list)
            for _ in range(arguments.rounds):
                for name, (connection_strings, process_ids) in targets.items():
                    start_cpu_seconds = read_cpu_seconds(process_ids)
                    read_count, rate = run_pgbench(connection_strings, script, arguments.seconds)
                    time.sleep(BACKEND_EXIT_SECONDS)
                    cpu_micros = (read_cpu_seconds(process_ids) - start_cpu_seconds) * 1e6 / read_count
                    results_by_name[name].append(f"{rate:.0f}/s {cpu_micros:.0f} us")
            for name, results in results_by_name.items():
                print(f"{script} {name}:", ", ".join(results), flush=True)


if __name__ == "__main__":
    main()
