"""Under READ COMMITTED, a large UPDATE or DELETE applies to the rows that transactions change while it runs."""

import contextlib
import os
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.backups import run_restored_cluster
from support.cluster import run_cluster, wait_until
from support.loading import read_since_option, run_failing_load, run_load, write_csv
from support.sql_results import run_simple_query

ROW_COUNT = 3000
SETTINGS = ["statement_row_budget=500"]
SCHEMA = f"""
DROP TABLE IF EXISTS bookings, rates;
CREATE TABLE rates (port int PRIMARY KEY, factor int);
INSERT INTO rates SELECT n, n + 1 FROM generate_series(0, 4) n;
CREATE TABLE bookings (id int PRIMARY KEY, port int REFERENCES rates, status text, price int NOT NULL, cap int,
  note text, doubled int GENERATED ALWAYS AS (2 * price) STORED, CHECK (price <= cap));
CREATE INDEX ON bookings (price, status);
INSERT INTO bookings SELECT n, n % 5, CASE WHEN n < 2500 THEN 'open' END, n, 1000000000
  FROM generate_series(1, {ROW_COUNT}) n;
"""
UPDATE = "UPDATE bookings SET price = price * 2 WHERE status = 'open'"
JOINED_UPDATE = "UPDATE bookings b SET price = b.id * factor FROM rates WHERE rates.port = b.port AND id > 1"
DELETE = "DELETE FROM bookings WHERE status = 'open'"
# The primary locks the first rows, until the statement exceeds its budget.
SHORT_WRITES = """
UPDATE bookings SET price = price + 1 WHERE id IN (2001, 2002, 2600);
UPDATE bookings SET note = 'changed' WHERE id = 2003;
UPDATE bookings SET status = 'closed' WHERE id IN (2004, 2005);
UPDATE bookings SET status = 'open' WHERE id IN (2005, 2700);
DELETE FROM bookings WHERE id = 2006;
INSERT INTO bookings VALUES (9000, 1, 'open', 9000, 99999);
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--loaders=2", settings=SETTINGS) as started_cluster:
        yield started_cluster


@pytest.fixture
def other(cluster):
    with cluster.connect_primary() as connection:
        connection.execute(SCHEMA)
        yield connection


def read_bookings(connection):
    return connection.execute("SELECT * FROM bookings ORDER BY id").fetchall()


def check_all_read_paths(cluster, expected_rows):
    """Scans, the primary's cached rows, and its index."""
    with cluster.connect_scan() as scan, cluster.connect_primary() as primary:
        assert read_bookings(scan) == expected_rows
        rows_by_id = {row[0]: row for row in expected_rows}
        for key in [*range(1, 20), *range(2000, 2010), 2600, 2700, 9000]:
            row = primary.execute("SELECT * FROM bookings WHERE id = %s", [key]).fetchone()
            assert row == rows_by_id.get(key)
            assert not row or (key,) in primary.execute("SELECT id FROM bookings WHERE price = %s", [row[3]]).fetchall()


def run_behind_open_transaction(server, large_write, short_writes, is_waiting, is_prepared=False):
    """Commits short_writes after the snapshot of large_write, and returns its result."""
    with server() as large, ThreadPoolExecutor() as pool, server() as short:
        short.execute("BEGIN;" + short_writes)
        future = pool.submit(lambda: large.execute(large_write, prepare=is_prepared).rowcount)
        wait_until(lambda: future.done() or is_waiting(), "the large write waits", timeout=20)
        short.execute("COMMIT")
        return future.result()


def run_after_snapshot(cluster, large_write, short_writes):
    """Commits short_writes while large_write runs in a transaction block, and returns the latter's row count."""
    loader_pids = [node["pid"] for node in cluster.list_nodes("loader")]
    with cluster.connect_primary() as large, cluster.connect_primary() as short, ThreadPoolExecutor() as pool:
        large.execute("BEGIN")
        for pid in loader_pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            result = pool.submit(large.execute, large_write)
            wait_until(
                lambda: '"open"' in cluster.run_command("loads list", "--json").stdout, "the load is open", timeout=20
            )
            short.execute(f"BEGIN; {short_writes}; COMMIT")
        finally:
            for pid in loader_pids:
                os.kill(pid, signal.SIGCONT)
        row_count = result.result().rowcount
        large.execute("COMMIT")
    return row_count


