#!/usr/bin/env python3
"""Measures how a load, and a checked join during the sale, scale with the data. Linux only.

  join_size.py load SOURCE_DIRECTORY --data-size 50GiB
  join_size.py join SOURCE_DIRECTORY --joiner-directory NEW_DIRECTORY

`load` creates a one-node cluster with TLS, loads it and stops it. Each `join` starts that node,
runs `bench join` with one new replica, and removes the replica. The last line is JSON:
a pair is the source's and the joiner's value, or for the sale that before and during the join.
See journal/join-50-gb.md.
"""

import argparse
import base64
import json
import shutil
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

TICKS_PER_SECOND = 100
POLL_SECONDS = 0.2
LOAD_SAMPLE_COUNT = 10
# After a load, the node is idle once it uses less than half a core for this long.
IDLE_SECONDS = 3
MAX_IDLE_WAIT_SECONDS = 60


class Node:
    """A running node. It uses three ports from base_port + 3 * index."""

    def __init__(self, options, index, directory, *flags):
        port = options.base_port + 3 * index
        self.peer_address, self.sql_address, self.http_address = (
            f"127.0.0.1:{port + offset}" for offset in range(3)
        )
        self.directory = directory
        secrets = options.source_directory / "secrets"
        entries = (line.split(":") for line in (secrets / "pgpass").read_text().splitlines())
        password = next(entry[4] for entry in entries if entry[3] == "turnstile")
        self.credentials = base64.b64encode(f"turnstile:{password}".encode()).decode()
        self.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls_context.check_hostname = False
        self.tls_context.verify_mode = ssl.CERT_NONE
        directory.mkdir(parents=True, exist_ok=True)
        with (directory / "node.log").open("a") as log:
            self.process = subprocess.Popen(
                [options.launcher, "start", "--data-dir", directory / "data", *flags]
                + ["--state-dir", directory / "state", "--secrets-dir", secrets]
                + ["--listen", self.peer_address, "--join", f"127.0.0.1:{options.base_port}"]
                + ["--sql-listen", self.sql_address, "--http-listen", self.http_address]
                + ["--memory", options.memory, "--log-retention", options.log_retention],
                stdout=log,
                stderr=log,
            )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.terminate()
        self.process.wait()

    def request_path(self, path):
        request = urllib.request.Request(
            f"https://{self.http_address}/{path}",
            headers={"Authorization": f"Basic {self.credentials}"},
        )
        with urllib.request.urlopen(request, timeout=30, context=self.tls_context) as response:
            return response.read().decode()

    def wait_until_serving(self):
        while self.process.poll() is None:
            try:
                self.request_path("readyz")
                return
            except OSError:
                time.sleep(POLL_SECONDS)
        log_tail = (self.directory / "node.log").read_text()[-600:]
        sys.exit(f"the node exited with {self.process.returncode}: {log_tail}")

    def read_process_file(self, name):
        return Path("/proc", str(self.process.pid), name).read_text()

    def read_counter(self, file_name, label):
        return int(self.read_process_file(file_name).split(f"{label}:")[1].split()[0])

    def get_cpu_seconds(self):
        fields = self.read_process_file("stat").rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND

    def get_written_gb(self):
        """Counts the bytes of write calls, because a tmpfs has no block counters."""
        return self.read_counter("io", "wchar") / 1e9

    def get_peak_resident_gb(self):
        return self.read_counter("status", "VmHWM") * 1024 / 1e9


def get_stolen_seconds():
    return int(Path("/proc/stat").read_text().split()[8]) / TICKS_PER_SECOND


def round_values(value):
    if isinstance(value, dict):
        return {key: round_values(item) for key, item in value.items()}
    if isinstance(value, (list, tuple)):
        return [round_values(item) for item in value]
    return round(value, 1 if value >= 10 else 2) if isinstance(value, float) else value


def start_command(options, output_path, *arguments):
    with output_path.open("w") as output:
        return subprocess.Popen(
            [options.launcher, *arguments, "--secrets-dir", options.source_directory / "secrets"],
            stdout=output,
            stderr=output,
        )


def read_report(output_path):
    output = output_path.read_text()
    reports = [line for line in output.splitlines() if line.startswith("{")]
    if not reports:
        sys.exit(f"{output_path} has no report: {output[-600:]}")
    return json.loads(reports[-1])


