#!/usr/bin/env python3
"""Measures the sale on one node whose host withholds its cores. Needs root, gcc and x86-64.

The node does not vote. It shares --slow-cores with its 64 writers and its network tunnel, and slow_host/stolen_time.c
stalls all three. The voters run undisturbed on --voter-cores. All connections use TLS, in private network namespaces.
Each window has one combination of --stolen and --nice, and the combinations alternate.
Options after "--" go to the node's `workload run`. The last line is JSON.
"""

import argparse
import array
import base64
import itertools
import json
import mmap
import os
import random
import re
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import defaultdict
from contextlib import ExitStack, suppress
from pathlib import Path

from transaction_cpu import sample_threads

SOURCE_DIRECTORY = Path(__file__).resolve().parent / "slow_host"
# As in tunnel.c.
VOTER_ADDRESS, VOTER_ALIAS = "10.214.0.1", "10.213.0.2"
SLOW_ADDRESS = "10.213.0.3"
# As in stolen_time.c.
CORE_COUNT, SLOT_COUNT, SLOT_MILLIS, THREAD_ID_COUNT = 64, 1 << 17, 0.1, 1 << 22
SCHEDULE_BYTES = 2 * CORE_COUNT * SLOT_COUNT
MAX_BURST_SLOTS = 1000
SQL_PORT, PEER_PORT, HTTP_PORT = 20000, 20100, 20200
START_TIMEOUT_SECONDS = 120
SETTLING_SECONDS = 0.3
MIN_REPORTED_MICROS = 5


def parse_cores(text):
    first, last = text.split("-")
    return range(int(first), int(last) + 1)


class StolenTime:
    """The file that stolen_time.c maps."""

    def __init__(self, path, cores):
        with open(path, "w+b") as file:
            file.truncate(SCHEDULE_BYTES + 4 * THREAD_ID_COUNT)
            self.memory = mmap.mmap(file.fileno(), 0)
        self.cores = cores

    def set_schedule(self, specification, seed):
        """Steals each core in bursts of exponential length. "3@5" steals three cores on average, for a mean of 5 ms at a time."""
        stolen_core_count, burst_millis = map(float, specification.split("@"))
        generator = random.Random(seed)
        for core in self.cores:
            slots = array.array("H", [] if stolen_core_count else [0] * SLOT_COUNT)
            while len(slots) < SLOT_COUNT:
                gap_millis = burst_millis * (len(self.cores) / stolen_core_count - 1)
                slots.extend([0] * (1 + int(generator.expovariate(SLOT_MILLIS / gap_millis))))
                slots.extend(range(min(round(generator.expovariate(SLOT_MILLIS / burst_millis)), MAX_BURST_SLOTS), 0, -1))
            self.memory[2 * SLOT_COUNT * core : 2 * SLOT_COUNT * (core + 1)] = slots[:SLOT_COUNT].tobytes()

    def get_stalled_nanos(self, thread_id):
        offset = SCHEDULE_BYTES + 4 * thread_id
        return 1000 * int.from_bytes(self.memory[offset : offset + 4], sys.byteorder)


