"""`sidedb load --mode` and `--since TIMESTAMP`, compared with the equivalent statements on PostgreSQL."""

import concurrent.futures
import contextlib
import itertools
import os
import threading

import psycopg
import pytest
from support.cluster import wait_until
from support.loading import (
    ITEM_COLUMNS,
    create_items_table,
    generate_items,
    get_load_state,
    lock_row,
    read_rows,
    read_since_option,
    run_failing_load,
    run_load,
    start_load,
    wait_for_load,
    write_csv,
)

TABLE_NUMBERS = itertools.count()
INITIAL_ROWS = sorted(generate_items(range(3000), 0))
# By mode: the columns of the file, and the statements with the same effect, which read it as the table "input".
MODES = {
    "update": (
        ("category", "id", "note"),
        "UPDATE {0} SET category = input.category, note = input.note FROM input WHERE input.id = {0}.id",
    ),
    "delete": (("id",), "DELETE FROM {0} WHERE id IN (SELECT id FROM input)"),
    "replace-table": (ITEM_COLUMNS[:4], "DELETE FROM {0}; INSERT INTO {0} SELECT * FROM input"),
}


@pytest.fixture(scope="module")
def primary(cluster):
    with cluster.connect_primary() as connection:
        yield connection


@pytest.fixture
def table(cluster, primary, tmp_path):
    name = f"items_{next(TABLE_NUMBERS)}"
    create_items_table(primary, name)
    run_load(cluster, "--table", name, write_csv(tmp_path / "initial.csv", INITIAL_ROWS))
    return name


def write_input(tmp_path, mode, ids):
    columns = MODES[mode][0]
    rows = [[row[ITEM_COLUMNS.index(column)] for column in columns] for row in generate_items(ids, 1)]
    return write_csv(tmp_path / "input.csv", rows, columns)


def read_times_of_one_position(connection, count):
    """Returns an LSN and count times at which it was the end of the log. The primary also appends records by itself."""

    def try_to_read_times():
        (lsn,) = connection.execute("SELECT sidedb_current_lsn()").fetchone()
        times = [connection.execute("SELECT clock_timestamp()::text").fetchone()[0] for _ in range(count)]
        return connection.execute("SELECT sidedb_current_lsn()").fetchone() == (lsn,) and (lsn, times)

    return wait_until(try_to_read_times, "no record is between the times")


def read_by_every_path(connection, table):
    """The rows as a range read, index lookups and cached point reads find them."""
    conditions = ["true", *(f"category = {i}" for i in range(50)), *(f"id = {i}" for i in range(0, 4000, 37))]
    return [read_rows(connection, f"{table} WHERE {condition}") for condition in conditions]


@pytest.mark.parametrize("mode", MODES)
def test_a_mode_has_the_effect_of_its_statements(cluster, primary, postgres, table, tmp_path, mode):
    path = write_input(tmp_path, mode, range(1000, 4000, 2))
    with postgres.connect() as reference, cluster.connect_scan() as scan, cluster.connect_primary() as reader:
        create_items_table(reference, table)
        reference.execute(f"CREATE TEMPORARY TABLE input AS SELECT {', '.join(MODES[mode][0])} FROM {table}")
        for target, source in ((table, tmp_path / "initial.csv"), ("input", path)):
            with reference.cursor().copy(f"COPY {target} FROM STDIN (FORMAT csv, HEADER)") as copy:
                copy.write(source.read_bytes())
        for connection in (primary, reference):
            connection.execute(f"UPDATE {table} SET counter = id, category = 3 WHERE id % 5 = 0")
            connection.execute(f"DELETE FROM {table} WHERE id % 7 = 0")
        old_rows = read_rows(reference, table)

        assert run_load(cluster, "--table", table, "--mode", mode, "--dry-run", path)["state"] == "validated"
        assert read_by_every_path(primary, table) == read_by_every_path(reference, table)
        for connection in (scan, reader):
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            assert read_rows(connection, table) == old_rows
        assert run_load(cluster, "--table", table, "--mode", mode, path)["rows"] == 1500
        reference.execute(MODES[mode][1].format(table))

        assert read_by_every_path(primary, table) == read_by_every_path(reference, table)
        assert read_rows(scan, table) == read_rows(reader, table) == old_rows
        with pytest.raises(psycopg.errors.SerializationFailure):
            reader.execute(f"UPDATE {table} SET counter = 1 WHERE id = {1 if mode == 'replace-table' else 1000}")
        scan.execute("COMMIT")
        assert read_rows(scan, table) == read_rows(reference, table)


