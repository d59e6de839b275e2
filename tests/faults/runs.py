"""Records a history: on a new local cluster with injected faults, or on an existing cluster without."""

import contextlib
import datetime
import random
import shutil
import time

from support.cluster import Cluster, wait_until

from faults.history import HistoryWriter, Violation
from faults.injector.namespaces import Network, enter_private_namespaces, mount_disk
from faults.injector.nodes import NodeProcesses, is_recovered
from faults.recorder.workload import Workload

HISTORY_FILE_NAME = "history.jsonl"


def choose_settings(seed):
    """Small enough that flushes, compactions, splits, moves, log truncation and garbage collection are frequent."""
    generator = random.Random(f"{seed}/settings")
    return [
        f"primary.cache_bytes={generator.choice([1 << 16, 1 << 19, 1 << 26])}",
        f"page_server.cache_bytes={generator.choice([1 << 18, 1 << 24])}",
        f"page_server.memory_bytes={generator.choice([1 << 20, 1 << 24])}",
        f"log_retention_limit_bytes={generator.choice([1 << 20, 1 << 30])}",
        f"page_server_timeout_ms={generator.choice([2000, 8000])}",
        f"flush_interval_ms={generator.choice([500, 3000])}",
        f"large_merge_bytes={generator.choice([1, 1, 4 << 20])}",
        f"chunk_cache_bytes={generator.choice([1 << 26, 1 << 17])}",
        "log_file_bytes=262144",
        "reserved_disk_bytes=1048576",
        "minimum_shard_bytes=65536",
        "maximum_shard_bytes=524288",
        "minimum_history_ms=1500",
        "read_lease_ms=2000",
        "load_lease_ms=2000",
        "scrub_interval_ms=500",
        "index_sweep_percent=1",
        "force_distribution=1",
    ]


@contextlib.contextmanager
def open_workload(output_directory):
    """Yields a Workload. A failed assertion, such as a timeout of recovery, ends the run and is recorded."""
    with open(output_directory / HISTORY_FILE_NAME, "w") as file:
        workload = Workload(HistoryWriter(file))
        # For matching the times of the history with those of the node logs.
        (output_directory / "start_time").write_text(f"{datetime.datetime.now()}\n")
        try:
            yield workload
        except AssertionError as error:
            workload.history.append_record(Violation("no recovery", f"at {workload.get_time():.1f} s: {error}"))


@contextlib.contextmanager
def run_local_nodes(cluster, seed, uses_namespaces):
    if uses_namespaces:
        enter_private_namespaces()
    # This start only writes the cluster file.
    cluster.start("--page-servers=3", "--loaders=3", "--scan-workers=3", settings=choose_settings(seed))
    node_descriptions = cluster.get_status()["nodes"]
    cluster.stop()
    shutil.rmtree(cluster.directory / "data")
    names = [node["name"] for node in node_descriptions]
    nodes = NodeProcesses(cluster, node_descriptions, Network(cluster.cluster_file, names) if uses_namespaces else None)
    try:
        for name in names:
            if uses_namespaces:
                mount_disk(nodes.directories[name])
            nodes.start_node(name)
        nodes.wait_for_recovery()
        yield nodes
    finally:
        nodes.kill_nodes(list(nodes.processes))


def record_with_faults(output_directory, seed, duration, fault_count, uses_namespaces, injector_type, create_recorder):
    """Injects faults until both duration and fault_count are reached."""
    cluster = Cluster(output_directory)
    with open_workload(output_directory) as workload:
        with contextlib.ExitStack() as stack:
            stack.callback(record_failed_checks, workload, cluster)
            nodes = stack.enter_context(run_local_nodes(cluster, seed, uses_namespaces))
            recorder = create_recorder(workload, cluster, output_directory / "input", seed)
            recorder.create_tables()
            injector = injector_type(recorder, nodes, seed)
            with recorder.run_clients():
                while workload.get_time() < duration or injector.fault_count < fault_count:
                    injector.run_rounds()
                nodes.wait_for_recovery()
            recorder.record_final_state()
            wait_until(lambda: cluster.get_status()["staged_bytes"] == 0, "staged_bytes is 0", 60)
            wait_until(lambda: is_idle(cluster), "the page servers have all copies and stop writing", 90)
            # With each page server down in turn, every replica has to answer.
            for name in nodes.list_names("page_server"):
                nodes.wait_for_recovery()
                with nodes.keep_killed([name]):
                    recorder.read_all_rows("scan")


def is_idle(cluster):
    def read_metric(name):
        return [node["metrics"].get(name) for node in cluster.list_nodes("page_server")]

    written_bytes = read_metric("disk_written_bytes")
    time.sleep(2)
    has_written = read_metric("disk_written_bytes") != written_bytes
    return not has_written and not any(read_metric("pending_compactions")) and is_recovered(cluster.get_status())


def record_failed_checks(workload, cluster):
    for line in cluster.list_failed_checks():
        workload.history.append_record(Violation("broken invariant", line))


def record_without_faults(output_directory, seed, duration, cluster_file, create_recorder):
    """Replaces the tables history_*. All nodes must be up again within 120 s after duration."""
    cluster = Cluster(cluster_file.parent)
    cluster.cluster_file = cluster_file
    with open_workload(output_directory) as workload:
        recorder = create_recorder(workload, cluster, output_directory / "input", seed)
        recorder.create_tables()
        with recorder.run_clients():
            time.sleep(duration)
        wait_until(lambda: is_recovered(cluster.get_status()), "the cluster has recovered")
        recorder.record_final_state()
