#!/usr/bin/env python3
"""Prints one line per second of what a join costs the machine, until it is terminated.

Usage: sample_machine.py DIRECTORY [EXISTING_NODE_COUNT]

DIRECTORY is the --dir of `bench join`. The columns are the epoch second, the cores used by the
existing nodes and by the joiners, the disk's write and read rates, its mean queue length, and the
slowest 4 KiB append with fdatasync, which is what a voter does for each commit.
"""

import os
import re
import sys
import tempfile
import threading
import time
from pathlib import Path


def measure_syncs(directory, latencies):
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        while True:
            start_time = time.monotonic()
            file.write(bytes(4096))
            os.fdatasync(file.fileno())
            latencies.append(time.monotonic() - start_time)
            time.sleep(0.02)


def read_cpu_seconds(directory):
    """Returns the CPU time of each node process by node index."""
    seconds = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            command = (process / "cmdline").read_text()
            match = re.search(re.escape(directory) + r".*/node-(\d+)/data", command)
            if match:
                fields = (process / "stat").read_text().rsplit(")", 1)[1].split()
                ticks = int(fields[11]) + int(fields[12])
                seconds[int(match[1])] = ticks / os.sysconf("SC_CLK_TCK")
        except OSError:
            continue  # The process has exited.
    return seconds


def read_disk_counters(directory):
    """Returns the written megabytes, read megabytes and queued seconds of the directory's disk."""
    device = os.stat(directory).st_dev
    fields = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return int(fields[6]) * 512e-6, int(fields[2]) * 512e-6, int(fields[10]) / 1e3


def main():
    directory = sys.argv[1]
    existing_count = int(sys.argv[2]) if len(sys.argv) > 2 else 12
    latencies = []
    threading.Thread(target=measure_syncs, args=(directory, latencies), daemon=True).start()
    print("epoch_second existing_cores joiner_cores write_mb_s read_mb_s queue_length max_sync_ms")
    previous = time.time(), read_cpu_seconds(directory), read_disk_counters(directory)
    while True:
        time.sleep(1 - time.time() % 1)
        current = time.time(), read_cpu_seconds(directory), read_disk_counters(directory)
        elapsed_seconds = current[0] - previous[0]
        cores = [0, 0]
        for index, seconds in current[1].items():
            cores[index >= existing_count] += (seconds - previous[1].get(index, 0)) / elapsed_seconds
        disk_rates = [(new - old) / elapsed_seconds for new, old in zip(current[2], previous[2])]
        max_sync_seconds = max(latencies, default=elapsed_seconds)
        latencies.clear()
        print(
            int(current[0]),
            *(f"{value:.1f}" for value in cores),
            *(f"{value:.0f}" for value in (*disk_rates, max_sync_seconds * 1e3)),
            flush=True,
        )
        previous = current


if __name__ == "__main__":
    main()
