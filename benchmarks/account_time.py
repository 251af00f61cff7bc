#!/usr/bin/env python3
"""Prints where the time of one run of `bench cluster` went.

Usage: account_time.py [--time-series] DIRECTORY...

The directories are those of the machines, in the order of --index. Each has samples.jsonl.gz from
sample_node.py, and the first also has the benchmark's output as out.txt. With --time-series, it
prints the input of plot_join.py instead.
"""

import gzip
import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path
from statistics import mean

PHASE_ENDS = {
    "Start": "REGISTERING",
    "Register, start the tail": "COPYING",
    "Copy": "CATCHING_UP",
    "Catch up": "CHECKING_DIGESTS",
    "Compare digests": "SERVING",
}
BUSY_STATES = "user", "nice", "system", "irq", "softirq"
MIN_REPORTED_CORES = 0.015


def read_rates(directory, start_time, end_time):
    """Returns each counter's mean increase in a second, by group and name."""
    totals, duration = defaultdict(Counter), 0
    with gzip.open(Path(directory, "samples.jsonl.gz"), "rt") as lines:
        for sample in map(json.loads, lines):
            start, end = sample.pop("start"), sample.pop("end")
            if start_time <= (start + end) / 2 < end_time:
                duration += end - start
                for group, increases in sample.items():
                    totals[group].update(increases)
    for counters in totals.values():
        for name in counters:
            counters[name] /= duration
    return totals


def find_quantile(values, share):
    return sorted(values)[math.ceil(share * len(values)) - 1]


def print_phases(joins):
    print("phase: ended on half, on 90% and on the last joiner, in seconds")
    for name, next_phase in PHASE_ENDS.items():
        # A node's own clock starts after its launcher, so the phases count back from the first read.
        ends = [
            seconds - (joiner["phaseMillis"]["SERVING"] - joiner["phaseMillis"][next_phase]) / 1e3
            for seconds, joiner in zip(joins["joinerSeconds"], joins["joiners"])
        ]
        print(f"  {name}:", *(f"{find_quantile(ends, share):.1f}" for share in (0.5, 0.9, 1)))


def print_machines(title, machines):
    """Prints the mean of `machines`, each of which is a result of `read_rates`."""

    def average(group, *names):
        return mean(sum(machine[group][name] for name in names) for machine in machines)

    def describe_cores(group):
        names = {name for machine in machines for name in machine[group]}
        cores = sorted(((average(group, name), name) for name in names), reverse=True)
        return ", ".join(f"{name} {x:.2f}" for x, name in cores if x >= MIN_REPORTED_CORES)

    byte_names = {name for m in machines for name in m["machine"] if name.endswith("_bytes")}
    print(
        f"{title}\n  cores: busy {average('machine', *BUSY_STATES):.2f},",
        f"stolen {average('machine', 'steal'):.2f}, idle {average('machine', 'idle'):.2f},",
        f"idle for the disk {average('machine', 'iowait'):.2f}",
        f"\n  share of the time: a task awaits a core {average('machine', 'cpu_stall'):.0%},",
        f"awaits the disk {average('machine', 'io_stall'):.0%},",
        f"the disk works {average('machine', 'disk_busy'):.0%}",
        "\n  MB/s:",
        ", ".join(f"{name[:-6]} {average('machine', name) / 1e6:.0f}" for name in sorted(byte_names)),
        "\n  cores by process:", describe_cores("processes"),
        "\n  the node's cores by thread:", describe_cores("running"),
        "\n  its threads in a run queue:", describe_cores("queued"),
    )  # fmt: skip


def read_received_bytes(directory, time):
    """Returns what the busiest network interface received in one second."""
    rates = read_rates(directory, time, time + 1)["machine"]
    return max((rate for name, rate in rates.items() if name.endswith("_rx_bytes")), default=0)


def print_time_series(report, joiner_directories):
    """Prints each second of the sale. A joiner's progress is its share of the bytes received.

    There is no throughput: a second's count includes the writes that are still waiting.
    """
    start_time, end_time = report["windows"]["during"]["range"].values()
    serve_seconds = report["joins"]["joinerSeconds"]
    received_bytes = [
        [
            read_received_bytes(path, start_time + second)
            for second in range(math.ceil(seconds))
        ]
        for path, seconds in zip(joiner_directories, serve_seconds)
    ]
    for time, latency in sorted((int(time), x) for time, x in report["seconds"].items()):
        second = time - start_time
        if time < report["windows"]["after"]["range"]["endSecond"]:
            sample = {
                "second": second,
                "window": "DURING" if start_time <= time < end_time else "OTHER",
                "load": {"writeLatency": latency},
                "joinerFractions": [sum(x[: max(0, second)]) / sum(x) for x in received_bytes],
            }
            print(json.dumps(sample))


def main():
    directories = [argument for argument in sys.argv[1:] if argument != "--time-series"]
    if not directories:
        sys.exit(__doc__)
    report = json.loads(Path(directories[0], "out.txt").read_text().splitlines()[-1])
    joins = report["joins"]
    seconds = joins["joinerSeconds"]
    node_count = len(directories) - len(seconds)
    if "--time-series" in sys.argv:
        print_time_series(report, directories[node_count:])
        return
    start_time = report["windows"]["during"]["range"]["startSecond"]
    bulk_seconds = find_quantile(seconds, 0.9)
    print(
        f"time to serve {joins['timeToServeSeconds']} s, floor {joins['floorSeconds']} s",
        f"for {joins['snapshotBytes'] / 1e6:.0f} MB; correct {report['correct']}",
    )
    print_phases(joins)
    for name in "control", "during":
        if window := report["windows"].get(name):
            latency = window["load"]["writeLatency"]
            print(f"writes, {name}: p50 {latency['p50Millis']} ms, p99 {latency['p99Millis']} ms")
    machines = [read_rates(path, start_time, start_time + bulk_seconds) for path in directories]
    print_machines("existing nodes, until 90% serve", machines[:node_count])
    joiners = list(zip(seconds, machines[node_count:], directories[node_count:]))
    print_machines("the first 90%", [x for time, x, _ in joiners if time <= bulk_seconds])
    for time, _, path in sorted((x for x in joiners if x[0] > bulk_seconds), key=lambda x: x[0]):
        print_machines(f"{path}, until {time} s", [read_rates(path, start_time, start_time + time)])


if __name__ == "__main__":
    main()