@pytest.mark.parametrize(
    ("large_write", "is_prepared"), [(UPDATE, False), (JOINED_UPDATE, False), (DELETE, False), (UPDATE, True)]
)
def test_rows_and_count_are_those_of_postgresql(cluster, other, postgres, large_write, is_prepared):
    with postgres.connect() as oracle:
        oracle.execute(SCHEMA)
        expected_count = run_behind_open_transaction(
            postgres.connect,
            large_write,
            SHORT_WRITES,
            lambda: oracle.execute("SELECT 1 FROM pg_locks WHERE NOT granted").rowcount,
        )
        expected_rows = read_bookings(oracle)
    row_count = run_behind_open_transaction(
        cluster.connect_primary,
        large_write,
        SHORT_WRITES,
        lambda: "sealed" in cluster.run_command("loads list", "--json").stdout,
        is_prepared,
    )
    assert row_count == expected_count
    check_all_read_paths(cluster, expected_rows)


@pytest.mark.parametrize(
    ("large_write", "short_writes", "expected_sqlstate"),
    [
        (UPDATE, ["UPDATE bookings SET id = 9000 WHERE id = 7"], "40001"),
        (UPDATE, ["UPDATE bookings SET cap = 10 WHERE id = 7"], "23514"),
        ("UPDATE bookings SET price = 7 / price", ["UPDATE bookings SET price = 0 WHERE id = 7"], "22012"),
        (
            "UPDATE bookings SET price = length(coalesce(status, ''))",
            ["UPDATE bookings SET cap = 3000 WHERE id = 7"],
            None,
        ),
        ("UPDATE bookings SET price = nullif(price, 0)", ["UPDATE bookings SET price = 0 WHERE id = 7"], "23502"),
        (JOINED_UPDATE, ["UPDATE bookings SET port = 0 WHERE id = 7"], "40001"),
        ("UPDATE bookings SET port = 0", ["UPDATE bookings SET note = '' WHERE id = 7"], "40001"),
    ],
)
def test_a_failed_recheck_writes_nothing(cluster, other, large_write, short_writes, expected_sqlstate):
    with cluster.connect_primary() as large, cluster.connect_scan() as scan:
        large.execute("BEGIN;" + large_write)
        for statement in short_writes:
            other.execute(statement)
        rows = read_bookings(scan)
        assert run_simple_query(large, "COMMIT").sqlstate == expected_sqlstate
        assert (read_bookings(scan) == rows) == bool(expected_sqlstate)


def test_an_unchanged_row_can_violate_a_check(other):
    other.execute("UPDATE bookings SET cap = price WHERE id = 2007")
    assert run_simple_query(other, UPDATE).sqlstate == "23514"


def test_parameters_and_settings_are_those_of_the_statement(cluster, other):
    with cluster.connect_primary() as large:
        large.execute("BEGIN; SET LOCAL TimeZone = 'Asia/Tokyo'")
        large.execute("UPDATE bookings SET note = to_timestamp(price + %s)::text WHERE id > %s", [60, 0])
        large.execute("SET LOCAL TimeZone = 'UTC'")
        other.execute("UPDATE bookings SET price = 0 WHERE id = 7")
        large.execute("COMMIT")
    assert other.execute("SELECT note FROM bookings WHERE id = 7").fetchone() == ("1970-01-01 09:01:00+09",)


def test_a_change_before_the_seal_is_found_without_a_later_commit(cluster, other):
    """The outdated price in the load exceeds the new cap."""
    run_after_snapshot(cluster, UPDATE, "UPDATE bookings SET price = 1, cap = 2 WHERE id = 7")
    assert other.execute("SELECT price FROM bookings WHERE id = 7").fetchone() == (2,)


