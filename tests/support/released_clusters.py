"""Starts a cluster from a directory in tests/released_formats."""

import contextlib
import re
import tarfile

from support.cluster import Cluster, run_cluster
from support.ports import reserve_ports


@contextlib.contextmanager
def run_released_cluster(archive_path, directory):
    """Only the ports of the archived cluster file are changed. Its credentials, if it names any, are new."""
    with tarfile.open(archive_path) as archive:
        archive.extractall(directory, filter="data")
    cluster_file = directory / "cluster.toml"
    text = cluster_file.read_text()
    ports = [int(port) for port in re.findall(r"(?m)^port = (\d+)", text)]
    with reserve_ports(max(ports) + 3 - min(ports)) as first_port:
        offset = first_port - min(ports)
        cluster_file.write_text(re.sub(r"(?m)^port = (\d+)", lambda match: f"port = {int(match[1]) + offset}", text))
        if "[security]" in text:
            Cluster(directory).run_command("credentials create")
        with run_cluster(directory) as cluster:
            yield cluster
