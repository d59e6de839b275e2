"""The position of a `keep-newer` load: across repeated runs, beside other extracts, and after its table is replaced."""

import itertools
import os

import psycopg
import pytest
from support.cluster import wait_until
from support.loading import (
    get_load_state,
    has_pending_publish,
    lock_row,
    read_rows,
    run_failing_load,
    run_load,
    start_load,
    wait_for_load,
    write_csv,
)

NUMBERS = itertools.count()
INITIAL_ROWS = [(1, 0, 0), (2, 0, 0), (3, 0, 0)]
EXTRACTED_ROWS = [(1, 5, 5), (2, 5, 5), (3, 5, 5)]
ROWS_WITH_KEPT_COMMITS = [(1, 9, 0), (3, 5, 5)]


@pytest.fixture(scope="module")
def primary(cluster):
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE unrelated_rows (id int)")
        yield connection


@pytest.fixture
def table(primary):
    name = f"rates_{next(NUMBERS)}"
    create_table(primary, name)
    primary.execute(f"INSERT INTO {name} SELECT generate_series(1, 3), 0, 0")
    return name


@pytest.fixture
def build_arguments(primary, table, tmp_path):
    def build_load_arguments(rows, *options, columns=("id", "a", "b")):
        """Without a --since among options, the extract is later than all earlier ones."""
        if not any(option.startswith("--since") for option in options):
            primary.execute("INSERT INTO unrelated_rows VALUES (1)")
            options = [*options, read_since_option(primary)]
        path = write_csv(tmp_path / f"{next(NUMBERS)}.csv", rows, columns)
        return [f"--table={table}", "--on-conflict=keep-newer", *options, path]

    return build_load_arguments


def create_table(connection, name):
    connection.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, a int, b int)")


def read_since_option(connection, function="sidedb_current_lsn"):
    return f"--since={connection.execute(f'SELECT {function}()::text').fetchone()[0]}"


def commit_changes(connection, table):
    connection.execute(f"UPDATE {table} SET a = 9 WHERE id = 1; DELETE FROM {table} WHERE id = 2")


@pytest.mark.parametrize("cause", ["ddl", "abort", "signal", "controller_restart"])
def test_a_repeated_load_keeps_the_commits_since_its_first_run(cluster, primary, table, build_arguments, cause):
    arguments = build_arguments(EXTRACTED_ROWS, f"--label={table}")
    with lock_row(cluster, table, 3), start_load(cluster, *arguments) as load:
        wait_until(lambda: get_load_state(cluster, table) == "sealed", "the first run is sealed")
        commit_changes(primary, table)
        if cause == "ddl":
            primary.execute(f"CREATE INDEX ON {table} (a)")
        elif cause == "abort":
            cluster.run_command("loads abort", table)
        elif cause == "signal":
            load.terminate()
        else:
            load.kill()
            [controller] = cluster.list_nodes("controller")
            cluster.kill_node(controller["name"])
            cluster.start_node(controller["name"])
        assert load.wait(timeout=300) != 0
        wait_until(lambda: not has_pending_publish(cluster, table), "the first publish has ended")
    run_load(cluster, *arguments)
    assert read_rows(primary, table) == ROWS_WITH_KEPT_COMMITS


@pytest.mark.parametrize("options", [[], ["--label=night"], ["--dry-run"], ["--mode=update"], ["--mode=delete"]])
def test_a_load_without_a_position_is_refused(cluster, primary, table, tmp_path, options):
    path = write_csv(tmp_path / "extract.csv", EXTRACTED_ROWS, ["id", "a", "b"])
    message = run_failing_load(cluster, f"--table={table}", "--on-conflict=keep-newer", *options, path)
    assert "requires --since" in message and "SELECT sidedb_current_lsn()" in message
    assert read_rows(primary, table) == INITIAL_ROWS


def test_a_copy_needs_a_position_and_keeps_the_commits_after_it(cluster, primary, table):
    def copy_extract():
        with scan.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            for row in EXTRACTED_ROWS:
                copy.write_row(row)

    [lsn] = primary.execute("SELECT sidedb_current_lsn()").fetchone()
    commit_changes(primary, table)
    with cluster.connect_scan() as scan:
        scan.execute(f"SET sidedb.load_label = '{table}'; SET sidedb.load_on_conflict = 'keep-newer'")
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="requires sidedb.load_since_lsn"):
            copy_extract()
        scan.execute(f"SET sidedb.load_since_lsn = {lsn}")
        copy_extract()
    assert read_rows(primary, table) == ROWS_WITH_KEPT_COMMITS


