"""A temporary `turnstile local` cluster with TLS. BASE_PORT (default 15432) is the first of 1,000 ports."""

import os
import socket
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

    def report_exited_nodes(self):
        """Prints the end of the log of each node that has exited, and returns their number."""
        exited_node_count = 0
        for index in range(self.node_count):
            try:
                socket.create_connection(("127.0.0.1", BASE_PORT + index)).close()
            except ConnectionError:
                exited_node_count += 1
                print(f"Node {index} has exited:", (self.directory / f"node-{index}/node.log").read_text()[-2000:])
        return exited_node_count

    def get_connection_string(self, node_index):
        return f"host=127.0.0.1 port={BASE_PORT + node_index} user=turnstile passfile={self.directory}/secrets/pgpass"

    def get_endpoint_options(self):
        return [f"--endpoints=127.0.0.1:{BASE_PORT + 200}", f"--secrets-dir={self.directory}/secrets"]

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