class SlowHostCluster:
    """The node with index `options.voters` is the slow one."""

    def __init__(self, options, directory, exit_stack):
        self.options = options
        self.directory = directory
        self.exit_stack = exit_stack
        self.stolen_time = StolenTime(directory / "schedule", parse_cores(options.slow_cores))
        self.secrets_option = f"--secrets-dir={directory}/secrets"
        self.preload = ["env", f"LD_PRELOAD={directory}/stolen_time.so", f"STOLEN_TIME_FILE={directory}/schedule"]
        self.voter_prefix = ["taskset", "-c", options.voter_cores]
        self.namespace = self.start_process(["unshare", "--net", "sleep", "infinity"])
        self.enter_namespace = ["nsenter", f"--net=/proc/{self.namespace.pid}/ns/net"]
        exempt_prefix = [*self.enter_namespace, "taskset", "-c", options.slow_cores]
        self.slow_prefix = [*exempt_prefix, *self.preload]
        self.tunnel = self.start_tunnel()
        subprocess.run([options.launcher, "secrets", "create", f"--dir={directory}/secrets"], check=True, stdout=subprocess.DEVNULL)
        for index in range(options.voters):
            self.start_node(index, self.voter_prefix, VOTER_ALIAS, "--bootstrap")
        for index in range(options.voters):
            self.wait_until_ready(index)
        self.slow_node = self.start_node(options.voters, exempt_prefix if options.exempt_node else self.slow_prefix, SLOW_ADDRESS, "--never-vote")
        self.wait_until_ready(options.voters)

    def start_process(self, command, **popen_options):
        process = self.exit_stack.enter_context(subprocess.Popen(command, **popen_options))
        self.exit_stack.callback(process.kill)
        return process

    def start_tunnel(self):
        subprocess.run(["gcc", "-O2", "-pthread", "-o", self.directory / "tunnel", SOURCE_DIRECTORY / "tunnel.c"], check=True)
        subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", self.directory / "stolen_time.so", SOURCE_DIRECTORY / "stolen_time.c"], check=True)
        tunnel = self.start_process([*self.voter_prefix, *self.preload, self.directory / "tunnel", str(int(self.options.round_trip_millis * 500))])
        while len(thread_ids := sorted(map(int, os.listdir(f"/proc/{tunnel.pid}/task")))) < 3:
            if tunnel.poll() is not None:
                sys.exit(f"the tunnel has exited with code={tunnel.returncode}")
            time.sleep(0.1)
        for thread_id in set(thread_ids) - {tunnel.pid}:
            os.sched_setaffinity(thread_id, parse_cores(self.options.slow_cores))
        os.sched_setscheduler(tunnel.pid, os.SCHED_FIFO, os.sched_param(1))
        subprocess.run(["ip", "link", "set", "slow", "netns", str(self.namespace.pid)], check=True)
        for prefix, device, address in ([], "voters", VOTER_ADDRESS), (self.enter_namespace, "slow", SLOW_ADDRESS):
            commands = f"link set lo up\nlink set {device} mtu 60000 txqueuelen 10000 up\naddress add {address}/8 dev {device}\n"
            subprocess.run([*prefix, "ip", "-batch", "-"], input=commands, text=True, check=True)
        return tunnel

    def start_node(self, index, prefix, address, role_option):
        seeds = ",".join(f"{VOTER_ALIAS}:{PEER_PORT + seed}" for seed in range(self.options.voters))
        launcher = self.options.slow_launcher if address == SLOW_ADDRESS and self.options.slow_launcher else self.options.launcher
        with open(self.directory / f"node-{index}.log", "w") as log_file:
            return self.start_process(
                [*prefix, launcher, "start", self.secrets_option, f"--memory={self.options.memory}", role_option, f"--join={seeds}",
                 f"--data-dir={self.directory}/node-{index}", f"--state-dir={self.directory}/state",
                 f"--listen=0.0.0.0:{PEER_PORT + index}", f"--advertise={address}:{PEER_PORT + index}",
                 f"--sql-listen=0.0.0.0:{SQL_PORT + index}", f"--http-listen=0.0.0.0:{HTTP_PORT + index}"],
                stdout=log_file, stderr=subprocess.STDOUT)

    def fetch_path(self, index, path):
        password = re.search(r":turnstile:(.*)", (self.directory / "secrets/pgpass").read_text())[1]
        context = ssl.create_default_context(cafile=self.directory / "secrets/ca.crt")
        context.check_hostname = False
        request = urllib.request.Request(
            f"https://{SLOW_ADDRESS if index == self.options.voters else VOTER_ADDRESS}:{HTTP_PORT + index}{path}",
            headers={"Authorization": "Basic " + base64.b64encode(f"turnstile:{password}".encode()).decode()})
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
        return opener.open(request, timeout=10).read().decode()

    def wait_until_ready(self, index):
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            with suppress(OSError):
                return self.fetch_path(index, "/readyz")
            time.sleep(0.3)
        sys.exit(f"node={index} is not ready: " + (self.directory / f"node-{index}.log").read_text()[-2000:])

    def get_workload_command(self, prefix, indexes, verb, *options):
        addresses = ",".join(f"127.0.0.1:{SQL_PORT + index}" for index in indexes)
        return [*prefix, self.options.generator or self.options.launcher, "workload", verb, f"--urls={addresses}", self.secrets_option, *options]

    def set_nice_values(self, specification):
        """Sets the nice values of the slow node's threads by the prefixes of their names, as in "peer=0,sql=5"."""
        for thread_directory in Path(f"/proc/{self.slow_node.pid}/task").iterdir():
            for prefix, nice_value in re.findall(r"([^,=]+)=(-?\d+)", specification):
                with suppress(OSError):  # The thread has exited.
                    if (thread_directory / "comm").read_text().startswith(prefix):
                        os.setpriority(os.PRIO_PROCESS, int(thread_directory.name), int(nice_value))

    def sample_counters(self, generator):
        """Returns the time, the slow node's commit count and their total duration, and each thread's nanoseconds and switches."""
        metrics = self.fetch_path(self.options.voters, "/metrics")
        seconds = time.monotonic()
        commit_count, commit_seconds = (float(re.search(rf"commit_duration_seconds_{name}\S* (\S+)", metrics)[1]) for name in ("count", "sum"))
        threads = {}
        for group, process in (None, self.slow_node), ("writers", generator), (None, self.tunnel):
            for path, (name, (run_nanos, queue_nanos, switch_count)) in sample_threads([process.pid]).items():
                stalled_nanos = self.stolen_time.get_stalled_nanos(int(path.name))
                threads[path] = group or name, (run_nanos - stalled_nanos, stalled_nanos, queue_nanos, switch_count)
        return seconds, commit_count, commit_seconds, threads


