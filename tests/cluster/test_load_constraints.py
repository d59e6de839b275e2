"""Loads check CHECK, UNIQUE and foreign-key constraints, against existing rows, transactions and other loads."""

import collections
import concurrent.futures
import contextlib
import itertools
import os
import random
import signal
import threading

import psycopg
import pytest
from support.cluster import run_cluster, wait_until
from support.loading import (
    lock_row,
    read_since_option,
    run_failing_load,
    run_load,
    start_load,
    wait_for_load,
    write_csv,
)

SETTINGS = ["publish_timeout_ms=200"]
NUMBERS = itertools.count()
COLUMNS = {"parents": "id,code,note", "children": "id,parent_id,parent_code"}


class Schema:
    """A schema of its own, with the parents (i, 10 * i, NULL) for i from 1 to 5 and the child (1, 1, 20)."""

    def __init__(self, cluster, connection, directory):
        self.cluster = cluster
        self.execute = connection.execute
        self.directory = directory
        self.name = f"schema_{next(NUMBERS)}"
        self.execute(f"""
            CREATE SCHEMA {self.name}; SET search_path = {self.name};
            CREATE TABLE parents (id bigint PRIMARY KEY, code integer UNIQUE, note text);
            CREATE TABLE children (id integer PRIMARY KEY, parent_id integer REFERENCES parents,
                parent_code bigint REFERENCES parents (code));
            INSERT INTO parents SELECT i, 10 * i FROM generate_series(1, 5) i;
            INSERT INTO children VALUES (1, 1, 20)""")

    def index_children(self):
        self.execute("CREATE INDEX ON children (parent_id DESC, parent_code); CREATE INDEX ON children (parent_code)")

    def connect(self, **options):
        connection = self.cluster.connect_primary(**options)
        connection.execute(f"SET search_path = {self.name}")
        return connection

    def build_arguments(self, options, inputs):
        """inputs maps a table to its rows, which a string with the header may precede."""
        arguments = options.split()
        if arguments[-1:] == ["keep-newer"]:
            arguments.append(read_since_option(self.cluster))
        for table, rows in inputs.items():
            header, *rows = rows if rows and isinstance(rows[0], str) else [COLUMNS[table], *rows]
            path = write_csv(self.directory / str(next(NUMBERS)) / f"{table}.csv", rows, header.split(","))
            arguments += ["--input", f"{self.name}.{table}={path}"]
        return arguments

    def run_load(self, options="", **inputs):
        return run_load(self.cluster, *self.build_arguments(options, inputs))

    def run_failing_load(self, options="", **inputs):
        return run_failing_load(self.cluster, *self.build_arguments(options, inputs))

    @contextlib.contextmanager
    def start_blocked_load(self, options, inputs):
        """Yields a load that has passed the loaders' checks, and whose publish a transaction blocks."""
        with start_load(self.cluster, *self.build_arguments(options, inputs)) as process:
            wait_for_blocked_publishes(self.cluster, 1, process)
            yield process

    def lock_row(self, table, row_id):
        return lock_row(self.cluster, f"{self.name}.{table}", row_id)

    def check_invariants(self):
        rows = self.execute(
            "SELECT true, id, code FROM parents UNION ALL SELECT false, parent_id, parent_code FROM children"
        ).fetchall()
        for column in (1, 2):
            values = [row[column] for row in rows if row[0] and row[column] is not None]
            assert len(values) == len(set(values)), rows
            assert {row[column] for row in rows if not row[0]} <= {*values, None}, rows


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), settings=SETTINGS) as started_cluster:
        yield started_cluster


@pytest.fixture
def schema(cluster, tmp_path):
    with cluster.connect_primary() as connection:
        schema = Schema(cluster, connection, tmp_path)
        yield schema
        schema.check_invariants()


def assert_contains(message, *parts):
    assert all(part in message for part in parts), message


