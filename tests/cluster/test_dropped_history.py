"""A pinned snapshot of a truncated, dropped or rewritten table is repaired and moved like any other data."""

import contextlib
import shutil
import time

import pytest
from psycopg import errors
from support.cluster import wait_until
from support.known_bugs import WrongResultError, check_result
from support.loading import write_csv

ROW_COUNT = 300
SETTINGS = ["flush_interval_ms=300", "page_server_timeout_ms=2000"]
REMOVALS = {
    "truncated": "TRUNCATE truncated",
    "dropped": "DROP TABLE dropped",
    "rewritten": "ALTER TABLE rewritten ALTER id TYPE text",
}
SNAPSHOT_TOO_OLD = "72000"


def pin_and_remove_tables(cluster, reader):
    """Each table has loaded rows, which the log cannot restore, and committed ones."""
    path = cluster.directory / "rows.csv"
    path.write_text("id\n" + "".join(f"{number}\n" for number in range(1, ROW_COUNT)))
    with cluster.connect_primary() as writer:
        for table in REMOVALS:
            writer.execute(f"CREATE TABLE {table} (id int PRIMARY KEY)")
            cluster.run_command("load", f"--table={table}", path)
            writer.execute(f"INSERT INTO {table} VALUES (0)")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        expect_pinned_rows(reader)
        for statement in REMOVALS.values():
            writer.execute(statement)
    wait_until(
        lambda: (
            sum(node["metrics"]["pinned_dropped_replicas"] for node in cluster.list_nodes("page_server"))
            >= 2 * len(REMOVALS)
        ),
        "the read lease covers the dropped replicas",
    )


def expect_pinned_rows(reader):
    for table in REMOVALS:
        assert reader.execute(f"SELECT id FROM {table} ORDER BY id").fetchall() == [(i,) for i in range(ROW_COUNT)]


def erase_servers(cluster, names):
    for name in names:
        cluster.kill_node(name)
        shutil.rmtree(cluster.directory / "data" / name)
    for name in names:
        cluster.start_node(name)


def wait_until_replicated(cluster, down_names=()):
    def is_replicated():
        status = cluster.get_status()
        states = {node["state"] for node in status["nodes"] if node["name"] not in down_names}
        return states == {"up"} and status["under_replicated_shards"] == 0

    wait_until(is_replicated, "every shard has all its copies")


def test_snapshot_survives_the_loss_of_each_server_in_turn(create_cluster):
    cluster = create_cluster("--standbys=0", settings=SETTINGS)
    with cluster.connect_scan() as reader:
        pin_and_remove_tables(cluster, reader)
        for node in cluster.list_nodes("page_server"):
            erase_servers(cluster, [node["name"]])
            wait_until_replicated(cluster)
            expect_pinned_rows(reader)
        (pinned_lsn,) = reader.execute("SELECT sidedb_snapshot_lsn()").fetchone()
        with cluster.connect_scan() as other_reader:
            other_reader.execute(f"SET sidedb.snapshot_lsn = {pinned_lsn}")
            expect_pinned_rows(other_reader)
        cluster.kill_node("page-1")
        wait_until_replicated(cluster, down_names=["page-1"])
        cluster.kill_node("page-2")
        expect_pinned_rows(reader)


def test_drain_moves_the_rows_of_a_snapshot(create_cluster):
    cluster = create_cluster("--standbys=0", settings=SETTINGS)
    with cluster.connect_scan() as reader:
        pin_and_remove_tables(cluster, reader)
        cluster.run_command("node drain", "page-1")
        cluster.run_command("node remove", "page-1")
        cluster.kill_node("page-2")
        expect_pinned_rows(reader)


def test_lost_history_is_refused_without_a_stall(create_cluster):
    cluster = create_cluster("--standbys=0", settings=SETTINGS)
    with cluster.connect_scan() as reader:
        pin_and_remove_tables(cluster, reader)
        erase_servers(cluster, [node["name"] for node in cluster.list_nodes("page_server")])
        start_time = time.monotonic()
        with pytest.raises(errors.DatabaseError) as refusal:
            reader.execute("SELECT count(*) FROM dropped")
        assert refusal.value.sqlstate == SNAPSHOT_TOO_OLD
        assert time.monotonic() - start_time < 25  # the retries of an unavailable shard take 30 s


def test_snapshot_of_a_table_that_loaders_rewrote_survives_a_move_and_a_drop(create_cluster):
    cluster = create_cluster("--standbys=0", settings=[*SETTINGS, "replica_count=1"])
    row_count = 20_001  # the primary rewrites a smaller table itself
    path = write_csv(cluster.directory / "rows.csv", [[number] for number in range(row_count)], ["id"])
    with cluster.connect_primary() as writer, cluster.connect_scan() as reader:
        writer.execute("CREATE TABLE rewritten (id int PRIMARY KEY)")
        cluster.run_command("load", "--table=rewritten", path)
        writer.execute("ALTER TABLE rewritten ALTER id TYPE text")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM rewritten")
        (holder,) = (node["name"] for node in cluster.list_nodes("page_server") if node["replicas"])
        cluster.run_command("node drain", holder)
        writer.execute("DROP TABLE rewritten")
        assert reader.execute("SELECT count(id) FROM rewritten").fetchone() == (row_count,)


@pytest.mark.xfail(strict=True, raises=WrongResultError, reason="a window on all tables follows temporary ones too")
def test_window_keeps_no_dropped_temporary_table(create_cluster):
    settings = ["minimum_history_ms=200", "read_lease_ms=2000"]
    cluster = create_cluster("--standbys=0", "--page-servers=1", settings=settings)
    cluster.run_command("holds create", "--window=1h", "history")
    with cluster.connect_primary() as writer:
        writer.execute("CREATE TEMP TABLE staging (id int)")
        writer.execute("DROP TABLE staging")
        (lsn,) = writer.execute("SELECT sidedb_current_lsn()").fetchone()
    wait_until(
        lambda: cluster.get_node("page-1")["metrics"].get("history_horizon_lsn", 0) >= lsn,
        "the horizon passes the drop",
    )
    check_result(cluster.get_node("page-1")["metrics"]["replica_count"], 0)


def test_snapshots_keep_only_the_dropped_replicas_that_they_can_read(create_cluster):
    settings = ["minimum_history_ms=500", "read_lease_ms=5000", "flush_interval_ms=300"]
    cluster = create_cluster("--standbys=0", "--page-servers=1", settings=settings)
    with cluster.connect_primary() as writer, contextlib.ExitStack() as stack:
        writer.execute("CREATE TABLE truncated (id int PRIMARY KEY)")
        readers = {}
        for number in range(100):
            writer.execute(f"BEGIN; TRUNCATE truncated; INSERT INTO truncated VALUES ({number}); COMMIT")
            if number in (0, 50):
                readers[number] = stack.enter_context(cluster.connect_scan())
                readers[number].execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        (lsn,) = writer.execute("SELECT sidedb_current_lsn()").fetchone()

        def has_only_readable_replicas():
            metrics = cluster.get_node("page-1")["metrics"]
            return metrics.get("applied_lsn", 0) >= lsn and metrics["replica_count"] == len(readers) + 1

        wait_until(has_only_readable_replicas, "page-1 has one replica for each snapshot, and the current one")
        for number, reader in readers.items():
            assert reader.execute("TABLE truncated").fetchall() == [(number,)]
