"""Page servers remove the index entries that loads make stale, and only those."""

import collections

import psycopg
import pytest
from support.cluster import wait_until
from support.loading import create_items_table, generate_items, list_policy_options, run_load, write_csv

ROW_COUNT = 20_000
REPLICA_COUNT = 2
SETTINGS = ["minimum_history_ms=200", "read_lease_ms=500", "flush_interval_ms=200", "minimum_shard_bytes=65536"]


def sum_metric(cluster, name):
    return sum(node["metrics"][name] for node in cluster.list_nodes("page_server"))


def load_items(cluster, rows, *options):
    run_load(cluster, "--table=items", *options, write_csv(cluster.import_directory / "items.csv", rows))


def check_index(connection):
    expected_ids = collections.defaultdict(set)
    for item_id, category in connection.execute("SELECT id, category FROM items"):
        expected_ids[category].add(item_id)
    for category, ids in expected_ids.items():
        assert {row[0] for row in connection.execute("SELECT id FROM items WHERE category = %s", [category])} == ids


# With the smaller memory_bytes, a sweep needs several partitions.
@pytest.mark.parametrize("memory_bytes", [1 << 28, 1 << 16])
def test_refreshes_of_an_indexed_column_leave_a_bounded_number_of_entries(create_cluster, memory_bytes):
    cluster = create_cluster(settings=[*SETTINGS, f"page_server.memory_bytes={memory_bytes}"])
    with cluster.connect_primary() as connection:
        create_items_table(connection, "items")
        load_items(cluster, generate_items(range(ROW_COUNT), 0))
        for generation in range(1, 7):
            policy = "keep-newer" if generation % 2 else "replace"
            load_items(cluster, generate_items(range(ROW_COUNT), generation), *list_policy_options(cluster, policy))
            connection.execute("UPDATE items SET category = (category + 1) %% 50 WHERE id < %s", [generation * 100])
        wait_until(
            lambda: sum_metric(cluster, "index_versions") < 1.5 * REPLICA_COUNT * ROW_COUNT, "the index is swept"
        )
        check_index(connection)


def test_entries_of_deleted_rows_do_not_count_against_the_row_budget_and_are_swept(create_cluster):
    cluster = create_cluster(settings=["index_sweep_percent=1000", "statement_row_budget=1000"])

    def load_ids(ids, *options):
        path = write_csv(cluster.import_directory / "events.csv", [[n] for n in ids], header=["id"])
        run_load(cluster, "--table=events", *options, path)

    with cluster.connect_primary() as connection:
        connection.execute("SET sidedb.offload = off")
        connection.execute("CREATE TABLE days (day int PRIMARY KEY); INSERT INTO days VALUES (0)")
        connection.execute("CREATE TABLE events (id int PRIMARY KEY, created int DEFAULT 0 REFERENCES days)")
        connection.execute("CREATE INDEX ON events (created, id)")
        load_ids(range(5000))
        load_ids(range(5000), "--mode=delete")
        connection.execute("DELETE FROM days; INSERT INTO days VALUES (0)")
        load_ids(range(5000, 100_000))
        assert connection.execute("SELECT id FROM events ORDER BY created, id LIMIT 1").fetchone() == (5000,)
        load_ids(range(5000, 50_000), "--mode=delete")
        wait_until(lambda: sum_metric(cluster, "swept_index_entries") > 0.9 * REPLICA_COUNT * 50_000, "a sweep")


def test_open_snapshot_keeps_the_entries_that_it_needs(create_cluster):
    cluster = create_cluster(settings=[*SETTINGS, "index_sweep_percent=1"])
    with cluster.connect_primary() as connection, cluster.connect_primary() as reader:
        create_items_table(connection, "items")
        load_items(cluster, generate_items(range(ROW_COUNT), 0))
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        load_items(cluster, generate_items(range(ROW_COUNT), 1), "--on-conflict=replace")
        wait_until(lambda: sum_metric(cluster, "swept_index_entries") > 0.9 * REPLICA_COUNT * ROW_COUNT, "a sweep")
        assert reader.execute("SELECT max(generation) FROM items").fetchone() == (0,)
        check_index(reader)
        check_index(connection)


