"""DDL on tables that are too large for the primary, beside transactions and faults."""

import contextlib
import itertools
import json
import os
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import errors
from support.cluster import wait_until
from support.loading import run_load, sum_loader_metric, write_csv

ROW_COUNT = 30_000
COLUMNS = "id bigint NOT NULL, code int, category int NOT NULL, note text"


def create_table(cluster, connection, primary_key=", PRIMARY KEY (id)"):
    connection.execute(f"DROP TABLE IF EXISTS items CASCADE; CREATE TABLE items ({COLUMNS}{primary_key})")
    rows = [(i, i * 7 if i % 10 else None, i % 50, f"note {i % 20}") for i in range(ROW_COUNT)]
    run_load(
        cluster,
        "--table",
        "items",
        write_csv(cluster.directory / "items.csv", rows, ["id", "code", "category", "note"]),
    )


@pytest.fixture
def primary(cluster):
    with cluster.connect_primary() as connection:
        create_table(cluster, connection)
        yield connection


def check_index(cluster, connection, column):
    """Compares the rows that the index on column finds with those of a scan."""
    query = f"SELECT * FROM items WHERE {column} >= -1000000"
    assert f"items_{column}" in str(connection.execute(f"EXPLAIN {query}").fetchall())
    with cluster.connect_scan() as scan:
        assert sorted(connection.execute(query)) == sorted(scan.execute(query))


@contextlib.contextmanager
def start_paused_build(cluster, connection, statement):
    """Yields the statement's future while its load is open and the loaders are paused."""
    process_ids = [node["pid"] for node in cluster.list_nodes("loader")]
    with ThreadPoolExecutor() as executor:
        try:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            future = executor.submit(connection.execute, statement)
            wait_until(lambda: future.done() or has_open_load(cluster), "the build has begun")
            assert not future.done(), future.exception()
            yield future
        finally:
            for process_id in process_ids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process_id, signal.SIGCONT)


def has_open_load(cluster):
    return any(load["state"] != "published" for load in json.loads(cluster.run_command("loads list", "--json").stdout))


def wait_until_build_is_dropped(cluster):
    """A load is refused while the table has a pending index."""
    path = write_csv(cluster.directory / "item.csv", [(-1, None, 0, "")], ["id", "code", "category", "note"])
    arguments = ["load", "--table", "items", "--on-conflict", "replace", path]
    wait_until(lambda: cluster.run_command(*arguments, check=False).returncode == 0, "the pending index is dropped")
    assert not has_open_load(cluster)


def write_until_stopped(cluster, seed, stop):
    generator = random.Random(seed)
    with cluster.connect_primary() as connection:
        while not stop.is_set():
            key, other = generator.randrange(ROW_COUNT + 500), generator.randrange(ROW_COUNT + 500)
            statements = [
                f"UPDATE items SET category = {other} WHERE id = {key}",
                f"UPDATE items SET code = nextval('codes') WHERE id = {key}",
                f"UPDATE items SET id = {other} WHERE id = {key}",
                f"DELETE FROM items WHERE id = {key}",
                f"INSERT INTO items VALUES ({key}, nextval('codes'), 1)",
            ]
            with contextlib.suppress(errors.UniqueViolation, errors.DeadlockDetected):
                connection.execute(generator.choice(statements))


def test_indexes_built_beside_writers_equal_the_table(cluster, primary):
    primary.execute("CREATE SEQUENCE codes INCREMENT -1 OWNED BY items.code")
    mapped_rows = sum_loader_metric(cluster, "mapped_rows")
    stop = threading.Event()
    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(write_until_stopped, cluster, seed, stop) for seed in range(3)]
        try:
            primary.execute("CREATE INDEX ON items (category)")
            primary.execute("CREATE UNIQUE INDEX CONCURRENTLY ON items (code DESC)")
        finally:
            stop.set()
        assert [writer.result() for writer in writers] == [None] * 3
    assert sum_loader_metric(cluster, "mapped_rows") > mapped_rows + ROW_COUNT
    check_index(cluster, primary, "category")
    check_index(cluster, primary, "code")
    with pytest.raises(errors.UniqueViolation, match="items_code_idx"):
        primary.execute("INSERT INTO items SELECT -1, max(code), 0 FROM items")