def test_check_constraints_apply_to_records_and_to_updated_rows(schema):
    schema.execute("""
        CREATE TABLE ranges (id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY, low integer CHECK (100 / low > 0),
            high integer DEFAULT 9, created timestamptz DEFAULT now() CHECK (created <= now()),
            CONSTRAINT is_ordered CHECK (low < high))""")
    error = schema.run_failing_load(ranges=["low", [1], [-2]])
    assert_contains(error, "ranges.csv, line 3", '"ranges_low_check"', "(low)=(-2)")
    assert_contains(schema.run_failing_load(ranges=["low", [0]]), "line 2", '"ranges_low_check"', "division by zero")
    assert_contains(schema.run_failing_load(ranges=["low", [9]]), '"is_ordered"', "(low, high)=(9, 9)")
    schema.run_load(ranges=["id,low", [1, 1], [2, None]])

    error = schema.run_failing_load("--mode update", ranges=["id,high", [2, 0], [1, 0]])
    assert_contains(error, "ranges.csv, line 3", '"is_ordered"', "(low, high)=(1, 0)")
    with schema.lock_row("ranges", 1) as transaction:
        with schema.start_blocked_load("--mode update", {"ranges": ["id,high", [1, 5]]}) as load:
            transaction.execute(f"UPDATE {schema.name}.ranges SET low = 7 WHERE id = 1")
            transaction.commit()
            assert_contains(wait_for_load(load, 1), "line 2", "(low, high)=(7, 5)")
    schema.run_load("--mode update", ranges=["id,high", [1, 8], [2, 0], [3, 0]])
    assert schema.execute("SELECT low, high FROM ranges ORDER BY id").fetchall() == [(7, 8), (None, 0)]


def test_check_that_needs_a_session_is_refused(schema):
    schema.execute("ALTER TABLE parents ADD CONSTRAINT is_not_user CHECK (note <> current_user)")
    assert_contains(schema.run_failing_load(parents=[(6, 60, "a")]), '"is_not_user"', "current_user", "not supported")
    schema.run_load("--mode update", parents=["id,code", (5, 55)])


def test_unique_values_are_checked_within_the_load_and_against_the_table(schema):
    error = schema.run_failing_load(parents=[(6, 60, "a"), (7, 70, "a"), (8, 60, "a")])
    assert_contains(error, "parents.csv, line 4", "parents.csv, line 2", '"parents_code_key"', "(code)=(60)")
    assert_contains(schema.run_failing_load("--dry-run", parents=[(6, 50, "a")]), "line 2", "(code)=(50)")
    schema.run_load(parents=[(6, None, "a"), (7, None, "a")])
    schema.run_load("--duplicates last", parents=[(8, 50, "a"), (8, 80, "a")])
    schema.run_load("--on-conflict replace", parents=[(3, 40, "swapped"), (4, 30, "swapped"), (5, 55, "a")])
    schema.run_load(parents=[(9, 50, "its earlier entry is stale")])
    schema.run_load("--mode update", parents=["id,code", (99, 50)])
    assert_contains(schema.run_failing_load("--mode update", parents=["id,code", (8, 50)]), "(code)=(50)")


def test_nulls_conflict_in_a_table_without_a_primary_key_if_they_are_not_distinct(schema):
    schema.execute("CREATE TABLE pairs (a text, b numeric, UNIQUE NULLS NOT DISTINCT (a, b))")
    schema.run_load(pairs=["a,b", ("x", None), (None, "1.0")])
    assert_contains(schema.run_failing_load(pairs=["a,b", ("y", 1), (None, "1.00")]), "pairs.csv, line 3", "(a, b)=")
    schema.run_load("--mode replace-table", pairs=["a,b", (None, 1), ("x", None)])


def test_keep_newer_checks_the_rows_that_win(schema):
    options = f"--on-conflict keep-newer --since {schema.execute('SELECT sidedb_current_lsn()').fetchone()[0]}"
    schema.execute("UPDATE parents SET note = 'newer' WHERE id = 3; UPDATE children SET parent_id = 2")
    assert_contains(schema.run_failing_load(options, parents=[(3, 40, "a"), (4, 30, "a")]), "(code)=(30)")
    schema.run_load(options, parents=[(3, 50, "a")], children=[(1, 99, 99)])


def test_loaded_children_need_parents(schema):
    error = schema.run_failing_load(children=[(2, 1, None), (3, 6, None)])
    assert_contains(error, "children.csv, line 3", '"children_parent_id_fkey"', "(parent_id)=(6) is not present")
    schema.run_load(children=[(2, None, None), (3, 6, 60)], parents=[(6, 60, "a")])
    schema.run_load("--mode update", parents=["id,code", (5, 55)])
    assert_contains(schema.run_failing_load(children=[(4, 5, 50)]), "(parent_code)=(50)")
    assert_contains(schema.run_failing_load("--mode update", children=["id,parent_id", (1, 7)]), "(parent_id)=(7)")
    schema.run_load("--mode update", children=["id,parent_id", (1, 6), (99, 7)])
    with schema.cluster.connect_scan() as scan, pytest.raises(psycopg.errors.ForeignKeyViolation) as raised:
        with scan.cursor().copy(f"COPY {schema.name}.children FROM STDIN") as copy:
            copy.write_row((4, 7, None))
    assert raised.value.diag.constraint_name == "children_parent_id_fkey"