@pytest.mark.parametrize("large_write", [UPDATE, DELETE])
@pytest.mark.parametrize(
    "short_writes",
    [
        "DELETE FROM bookings WHERE id = 2007; COMMIT AND CHAIN; INSERT INTO bookings VALUES (2007, 1, 'open', 1, 9)",
        "DELETE FROM bookings WHERE id = 2007; INSERT INTO bookings VALUES (2007, 1, 'open', 1, 9)",
        """INSERT INTO bookings VALUES (9000, 1, 'open', 1, 9); DELETE FROM bookings WHERE id = 2007;
           UPDATE bookings SET id = 2007 WHERE id = 9000""",
    ],
)
def test_a_new_row_with_a_deleted_key_is_kept(cluster, other, large_write, short_writes):
    assert run_after_snapshot(cluster, large_write, short_writes) == 2498
    assert other.execute("SELECT price FROM bookings WHERE id = 2007").fetchall() == [(1,)]


def test_an_undone_deletion_keeps_its_row_selected(cluster, other):
    short_writes = """UPDATE bookings SET price = 3 WHERE id = 2007; SAVEPOINT s; DELETE FROM bookings WHERE id = 2007;
        INSERT INTO bookings VALUES (2007, 1, 'open', 1, 9); ROLLBACK TO s"""
    assert run_after_snapshot(cluster, UPDATE, short_writes) == 2499
    assert other.execute("SELECT price FROM bookings WHERE id = 2007").fetchall() == [(6,)]


@pytest.mark.parametrize("large_write", [UPDATE, DELETE])
@pytest.mark.parametrize("short_write", ["UPDATE bookings SET status = NULL", "DELETE FROM bookings"])
def test_commit_fails_if_the_reported_count_has_become_wrong(cluster, other, large_write, short_write):
    with cluster.connect_primary() as large, cluster.connect_scan() as scan:
        large.execute(f"BEGIN; {large_write}")
        other.execute(f"{short_write} WHERE id = 7")
        rows = read_bookings(scan)
        assert run_simple_query(large, "COMMIT").sqlstate == "40001"
        assert read_bookings(scan) == rows


def test_an_earlier_extract_keeps_the_corrected_rows(cluster, other, tmp_path):
    with cluster.connect_primary() as large:
        large.execute("BEGIN;" + UPDATE)
        other.execute("UPDATE bookings SET price = 1 WHERE id = 7")
        (lsn,) = other.execute("SELECT sidedb_current_lsn()").fetchone()
        large.execute("COMMIT")
    (tmp_path / "a.csv").write_text("id,price,status,cap\n7,0,,9\n8,0,,9\n2600,0,,9\n")
    run_load(
        cluster, "--table=bookings", "--mode=update", "--on-conflict=keep-newer", f"--since={lsn}", tmp_path / "a.csv"
    )
    assert other.execute("SELECT price FROM bookings WHERE id IN (7, 8, 2600) ORDER BY id").fetchall() == [
        (2,),
        (16,),
        (0,),
    ]


def transfer_until_stopped(cluster, seed, stop_event):
    """Keeps the total price. Half of the transfers are between a few hot rows."""
    generator = random.Random(seed)
    while not stop_event.is_set():
        with contextlib.suppress(psycopg.OperationalError), cluster.connect_primary() as primary:
            while not stop_event.is_set():
                first, second = sorted(generator.sample(range(1, generator.choice([8, ROW_COUNT])), 2))
                primary.execute(
                    f"UPDATE bookings SET price = price + 1, note = repeat('x', 900) WHERE id = {first};"
                    f"UPDATE bookings SET price = price - 1, status = '{generator.random()}' WHERE id = {second}"
                )


