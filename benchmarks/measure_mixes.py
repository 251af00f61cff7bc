#!/usr/bin/env python3
"""Runs mixes one after the other in a closed loop on local nodes with TLS, and checks each.

Prints each mix's peak rate and p99. BASE_PORT (default 15432) is the first of 1,000 ports.
"""

import argparse
import json
import subprocess

from local_cluster import start_local_cluster

SHOP_MIXES = ["shop", "shop-covered"]
OTHER_MIXES = ["random-update", "hot-event", "hot-counter", "hot-read-update", "hot-lock-update", "seat-map", "point-read"]


def run_workload(cluster, verb, *options):
    return subprocess.check_output(cluster.get_workload_command(verb, *options), text=True)


def measure_mix(cluster, mix, warmup_seconds, seconds):
    output = run_workload(cluster, "run", f"--mix={mix}", "--closed-loop", f"--warmup={warmup_seconds}s", f"--duration={seconds}s")
    load = json.loads(output.splitlines()[-1])["load"]
    latency = load["writeLatency" if load["writesPerSecond"] else "readLatency"]
    print(f"{mix}: {load['writesPerSecond'] + load['readsPerSecond']:.0f}/s p99={latency['p99Millis']:.1f} ms", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", default="bin/turnstile")
    parser.add_argument("--workload-launcher", help="another version's launcher for the clients")
    parser.add_argument("--shop-mixes", nargs="+", choices=SHOP_MIXES, default=SHOP_MIXES)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--memory", default="4GiB")
    parser.add_argument("--data-size", default="256MiB")
    parser.add_argument("--first-warmup-seconds", type=int, default=25)
    parser.add_argument("--warmup-seconds", type=int, default=4)
    parser.add_argument("--seconds", type=int, default=5, help="the shop's mixes run twice as long, and warm up twice as long")
    arguments = parser.parse_args()
    with start_local_cluster(arguments.launcher, arguments.nodes, arguments.memory) as cluster:
        cluster.launcher = arguments.workload_launcher or arguments.launcher
        for mix, warmup_seconds in zip(arguments.shop_mixes, [arguments.first_warmup_seconds, 2 * arguments.warmup_seconds]):
            run_workload(cluster, "init", "--drop", f"--mix={mix}", f"--data-size={arguments.data_size}")
            measure_mix(cluster, mix, warmup_seconds, 2 * arguments.seconds)
        run_workload(cluster, "init", "--drop", f"--data-size={arguments.data_size}")
        for mix in OTHER_MIXES:
            measure_mix(cluster, mix, arguments.warmup_seconds, arguments.seconds)


if __name__ == "__main__":
    main()
