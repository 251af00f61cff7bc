#!/usr/bin/env python3
"""Runs a workload on local nodes with TLS, and accounts for their CPU time for each transaction.

Options after "--" go to `workload run`. BASE_PORT (default 15432) is the first of 1,000 ports.
"""

import argparse
import json
import re
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

from local_cluster import start_local_cluster

# The generator connects within this time, so the samples lie inside its measured period.
STARTUP_SECONDS = 5
MIN_REPORTED_MICROS = 1


def sample_threads(process_ids):
    """Returns each thread's name, and its run time, run queue time and number of time slices."""
    samples = {}
    for process_id in process_ids:
        for directory in Path(f"/proc/{process_id}/task").iterdir():
            try:
                name = re.sub(r"[-#: ]*\d+(-.*)?$", "", (directory / "comm").read_text().strip())
                samples[directory] = name, [int(field) for field in (directory / "schedstat").read_text().split()]
            except OSError:
                continue  # The thread has exited.
    return samples


def print_account(start_samples, end_samples, transaction_count):
    totals_by_name = defaultdict(lambda: [0, 0, 0])
    for thread, (name, counters) in end_samples.items():
        _, start_counters = start_samples.get(thread, (name, [0, 0, 0]))
        for index, (end, start) in enumerate(zip(counters, start_counters)):
            for group in name, "total":
                totals_by_name[group][index] += (end - start) / transaction_count
    print(f"{'for each transaction':22}{'CPU us':>8}{'run queue us':>14}{'switches':>10}")
    for name, (run_nanos, queue_nanos, switch_count) in sorted(totals_by_name.items(), key=lambda row: row[1]):
        if run_nanos >= MIN_REPORTED_MICROS * 1000:
            print(f"{name:22}{run_nanos / 1000:8.1f}{queue_nanos / 1000:14.1f}{switch_count:10.2f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", default="bin/turnstile")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--memory", default="2GiB")
    parser.add_argument("--shop-size", help="loads this much of the shop's data, for --mix shop")
    parser.add_argument("--warmup-seconds", type=int, default=45)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("workload_options", nargs="*", default=["--closed-loop"])
    arguments = parser.parse_args()
    with start_local_cluster(arguments.launcher, arguments.nodes, arguments.memory) as cluster:
        init_options = ["--mix=shop", f"--data-size={arguments.shop_size}"] if arguments.shop_size else ["--data-size=16MiB"]
        subprocess.run(cluster.get_workload_command("init", *init_options), check=True, stdout=subprocess.DEVNULL)
        command = cluster.get_workload_command(
            "run", f"--warmup={arguments.warmup_seconds}s", f"--duration={arguments.seconds}s", *arguments.workload_options
        )
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as workload:
            time.sleep(arguments.warmup_seconds + STARTUP_SECONDS)
            start_seconds, start_samples = time.monotonic(), sample_threads(cluster.get_process_ids())
            time.sleep(arguments.seconds - STARTUP_SECONDS)
            end_seconds, end_samples = time.monotonic(), sample_threads(cluster.get_process_ids())
            output = workload.communicate()[0]
    result = json.loads(output.splitlines()[-1])
    transactions_per_second = result["load"]["writesPerSecond"] + result["load"]["readsPerSecond"]
    print_account(start_samples, end_samples, transactions_per_second * (end_seconds - start_seconds))
    print(*re.findall(r"^(?:total:|check ).*", output, re.MULTILINE), sep="\n")
    sys.exit(workload.returncode)


if __name__ == "__main__":
    main()