def test_no_increment_is_lost_beside_transfers_and_failures(create_cluster):
    """Small log files make the corrections take many parts, in which hot keys repeat."""
    cluster = create_cluster(settings=[*SETTINGS, "log_file_bytes=1048576"])
    total_query = "SELECT sum(price), sum(doubled) / 2, min(cap), max(cap) FROM bookings"
    with cluster.connect_primary() as primary:
        primary.execute(SCHEMA)
        initial_total, _, initial_cap, _ = primary.execute(total_query).fetchone()

    def count_applied_statements():
        with cluster.connect_scan() as scan:
            total, generated_total, minimum_cap, maximum_cap = scan.execute(total_query).fetchone()
        assert total == generated_total == initial_total + (minimum_cap - initial_cap) * ROW_COUNT
        assert minimum_cap == maximum_cap
        return minimum_cap - initial_cap

    stop_event = threading.Event()
    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(transfer_until_stopped, cluster, seed, stop_event) for seed in range(3)]
        try:
            for role in [None, "page_server", "log_node", "scan_worker", "primary", None]:
                earlier_count = count_applied_statements()
                with cluster.connect_primary() as large:
                    large.execute("BEGIN; UPDATE bookings SET price = price + 1, cap = cap + 1")
                    name = role and cluster.list_nodes(role)[0]["name"]
                    commit = pool.submit(large.execute, "COMMIT")
                    if name:
                        cluster.kill_node(name)
                    error = commit.exception()
                assert error is None or role in ("scan_worker", "primary")
                if name:
                    cluster.start_node(name)
                    wait_until(
                        lambda: all(node["state"] == "up" for node in cluster.get_status()["nodes"]), "nodes are up"
                    )
                assert count_applied_statements() - earlier_count in (
                    {1} if error is None else {0, 1} if role == "primary" else {0}
                )
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()
    with cluster.connect_scan() as scan:
        rows = read_bookings(scan)
    check_all_read_paths(cluster, rows)
    cluster.stop()
    cluster.start()
    check_all_read_paths(cluster, rows)


def test_a_backup_has_the_corrected_rows(cluster, other, tmp_path):
    url = f"file://{tmp_path}/archive"
    cluster.run_command("backup start", "--to", url)
    for deselected_id, large_write in [(1, UPDATE), (2, DELETE + " AND id < 2005")]:
        short_writes = f"""UPDATE bookings SET price = price + 1 WHERE id IN (2001, 2007);
            UPDATE bookings SET status = NULL WHERE id = {deselected_id}"""
        run_after_snapshot(cluster, large_write, short_writes)
    cluster.run_command("backup stop")
    with cluster.connect_scan() as scan, run_restored_cluster(tmp_path / "target", url) as target:
        check_all_read_paths(target, read_bookings(scan))


def read_position_during_large_write(cluster, other, large_write, short_writes):
    """Returns the --since options from before and after short_writes, which commit while large_write is sealed."""
    with ThreadPoolExecutor() as pool, cluster.connect_primary() as large, cluster.connect_primary() as holder:
        holder.execute("BEGIN; SELECT FROM bookings WHERE id = 2499 FOR UPDATE")
        write = pool.submit(large.execute, large_write)
        wait_until(lambda: '"sealed"' in cluster.run_command("loads list", "--json").stdout, "the load is sealed")
        earlier_option = read_since_option(cluster)
        other.execute(short_writes)
        later_option = read_since_option(cluster)
        holder.execute("COMMIT")
        assert write.result().rowcount == 2498
    return earlier_option, later_option


@pytest.mark.parametrize("large_write", [UPDATE, DELETE])
@pytest.mark.parametrize(
    "short_write", ["UPDATE bookings SET status = 'closed' WHERE id = 2004", "DELETE FROM bookings WHERE id = 2004"]
)
def test_keep_newer_does_not_skip_a_row_that_a_large_write_left_out(cluster, other, tmp_path, large_write, short_write):
    earlier_option, later_option = read_position_during_large_write(cluster, other, large_write, short_write)

    def list_load_arguments(keys, *options):
        rows = [(key, 1, "done", 1, 1, "loaded") for key in keys]
        path = write_csv(tmp_path / "extract.csv", rows, ("id", "port", "status", "price", "cap", "note"))
        return ["--table=bookings", "--on-conflict=keep-newer", *options, path]

    def list_loaded_keys():
        return other.execute("SELECT id FROM bookings WHERE note = 'loaded' ORDER BY id").fetchall()

    assert "a large write" in run_failing_load(cluster, *list_load_arguments([2004, 2600], later_option))
    assert list_loaded_keys() == []
    # The large write has changed row 2003, so that is rightly kept. So is row 2004 for an extract before its commit.
    run_load(cluster, *list_load_arguments([2004, 2600], earlier_option))
    run_load(cluster, *list_load_arguments([2003, 2601], later_option))
    run_load(cluster, *list_load_arguments([2004, 2602], later_option, "--on-ambiguous=keep"))
    assert list_loaded_keys() == [(2600,), (2601,), (2602,)]
    run_load(cluster, *list_load_arguments([2004], read_since_option(cluster)))
    assert (2004,) in list_loaded_keys()
