"""`sidedb load` on a healthy cluster: policies, labels, indexes and sources of files."""

import collections
import contextlib
import os
import pty
import random
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.cluster import wait_until
from support.loading import (
    create_items_table,
    generate_items,
    get_load_state,
    lock_row,
    read_rows,
    run_failing_load,
    run_load,
    start_load,
    wait_for_load,
    write_csv,
)


@pytest.fixture
def primary(cluster):
    with cluster.connect_primary() as connection:
        yield connection


@pytest.fixture
def table(primary):
    create_items_table(primary, "items")
    yield "items"
    primary.execute("DROP TABLE items")


@pytest.fixture
def load_items(cluster, table, tmp_path):
    """load_items(rows, *arguments) loads rows from a file and returns the JSON result."""
    return lambda rows, *arguments: run_load(cluster, "--table", table, write_csv(tmp_path / "a.csv", rows), *arguments)


@contextlib.contextmanager
def increment_counters(cluster, ids):
    """Updates random rows during the block and around it. Yields the (id, generation) of every committed update."""
    updates = []
    is_stopped = threading.Event()

    def run_client(seed):
        generator = random.Random(seed)
        with cluster.connect_primary() as connection:
            while not is_stopped.is_set():
                item_id = generator.choice(ids)
                with connection.transaction():
                    query = "SELECT generation, counter FROM items WHERE id = %s FOR UPDATE"
                    generation, counter = connection.execute(query, [item_id]).fetchone()
                    connection.execute("UPDATE items SET counter = %s WHERE id = %s", [counter + 1, item_id])
                updates.append((item_id, generation))

    def wait_for_more_updates():
        expected_count = len(updates) + 200
        wait_until(lambda: len(updates) >= expected_count or any(client.done() for client in clients), "rows change")

    with ThreadPoolExecutor(4) as executor:
        clients = [executor.submit(run_client, seed) for seed in range(4)]
        try:
            wait_for_more_updates()
            yield updates
            wait_for_more_updates()
        finally:
            is_stopped.set()
    for client in clients:
        client.result()


def apply_updates(rows, updates):
    """rows in key order, with the updates that saw their generation."""
    counts = collections.Counter(updates)
    return sorted((item_id, generation, counts[item_id, generation], *rest) for item_id, generation, _, *rest in rows)


def test_replace_acts_as_one_transaction_among_updates(cluster, primary, load_items):
    initial_rows, refreshed_rows = generate_items(range(3000), 0), generate_items(range(1000, 40_000), 1)
    load_items(initial_rows)
    with increment_counters(cluster, range(500, 1500)) as updates:
        result = load_items(refreshed_rows, "--on-conflict", "replace")

    assert (result["state"], result["rows"]) == ("published", len(refreshed_rows))
    assert {generation for item_id, generation in updates if item_id >= 1000} == {0, 1}
    expected_rows = apply_updates([row for row in initial_rows if row[0] < 1000] + refreshed_rows, updates)
    assert read_rows(primary, "items") == expected_rows
    with cluster.connect_scan() as scan:
        assert read_rows(scan, "items") == expected_rows


def test_keep_newer_keeps_rows_written_or_deleted_since_the_extract(cluster, primary, load_items):
    initial_rows, refreshed_rows = generate_items(range(30_000), 0), generate_items(range(31_000), 1)
    load_items(initial_rows)
    primary.execute("UPDATE items SET counter = 7 WHERE id = 0")
    (extract_lsn,) = primary.execute("SELECT sidedb_current_lsn()").fetchone()
    primary.execute("DELETE FROM items WHERE id = 1")
    with increment_counters(cluster, range(2, 30_000)) as updates:
        load_items(refreshed_rows, "--on-conflict", "keep-newer", "--since", extract_lsn)

    kept_ids = {item_id for item_id, generation in updates if generation == 0}
    expected_rows = [row for row in initial_rows if row[0] in kept_ids]
    expected_rows += [row for row in refreshed_rows if row[0] not in kept_ids and row[0] != 1]
    assert read_rows(primary, "items") == apply_updates(expected_rows, updates)


def test_fail_adds_new_keys_and_refuses_existing_ones_among_updates(cluster, primary, load_items, tmp_path):
    initial_rows, new_rows = generate_items(range(0, 4000, 2), 0), generate_items(range(1, 40_000, 2), 1)
    load_items(initial_rows)
    conflicting_file = write_csv(tmp_path / "conflict.csv", new_rows + generate_items([1234], 1))
    with increment_counters(cluster, range(1000, 2000, 2)) as updates:
        message = run_failing_load(cluster, "--table", "items", "--label", "new-keys", conflicting_file)
        load_items(new_rows, "--label", "new-keys")

    assert all(part in message for part in ("(id)=(1234)", "replace", "keep-newer"))
    assert read_rows(primary, "items") == apply_updates(initial_rows + new_rows, updates)


