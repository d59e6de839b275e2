"""Disks that neither finish a request nor return an error."""

from support.cluster import wait_until

from faults.scenario import wait_for_recovery
from faults.test_log_recovery import compile_library, query_rows, start_cluster_with_row


def test_status_shows_nodes_whose_disks_hang(create_cluster, tmp_path, monkeypatch):
    cluster = start_cluster_with_row(create_cluster, "--standbys=0", settings=["flush_interval_ms=100"])
    names, stall_file = ["log-1", "page-1"], tmp_path / "stall"
    library = compile_library("stalled_sync", tmp_path)
    for name in names:
        cluster.kill_node(name)
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(library))
            patch.setenv("STALLED_SYNC_FILE", str(stall_file))
            cluster.start_node(name)
    wait_for_recovery(cluster)

    def list_stalled_nodes():
        nodes = [node for node in cluster.get_status()["nodes"] if node["state"] == "recovering" and node["blocked"]]
        return [node["name"] for node in nodes if "disk has not finished" in node["blocked"]["reason"]]

    stall_file.touch()
    query_rows(cluster.connect_primary, "INSERT INTO t VALUES (2) RETURNING k")
    wait_until(lambda: list_stalled_nodes() == names, "status shows both disks", timeout=30)
    stall_file.unlink()
    wait_for_recovery(cluster)