def test_self_reference_with_two_columns(schema):
    schema.execute("""
        CREATE TABLE nodes (a text, b integer, parent_b integer, parent_a varchar(9), PRIMARY KEY (a, b),
            FOREIGN KEY (parent_b, parent_a) REFERENCES nodes (b, a) MATCH FULL ON DELETE CASCADE)""")
    header = "a,b,parent_a,parent_b"
    schema.run_load(nodes=[header, ("x", 1, "y", 2), ("y", 2, "y", 2), ("z", 2, None, None)])
    assert_contains(schema.run_failing_load(nodes=[header, ("w", 1, "x", None)]), "line 2", "MATCH FULL")
    assert_contains(schema.run_failing_load("--mode update", nodes=["a,b,parent_a", ("x", 1, "x")]), "=(2, x)")
    assert_contains(schema.run_failing_load("--mode delete", nodes=["a,b", ("y", 2)]), "no referential actions")
    schema.run_load("--mode delete", nodes=["a,b", ("y", 2), ("x", 1)])


@pytest.mark.parametrize("has_indexes", [False, True])
def test_referenced_values_cannot_be_removed(schema, has_indexes):
    if has_indexes:
        schema.index_children()
    error = schema.run_failing_load("--mode delete", parents=["id", [5], [1]])
    assert_contains(error, "parents.csv, line 3", '"children_parent_id_fkey"', "(id)=(1) is still referenced")
    assert_contains(schema.run_failing_load("--mode delete", parents=["id", [2]]), "(code)=(20)")
    assert_contains(schema.run_failing_load("--on-conflict replace", parents=[(2, None, "a")]), "line 2", "(code)=(20)")
    assert_contains(schema.run_failing_load("--mode replace-table", parents=[(2, 20, "a")]), "(id)=(1)")
    assert_contains(schema.run_failing_load("--mode replace-table --allow-empty", parents=[]), "is still referenced")
    schema.run_load("--mode delete", parents=["id", [5]])
    schema.run_load("--mode replace-table", parents=[(1, 20, "a")])
    schema.run_load("--mode replace-table", parents=[(7, 70, "a"), (8, 80, "a")], children=[(1, 7, 70)])
    schema.run_load("--on-conflict replace", children=[(1, 8, 80)])
    schema.run_load("--mode delete", parents=["id", [7]])
    schema.run_load("--mode delete", parents=["id", [8]], children=["id", [1]])


def test_orphans_of_a_constraint_that_is_not_valid_do_not_fail_a_load_of_other_rows(schema):
    schema.execute("CREATE TABLE notes (id integer PRIMARY KEY, parent_id bigint); INSERT INTO notes VALUES (1, 99)")
    schema.execute("ALTER TABLE notes ADD FOREIGN KEY (parent_id) REFERENCES parents NOT VALID")
    schema.run_load("--mode delete", parents=["id", [5]])
    schema.run_load(notes=["id,parent_id", (2, 4)])
    assert_contains(schema.run_failing_load(notes=["id,parent_id", (3, 99)]), "(parent_id)=(99)")


def test_an_update_of_any_column_must_satisfy_a_check_that_is_not_valid(schema):
    schema.execute("ALTER TABLE parents ADD CHECK (code > 10) NOT VALID")
    schema.run_load("--mode update", parents=["id,note", (2, "a"), (99, "a")])
    assert_contains(schema.run_failing_load("--mode update", parents=["id,note", (1, "a")]), "check constraint")


def test_one_violation_is_found_among_many_partitions_and_batches(schema):
    row_count = 300_000
    parents = [(i, 100 + i * 7919 % row_count, "a") for i in range(10, row_count)]
    children = [(i, row_count + 9 - i, code) for i, code, _ in parents]
    error = schema.run_failing_load(parents=[*parents, (row_count, parents[1234][1], "a")])
    assert_contains(error, f"line {len(parents) + 2}", "line 1236")
    schema.run_load(parents=parents)
    assert_contains(schema.run_failing_load(children=[*children, (9, 9, None)]), f"line {len(children) + 2}")
    schema.run_load(children=children)
    assert_contains(schema.run_failing_load("--mode replace-table", parents=parents[:-1]), "is still referenced")
    schema.run_load("--mode replace-table --allow-empty", parents=[], children=[])


