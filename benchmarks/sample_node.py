#!/usr/bin/env python3
"""Prints a JSON line twice a second with what one machine of `bench cluster` has done meanwhile.

Usage: sample_node.py DIRECTORY

DIRECTORY is the benchmark's --dir. The script runs until it is terminated. account_time.py reads
its output. Each figure is the increase of a kernel counter since the previous line.
"""

import json
import re
import sys
import time
from collections import Counter
from pathlib import Path

PERIOD_SECONDS = 0.5
TICKS_PER_SECOND = 100
CPU_STATES = "user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"


def read_machine_counters():
    """Returns seconds or bytes by name. Stall times are those in which some task waited."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {state: int(count) / TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks)}
    for resource in "cpu", "io":
        stall_micros = re.search(r"total=(\d+)", Path("/proc/pressure", resource).read_text())[1]
        counters[f"{resource}_stall"] = int(stall_micros) / 1e6
    disks = [path.read_text().split() for path in Path("/sys/block").glob("*/device/../stat")]
    counters["read_bytes"], counters["written_bytes"] = (
        sum(int(disk[index]) * 512 for disk in disks) for index in (2, 6)
    )
    counters["disk_busy"] = sum(int(disk[9]) for disk in disks) / 1e3
    for path in Path("/sys/class/net").glob("*/statistics/?x_bytes"):
        counters[f"{path.parts[-3]}_{path.name}"] = int(path.read_text())
    names, values = re.findall(r"^Tcp: (.*)", Path("/proc/net/snmp").read_text(), re.MULTILINE)
    tcp = dict(zip(names.split(), map(int, values.split())))
    counters["sent_segments"], counters["resent_segments"] = tcp["OutSegs"], tcp["RetransSegs"]
    return counters


def read_thread_counters(directory):
    """Returns the seconds on a core and in a run queue, by (name, ID) of the node's threads."""
    running, queued = {}, {}
    for pid_file in Path(directory).glob("*/pid"):
        for task in Path("/proc", pid_file.read_text().strip() or "none", "task").glob("*"):
            try:
                name = re.sub(r"[-#: ]*[-\d.:]*\n", "", (task / "comm").read_text())
                nanos = (task / "schedstat").read_text().split()
            except OSError:
                continue  # The thread has exited.
            running[name, task.name], queued[name, task.name] = (int(x) / 1e9 for x in nanos[:2])
    return running, queued


def read_process_counters():
    """Returns the CPU seconds by (name, ID) of all processes."""
    seconds = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            name, fields = path.read_text().split(" (", 1)[1].rsplit(")", 1)
        except (OSError, IndexError):
            continue  # The process has exited.
        ticks = sum(map(int, fields.split()[11:13]))
        seconds[name.split("/")[0], path.parent.name] = ticks / TICKS_PER_SECOND
    return seconds


def read_counters(directory):
    running, queued = read_thread_counters(directory)
    return {
        "machine": {(name, ""): value for name, value in read_machine_counters().items()},
        "running": running,
        "queued": queued,
        "processes": read_process_counters(),
    }


def sum_increases(current, previous):
    """Returns the increase of each name. A thread that has changed its name keeps its ID."""
    previous_by_id = {key[1] or key[0]: value for key, value in previous.items()}
    increases = Counter()
    for (name, identifier), value in current.items():
        increases[name] += value - previous_by_id.get(identifier or name, 0)
    return {name: round(value, 3) for name, value in increases.items() if value >= 0.0005}


def main():
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    previous, start_time = read_counters(sys.argv[1]), time.time()
    while True:
        time.sleep(PERIOD_SECONDS - time.time() % PERIOD_SECONDS)
        current, end_time = read_counters(sys.argv[1]), time.time()
        line = {group: sum_increases(current[group], previous[group]) for group in current}
        print(json.dumps({"start": start_time, "end": end_time, **line}), flush=True)
        previous, start_time = current, end_time


if __name__ == "__main__":
    main()
