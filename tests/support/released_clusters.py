"""Starts a cluster from a directory in tests/released_formats."""

import contextlib
import random
import re
import socket
import tarfile

from support.cluster import Cluster, run_cluster


def find_free_ports(port_count):
    """Returns the first of port_count consecutive free ports below the ephemeral range."""
    while True:
        first_port = random.randrange(10_000, 32_000)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for port in range(first_port, first_port + port_count):
                stack.enter_context(socket.create_server(("127.0.0.1", port)))
            return first_port


@contextlib.contextmanager
def run_released_cluster(archive_path, directory):
    """Only the ports of the archived cluster file are changed. Its credentials, if it names any, are new."""
    with tarfile.open(archive_path) as archive:
        archive.extractall(directory, filter="data")
    cluster_file = directory / "cluster.toml"
    text = cluster_file.read_text()
    ports = [int(port) for port in re.findall(r"(?m)^port = (\d+)", text)]
    offset = find_free_ports(max(ports) + 3 - min(ports)) - min(ports)
    cluster_file.write_text(re.sub(r"(?m)^port = (\d+)", lambda match: f"port = {int(match[1]) + offset}", text))
    if "[security]" in text:
        Cluster(directory).run_command("credentials create")
    with run_cluster(directory) as cluster:
        yield cluster
