"""A temporary `turnstile local` cluster with TLS. BASE_PORT (default 15432) is the first of 1,000 ports."""

import os
import subprocess
import tempfile
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

BASE_PORT = int(os.environ.get("BASE_PORT", "15432"))


@dataclass
class LocalCluster:
    launcher: str
    directory: Path
    node_count: int

    def get_process_ids(self):
        return [int((self.directory / f"node-{index}/pid").read_text()) for index in range(self.node_count)]

    def get_workload_command(self, verb, *options):
        addresses = ",".join(f"127.0.0.1:{BASE_PORT + index}" for index in range(self.node_count))
        return [self.launcher, "workload", verb, f"--urls={addresses}", f"--secrets-dir={self.directory}/secrets", *options]


@contextmanager
def start_local_cluster(launcher, node_count, memory):
    with tempfile.TemporaryDirectory() as directory:
        options = [f"--dir={directory}", f"--nodes={node_count}", f"--base-port={BASE_PORT}", "--", f"--memory={memory}"]
        try:
            subprocess.run([launcher, "local", "start", *options], check=True, stdout=subprocess.DEVNULL)
            yield LocalCluster(launcher, Path(directory), node_count)
        finally:
            subprocess.run([launcher, "local", "stop", f"--dir={directory}"], stdout=subprocess.DEVNULL)