@pytest.mark.parametrize("deleted_row_count", [0, ROW_COUNT - 100])
def test_build_waits_only_for_earlier_writers_and_delays_none(cluster, primary, deleted_row_count):
    """The table always has an open writer, so a step that excluded writers could never run."""
    primary.execute(f"DELETE FROM items WHERE id >= {ROW_COUNT - deleted_row_count}")
    with (
        cluster.connect_primary(autocommit=False) as first,
        cluster.connect_primary(autocommit=False) as second,
        ThreadPoolExecutor() as executor,
    ):
        first.execute("UPDATE items SET code = -1 WHERE id = 1")
        build = executor.submit(primary.execute, "CREATE UNIQUE INDEX CONCURRENTLY ON items (code)")
        writers, codes = [first, second], itertools.count(-2, -1)

        def replace_open_writer():
            code = next(codes)
            writers[1].execute(f"SET lock_timeout = '5s'; UPDATE items SET code = {code} WHERE id = {-code % 50}")
            writers[0].commit()
            writers.reverse()
            return build.done()

        try:
            wait_until(replace_open_writer, "the index is built")
        finally:
            first.commit()
            second.commit()
        build.result()
    check_index(cluster, primary, "code")


def test_writes_of_statements_that_precede_the_pending_index_are_indexed(cluster, primary):
    """The waiting statement has the old definition, so it leaves behind the entry that the other transaction adds."""
    with (
        cluster.connect_primary(autocommit=False) as holder,
        cluster.connect_primary() as waiter,
        ThreadPoolExecutor() as executor,
    ):
        holder.execute("SELECT FROM items WHERE id = 2 FOR UPDATE")
        update = executor.submit(waiter.execute, "UPDATE items SET code = -id WHERE id IN (1, 2)")
        with cluster.connect_primary() as observer:
            query = "SELECT FROM items WHERE id = 1 FOR UPDATE SKIP LOCKED"
            wait_until(lambda: observer.execute(query).rowcount == 0, "the update has started")
        build = executor.submit(primary.execute, "CREATE UNIQUE INDEX CONCURRENTLY ON items (code)")
        path = write_csv(cluster.directory / "item.csv", [(-1, None, 0, "")], ["id", "code", "category", "note"])
        arguments = ["load", "--table", "items", "--dry-run", path]
        wait_until(lambda: "is being built" in cluster.run_command(*arguments, check=False).stderr, "it is pending")
        holder.execute("UPDATE items SET code = 21 WHERE id = 2")
        holder.commit()
        update.result()
        build.result()
    assert primary.execute("SELECT id FROM items WHERE code IN (-1, -2, 21) ORDER BY id").fetchall() == [
        (1,),
        (2,),
        (3,),
    ]
    check_index(cluster, primary, "code")


def test_concurrent_drop_of_an_index_does_not_queue_writers_behind_it(cluster, primary):
    primary.execute("CREATE INDEX ON items (category)")
    with cluster.connect_primary(autocommit=False) as holder, ThreadPoolExecutor() as executor:
        holder.execute("UPDATE items SET category = 1 WHERE id = 1")
        drop = executor.submit(primary.execute, "DROP INDEX CONCURRENTLY items_category_idx")
        try:
            with cluster.connect_primary() as writer:
                writer.execute("SET lock_timeout = '5s'")
                for category in range(200):
                    writer.execute(f"UPDATE items SET category = {category} WHERE id = 2")
            assert not drop.done()
        finally:
            holder.commit()
        drop.result()


def test_duplicate_written_during_a_unique_build_fails_the_build(cluster, primary):
    with cluster.connect_primary() as writer:
        with start_paused_build(cluster, primary, "CREATE UNIQUE INDEX ON items (code)") as build:
            writer.execute("UPDATE items SET code = 7 WHERE id = 29000")
            assert sorted(writer.execute("SELECT id FROM items WHERE code = 7")) == [(1,), (29000,)]
        with pytest.raises(errors.UniqueViolation, match=r"Key \(code\)=\(7\) is duplicated"):
            build.result()
        wait_until_build_is_dropped(cluster)
        with start_paused_build(cluster, primary, "CREATE UNIQUE INDEX ON items (code)") as build:
            writer.execute("DELETE FROM items WHERE id = 1")
            writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        build.result()
        assert writer.execute("SELECT id FROM items WHERE code = 14").fetchall() == [(2,)]
    check_index(cluster, primary, "code")


