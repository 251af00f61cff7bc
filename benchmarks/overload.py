#!/usr/bin/python3
"""Overloads three local nodes with TLS, and compares their goodput with that of the closed-loop peak.

The phases are: the peak; open-loop load at three times the peak on three times the connections; the peak again; and the peak
beside a storm of simultaneous logins. The storm's clients need more CPU than the nodes do, so they have an eighth of the processors
to themselves in all phases. Exits with 1 if a phase keeps under 90% of the peak, a login fails, there is an election, or the history's check fails.
Needs psycopg2. BASE_PORT (default 15432) is the first of 1,000 ports.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from local_cluster import start_local_cluster

NODE_COUNT = 3
CLIENTS_PER_NODE = 64
OVERLOAD_FACTOR = 3
MIN_GOODPUT_FRACTION = 0.9
PEAK_SECONDS = 20
STORM_START_SECOND = 5
PROCESSORS = sorted(os.sched_getaffinity(0))
STORM_PROCESSORS = set(PROCESSORS[-max(1, len(PROCESSORS) // 8) :])
PROGRESS_LINE = re.compile(r"\s*(-?\d+) s ([\d,]+) writes/s")


def get_terms(cluster):
    command = [cluster.launcher, "node", "list", "--format=json", *cluster.get_endpoint_options()]
    return set(re.findall(r'"term"\s*:\s*(\d+)', subprocess.run(command, check=True, capture_output=True, text=True).stdout))


def run_sale(cluster, name, options, on_second=lambda second: None):
    """Returns the acknowledged writes of each measured second."""
    command = cluster.get_workload_command("run", "--skip-check", f"--history={cluster.directory}/{name}.history", *options)
    write_counts = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as workload:
        for line in workload.stdout:
            progress = PROGRESS_LINE.match(line)
            if progress and int(progress[1]) > 0:
                write_counts.append(int(progress[2].replace(",", "")))
                on_second(int(progress[1]))
    if workload.returncode != 0:
        sys.exit(f"The phase {name} failed: {line}")
    result = json.loads(line)
    errors = {error["sqlState"]: error["count"] for error in result["errors"]}
    print(f"{name}: {statistics.mean(write_counts):,.0f} txn/s, slowest second {min(write_counts):,}, errors {errors}", flush=True)
    return write_counts


def run_login_storm(cluster, login_count):
    """Logs in `login_count` clients at once, each with one query. Returns the duration in seconds and the errors."""
    os.sched_setaffinity(0, STORM_PROCESSORS)  # Applies to this thread and to those that it starts.
    barrier = threading.Barrier(login_count + 1)

    def log_in(index):
        barrier.wait()
        connection = psycopg2.connect(cluster.get_connection_string(index % NODE_COUNT), sslmode="require", connect_timeout=30)
        connection.autocommit = True
        connection.cursor().execute("SELECT name FROM events WHERE event_id = 1")
        return connection

    with ThreadPoolExecutor(login_count) as executor:
        logins = [executor.submit(log_in, index) for index in range(login_count)]
        barrier.wait()
        start_seconds = time.monotonic()
    duration_seconds = time.monotonic() - start_seconds
    for login in logins:
        if not login.exception():
            login.result().close()
    return duration_seconds, [str(login.exception()) for login in logins if login.exception()]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", default="bin/turnstile")
    parser.add_argument("--memory", default="6GiB")
    parser.add_argument("--overload-seconds", type=int, default=60)
    parser.add_argument("--logins", type=int, default=2000)
    arguments = parser.parse_args()
    os.sched_setaffinity(0, set(PROCESSORS) - STORM_PROCESSORS)
    closed_loop = ["--closed-loop", f"--clients-per-node={CLIENTS_PER_NODE}", f"--duration={PEAK_SECONDS}s"]
    with start_local_cluster(arguments.launcher, NODE_COUNT, arguments.memory) as cluster, ThreadPoolExecutor(1) as executor:
        subprocess.run(cluster.get_workload_command("init", "--data-size=128MiB"), check=True, stdout=subprocess.DEVNULL)
        initial_terms = get_terms(cluster)
        peak_rate = statistics.mean(run_sale(cluster, "peak", [*closed_loop, "--warmup=30s"]))
        open_loop = [
            f"--rate={round(OVERLOAD_FACTOR * peak_rate)}",
            f"--clients-per-node={OVERLOAD_FACTOR * CLIENTS_PER_NODE}",
            f"--duration={arguments.overload_seconds}s",
            "--slow-per-thousand=0",
        ]
        phases = {"overload": run_sale(cluster, "overload", open_loop), "recovery": run_sale(cluster, "recovery", closed_loop)}
        storms = []

        def start_storm(second):
            if second == STORM_START_SECOND:
                storms.append(executor.submit(run_login_storm, cluster, arguments.logins))

        write_counts = run_sale(cluster, "storm", closed_loop, start_storm)
        storm_seconds, login_errors = storms[0].result()
        # The extra second is that in which the clients' threads start.
        storm_end_second = STORM_START_SECOND + int(storm_seconds) + 2
        phases["storm"] = write_counts[STORM_START_SECOND:storm_end_second]
        final_terms = get_terms(cluster)
        histories = [f"--history={path}" for path in cluster.directory.glob("*.history")]
        check = subprocess.run(cluster.get_workload_command("check", *histories), capture_output=True, text=True)
    fractions = {name: round(statistics.mean(counts) / peak_rate, 2) for name, counts in phases.items()}
    print(f"{arguments.logins} logins in {storm_seconds:.1f} s, {len(login_errors)} failed", *login_errors[:1])
    print(check.stdout.splitlines()[0] if check.stdout else check.stderr)
    print(f"terms {initial_terms} before, {final_terms} after; share of the peak {fractions}")
    is_passed = min(fractions.values()) >= MIN_GOODPUT_FRACTION and initial_terms == final_terms != set()
    sys.exit(0 if is_passed and not login_errors and check.returncode == 0 else 1)


if __name__ == "__main__":
    main()