def test_fail_refuses_a_key_inserted_after_the_seal(cluster, primary, table, tmp_path):
    path = write_csv(tmp_path / "a.csv", generate_items(range(100), 1))
    with cluster.connect_primary(autocommit=False) as writer:
        writer.execute("INSERT INTO items VALUES (42, 0, 0, 0, NULL)")
        with start_load(cluster, "--table", table, "--label", "late-insert", path) as load:
            wait_until(lambda: get_load_state(cluster, "late-insert") == "sealed", "the load is sealed")
            writer.commit()
            message = wait_for_load(load, expected_exit_code=1)
    assert "42" in message and "keep-newer" in message
    assert read_rows(primary, table) == [(42, 0, 0, 0, None)]


def test_loaded_keys_are_unique_for_later_inserts(primary, load_items):
    primary.execute("INSERT INTO items VALUES (1, 0, 0, 0, NULL)")
    load_items(generate_items(range(2, 100), 1))
    with pytest.raises(psycopg.errors.UniqueViolation):
        primary.execute("INSERT INTO items VALUES (99, 0, 0, 0, NULL)")
    primary.execute("INSERT INTO items VALUES (100, 0, 0, 0, NULL)")


@pytest.mark.parametrize("policy", ["replace", "keep-newer"])
def test_index_matches_the_table_after_a_refresh(primary, load_items, policy):
    load_items(generate_items(range(20_000), 0))
    (extract_lsn,) = primary.execute("SELECT sidedb_current_lsn()").fetchone()
    primary.execute("UPDATE items SET category = 50 WHERE id >= 9900 AND id < 10100")
    since = ["--since", extract_lsn] if policy == "keep-newer" else []
    load_items(generate_items(range(10_000, 40_000), 1), "--on-conflict", policy, *since)

    rows = read_rows(primary, "items")
    assert sum(row[3] == 50 for row in rows) == (200 if policy == "keep-newer" else 100)
    for category in range(51):
        indexed_rows = primary.execute("SELECT * FROM items WHERE category = %s", [category]).fetchall()
        assert sorted(indexed_rows) == [row for row in rows if row[3] == category]


def test_a_published_label_never_applies_again(cluster, primary, load_items, tmp_path):
    rows = generate_items(range(100), 0)
    first_result = load_items(rows, "--label", "night-1")
    primary.execute("DELETE FROM items WHERE id = 5")
    assert load_items(rows, "--label", "night-1") == {**first_result, "state": "already_published"}
    other_file = write_csv(tmp_path / "other.csv", generate_items(range(100), 1))
    assert "different input" in run_failing_load(cluster, "--table", "items", "--label", "night-1", other_file)
    assert cluster.run_command("loads abort", "night-1", check=False).returncode == 1
    assert get_load_state(cluster, "night-1") == "published"
    assert len(read_rows(primary, "items")) == 99


def test_a_generated_label_is_printed(cluster, table, tmp_path):
    result = cluster.run_command("load", "--table", table, write_csv(tmp_path / "a.csv", []))
    label = result.stderr.removeprefix("label: ").split()[0]
    assert label in result.stdout and label in cluster.run_command("loads list").stdout


def test_a_second_run_of_an_open_label_waits(cluster, load_items, tmp_path):
    load_items(generate_items([1], 0))
    path = write_csv(tmp_path / "b.csv", generate_items(range(10), 1))
    arguments = ["--table", "items", "--label", "twice", "--on-conflict", "replace", path]
    with lock_row(cluster, "items", 1) as locker, start_load(cluster, *arguments) as first:
        wait_until(lambda: get_load_state(cluster, "twice") == "sealed", "the first run is sealed")
        with start_load(cluster, *arguments) as second:
            assert "another run" in second.stderr.readline()
            locker.commit()
            assert wait_for_load(second) == {**wait_for_load(first), "state": "already_published"}


@pytest.mark.parametrize("method", ["signal", "command", "ddl"])
def test_an_aborted_load_leaves_nothing(cluster, primary, load_items, tmp_path, method):
    initial_rows = generate_items([1], 0)
    load_items(initial_rows)
    primary.execute("CREATE TABLE extras (id integer PRIMARY KEY)")
    label = f"aborted-{method}"
    inputs = [f"--input=items={write_csv(tmp_path / 'b.csv', generate_items(range(10), 1))}"]
    inputs += [f"--input=extras={write_csv(tmp_path / 'c.csv', [[1]], ['id'])}"]
    with lock_row(cluster, "items", 1), start_load(cluster, *inputs, "--label", label, "--on-conflict=replace") as load:
        wait_until(lambda: get_load_state(cluster, label) == "sealed", "the load is sealed")
        if method == "signal":
            load.send_signal(signal.SIGINT)
        elif method == "command":
            cluster.run_command("loads abort", label)
        else:
            primary.execute("DROP TABLE extras")
        wait_for_load(load, expected_exit_code=75)
        assert get_load_state(cluster, label) is None
    primary.execute("DROP TABLE IF EXISTS extras")
    assert read_rows(primary, "items") == initial_rows
    wait_until(lambda: cluster.get_status()["staged_bytes"] == 0, "the uploads are deleted")