def test_updates_and_transactions_keep_each_others_columns(cluster, primary, table, tmp_path):
    stop_event = threading.Event()

    def increment_counters():
        with cluster.connect_primary() as connection:
            for count in itertools.count():
                if stop_event.is_set():
                    return count
                connection.execute(f"UPDATE {table} SET counter = counter + 1 WHERE id = %s", [count * 7 % 300])

    with concurrent.futures.ThreadPoolExecutor() as executor:
        clients = [executor.submit(increment_counters) for _ in range(3)]
        try:
            for generation in range(1, 11):
                path = write_csv(tmp_path / "a.csv", [(i, generation) for i in range(3000)], ["id", "generation"])
                run_load(cluster, "--table", table, "--mode=update", path)
                assert read_rows(primary, f"{table} WHERE generation <> {generation}") == []
        finally:
            stop_event.set()
    with cluster.connect_scan() as scan:
        totals = scan.execute(f"SELECT sum(generation), sum(counter) FROM {table}").fetchone()
    assert totals == (30_000, sum(client.result() for client in clients))


def test_replace_table_waits_for_a_transaction_on_a_key_that_it_lacks(cluster, primary, table, tmp_path):
    arguments = ["--table", table, "--label", table, "--mode=replace-table", write_input(tmp_path, "replace-table", [])]
    arguments.append("--allow-empty")
    with lock_row(cluster, table, 5) as locker, start_load(cluster, *arguments) as load:
        wait_until(lambda: get_load_state(cluster, table) == "sealed", "the load is sealed")
        assert locker.execute(f"UPDATE {table} SET counter = 1 WHERE id = 5").rowcount == 1
        locker.commit()
        wait_for_load(load)
    assert not any(read_by_every_path(primary, table))


@pytest.mark.parametrize("mode", ["upsert", "update", "delete"])
def test_since_a_timestamp_keeps_exactly_the_later_writes(cluster, primary, table, tmp_path, mode):
    primary.execute(f"UPDATE {table} SET generation = 7 WHERE id = 0")
    (extract_time,) = primary.execute("SELECT now()::text").fetchone()
    primary.execute(f"UPDATE {table} SET generation = 7 WHERE id = 1")
    primary.execute(f"DELETE FROM {table} WHERE id = 2")
    path = write_csv(tmp_path / "a.csv", generate_items(range(3), 1))
    run_load(cluster, "--table", table, "--mode", mode, "--on-conflict=keep-newer", "--since", extract_time, path)
    generations = [row[:2] for row in read_rows(primary, f"{table} WHERE id < 3")]
    assert generations == ([(1, 7)] if mode == "delete" else [(0, 1), (1, 7)])


def test_delete_of_a_key_without_a_row_does_not_hide_it_from_keep_newer(cluster, primary, table, tmp_path):
    deleted_id, earlier_deleted_id, cached_id, uncached_id = ids = [1, 2, 5000, 5001]
    primary.execute(f"DELETE FROM {table} WHERE id IN ({earlier_deleted_id}, {cached_id})")
    (since_lsn,) = primary.execute("SELECT sidedb_current_lsn()").fetchone()
    run_load(cluster, "--table", table, "--mode=delete", write_csv(tmp_path / "a.csv", [[n] for n in ids], ["id"]))
    path = write_csv(tmp_path / "b.csv", generate_items(ids, 1))
    run_load(cluster, "--table", table, "--on-conflict=keep-newer", f"--since={since_lsn}", path)
    with cluster.connect_scan() as scan:
        for connection in (primary, scan):
            rows = connection.execute(f"SELECT id FROM {table} WHERE id = ANY(%s) ORDER BY id", [ids]).fetchall()
            assert rows == [(n,) for n in ids if n != deleted_id]


def test_a_later_extract_deletes_the_row_of_an_earlier_one_that_is_published_last(cluster, primary, table, tmp_path):
    options = []
    for _ in range(2):
        primary.execute(f"UPDATE {table} SET counter = counter + 1 WHERE id IN (0, 5000)")
        (lsn,) = primary.execute("SELECT sidedb_current_lsn()").fetchone()
        options.append(["--table", table, "--on-conflict=keep-newer", f"--since={lsn}"])
    path = write_csv(tmp_path / "a.csv", generate_items([5000, 5001], 1))
    run_load(cluster, *options[1], "--mode=delete", path)
    run_load(cluster, *options[0], path)
    assert primary.execute(f"SELECT id FROM {table} WHERE id IN (5000, 5001)").fetchall() == []