def test_build_whose_table_is_truncated_can_be_retried(cluster, primary):
    with (
        cluster.connect_primary() as other,
        start_paused_build(cluster, primary, "CREATE INDEX ON items (code)") as build,
    ):
        other.execute("TRUNCATE items")
    assert isinstance(build.exception(), errors.SerializationFailure)
    wait_until_build_is_dropped(cluster)


def test_canceled_or_rolled_back_build_leaves_no_index(cluster, primary):
    with start_paused_build(cluster, primary, "CREATE INDEX ON items (category)") as build:
        primary.cancel_safe()
        with pytest.raises(errors.QueryCanceled):
            build.result()
    with cluster.connect_primary() as other:
        other.execute("BEGIN; CREATE INDEX ON items (category)")
        assert other.execute("SELECT count(*) FROM items WHERE category = 3").fetchone() == (ROW_COUNT // 50,)
        other.close()
    wait_until_build_is_dropped(cluster)
    with pytest.raises(errors.UndefinedObject):
        primary.execute("DROP INDEX items_category_idx")


def test_build_survives_a_killed_loader_and_is_dropped_by_a_failover(create_cluster):
    cluster = create_cluster()
    with cluster.connect_primary() as connection:
        create_table(cluster, connection)
        loader = cluster.list_nodes("loader")[0]["name"]
        with start_paused_build(cluster, connection, "CREATE INDEX ON items (category)") as build:
            cluster.kill_node(loader)
        cluster.start_node(loader)
        build.result()
        with start_paused_build(cluster, connection, "CREATE UNIQUE INDEX ON items (code)") as build:
            cluster.kill_node(cluster.list_nodes("primary")[0]["name"])
        with pytest.raises(psycopg.OperationalError):
            build.result()
    wait_until_build_is_dropped(cluster)
    with cluster.connect_primary() as connection:
        connection.execute("UPDATE items SET code = -5, category = 77 WHERE id IN (1, 2)")
        check_index(cluster, connection, "category")
        connection.execute("CREATE INDEX ON items (code)")
        check_index(cluster, connection, "code")


def test_primary_key_and_type_changes_rewrite_the_table(cluster):
    with cluster.connect_primary() as primary, cluster.connect_primary() as reader:
        create_table(cluster, primary, primary_key="")
        primary.execute("INSERT INTO items VALUES (5, -1, -1)")
        primary.execute("ALTER TABLE items ADD size numeric(4,1) DEFAULT 2.5; CREATE UNIQUE INDEX ON items (code)")
        with pytest.raises(errors.UniqueViolation, match=r"Key \(id\)=\(5\) is duplicated"):
            primary.execute("ALTER TABLE items ADD PRIMARY KEY (id)")
        with pytest.raises(errors.NotNullViolation, match='column "code" of relation "items" contains null values'):
            primary.execute("ALTER TABLE items ADD PRIMARY KEY (code)")
        with pytest.raises(errors.NumericValueOutOfRange):
            primary.execute("ALTER TABLE items ALTER code TYPE smallint")
        with pytest.raises(errors.UniqueViolation, match="items_code_idx"):
            primary.execute("ALTER TABLE items ALTER code TYPE numeric(9,-2)")
        primary.execute("DELETE FROM items WHERE code = -1")
        expected_rows = sorted(primary.execute("SELECT * FROM items"))
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        with primary.transaction():
            primary.execute("ALTER TABLE items ADD PRIMARY KEY (id), ALTER size TYPE numeric(8,3)")
            primary.execute("DELETE FROM items WHERE id = 0")
        assert primary.execute("SELECT * FROM items ORDER BY id").fetchall() == expected_rows[1:]
        check_index(cluster, primary, "code")
        with pytest.raises(errors.SerializationFailure):
            reader.execute("SELECT * FROM items WHERE id = 1")


@pytest.mark.parametrize("first_statement", ["SELECT 1", "UPDATE items SET note = 'x' WHERE id = 1"])
def test_new_constraints_are_validated_beyond_the_row_budget(primary, first_statement):
    """After the transaction's own write, the primary validates instead of a scan worker."""
    notices = []
    primary.execute("DROP TABLE IF EXISTS categories; CREATE TABLE categories (id bigint PRIMARY KEY)")
    primary.execute("INSERT INTO categories SELECT generate_series(0, 48)")
    primary.execute("SET sidedb.statement_row_budget = 100")
    primary.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    for command, message in [
        ("ALTER code SET NOT NULL", "contains null values"),
        (f"ADD CHECK (id < {ROW_COUNT - 1})", "violated by some row"),
        ("ADD extra int DEFAULT 1 CHECK (extra > id)", "violated by some row"),
        ("ADD FOREIGN KEY (category) REFERENCES categories", r"Key \(category\)=\(49\) is not present"),
        ("ADD FOREIGN KEY (code) REFERENCES items", "is not present"),
    ]:
        with pytest.raises(psycopg.IntegrityError, match=message):
            primary.execute(f"{first_statement}; ALTER TABLE items {command}")
    primary.execute("INSERT INTO categories VALUES (49)")
    primary.execute(
        f"{first_statement}; ALTER TABLE items ALTER note SET NOT NULL, ADD CHECK (code = id * 7),"
        " ADD FOREIGN KEY (category) REFERENCES categories, ADD FOREIGN KEY (category) REFERENCES items"
    )
    assert notices == []
    with pytest.raises(errors.ProgramLimitExceeded, match="loaders cannot"):
        primary.execute("ALTER TABLE items ADD number serial")


def test_scans_see_the_default_of_an_added_column(cluster, primary):
    primary.execute(
        "ALTER TABLE items DROP note, ADD note text DEFAULT 'old value', ADD size int DEFAULT 500, ADD empty int"
    )
    rows = [(i, 0, f"new {i % 3}" if i % 7 else None, i % 9 or None) for i in range(0, ROW_COUNT, 3)]
    path = write_csv(cluster.directory / "new.csv", rows, ["id", "category", "note", "size"])
    run_load(cluster, "--table", "items", "--mode", "update", path)
    primary.execute("UPDATE items SET size = NULL WHERE id < 5; ALTER TABLE items ALTER size SET DEFAULT 1")
    conditions = ["true", "size = 500", "size < 9", "size > 500", "size IS NULL", "empty IS NULL", "empty = 0"]
    conditions += ["note = 'old value'", "note LIKE '%val%'", "note < 'o'", "note IS NOT NULL"]
    with cluster.connect_scan() as scan:
        for condition in conditions:
            query = f"SELECT note, count(*), sum(size) FROM items WHERE {condition} GROUP BY note ORDER BY note"
            assert scan.execute(query).fetchall() == primary.execute(query).fetchall(), condition
    primary.execute("CREATE INDEX ON items (size)")
    check_index(cluster, primary, "size")


def test_loaders_apply_a_cast_through_a_wider_integer(primary):
    primary.execute("ALTER TABLE items ALTER category TYPE smallint")
    primary.execute("ALTER TABLE items ALTER category TYPE boolean USING category::int::boolean")
    assert primary.execute("SELECT category FROM items WHERE id < 2 ORDER BY id").fetchall() == [(False,), (True,)]


@pytest.mark.xfail(strict=True, raises=errors.SerializationFailure, reason="loaders publish after the snapshot")
def test_repeatable_read_transaction_reads_a_table_that_it_has_rewritten(primary):
    primary.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; ALTER TABLE items ALTER code TYPE text")
    assert primary.execute("SELECT code FROM items WHERE id = 1").fetchall() == [("7",)]


def test_a_finished_index_build_is_listed_with_its_table(cluster, primary):
    def list_build_tables():
        loads = json.loads(cluster.run_command("loads list", "--json").stdout)
        return {load["label"]: load["tables"] for load in loads if load["label"].startswith("ddl-")}

    earlier_labels = set(list_build_tables())
    primary.execute("CREATE INDEX items_code ON items (code)")
    assert [tables for label, tables in list_build_tables().items() if label not in earlier_labels] == [["items"]]
