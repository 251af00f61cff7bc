#!/usr/bin/python3
"""Loses and restores each of three zones in turn, twice, under the sale. Needs Linux and psycopg 3.

A lost zone's processes are frozen, so their peers get no error. In the first round they are then
killed and started again, and in the second they resume. One more writer on each node measures
the pauses. Exits with 1 if a writer outside the lost zone pauses for over --max-pause-seconds or
gets an error, if the voters do not return to all three zones, or if a history check fails.
The last line is JSON. BASE_PORT (default 15432) is the first of 300 ports.
"""

import argparse
import base64
import collections
import itertools
import json
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

import psycopg
from local_cluster import BASE_PORT

ZONES = "abc"
PEER_PORT_OFFSET = 100
HTTP_PORT_OFFSET = 200
ROUND_COUNT = 2
# Exceeds the 10 s for which a new sequencer has the longest election timeout.
STEADY_SECONDS = 15
# Exceeds the 15 s after which a voter is replaced.
OUTAGE_SECONDS = 25
RETURN_SECONDS = 15
WRITE_INTERVAL_SECONDS = 0.01


def wait_until(condition, description, timeout_seconds=120):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(f"timeout_seconds={timeout_seconds} elapsed before {description}")
        time.sleep(0.2)


class ZonedCluster:
    """Node i is in zone ZONES[i % 3]. All connections use TLS."""

    def __init__(self, options, directory):
        self.options = options
        self.directory = directory
        self.secrets_directory = directory / "secrets"
        self.indexes = range(options.nodes)
        self.processes = {}
        subprocess.run([options.launcher, "secrets", "create", f"--dir={self.secrets_directory}"],
                       check=True, stdout=subprocess.DEVNULL)
        entries = [line.split(":") for line in (self.secrets_directory / "pgpass").read_text().splitlines()]
        self.password = next(entry[4] for entry in entries if entry[3:4] == ["turnstile"])
        self.tls_context = ssl.create_default_context(cafile=self.secrets_directory / "ca.crt")
        self.tls_context.check_hostname = False

    def list_zone_indexes(self, zone):
        return [index for index in self.indexes if ZONES[index % len(ZONES)] == zone]

    def start_node(self, index):
        port = BASE_PORT + index
        seeds = ",".join(f"127.0.0.1:{BASE_PORT + PEER_PORT_OFFSET + seed}" for seed in range(len(ZONES)))
        with open(self.directory / f"node-{index}.log", "a") as log_file:
            self.processes[index] = subprocess.Popen(
                [self.options.launcher, "start", f"--secrets-dir={self.secrets_directory}",
                 f"--memory={self.options.memory}", f"--zone={ZONES[index % len(ZONES)]}",
                 f"--data-dir={self.directory}/node-{index}", f"--state-dir={self.directory}/state",
                 f"--sql-listen=127.0.0.1:{port}", f"--listen=127.0.0.1:{port + PEER_PORT_OFFSET}",
                 f"--http-listen=127.0.0.1:{port + HTTP_PORT_OFFSET}", f"--join={seeds}",
                 *(["--bootstrap"] if index == 0 else [])],
                stdout=log_file, stderr=subprocess.STDOUT)

    def kill_node(self, index):
        self.processes[index].kill()
        self.processes[index].wait()

    def connect(self, index):
        return psycopg.connect(host="127.0.0.1", port=BASE_PORT + index, user="turnstile", password=self.password,
                               sslmode="require", autocommit=True)

    def fetch_path(self, index, path):
        """Returns None unless the node answers with 200."""
        credentials = base64.b64encode(f"turnstile:{self.password}".encode()).decode()
        request = urllib.request.Request(f"https://127.0.0.1:{BASE_PORT + HTTP_PORT_OFFSET + index}{path}",
                                         headers={"Authorization": f"Basic {credentials}"})
        try:
            return urllib.request.urlopen(request, timeout=5, context=self.tls_context).read()
        except OSError:
            return None

    def list_members(self, index):
        return json.loads(self.fetch_path(index, "/status") or '{"members": []}')["members"]

    def count_voters_by_zone(self, index):
        return dict(collections.Counter(member["zone"] for member in self.list_members(index) if member["voter"]))

    def is_balanced(self):
        expected_counts = [1, 2, 2] if len(self.indexes) >= 5 else [1, 1, 1]
        return (all(self.fetch_path(index, "/readyz") for index in self.indexes)
                and sorted(self.count_voters_by_zone(0).values()) == expected_counts)

    def get_workload_command(self, verb, *options):
        addresses = ",".join(f"127.0.0.1:{BASE_PORT + index}" for index in self.indexes)
        return [self.options.launcher, "workload", verb, f"--urls={addresses}",
                f"--secrets-dir={self.secrets_directory}", *options]