def test_extracts_without_a_commit_between_them_are_ordered_by_time(cluster, primary, table, tmp_path):
    primary.execute(f"UPDATE {table} SET generation = 9 WHERE id = 0")
    times = [primary.execute("SELECT clock_timestamp()::text").fetchone()[0] for _ in range(3)]
    primary.execute(f"UPDATE {table} SET generation = 9 WHERE id = 3")
    for index, ids in ((2, [0, 3]), (0, [0, 1, 2, 3]), (1, [0, 1, 3])):
        path = write_csv(tmp_path / "a.csv", generate_items(ids, 10 + index))
        run_load(cluster, "--table", table, "--on-conflict=keep-newer", "--since", times[index], path)
    with cluster.connect_scan() as scan:
        for connection in (primary, scan):
            assert [row[1] for row in read_rows(connection, f"{table} WHERE id < 4")] == [12, 11, 10, 9]


def test_extracts_that_cannot_be_ordered_are_refused_only_for_common_keys(cluster, primary, table, tmp_path):
    def list_arguments(index, ids, *options):
        path = write_csv(tmp_path / "a.csv", generate_items(ids, 10 + index))
        return [cluster, "--table", table, "--on-conflict=keep-newer", "--since", times[index], *options, path]

    primary.execute(f"UPDATE {table} SET generation = 9 WHERE id < 10")
    _, times = read_times_of_one_position(primary, 7)
    for index in (6, 5, 4, 3, 2):
        run_load(*list_arguments(index, [index]))
    run_load(*list_arguments(1, [1], "--mode=delete"))
    for common_id in (1, 2):
        assert "cannot be ordered" in run_failing_load(*list_arguments(0, [0, common_id]))
    run_load(*list_arguments(0, [0, 6]))
    assert [row[1] for row in read_rows(primary, f"{table} WHERE id < 8")] == [10, 12, 13, 14, 15, 16, 9]


def test_an_earlier_timestamp_does_not_overwrite_an_lsn_of_its_position(cluster, primary, table, tmp_path):
    lsn, (extract_time,) = read_times_of_one_position(primary, 1)
    arguments = [cluster, "--table", table, "--on-conflict=keep-newer", "--since"]
    run_load(*arguments, str(lsn), write_csv(tmp_path / "a.csv", generate_items([0], 2)))
    assert "cannot be ordered" in run_failing_load(
        *arguments, extract_time, write_csv(tmp_path / "b.csv", generate_items([0], 1))
    )


def read_time_option(connection):
    return f"--since={connection.execute('SELECT clock_timestamp()::text').fetchone()[0]}"


def test_a_stream_does_not_overwrite_a_later_extract_without_a_commit_between_them(cluster, primary, table, tmp_path):
    os.mkfifo(tmp_path / "pipe")
    options = ["--table", table, "--on-conflict=keep-newer"]
    with start_load(cluster, *options, read_time_option(primary), tmp_path / "pipe") as load:
        with (tmp_path / "pipe").open("w") as pipe:
            # The write exceeds the pipe's buffer, so it returns only after the load has begun to read.
            pipe.write(write_csv(tmp_path / "a.csv", generate_items(range(1000), 1, note_bytes=2000)).read_text())
            run_load(
                cluster, *options, read_time_option(primary), write_csv(tmp_path / "b.csv", generate_items([0], 2))
            )
        wait_for_load(load)
    assert [row[1] for row in read_rows(primary, f"{table} WHERE id < 2")] == [2, 1]


def test_streams_that_end_in_reverse_order_are_ordered_by_their_positions(cluster, primary, table, tmp_path):
    with contextlib.ExitStack() as stack:
        streams = []
        for generation in range(8):
            path = tmp_path / f"pipe_{generation}"
            os.mkfifo(path)
            options = ["--table", table, "--on-conflict=keep-newer", read_time_option(primary)]
            load = stack.enter_context(start_load(cluster, *options, path))
            pipe = stack.enter_context(path.open("w"))
            # The write exceeds the pipe's buffer, so it returns only after the load has begun to read.
            rows = generate_items(range(generation, 8), generation, note_bytes=1 << 21)
            pipe.write(write_csv(tmp_path / "a.csv", rows).read_text())
            streams.append((load, pipe))
            primary.execute(f"UPDATE {table} SET counter = counter + 1 WHERE id = 9")
        for load, pipe in reversed(streams):
            pipe.close()
            wait_for_load(load)
    assert [row[1] for row in read_rows(primary, f"{table} WHERE id < 8")] == list(range(8))