# The options and inputs of a load with parent 5 or child 1, a conflicting statement, and a part of the error.
CONFLICTS = [
    ("--on-conflict replace", {"parents": [(5, 77, "a")]}, "INSERT INTO parents VALUES (9, 77)", "(code)=(77)"),
    (
        "--on-conflict keep-newer",
        {"parents": [(5, 40, "a"), (4, 50, "a")]},
        "UPDATE parents SET note = 'newer' WHERE id = 4",
        "(code)=(40)",
    ),
    ("--mode update", {"parents": ["id,code", (5, 50), (9, 30)]}, "INSERT INTO parents VALUES (9)", "(code)=(30)"),
    ("--mode delete", {"parents": ["id", [5], [4]]}, "INSERT INTO children VALUES (9, 4)", "(id)=(4)"),
    (
        "--mode update",
        {"parents": ["id,code", (5, 50), (4, 44)]},
        "UPDATE children SET parent_code = 40",
        "(code)=(40)",
    ),
    ("--on-conflict replace", {"children": [(1, 4, None)]}, "DELETE FROM parents WHERE id = 4", "=(4)"),
    ("--on-conflict replace", {"children": [(1, 1, 40)]}, "UPDATE parents SET code = 41 WHERE id = 4", "=(40)"),
]


def count_blocked_publishes(cluster):
    return sum(path.read_bytes().count(b"is blocked by") for path in cluster.directory.glob("logs/*.log"))


def wait_for_blocked_publishes(cluster, attempt_count, load):
    """Waits until attempt_count more attempts have timed out. load is a process that must not exit before."""
    expected_count = count_blocked_publishes(cluster) + attempt_count
    wait_until(
        lambda: load.poll() is not None or count_blocked_publishes(cluster) >= expected_count, "the publish is blocked"
    )
    assert load.poll() is None, load.communicate()


@pytest.mark.parametrize(("options", "inputs", "statement", "expected_text"), CONFLICTS)
def test_commit_after_the_seal_fails_the_load(schema, options, inputs, statement, expected_text):
    schema.index_children()
    locked_row = ("parents", 5) if "parents" in inputs else ("children", 1)
    with schema.lock_row(*locked_row) as blocker, schema.start_blocked_load(options, inputs) as load:
        schema.execute(statement)
        blocker.rollback()
        assert_contains(wait_for_load(load, 1), ".csv, line", expected_text)


@pytest.mark.parametrize(("options", "inputs", "statement", "expected_text"), CONFLICTS)
def test_publish_waits_for_an_open_transaction_that_conflicts(schema, options, inputs, statement, expected_text):
    with schema.connect(autocommit=False) as transaction:
        transaction.execute(statement)
        with schema.start_blocked_load(options, inputs) as load:
            transaction.commit()
            assert_contains(wait_for_load(load, 1), expected_text)


def test_commits_without_a_conflict_do_not_fail_the_load(schema):
    inputs = {"parents": [(5, 77, "a")], "children": [(2, 5, 77)]}
    with schema.lock_row("parents", 5) as blocker, schema.start_blocked_load("--on-conflict replace", inputs) as load:
        schema.execute("INSERT INTO parents VALUES (9, 90); INSERT INTO children VALUES (9, 9, 90)")
        schema.execute("DELETE FROM parents WHERE id = 4")
        blocker.rollback()
        assert wait_for_load(load)["state"] == "published"


def test_load_is_checked_again_after_another_publish(schema):
    options = "--on-conflict replace"
    with schema.lock_row("children", 1) as blocker:
        with schema.start_blocked_load(options, {"children": [(1, 4, None)]}) as load:
            schema.run_load("--mode delete", parents=["id", [4]])
            blocker.rollback()
            assert_contains(wait_for_load(load, 1), "(parent_id)=(4)")


# A load that the lock on child 1 blocks, a second load that conflicts with it, and a part of the error.
LOAD_CONFLICTS = [
    ({"parents": [(8, 77, "a")]}, "", {"parents": [(9, 77, "a")]}, "(code)=(77)"),
    ({"parents": [(8, 77, "a")]}, "--mode update", {"parents": ["id,code", (4, 77)]}, "(code)=(77)"),
    ({"parents": [(4, 44, "a")]}, "", {"children": [(9, None, 40)]}, "(code)=(40)"),
    ({"parents": [(8, 77, "a")]}, "", {"parents": [(i, i - 23, "a") for i in range(100, 40_000)]}, "(code)=(77)"),
]