def measure_load(options):
    directory = options.source_directory
    directory.mkdir(parents=True)
    subprocess.run(
        [options.launcher, "secrets", "create", "--dir", directory / "secrets"],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    with Node(options, 0, directory, "--bootstrap") as node:
        node.wait_until_serving()
        start_time, stolen_seconds, samples = time.time(), get_stolen_seconds(), []
        loader = start_command(
            options,
            directory / "load.log",
            *("workload", "init", "--urls", node.sql_address, "--mix", options.mix),
            *("--data-size", options.data_size, "--load-connections", "16"),
        )
        while loader.poll() is None:
            time.sleep(1)
            log_gb = json.loads(node.request_path("status"))["logBytesAppended"] / 1e9
            samples.append(
                (round(time.time() - start_time), log_gb, node.get_written_gb())
                + (round(node.get_cpu_seconds()), node.get_peak_resident_gb())
            )
        report = read_report(directory / "load.log")
        end_time, cpu_seconds = time.time(), 0
        while node.get_cpu_seconds() - cpu_seconds > IDLE_SECONDS / 2:
            if time.time() - end_time > MAX_IDLE_WAIT_SECONDS:
                break
            cpu_seconds = node.get_cpu_seconds()
            time.sleep(IDLE_SECONDS)
        sizes = [path.stat().st_size for path in directory.rglob("*.sst")]
        sample_step = len(samples) // LOAD_SAMPLE_COUNT + 1
        return {
            "logical_gb": report["logicalBytes"] / 1e9,
            "load_s": report["durationSeconds"],
            "idle_after_s": time.time() - end_time,
            "cpu_s": node.get_cpu_seconds(),
            "written_gb": node.get_written_gb(),
            "table_gb": sum(sizes) / 1e9,
            "file_count": len(sizes),
            "stolen_s": get_stolen_seconds() - stolen_seconds,
            "s,log_gb,written_gb,cpu_s,rss_gb": samples[::-sample_step][::-1],
        }


def measure_join(options):
    output_path = options.source_directory / "join.log"
    start_time = time.time()
    with Node(options, 0, options.source_directory) as source:
        source.wait_until_serving()
        result = {"restart_s": time.time() - start_time}
        join_time = int(time.time()) + options.warmup_seconds + options.before_seconds + 5
        benchmark = start_command(
            options,
            output_path,
            *("bench", "join", "--urls", source.sql_address, "--endpoints", source.http_address),
            *("--joiner-urls", f"127.0.0.1:{options.base_port + 4}", "--join-at", str(join_time)),
            *("--joiner-endpoints", f"127.0.0.1:{options.base_port + 5}", "--mix", options.mix),
            *("--rate", str(options.rate), "--warmup", f"{options.warmup_seconds}s"),
            *("--before", f"{options.before_seconds}s", "--after", "2s", "--capacity", "0s"),
        )
        time.sleep(join_time - time.time())
        cpu_seconds, stolen_seconds = source.get_cpu_seconds(), get_stolen_seconds()
        with Node(options, 1, options.joiner_directory, "--never-vote") as joiner:
            joiner.wait_until_serving()
            serving_time = time.time()
            result |= {
                "cpu_s": [source.get_cpu_seconds() - cpu_seconds, joiner.get_cpu_seconds()],
                "rss_gb": [source.get_peak_resident_gb(), joiner.get_peak_resident_gb()],
                "joiner_written_gb": joiner.get_written_gb(),
                "stolen_s": get_stolen_seconds() - stolen_seconds,
            }
            benchmark.wait()
            result["check_s"] = time.time() - serving_time
            node_id = str(json.loads(joiner.request_path("status"))["nodeId"])
            start_command(
                options,
                options.source_directory / "remove.log",
                *("node", "remove", node_id, "--endpoints", source.http_address),
            ).wait()
    shutil.rmtree(options.joiner_directory)
    report = read_report(output_path)
    windows = report["before"], report["during"]
    return result | {
        "passed": report["passed"],
        "correct": report["correct"],
        "snapshot_gb": report["snapshotBytes"] / 1e9,
        "serve_s": report["timeToServeSeconds"],
        "phase_ms": report["joiners"][0]["phaseMillis"],
        "txn_per_s": [round(window["writesPerSecond"]) for window in windows],
        "p99_ms": [window["writeLatency"]["p99Millis"] for window in windows],
        "backlog_ms": [window["maxBacklogMillis"] for window in windows],
    }


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("action", choices=("load", "join"))
    parser.add_argument("source_directory", type=Path)
    parser.add_argument("--joiner-directory", type=Path)
    parser.add_argument("--launcher", default=Path(__file__).resolve().parents[1] / "bin/turnstile")
    parser.add_argument("--base-port", type=int, default=15432)
    parser.add_argument("--data-size", default="5GiB")
    parser.add_argument("--mix", default="sale")
    parser.add_argument("--memory", default="16GiB")
    parser.add_argument("--log-retention", default="2GiB")
    parser.add_argument("--rate", type=int, default=10000)
    parser.add_argument("--warmup-seconds", type=int, default=12)
    parser.add_argument("--before-seconds", type=int, default=4)
    options = parser.parse_args()
    joiner_directory = options.joiner_directory
    if options.action == "join" and (not joiner_directory or joiner_directory.exists()):
        parser.error("join requires a --joiner-directory that does not exist")
    result = measure_load(options) if options.action == "load" else measure_join(options)
    print(json.dumps(round_values(result), separators=(",", ":")))
    return 0 if result.get("passed", True) else 1


if __name__ == "__main__":
    sys.exit(main())