@pytest.mark.parametrize("modification_time", [1, 4_000_000_000])
def test_the_modification_time_of_a_file_has_no_effect(cluster, primary, table, build_arguments, modification_time):
    arguments = build_arguments(EXTRACTED_ROWS, f"--label={table}")
    os.utime(arguments[-1], (modification_time, modification_time))
    commit_changes(primary, table)
    run_load(cluster, *arguments)
    assert read_rows(primary, table) == ROWS_WITH_KEPT_COMMITS


@pytest.mark.parametrize(
    ("mode", "columns"), [("update", ["id", "a"]), ("upsert", ["id", "a", "b"]), ("delete", ["id"])]
)
def test_an_extract_does_not_lose_columns_to_a_later_update(cluster, primary, table, build_arguments, mode, columns):
    options = [read_since_option(primary), f"--mode={mode}"]
    run_load(cluster, *build_arguments([(1, 7)], "--mode=update", columns=["id", "b"]))
    rows = [row[: len(columns)] for row in EXTRACTED_ROWS]
    expected_cause = "fail to delete" if mode == "delete" else "not all columns"
    assert expected_cause in run_failing_load(cluster, *build_arguments(rows, *options, columns=columns))
    assert read_rows(primary, table) == [(1, 0, 7), *INITIAL_ROWS[1:]]
    run_load(cluster, *build_arguments(rows[1:], *options, columns=columns))
    assert read_rows(primary, f"{table} WHERE a = 0") == [(1, 0, 7)]


WRITES = {
    "upsert": ("upsert", ["id", "a", "b"]),
    "update": ("update", ["id", "a", "b"]),
    "partial_update": ("update", ["id", "a"]),
    "delete": ("delete", ["id"]),
}


@pytest.mark.parametrize("later", WRITES)
@pytest.mark.parametrize("earlier", WRITES)
def test_reversed_extracts_equal_ordered_ones_or_are_refused(cluster, primary, table, build_arguments, earlier, later):
    loads, expected = [], INITIAL_ROWS[:1]
    for value, (mode, columns) in enumerate([WRITES[earlier], WRITES[later]], start=5):
        row = (1, value, value)[: len(columns)]
        loads.append(build_arguments([row], read_since_option(primary), f"--mode={mode}", columns=columns))
        primary.execute(f"UPDATE {table} SET a = a + 1 WHERE id = 3")
        base_rows = {"upsert": [row], "update": expected, "delete": []}[mode]
        expected = [row + base_row[len(row) :] for base_row in base_rows]
    run_load(cluster, *loads[1])
    if (earlier, later) == ("delete", "update") or earlier != later == "partial_update":
        assert "from a later extract" in run_failing_load(cluster, *loads[0])
    else:
        run_load(cluster, *loads[0])
        assert read_rows(primary, f"{table} WHERE id = 1") == expected


@pytest.mark.parametrize("columns", [["id", "a", "b"], ["id", "a"]])
@pytest.mark.parametrize("absent_key", [2, 4])
def test_an_extract_does_not_insert_a_key_that_a_later_update_ignored(
    cluster, primary, table, build_arguments, absent_key, columns
):
    primary.execute(f"DELETE FROM {table} WHERE id = 2")
    since_option = read_since_option(primary)
    update_rows = [(key, 6, 6)[: len(columns)] for key in (1, absent_key)]
    update_arguments = build_arguments(update_rows, "--mode=update", columns=columns)
    run_load(cluster, *update_arguments)
    assert "had no row" in run_failing_load(cluster, *build_arguments([(absent_key, 5, 5), (7, 5, 5)], since_option))
    assert read_rows(primary, f"{table} WHERE id <> 1") == [(3, 0, 0)]

    run_load(cluster, *build_arguments([(3, 5, 5), (7, 5, 5)], since_option))
    run_load(cluster, *build_arguments([(absent_key, 5)], since_option, "--mode=update", columns=["id", "b"]))
    run_load(cluster, *build_arguments([(absent_key,)], since_option, "--mode=delete", columns=["id"]))
    primary.execute(f"INSERT INTO {table} VALUES ({absent_key}, 8, 8)")
    with cluster.connect_scan() as scan:
        assert read_rows(scan, f"{table} WHERE id <> 1") == sorted([(absent_key, 8, 8), (3, 5, 5), (7, 5, 5)])


def test_a_key_that_an_update_ignores_after_the_seal_is_checked(cluster, primary, table, build_arguments):
    arguments = build_arguments([(3, 5, 5), (4, 5, 5)], f"--label={table}")
    with lock_row(cluster, table, 3) as locker, start_load(cluster, *arguments) as load:
        wait_until(lambda: has_pending_publish(cluster, table), "the earlier extract has passed its checks")
        run_load(cluster, *build_arguments([(4, 6, 6)], "--mode=update"))
        locker.rollback()
        wait_for_load(load, expected_exit_code=1)
    assert read_rows(primary, table) == INITIAL_ROWS