@pytest.mark.parametrize(("inputs", "other_options", "other_inputs", "expected_text"), LOAD_CONFLICTS)
def test_publish_after_the_seal_fails_the_load(schema, inputs, other_options, other_inputs, expected_text):
    schema.index_children()
    with schema.lock_row("children", 1) as blocker:
        with schema.start_blocked_load("--on-conflict replace", {**inputs, "children": [(1, 2, None)]}) as load:
            schema.run_load(other_options, **other_inputs)
            blocker.rollback()
            assert_contains(wait_for_load(load, 1), expected_text)


@pytest.mark.parametrize("options", ["--on-conflict fail", "--on-conflict replace"])
def test_small_publishes_do_not_make_loaders_repeat_a_check(schema, options):
    loaders = [node["pid"] for node in schema.cluster.list_nodes("loader")]
    with schema.connect(autocommit=False) as blocker:
        blocker.execute("INSERT INTO parents VALUES (8)")
        with schema.start_blocked_load(options, {"parents": [(8, 77, "a")]}) as load:
            # Otherwise the driver could repeat the check before the loaders are paused.
            load.send_signal(signal.SIGSTOP)
            schema.run_load(parents=[(9, 90, "a")])
            try:
                for process_id in loaders:
                    os.kill(process_id, signal.SIGSTOP)
                load.send_signal(signal.SIGCONT)
                blocker.rollback()
                query = "SELECT FROM parents WHERE id = 8"
                wait_until(lambda: schema.execute(query).rowcount == 1, "the load is published without loaders")
            finally:
                for process_id in loaders:
                    os.kill(process_id, signal.SIGCONT)
            assert wait_for_load(load)["state"] == "published"


def test_open_transactions_that_the_load_does_not_affect_do_not_block_it(schema):
    with schema.connect(autocommit=False) as transaction:
        transaction.execute("INSERT INTO children VALUES (9, 3, 30); SELECT FROM parents WHERE id = 4 FOR UPDATE")
        schema.run_load("--on-conflict replace", parents=[(3, 30, "same keys"), (4, 40, None)])
        transaction.execute("INSERT INTO children VALUES (10, 3, 30)")
    schema.execute("""
        CREATE TABLE voyages (id integer PRIMARY KEY, seats integer); INSERT INTO voyages VALUES (1, 5), (2, 5);
        CREATE TABLE bookings (id integer PRIMARY KEY, code integer UNIQUE, voyage integer REFERENCES voyages)""")
    header = "id,code,voyage"
    with schema.connect(autocommit=False) as transaction:
        transaction.execute("SELECT FROM voyages FOR UPDATE; INSERT INTO bookings VALUES (1, 10, 1)")
        schema.run_load(bookings=[header, (2, 20, 1)])
        schema.run_load("--on-conflict replace", voyages=["id,seats", (1, 5)])
        with schema.lock_row("bookings", 2) as blocker:
            with schema.start_blocked_load("--on-conflict replace", {"bookings": [header, (2, 20, 2)]}) as load:
                transaction.execute("DELETE FROM voyages WHERE id = 2")
                blocker.rollback()
                wait_for_blocked_publishes(schema.cluster, 2, load)
                transaction.commit()
                assert_contains(wait_for_load(load, 1), "=(2)")


def test_open_inserts_of_other_unique_values_do_not_block_a_load(schema):
    with schema.connect(autocommit=False) as transaction:
        transaction.execute("INSERT INTO parents SELECT i, i FROM generate_series(100, 3000) i")
        for inputs in ({"parents": [(4, 44, "a")]}, {"children": [(2, 3, 30)]}):
            with start_load(schema.cluster, *schema.build_arguments("--on-conflict replace", inputs)) as load:
                assert load.wait(timeout=60) == 0
        with schema.start_blocked_load("--on-conflict replace", {"parents": [(4, 100, "a")]}) as load:
            transaction.commit()
            assert_contains(wait_for_load(load, 1), "(code)=(100)")


