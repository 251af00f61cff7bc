#!/usr/bin/env python3
"""Runs a local `turnstile bench join` under `perf record`, and accounts for its CPU time.

Usage: account_cpu.py [--unchecked] LAUNCHER bench join [OPTION...]

Samples include threads that exit, such as the JVM's compilers. The output is a table of the joins'
seconds, the CPU seconds of each thread name in an average node and joiner, the joiners' phases and
waits, and the benchmark's main figures. It needs `perf` and the right to sample the kernel.
With --unchecked, the benchmark is interrupted once all joiners serve, before its checks.
"""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from statistics import mean

import join_timeline

SAMPLES_PER_SECOND = 49
MIN_REPORTED_SHARE = 0.015
MAX_COLUMN_COUNT = 16
MACHINE_ROW_NAMES = "idle cores", "stolen", "written MB/s", "read", "discarded", "queue"
MACHINE_ROW_NAMES += "writes/s", "flushes", "discards"
PROGRESS_LINE = re.compile(r" *(-?\d+) s (\w+) .*?p99 ([\d.]+),(?:.*; (\d+)% copied)?")


def read_machine_counters():
    """Returns the totals whose rates are `MACHINE_ROW_NAMES`."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    disks = [map(int, path.read_text().split()) for path in Path("/sys/block").glob("*/stat")]
    disk = [sum(column) for column in zip(*disks)]
    written, read, discarded = (disk[index] * 512 / 1e6 for index in (6, 2, 13))
    idle, stolen = (ticks[3] + ticks[4]) / 100, ticks[7] / 100
    return idle, stolen, written, read, discarded, disk[10] / 1000, disk[4], disk[15], disk[11]


@dataclass
class Run:
    """What is read while the benchmark runs, because it then deletes its directory."""

    node_count: int = 0
    start_time: int = 0
    rows: list = field(default_factory=list)
    node_indexes: dict = field(default_factory=dict)
    ends_by_joiner: dict = field(default_factory=dict)
    sampler: join_timeline.ThreadSampler | None = None
    report: dict | None = None

    def read_nodes(self, directory):
        self.node_indexes = join_timeline.read_node_indexes(directory)
        self.ends_by_joiner = {
            index: join_timeline.read_phase_ends(directory, index, self.start_time)
            for index in self.node_indexes.values()
            if index >= self.node_count
        }


def interrupt_benchmark(perf_pid):
    for pid in Path(f"/proc/{perf_pid}/task/{perf_pid}/children").read_text().split():
        os.kill(int(pid), signal.SIGTERM)


def run_benchmark(command, is_checked):
    benchmark = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    run, counters, directory = Run(), read_machine_counters(), None
    for line in benchmark.stdout:
        if match := re.match(r"cluster directory (.*), base port", line):
            directory = match[1]
        elif match := re.match(r"(\d+) nodes are serving", line):
            run.node_count = int(match[1])
        elif line.startswith("{"):
            run.report = json.loads(line)
        elif match := PROGRESS_LINE.match(line):
            previous_counters, counters = counters, read_machine_counters()
            if match[1] == "-1":
                run.start_time = int(time.time()) + 1
                run.sampler = join_timeline.ThreadSampler(directory, run.node_count)
                run.sampler.start()
            elif match[2] == "DURING":
                deltas = [end - start for end, start in zip(counters, previous_counters)]
                run.rows.append([int(match[1]), int(match[4]), float(match[3]), *deltas])
            elif match[2] in ("PROBE", "AFTER") and (is_checked or not run.node_indexes):
                run.sampler.is_stopped.set()
                run.read_nodes(directory)
                if not is_checked:
                    interrupt_benchmark(benchmark.pid)
    benchmark.wait()
    if not run.node_indexes or (is_checked and not run.report):
        sys.exit(f"the benchmark exited with exit_code={benchmark.returncode} and no report")
    return run


def print_seconds(rows):
    step = -(-len(rows) // MAX_COLUMN_COUNT)
    groups = [rows[index : index + step] for index in range(0, len(rows), step)]
    columns = zip(
        ("second", "copied %", "p99 ms", *MACHINE_ROW_NAMES),
        (max, max, max, *[mean] * len(MACHINE_ROW_NAMES)),
    )
    for index, (name, combine) in enumerate(columns):
        print(name, *(f"{combine([row[index] for row in group]):.0f}" for group in groups))


def print_account(samples_file, run):
    node_count, start_time, node_indexes = run.node_count, run.start_time, run.node_indexes
    end_time = start_time + len(run.rows)
    script = ["perf", "script", "-i", samples_file, "-F", "comm,pid,time"]
    seconds_by_group = defaultdict(Counter)
    for line in subprocess.run(script, capture_output=True, text=True).stdout.splitlines():
        name, pid, timestamp = line.strip(" :").rsplit(None, 2)
        if start_time <= float(timestamp) < end_time:
            index = node_indexes.get(int(pid))
            group = "generator" if index is None else "node" if index < node_count else "joiner"
            name = join_timeline.normalize_thread_name(name)
            seconds_by_group[group][name] += 1 / SAMPLES_PER_SECOND
    for group, count in ("generator", 1), ("node", node_count), ("joiner", len(run.ends_by_joiner)):
        total = seconds_by_group[group].total()
        parts = [
            f"{name} {seconds / count:.1f}"
            for name, seconds in seconds_by_group[group].most_common()
            if seconds >= MIN_REPORTED_SHARE * total
        ]
        print(f"{group} {total / count:.1f} s:", ", ".join(parts))


def print_figures(report):
    replica, capacity = report.get("newReplica"), report.get("capacity")
    print(
        f"time to serve {report['timeToServeSeconds']} s, correct {report['correct']},",
        f"sustained {report['rateSustained']}, write p99 before, during",
        *(report[window]["writeLatency"]["p99Millis"] for window in ("before", "during")),
    )
    if replica:
        latencies = replica["writeLatency"], replica["existingNodeWriteLatency"]
        print("write p99 of the new replica, an existing node", *(x["p99Millis"] for x in latencies))
    if capacity:
        latencies = capacity["joinerLatency"], capacity["existingNodeLatency"]
        print(
            f"time to capacity {capacity['timeToCapacitySeconds']} s, read p99",
            *(latency["p99Millis"] for latency in latencies),
        )


def main():
    is_checked = sys.argv[1:2] != ["--unchecked"]
    command = sys.argv[1 if is_checked else 2 :]
    if not command:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as directory:
        samples_file = f"{directory}/perf.data"
        perf = ["perf", "record", "-q", "-e", "cpu-clock", "-k", "realtime", "-o", samples_file]
        run = run_benchmark([*perf, "-F", str(SAMPLES_PER_SECOND), "--", *command], is_checked)
        print_seconds(run.rows)
        print_account(samples_file, run)
    join_timeline.print_timeline(run.sampler, run.ends_by_joiner, run.start_time)
    if is_checked:
        print_figures(run.report)
        sys.exit(0 if run.report["passed"] else 1)


if __name__ == "__main__":
    main()