def test_an_upsert_inserts_a_key_that_an_update_of_the_same_position_ignored(cluster, primary, table, build_arguments):
    since_option = read_since_option(primary)
    run_load(cluster, *build_arguments([(4, 6, 6)], since_option, "--mode=update"))
    run_load(cluster, *build_arguments([(4, 5, 5)], since_option))
    assert read_rows(primary, table) == [*INITIAL_ROWS, (4, 5, 5)]


def test_updates_of_the_same_columns_or_position_publish_in_either_order(cluster, primary, table, build_arguments):
    options = [read_since_option(primary), "--mode=update"]
    run_load(cluster, *build_arguments([(1, 7)], "--mode=update", columns=["id", "b"]))
    run_load(cluster, *build_arguments([(1, 5), (2, 5)], *options, columns=["id", "b"]))
    run_load(cluster, *build_arguments([(2, 6)], *options, columns=["id", "a"]))
    assert read_rows(primary, table) == [(1, 0, 7), (2, 6, 5), (3, 0, 0)]


@pytest.mark.parametrize("has_common_key", [False, True])
def test_an_update_that_is_published_after_the_seal_is_checked(
    cluster, primary, table, build_arguments, has_common_key
):
    arguments = build_arguments([(2, 5), (3, 5)], "--mode=update", f"--label={table}", columns=["id", "a"])
    with lock_row(cluster, table, 3) as locker, start_load(cluster, *arguments) as load:
        wait_until(lambda: has_pending_publish(cluster, table), "the earlier extract has passed its checks")
        run_load(cluster, *build_arguments([(2 if has_common_key else 1, 7)], "--mode=update", columns=["id", "b"]))
        locker.rollback()
        wait_for_load(load, expected_exit_code=int(has_common_key))
    expected = [(1, 0, 0), (2, 0, 7), (3, 0, 0)] if has_common_key else [(1, 0, 7), (2, 5, 0), (3, 5, 0)]
    assert read_rows(primary, table) == expected


COPY_ROWS = "CREATE TABLE {0}_new (id int PRIMARY KEY, a int, b int); INSERT INTO {0}_new TABLE {0}"
REPLACEMENTS = {
    "drop_and_rename": [COPY_ROWS, "DROP TABLE {0}", "ALTER TABLE {0}_new RENAME TO {0}"],
    "one_transaction": [COPY_ROWS + "; DROP TABLE {0}; ALTER TABLE {0}_new RENAME TO {0}"],
    "swap": [COPY_ROWS, "ALTER TABLE {0} RENAME TO {0}_old; ALTER TABLE {0}_new RENAME TO {0}"],
    "recreate": ["DROP TABLE {0}", "CREATE TABLE {0} (id int PRIMARY KEY, a int, b int)"],
    "other_schema": [
        "CREATE SCHEMA {0}; CREATE TABLE {0}.{0} (id int PRIMARY KEY, a int, b int)",
        "DROP TABLE public.{0}; ALTER TABLE {0}.{0} SET SCHEMA public",
    ],
}


@pytest.mark.parametrize("function", ["sidedb_current_lsn", "clock_timestamp"])
@pytest.mark.parametrize("replacement", REPLACEMENTS)
def test_an_extract_of_a_replaced_table_is_refused(cluster, primary, table, build_arguments, replacement, function):
    since_option = read_since_option(primary, function)
    commit_changes(primary, table)
    for statement in REPLACEMENTS[replacement]:
        primary.execute(statement.format(table))
    assert "another table" in run_failing_load(cluster, *build_arguments(EXTRACTED_ROWS, since_option))
    assert read_rows(primary, f"{table} WHERE id = 2") == []
    run_load(cluster, *build_arguments(EXTRACTED_ROWS, read_since_option(primary, function)))
    assert read_rows(primary, table) == EXTRACTED_ROWS


def test_an_extract_may_precede_a_name_that_no_other_table_had(cluster, primary, table, build_arguments):
    _, *arguments = build_arguments(EXTRACTED_ROWS, read_since_option(primary))
    commit_changes(primary, table)
    primary.execute(f"ALTER TABLE {table} RENAME TO {table}_renamed")
    primary.execute(f"ALTER TABLE {table}_renamed RENAME TO {table}")
    create_table(primary, f"{table}_new")
    for name, expected in [(table, ROWS_WITH_KEPT_COMMITS), (f"{table}_new", EXTRACTED_ROWS)]:
        run_load(cluster, f"--table={name}", *arguments)
        assert read_rows(primary, name) == expected