def test_publish_waits_for_a_new_referenced_value_in_a_row_that_it_rewrites_unchanged(schema):
    with schema.connect(autocommit=False) as transaction:
        transaction.execute("UPDATE parents SET code = 41 WHERE id = 4; INSERT INTO children VALUES (9, NULL, 41)")
        with schema.start_blocked_load("--on-conflict replace", {"parents": [(4, 40, None)]}) as load:
            transaction.commit()
            assert_contains(wait_for_load(load, 1), "(code)=(41)")


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a publish needs a moment without a conflicting lock")
def test_load_is_published_beside_transactions_that_always_overlap(schema):
    arguments = schema.build_arguments("--on-conflict replace", {"parents": [(5, 50, "loaded")]})
    lock_statement = "SELECT FROM parents WHERE id = 5 FOR SHARE; SELECT pg_sleep(0.05)"
    maximum_count = count_blocked_publishes(schema.cluster) + 5
    with schema.connect(autocommit=False) as older, schema.connect(autocommit=False) as newer:
        older.execute(lock_statement)
        with start_load(schema.cluster, "--label=starved", *arguments) as load:
            while load.poll() is None:
                if count_blocked_publishes(schema.cluster) > maximum_count:
                    schema.cluster.run_command("loads abort", "starved")
                    raise TimeoutError("transactions blocked every attempt to publish")
                newer.execute(lock_statement)
                older.commit()
                older, newer = newer, older
            wait_for_load(load)


def test_load_is_checked_again_after_a_failover(create_cluster, tmp_path):
    cluster = create_cluster(settings=SETTINGS)
    with (
        cluster.connect_primary() as connection,
        contextlib.closing(cluster.connect_primary(autocommit=False)) as blocker,
    ):
        schema = Schema(cluster, connection, tmp_path)
        blocker.execute(f"LOCK {schema.name}.children IN SHARE MODE")
        with schema.start_blocked_load("", {"parents": [(6, 77, "a")], "children": []}) as load:
            connection.execute("INSERT INTO parents VALUES (9, 77)")
            cluster.kill_node(cluster.list_nodes("primary")[0]["name"])
            assert_contains(wait_for_load(load, 1), "(code)=(77)")


KEY_COUNT = 60


def draw_statement(generator):
    key, value = generator.randrange(KEY_COUNT), generator.randrange(KEY_COUNT)
    return generator.choice(
        [
            f"INSERT INTO parents VALUES ({key}, {value}) ON CONFLICT DO NOTHING",
            f"UPDATE parents SET code = {value} WHERE id = {key}",
            f"UPDATE parents SET note = 'newer' WHERE id = {key}",
            f"DELETE FROM parents WHERE id = {key}",
            f"INSERT INTO children VALUES ({key}, {value}, NULL)",
            f"INSERT INTO children VALUES ({key}, NULL, {value})",
            f"DELETE FROM children WHERE id IN ({key}, {value})",
        ]
    )


def draw_load(generator):
    key, value = generator.randrange(KEY_COUNT), generator.randrange(KEY_COUNT)
    options = generator.choice(["", "--on-conflict replace", "--on-conflict keep-newer", "--mode update"])
    return generator.choice(
        [
            (options, {"parents": [(key, value, "a")]}),
            (options, {"children": [(key, value, None)]}),
            (options, {"children": [(key, None, value)]}),
            (options, {"parents": [(key, value, "a")], "children": [(value, key, value)]}),
            ("--mode delete", {"parents": ["id", [key]]}),
        ]
    )


def test_random_loads_and_transactions_leave_no_duplicate_and_no_orphan(schema):
    schema.index_children()
    has_ended = threading.Event()

    def run_transactions(generator):
        with schema.connect() as connection:
            while not has_ended.is_set():
                with (
                    contextlib.suppress(psycopg.IntegrityError, psycopg.errors.DeadlockDetected),
                    connection.transaction(),
                ):
                    connection.execute(draw_statement(generator))
                    has_ended.wait(generator.random() * 0.01)

    def run_loads(generator):
        results = [
            schema.cluster.run_command("load", *schema.build_arguments(*draw_load(generator)), check=False)
            for _ in range(40)
        ]
        for result in results:
            assert result.returncode == 0 or "violates" in result.stderr or "already exists" in result.stderr, result
        return collections.Counter(result.returncode for result in results)

    with concurrent.futures.ThreadPoolExecutor(10) as pool:
        writers = [pool.submit(run_transactions, random.Random(seed)) for seed in range(6)]
        loaders = [pool.submit(run_loads, random.Random(seed)) for seed in range(6, 10)]
        try:
            while not all(loader.done() for loader in loaders):
                schema.check_invariants()
        finally:
            has_ended.set()
        for writer in writers:
            writer.result()
        exit_counts = sum((loader.result() for loader in loaders), collections.Counter())
    assert min(exit_counts[0], exit_counts[1]) >= 10, exit_counts