class PauseProbe(threading.Thread):
    """Inserts rows through one node, and records each outcome."""

    def __init__(self, cluster, index):
        super().__init__(daemon=True)
        self.cluster = cluster
        self.index = index
        self.should_stop = False
        self.commit_times = []
        self.error_times = []
        self.acknowledged_numbers = set()
        self.unknown_numbers = set()

    def run(self):
        numbers = itertools.count()
        while not self.should_stop:
            number = None
            try:
                with self.cluster.connect(self.index) as connection:
                    while not self.should_stop:
                        number = next(numbers)
                        connection.execute("INSERT INTO pause_probe VALUES (%s, %s)", (self.index, number))
                        self.acknowledged_numbers.add(number)
                        self.commit_times.append(time.monotonic())
                        time.sleep(WRITE_INTERVAL_SECONDS)
            except psycopg.Error as error:
                self.error_times.append(time.monotonic())
                if number is not None and error.sqlstate in (None, "40003"):
                    self.unknown_numbers.add(number)
                time.sleep(0.2)

    def measure_pause_seconds(self, start_time, end_time):
        times = [start_time, *(value for value in self.commit_times if start_time < value < end_time), end_time]
        return max(later - earlier for earlier, later in zip(times, times[1:]))

    def matches_node(self, index):
        """Returns whether that node has each acknowledged row once, and no refused one."""
        with self.cluster.connect(index) as connection:
            rows = connection.execute("SELECT number FROM pause_probe WHERE node_index = %s", (self.index,)).fetchall()
        numbers = {row[0] for row in rows}
        return len(numbers) == len(rows) and numbers - self.unknown_numbers == self.acknowledged_numbers


def lose_zone(cluster, probes, zone, should_restart, history_file):
    """Runs the sale through one outage of zone, and returns the measurements."""
    sale = subprocess.Popen(
        cluster.get_workload_command(
            "run", f"--rate={cluster.options.rate}", f"--clients-per-node={cluster.options.clients_per_node}",
            "--warmup=1s", f"--duration={STEADY_SECONDS + OUTAGE_SECONDS + RETURN_SECONDS}s", "--skip-check",
            f"--history={history_file}"),
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        time.sleep(STEADY_SECONDS)
        lost_indexes = cluster.list_zone_indexes(zone)
        survivors = [probe for probe in probes if probe.index not in lost_indexes]
        had_sequencer = any(member["sequencer"] and member["zone"] == zone for member in cluster.list_members(0))
        loss_time = time.monotonic()
        for index in lost_indexes:
            cluster.processes[index].send_signal(signal.SIGSTOP)
        time.sleep(OUTAGE_SECONDS)
        outage_voter_counts = cluster.count_voters_by_zone(survivors[0].index)
        return_time = time.monotonic()
        for index in lost_indexes:
            if should_restart:
                cluster.kill_node(index)
                cluster.start_node(index)
            else:
                cluster.processes[index].send_signal(signal.SIGCONT)
        wait_until(cluster.is_balanced, "the voters were balanced again")
        balance_seconds = time.monotonic() - return_time
        sale_output = sale.communicate()[0]
    finally:
        sale.kill()
    if not history_file.exists():
        sys.exit(f"the sale wrote no history: {sale_output[-2000:]}")
    end_time = time.monotonic()
    return {
        "zone": zone, "restarted": should_restart, "hadSequencer": had_sequencer,
        "lossPauseSeconds": round(max(probe.measure_pause_seconds(loss_time, return_time) for probe in survivors), 3),
        "returnPauseSeconds": round(max(probe.measure_pause_seconds(return_time, end_time) for probe in survivors), 3),
        "errorCount": sum(value > loss_time for probe in survivors for value in probe.error_times),
        "outageVoters": outage_voter_counts, "balanceSeconds": round(balance_seconds, 1)}


def run_rounds(cluster):
    for indexes in (cluster.indexes[:len(ZONES)], cluster.indexes[len(ZONES):]):
        for index in indexes:
            cluster.start_node(index)
        wait_until(lambda: all(cluster.fetch_path(index, "/readyz") for index in indexes), "the nodes were ready")
    wait_until(cluster.is_balanced, "the voters were balanced")
    subprocess.run(cluster.get_workload_command("init", "--data-size=16MiB"), check=True, stdout=subprocess.DEVNULL)
    with cluster.connect(0) as connection:
        connection.execute("CREATE TABLE pause_probe (node_index int, number int)")
    probes = [PauseProbe(cluster, index) for index in cluster.indexes]
    for probe in probes:
        probe.start()
    outages, history_options = [], []
    for round_index, zone in itertools.product(range(ROUND_COUNT), ZONES):
        history_file = cluster.directory / f"{round_index}{zone}.history"
        outages.append(lose_zone(cluster, probes, zone, round_index == 0, history_file))
        history_options.append(f"--history={history_file}")
        print(json.dumps(outages[-1]), flush=True)
    for probe in probes:
        probe.should_stop = True
        probe.join()
    is_correct = (subprocess.run(cluster.get_workload_command("check", *history_options)).returncode == 0
                  and all(probe.matches_node(index) for probe in probes for index in cluster.indexes))
    max_pause_seconds = max(max(outage["lossPauseSeconds"], outage["returnPauseSeconds"]) for outage in outages)
    error_count = sum(outage["errorCount"] for outage in outages)
    return {"passed": is_correct and error_count == 0 and max_pause_seconds <= cluster.options.max_pause_seconds,
            "correct": is_correct, "errorCount": error_count, "maxPauseSeconds": max_pause_seconds}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--launcher", default=str(Path(__file__).parent.parent / "bin/turnstile"))
    parser.add_argument("--nodes", type=int, default=9, choices=range(3, 31), metavar="3..30")
    parser.add_argument("--memory", default="1GiB")
    parser.add_argument("--rate", type=int, default=1000, help="transactions a second of the sale")
    parser.add_argument("--clients-per-node", type=int, default=16)
    parser.add_argument("--max-pause-seconds", type=float, default=1.0)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = ZonedCluster(options, Path(directory))
        try:
            result = run_rounds(cluster)
        finally:
            for index in cluster.processes:
                cluster.kill_node(index)
    print(json.dumps(result))
    sys.exit(0 if result["passed"] else 1)


if __name__ == "__main__":
    main()