def test_refreshes_that_change_no_indexed_value_start_no_sweep(create_cluster):
    cluster = create_cluster(settings=SETTINGS)
    rows = generate_items(range(ROW_COUNT), 0)
    with cluster.connect_primary() as connection:
        create_items_table(connection, "items")
        connection.execute("CREATE TABLE changed (id int PRIMARY KEY, value int); CREATE INDEX ON changed (value)")
    load_items(cluster, rows)
    for first_row in range(3):
        load_items(cluster, rows[first_row::5], "--on-conflict=replace")
    wait_until(lambda: sum_metric(cluster, "pending_compactions") == 0, "the refreshes are merged")
    scanned_bytes = sum_metric(cluster, "scan_sent_bytes")
    # A server checks its indexes in the order of their creation, so this one's sweep follows a check of items.
    for value in range(2):
        path = write_csv(cluster.import_directory / "changed.csv", [(i, value) for i in range(100)], ("id", "value"))
        run_load(cluster, "--table=changed", "--on-conflict=replace", path)
    wait_until(lambda: sum_metric(cluster, "swept_index_entries") > 150, "the other index is swept")
    assert sum_metric(cluster, "index_sweeps") <= REPLICA_COUNT
    assert scanned_bytes == 0


@pytest.mark.parametrize("writer", ["update", "load"])
def test_serializable_search_conflicts_with_a_rewritten_entry_that_one_replica_has_swept(create_cluster, writer):
    cluster = create_cluster("--page-servers=2", settings=[*SETTINGS, "index_sweep_percent=1000"])
    swept_server, unswept_server = (node["name"] for node in cluster.list_nodes("page_server"))

    def set_category(ids, category):
        load_items(cluster, [(item_id, 0, 0, category, "") for item_id in ids], "--on-conflict=replace")

    with cluster.connect_primary() as connection, cluster.connect_primary() as reader:
        create_items_table(connection, "items")
        connection.execute("CREATE TABLE results (id int PRIMARY KEY)")
        set_category([0], 47)
        set_category(range(100), 1)
        cluster.kill_node(unswept_server)
        cluster.run_command("settings set", "index_sweep_percent=1")
        wait_until(lambda: cluster.get_node(swept_server)["metrics"]["swept_index_entries"] == 1, "a sweep")
        cluster.run_command("settings set", "index_sweep_percent=1000")
        connection.execute("INSERT INTO results VALUES (0)")
        reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        assert reader.execute("SELECT id FROM items WHERE category = 47").fetchall() == []
        reader.execute("INSERT INTO results VALUES (1)")
        cluster.start_node(unswept_server)
        wait_until(lambda: cluster.run_command("status", "--check", check=False).returncode == 0, "a healthy cluster")
        if writer == "update":
            connection.execute("UPDATE items SET category = 47 WHERE id = 0")
        # A publish also empties the primary's cache of the index's ranges.
        set_category([0 if writer == "load" else 100], 47 if writer == "load" else 1)
        cluster.kill_node(swept_server)
        with pytest.raises(psycopg.errors.SerializationFailure):
            reader.execute("COMMIT")


def test_serializable_search_does_not_conflict_with_a_refresh_of_equal_rows(create_cluster):
    cluster = create_cluster()
    rows = [(item_id, 0, 0, 47, "") for item_id in range(100)]
    with cluster.connect_primary() as reader:
        create_items_table(reader, "items")
        reader.execute("CREATE TABLE results (id int PRIMARY KEY)")
        load_items(cluster, rows)
        reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        reader.execute("INSERT INTO results SELECT id FROM items WHERE category = 47 AND id % 10 = 5 LIMIT 1")
        load_items(cluster, rows, "--on-conflict=replace")
        assert reader.execute("COMMIT").statusmessage == "COMMIT"
