"""The other nodes of a role hide a crash from clients, so the test harness must notice it."""

import signal

import pytest
from support.cluster import run_cluster, wait_until


def test_cluster_fixture_fails_after_a_crash(tmp_path):
    with pytest.raises(AssertionError, match="exited by themselves"), run_cluster(tmp_path) as cluster:
        cluster.signal_node("scan-1", signal.SIGUSR2)
        wait_until(lambda: cluster.get_node("scan-1")["pid"] is None, "scan-1 has exited")