def test_several_tables_become_visible_at_one_position(cluster, primary, table, tmp_path):
    create_items_table(primary, "others")
    for part in range(3):
        write_csv(tmp_path / f"items-{part}.csv", generate_items(range(part, 300, 3), 0))
    inputs = ["--input", f"items={tmp_path}/items-*.csv", "--input", f"others={tmp_path}/others.csv"]
    write_csv(tmp_path / "others.csv", generate_items([1, 2, 1], 0))
    run_failing_load(cluster, *inputs)
    write_csv(tmp_path / "others.csv", generate_items([1, 2], 0))
    result = run_load(cluster, *inputs)

    assert result["rows"] == 302
    with cluster.connect_scan() as scan:
        for lsn, expected_counts in ((result["lsn"] - 1, (0, 0)), (result["lsn"], (300, 2))):
            scan.execute(f"SET sidedb.snapshot_lsn = {lsn}")
            query = "SELECT (SELECT count(*) FROM items), (SELECT count(*) FROM others)"
            assert scan.execute(query).fetchone() == expected_counts


def test_on_workers_reads_each_shared_file_once(cluster, primary, table, tmp_path):
    rows = generate_items(range(60_000), 0, note_bytes=100)
    for part in range(3):
        write_csv(cluster.import_directory / f"night/part-{part}.csv", rows[part::3])
    patterns = ["night/*.csv", cluster.import_directory / "night/part-0.csv"]
    assert run_load(cluster, "--table", table, "--on-workers", *patterns)["rows"] == len(rows)
    assert read_rows(primary, table) == sorted(rows)

    outside_file = write_csv(tmp_path / "outside.csv", generate_items([-1], 0))
    (cluster.import_directory / "link.csv").symlink_to(outside_file)
    for pattern in (outside_file, os.path.relpath(outside_file, cluster.import_directory), "link.csv"):
        assert "import_directories" in run_failing_load(cluster, "--table", table, "--on-workers", pattern)


def test_a_dry_run_checks_everything_and_publishes_nothing(cluster, primary, load_items, tmp_path):
    rows = generate_items(range(100), 0)
    assert load_items(rows, "--dry-run", "--label", "dry") == {
        "label": "dry",
        "state": "validated",
        "rows": 100,
        "lsn": None,
    }
    assert read_rows(primary, "items") == []
    assert load_items(rows, "--label", "dry")["state"] == "published"
    assert "already exists" in run_failing_load(cluster, "--table", "items", "--dry-run", tmp_path / "a.csv")


def test_a_load_adds_only_small_records_to_the_log(cluster, load_items, tmp_path):
    load_items(generate_items([1], 0))
    path = write_csv(tmp_path / "b.csv", generate_items(range(100_000), 1, note_bytes=100))
    log_bytes_before = cluster.get_status()["log_bytes_appended"]
    arguments = ["--table", "items", "--label", "small-records", "--on-conflict", "replace", path]
    with lock_row(cluster, "items", 1) as locker, start_load(cluster, *arguments) as load:
        wait_until(lambda: get_load_state(cluster, "small-records") == "sealed", "the load is sealed")
        log_bytes_at_seal = cluster.get_status()["log_bytes_appended"]
        locker.rollback()
        publish_lsn = wait_for_load(load)["lsn"]
    assert 0 < publish_lsn - log_bytes_at_seal <= 256
    assert cluster.get_status()["log_bytes_appended"] - log_bytes_before < 4096


def test_a_terminal_shows_a_progress_bar(cluster, table, tmp_path):
    path = write_csv(tmp_path / "a.csv", generate_items(range(100), 0))
    reading_end, terminal = pty.openpty()
    subprocess.run(cluster.build_command("load", "--table", table, path), stderr=terminal, check=True)
    os.close(terminal)
    output = b""
    with contextlib.suppress(OSError):  # EIO marks the end of a terminal's output
        while chunk := os.read(reading_end, 4096):
            output += chunk
    os.close(reading_end)
    assert all(part in output for part in (b"building", b"100%", b"rows/s", b"left"))