def test_an_extract_does_not_overwrite_one_that_the_catalog_has_evicted(cluster, primary, table, tmp_path):
    def list_arguments(since, generation, ids):
        path = write_csv(tmp_path / "a.csv", generate_items(ids, generation))
        return [cluster, "--table", table, "--on-conflict=keep-newer", "--since", since, path]

    def read_time():
        return primary.execute("SELECT clock_timestamp()::text").fetchone()[0]

    lsn, (earlier_time, later_time) = read_times_of_one_position(primary, 2)
    run_load(*list_arguments(later_time, 2, [0]))
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        *arguments, _, path = list_arguments("", 0, [])
        list(executor.map(lambda since: run_load(*arguments, since, path), [read_time() for _ in range(128)]))

    assert "cannot be ordered" in run_failing_load(*list_arguments(lsn, 3, [0]))
    run_load(*list_arguments(lsn, 3, [2]))
    assert "cannot be ordered" in run_failing_load(*list_arguments(earlier_time, 1, [0, 1]))
    run_load(*list_arguments(earlier_time, 1, [1]))
    assert [row[1] for row in read_rows(primary, f"{table} WHERE id < 3")] == [2, 1, 3]


def test_a_later_update_applies_only_to_the_rows_at_its_publish(cluster, primary, table, tmp_path):
    options = ["--table", table, "--on-conflict=keep-newer"]
    (earlier_lsn,) = primary.execute("SELECT sidedb_current_lsn()").fetchone()
    primary.execute(f"UPDATE {table} SET counter = counter + 1 WHERE id = 9")
    path = write_csv(tmp_path / "a.csv", generate_items([0, 5000], 2))
    run_load(cluster, *options, read_since_option(cluster), "--mode=update", path)
    options.append(f"--since={earlier_lsn}")
    assert "had no row" in run_failing_load(cluster, *options, write_csv(tmp_path / "b.csv", generate_items([5000], 1)))
    run_load(cluster, *options, write_csv(tmp_path / "c.csv", generate_items([0, 5001], 1)))
    assert [row[:2] for row in read_rows(primary, f"{table} WHERE id IN (0, 5000, 5001)")] == [(0, 2), (5001, 1)]


def test_an_update_that_could_break_the_schema_is_refused(cluster, primary, table, tmp_path):
    def update_columns(*headers):
        paths = [write_csv(tmp_path / f"{name}.csv", [(1, None)], ["id", name]) for name in headers]
        return run_failing_load(cluster, "--table", table, "--mode=update", *paths)

    assert 'line 2: column "counter", value NULL' in update_columns("counter")
    assert "must have the same columns" in update_columns("note", "counter")
    primary.execute(f"CREATE INDEX by_generation ON {table} (generation, note)")
    assert 'lacks column "generation"; --mode update must set all columns of index' in update_columns("note")


@pytest.mark.parametrize("rewrite", ["TRUNCATE {0}", "ALTER TABLE {0} ALTER counter TYPE smallint"])
def test_extract_from_before_a_rewrite_is_refused(cluster, tmp_path, rewrite):
    table = f"rewritten_{next(TABLE_NUMBERS)}"
    rows = generate_items([1], 1)
    options = ["--table", table, "--on-conflict=keep-newer", write_csv(tmp_path / "items.csv", rows), "--since"]
    with cluster.connect_primary() as primary:
        create_items_table(primary, table)
        primary.execute(f"INSERT INTO {table} VALUES (1, 0, 0, 0)")
        (extract_lsn,) = primary.execute("SELECT sidedb_current_lsn()").fetchone()
        primary.execute(f"DELETE FROM {table}; {rewrite.format(table)}")
        assert "truncated or rewritten" in run_failing_load(cluster, *options, extract_lsn)
        assert read_rows(primary, table) == []
        run_load(cluster, *options, *primary.execute("SELECT sidedb_current_lsn()").fetchone())
        assert read_rows(primary, table) == rows


def test_a_load_beside_truncate_is_published_or_may_be_retried(cluster, primary, table, tmp_path):
    path = write_csv(tmp_path / "a.csv", generate_items(range(3), 1))
    for _ in range(20):
        with start_load(cluster, "--table", table, "--on-conflict=replace", path) as load:
            while load.poll() is None:
                primary.execute(f"TRUNCATE {table}")
            assert load.returncode in (0, 75), load.stderr.read()