class Account:
    """Sums the windows of one variant."""

    def __init__(self):
        self.rates = []
        self.commit_count = self.commit_seconds = 0
        self.totals_by_name = defaultdict(lambda: [0, 0, 0, 0])

    def add_window(self, start_sample, end_sample):
        seconds, commit_count, commit_seconds = (end - start for start, end in zip(start_sample[:3], end_sample))
        self.rates.append(round(commit_count / seconds))
        self.commit_count += commit_count
        self.commit_seconds += commit_seconds
        for path, (name, counters) in end_sample[3].items():
            for index, (start, end) in enumerate(zip(start_sample[3].get(path, (name, [0] * 4))[1], counters)):
                self.totals_by_name[name][index] += end - start

    def print_threads(self):
        print(f"  {'for each commit':18}{'CPU us':>8}{'stolen us':>11}{'run queue us':>14}{'switches':>10}")
        for name, totals in sorted(self.totals_by_name.items(), key=lambda row: row[1], reverse=True):
            run_nanos, stalled_nanos, queue_nanos, switch_count = (total / self.commit_count for total in totals)
            if run_nanos >= MIN_REPORTED_MICROS * 1000:
                print(f"  {name:18}{run_nanos / 1000:8.0f}{stalled_nanos / 1000:11.0f}{queue_nanos / 1000:14.0f}{switch_count:10.2f}")


def read_host_stolen_seconds():
    core_lines = re.findall(r"^cpu(\d+) (.*)", Path("/proc/stat").read_text(), re.MULTILINE)
    return sum(int(fields.split()[7]) for core, fields in core_lines if int(core) in os.sched_getaffinity(0)) / os.sysconf("SC_CLK_TCK")


