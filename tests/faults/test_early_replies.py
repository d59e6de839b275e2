"""An UPDATE may reply before the row's previous commit is durable. No later reply may show that commit until it is."""

import os
import select
import subprocess

import psycopg
import pytest

from faults.test_log_recovery import compile_library, kill_nodes, query_rows, start_cluster_with_row

SCHEMA = """
CREATE TABLE parents (id int PRIMARY KEY);
CREATE TABLE children (id int PRIMARY KEY, value int, parent_id int REFERENCES parents INITIALLY DEFERRED);
INSERT INTO parents VALUES (1), (2);
INSERT INTO children VALUES (1, 0, 1)
"""


@pytest.fixture
def cluster_with_stall_file(create_cluster, tmp_path):
    """Yields a cluster, and the path of a file whose existence blocks the syncs of its log."""
    cluster = start_cluster_with_row(create_cluster, "--log-nodes=1")
    library, stall_file = compile_library("stalled_sync", tmp_path), tmp_path / "stall"
    kill_nodes(cluster, "log_node")
    environment = {**os.environ, "LD_PRELOAD": str(library), "STALLED_SYNC_FILE": str(stall_file)}
    with subprocess.Popen(cluster.build_command("serve", "--node", "log-1"), env=environment) as log_node:
        try:
            query_rows(cluster.connect_primary, "UPDATE t SET k = 1 RETURNING k")
            yield cluster, stall_file
        finally:
            log_node.kill()


@pytest.mark.parametrize(
    "query",
    [
        pytest.param(
            """UPDATE children SET value = (
                 WITH stored AS MATERIALIZED (SELECT set_config('a.b', parent_id::text, true)::int) TABLE stored
               ) WHERE id = 1; SHOW a.b""",
            id="volatile_with_query",
        ),
        pytest.param(
            "UPDATE children SET value = 1 WHERE id = 1; SET CONSTRAINTS ALL IMMEDIATE",
            id="deferred_foreign_key",
        ),
        pytest.param("UPDATE children SET value = 1 / (parent_id - 1) WHERE id = 1", id="absent_error"),
        pytest.param(
            "UPDATE children SET value = parent_id - 1 WHERE id = 1;UPDATE children SET value = 1 / value WHERE id = 1",
            id="absent_error_in_second_update",
        ),
    ],
)
def test_reply_waits_for_the_commit_that_an_update_has_read(cluster_with_stall_file, query):
    cluster, stall_file = cluster_with_stall_file
    with cluster.connect_primary() as writer, cluster.connect_primary() as reader:
        writer.execute(SCHEMA)
        reader.execute("BEGIN; DELETE FROM parents WHERE id = 1")
        writer.execute("BEGIN; UPDATE children SET parent_id = 2")
        stall_file.touch()
        writer.pgconn.send_query(b"COMMIT")
        reader.pgconn.send_query(query.encode())
        has_early_reply = bool(select.select([reader.fileno()], [], [], 1)[0])
        stall_file.unlink()
        for connection in (writer, reader):
            while result := connection.pgconn.get_result():
                assert result.status != psycopg.pq.ExecStatus.FATAL_ERROR, result.error_message
        assert not has_early_reply


@pytest.mark.parametrize(
    ("held_lock", "requested_lock"),
    [
        ("SELECT", "LOCK t IN EXCLUSIVE MODE"),
        ("LOCK t", "LOCK t IN ACCESS SHARE MODE"),
        ("SELECT pg_advisory_xact_lock(1)",) * 2,
        ("SELECT FROM t WHERE k = 1 FOR UPDATE",) * 2,
    ],
)
def test_reply_to_a_lock_request_waits_for_the_commit_of_the_previous_holder(
    cluster_with_stall_file, held_lock, requested_lock
):
    cluster, stall_file = cluster_with_stall_file
    with cluster.connect_primary() as writer, cluster.connect_primary() as exporter, cluster.connect_scan() as scan:
        writer.execute(f"BEGIN; {held_lock}; INSERT INTO t VALUES (2)")
        stall_file.touch()
        writer.pgconn.send_query(b"COMMIT")
        exporter.pgconn.send_query(f"BEGIN; {requested_lock}".encode())
        has_early_reply = bool(select.select([exporter.fileno()], [], [], 1)[0])
        stall_file.unlink()
        while result := exporter.pgconn.get_result():
            assert result.status != psycopg.pq.ExecStatus.FATAL_ERROR, result.error_message
        assert not has_early_reply
        assert scan.execute("SELECT count(*) FROM t").fetchone() == (2,)
        while result := writer.pgconn.get_result():
            assert result.status == psycopg.pq.ExecStatus.COMMAND_OK, result.error_message


def test_notification_waits_for_its_commit(cluster_with_stall_file):
    cluster, stall_file = cluster_with_stall_file
    with cluster.connect_primary() as writer, cluster.connect_primary() as listener:
        listener.execute("LISTEN changes")
        writer.execute("BEGIN; INSERT INTO t VALUES (2); NOTIFY changes")
        stall_file.touch()
        writer.pgconn.send_query(b"COMMIT")
        early_notifications = list(listener.notifies(timeout=1))
        stall_file.unlink()
        while result := writer.pgconn.get_result():
            assert result.status == psycopg.pq.ExecStatus.COMMAND_OK, result.error_message
        assert early_notifications == []
        assert len(list(listener.notifies(timeout=30, stop_after=1))) == 1
