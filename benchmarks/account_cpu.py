#!/usr/bin/env python3
"""Runs a local `turnstile bench join` under `perf record`, and accounts for its CPU time.

Usage: account_cpu.py LAUNCHER bench join [OPTION...]

Samples include threads that exit, such as the JVM's compilers. The output is a table of the joins'
seconds, the CPU seconds of each thread name in an average node and joiner, and the benchmark's
main figures. It needs `perf` and the right to sample the kernel.
"""

import json
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path
from statistics import mean, median

SAMPLES_PER_SECOND = 49
MIN_REPORTED_SHARE = 0.015
MAX_COLUMN_COUNT = 24
MACHINE_ROW_NAMES = "idle cores", "stolen", "written MB/s", "read", "discarded", "disk queue"
PROGRESS_LINE = re.compile(r" *(-?\d+) s (\w+) .*?p99 ([\d.]+),(?:.*; (\d+)% copied)?")


def read_machine_counters():
    """Returns the totals whose rates are `MACHINE_ROW_NAMES`."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    disks = [map(int, path.read_text().split()) for path in Path("/sys/block").glob("*/stat")]
    disk = [sum(column) for column in zip(*disks)]
    written, read, discarded = (disk[index] * 512 / 1e6 for index in (6, 2, 13))
    return (ticks[3] + ticks[4]) / 100, ticks[7] / 100, written, read, discarded, disk[10] / 1000


def read_node_indexes(directory):
    return {
        int(path.read_text()): int(path.parent.name.removeprefix("node-"))
        for path in Path(directory).glob("node-*/pid")
    }


def run_benchmark(command):
    """Returns the report, the joins' start time, the nodes' indexes by process ID, and the rows."""
    benchmark = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    rows, node_indexes, counters = [], {}, read_machine_counters()
    directory = start_time = line = None
    for line in benchmark.stdout:
        if match := re.match(r"cluster directory (.*), base port", line):
            directory = match[1]
        elif match := PROGRESS_LINE.match(line):
            previous_counters, counters = counters, read_machine_counters()
            if match[1] == "-1":
                start_time = int(time.time()) + 1
            elif match[2] in ("DURING", "PROBE"):
                node_indexes = read_node_indexes(directory)
                deltas = [end - start for end, start in zip(counters, previous_counters)]
                rows.append([int(match[1]), int(match[4] or 100), float(match[3]), *deltas])
    benchmark.wait()
    if not line or not line.startswith("{"):
        sys.exit(f"the benchmark exited with exit_code={benchmark.returncode} and no report")
    return json.loads(line), start_time, node_indexes, rows


def print_seconds(rows):
    step = -(-len(rows) // MAX_COLUMN_COUNT)
    groups = [rows[index : index + step] for index in range(0, len(rows), step)]
    columns = zip(
        ("second", "copied %", "p99 ms", *MACHINE_ROW_NAMES),
        (max, max, max, *[mean] * len(MACHINE_ROW_NAMES)),
    )
    for index, (name, combine) in enumerate(columns):
        print(name, *(f"{combine([row[index] for row in group]):.0f}" for group in groups))


def print_account(samples_file, report, start_time, node_indexes):
    node_count, end_time = report["nodeCount"], start_time + report["timeToServeSeconds"]
    script = ["perf", "script", "-i", samples_file, "-F", "comm,pid,time"]
    seconds_by_group = defaultdict(Counter)
    for line in subprocess.run(script, capture_output=True, text=True).stdout.splitlines():
        name, pid, timestamp = line.strip(" :").rsplit(None, 2)
        if start_time <= float(timestamp) < end_time:
            index = node_indexes.get(int(pid))
            group = "generator" if index is None else "node" if index < node_count else "joiner"
            name = re.sub(r" CompilerThre|[-#: ]*[-\d.:]*$", "", name)
            seconds_by_group[group][name] += 1 / SAMPLES_PER_SECOND
    for group, count in ("generator", 1), ("node", node_count), ("joiner", report["joinerCount"]):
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
    phases = [joiner["phaseMillis"] for joiner in report["joiners"]]
    medians = (f"{name} {median(x.get(name, 0) for x in phases):.0f}" for name in phases[0])
    print("median phase start, ms:", ", ".join(medians))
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
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as directory:
        samples_file = f"{directory}/perf.data"
        perf = ["perf", "record", "-q", "-e", "cpu-clock", "-k", "realtime", "-o", samples_file]
        report, start_time, node_indexes, rows = run_benchmark(
            [*perf, "-F", str(SAMPLES_PER_SECOND), "--", *sys.argv[1:]]
        )
        print_seconds(rows)
        if report["timeToServeSeconds"]:
            print_account(samples_file, report, start_time, node_indexes)
        print_figures(report)
    sys.exit(0 if report["passed"] else 1)


if __name__ == "__main__":
    main()