def measure_variants(cluster):
    options = cluster.options
    variants = list(itertools.product(options.stolen, options.nice))
    voter_indexes = range(options.voters)
    subprocess.run(cluster.get_workload_command([], [0], "init", "--data-size=16MiB"), check=True, stdout=subprocess.DEVNULL)
    duration_seconds = round(options.rounds * len(variants) * (options.window_seconds + 1)) + 3
    time_options = [f"--warmup={options.warmup_seconds}s", f"--duration={duration_seconds}s", "--skip-check"]
    history_options = [f"--history={cluster.directory}/slow.history"]
    command = cluster.get_workload_command(cluster.slow_prefix, [options.voters], "run", *time_options, history_options[0], *options.workload_options)
    generators = [cluster.start_process(command, stdout=subprocess.PIPE, text=True)]
    if options.voter_rate:
        history_options.append(f"--history={cluster.directory}/voters.history")
        command = cluster.get_workload_command(cluster.voter_prefix, voter_indexes, "run", *time_options, history_options[1], f"--rate={options.voter_rate}")
        generators.append(cluster.start_process(command, stdout=subprocess.PIPE, text=True))
    time.sleep(options.warmup_seconds)
    accounts = defaultdict(Account)
    start_stolen_seconds = read_host_stolen_seconds()
    for round_index, (stolen, nice_values) in itertools.product(range(options.rounds), variants):
        cluster.stolen_time.set_schedule(stolen, round_index)
        cluster.set_nice_values(nice_values)
        time.sleep(SETTLING_SECONDS)
        start_sample = cluster.sample_counters(generators[0])
        time.sleep(options.window_seconds)
        accounts[f"{stolen} {nice_values}".strip()].add_window(start_sample, cluster.sample_counters(generators[0]))
    print(f"The real host stole {read_host_stolen_seconds() - start_stolen_seconds:.1f} CPU seconds.")
    for variant, account in accounts.items():
        print(f"{variant}: {statistics.mean(account.rates):.0f} txn/s {account.rates}, commit {1000 * account.commit_seconds / account.commit_count:.1f} ms")
        if options.print_threads:
            account.print_threads()
    for generator in generators:
        print(*re.findall(r"^total:.*", generator.communicate()[0], re.MULTILINE))
    cluster.stolen_time.set_schedule("0@1", 0)
    command = cluster.get_workload_command(cluster.slow_prefix, [options.voters], "check", *history_options)
    is_correct = subprocess.run(command, stdout=subprocess.DEVNULL).returncode == 0
    print(json.dumps({"correct": is_correct, "rates": {variant: round(statistics.mean(account.rates)) for variant, account in accounts.items()}}))
    return is_correct


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--launcher", default="cli/target/turnstile/bin/turnstile")
    parser.add_argument("--slow-launcher", help="runs the slow node; default: --launcher")
    parser.add_argument("--generator", help="runs the writers; default: --launcher")
    parser.add_argument("--slow-cores", default="0-7")
    parser.add_argument("--voter-cores", default="8-31")
    parser.add_argument("--voters", type=int, default=3)
    parser.add_argument("--voter-rate", type=int, default=0, help="txn/s of further writers on the voters")
    parser.add_argument("--memory", default="4GiB")
    parser.add_argument("--round-trip-millis", type=float, default=4)
    parser.add_argument("--stolen", nargs="+", default=["0@1", "3@5"], metavar="CORES@BURST_MILLIS")
    parser.add_argument("--exempt-node", action="store_true", help="stall only the writers and the tunnel, which gives the limit")
    parser.add_argument("--nice", nargs="+", default=[""], metavar="PREFIX=VALUE,...")
    parser.add_argument("--warmup-seconds", type=int, default=40)
    parser.add_argument("--window-seconds", type=float, default=4)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--print-threads", action="store_true")
    parser.add_argument("workload_options", nargs="*", default=["--closed-loop"])
    return parser.parse_args()


def main():
    options = parse_options()
    if not os.environ.get("SLOW_HOST_HAS_NAMESPACE"):
        os.execvp("env", ["env", "SLOW_HOST_HAS_NAMESPACE=1", "unshare", "--net", sys.executable, *sys.argv])
    with tempfile.TemporaryDirectory() as directory, ExitStack() as exit_stack:
        is_correct = measure_variants(SlowHostCluster(options, Path(directory), exit_stack))
    sys.exit(0 if is_correct else 1)


if __name__ == "__main__":
    main()
