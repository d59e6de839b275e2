"""A load keeps the table, the role, the time zone and the log position with which its command began."""

import contextlib
import subprocess

import psycopg
import pytest
from psycopg import errors
from support.backups import read_current_lsn
from support.cluster import wait_until
from support.loading import (
    get_load_state,
    list_policy_options,
    read_rows,
    run_failing_load,
    run_load,
    start_load,
    wait_for_load,
    write_csv,
)
from support.protocol import build_execute_message, build_portal_messages, exchange_messages

# More than a pipe buffers, so the command has begun to read when a write of it returns.
EXTRACT = "".join(f"{key},from the extract\n" for key in range(1, 150_000))
SWAP_NAMES = "ALTER TABLE {0} RENAME TO swapped; ALTER TABLE {1} RENAME TO {0}; ALTER TABLE swapped RENAME TO {1}"


@pytest.fixture(scope="module")
def primary(cluster):
    with cluster.connect_primary(prepare_threshold=None) as connection:
        connection.execute("CREATE USER warehouse PASSWORD 'secret'")
        yield connection


@pytest.fixture
def scan(cluster):
    with cluster.connect_scan() as connection:
        yield connection


@pytest.fixture
def warehouse(cluster, primary):
    with cluster.connect_scan(user="warehouse", password="secret") as connection:
        yield connection


def copy_text(connection, target, text, options=""):
    with connection.cursor().copy(f"COPY {target} FROM STDIN {options}") as copy:
        copy.write(text)


@contextlib.contextmanager
def stream_extract(cluster, table, policy, source):
    """Yields after the load has received EXTRACT, and before its input ends. A failed load is an OperationalError."""
    if source == "copy":
        with cluster.connect_scan() as scan:
            scan.execute(f"SET sidedb.load_on_conflict = '{policy}'")
            if policy == "keep-newer":
                scan.execute(f"SET sidedb.load_since_lsn = {read_current_lsn(cluster)}")
            with scan.cursor().copy(f"COPY {table} FROM STDIN CSV") as copy:
                copy.write(EXTRACT)
                yield
        return
    command = cluster.build_command("load", "--table", table, *list_policy_options(cluster, policy), "--no-header", "-")
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        process.stdin.write(EXTRACT)
        yield
        stderr = process.communicate(timeout=300)[1]
    if process.returncode != 0:
        raise psycopg.OperationalError(stderr)


@pytest.mark.parametrize("source", ["copy", "pipe"])
def test_keep_newer_keeps_the_commits_during_a_stream(cluster, primary, source):
    table = f"streamed_{source}"
    primary.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, status text)")
    primary.execute(f"INSERT INTO {table} VALUES (1, 'old'), (2, 'old'), (3, 'old')")
    with stream_extract(cluster, table, "keep-newer", source):
        primary.execute(f"UPDATE {table} SET status = 'new' WHERE id = 1; DELETE FROM {table} WHERE id = 2")
    assert read_rows(primary, f"{table} WHERE id <= 3") == [(1, "new"), (3, "from the extract")]


@pytest.mark.parametrize("source", ["copy", "pipe"])
def test_a_rename_during_a_stream_aborts_the_load(cluster, primary, source):
    tables = (f"staging_{source}", f"live_{source}")
    for table in tables:
        primary.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, status text)")
    with pytest.raises(psycopg.Error, match="was aborted"), stream_extract(cluster, tables[0], "replace", source):
        primary.execute(SWAP_NAMES.format(*tables))
    assert [read_rows(primary, table) for table in tables] == [[], []]


def test_a_table_with_a_dotted_name_does_not_get_the_rows_of_another(cluster, primary, scan, tmp_path):
    primary.execute("CREATE SCHEMA payroll; CREATE TABLE payroll.salaries (id int)")
    primary.execute('CREATE TABLE "payroll.salaries" (id int)')
    copy_text(scan, "payroll.salaries", "1\n")
    path = write_csv(tmp_path / "a.csv", [(2,)], ["id"])
    assert '"payroll"."salaries"' in run_failing_load(cluster, "--table", "payroll.salaries", path)
    run_load(cluster, "--table", '"payroll"."salaries"', path)
    assert read_rows(primary, "payroll.salaries") == [(1,), (2,)]
    assert read_rows(primary, '"payroll.salaries"') == []


def test_a_copy_is_published_only_at_the_end_of_its_pipeline(primary, scan):
    primary.execute("CREATE TABLE pipelined (id int)")
    execute = build_execute_message("")
    copy = [
        *build_portal_messages("", "COPY pipelined FROM STDIN"),
        execute,
        (b"d", b"1\n"),
        (b"c", b""),
        (b"C", b"P\0"),
    ]
    replies = exchange_messages(scan, *copy, *build_portal_messages("", "SELECT 1 / 0"), execute)
    assert read_rows(primary, "pipelined") == []
    assert b"C25001" in dict(replies)[b"E"]
    assert (b"C", b"COPY 1\0") in exchange_messages(scan, *copy)
    assert read_rows(primary, "pipelined") == [(1,)]


def test_a_violation_shows_stored_values_only_with_select(primary, warehouse):
    primary.execute("""CREATE TABLE staff (id int PRIMARY KEY, bonus int, salary int UNIQUE, CHECK (bonus <= salary));
        CREATE TABLE payments (salary int REFERENCES staff (salary));
        INSERT INTO staff VALUES (1, 0, 123456); INSERT INTO payments VALUES (123456)""")
    for privileges in ("UPDATE, DELETE", "SELECT"):
        primary.execute(f"GRANT {privileges} ON staff TO warehouse")
        for mode in ("update", "delete"):
            warehouse.execute(f"SET sidedb.load_mode = '{mode}'")
            with pytest.raises(psycopg.IntegrityError) as failure:
                copy_text(warehouse, "staff (id, bonus)", "1\t999999\n")
            assert ("123456" in str(failure.value)) == (privileges == "SELECT")


def test_a_serial_default_needs_usage_on_its_sequence(primary, warehouse):
    primary.execute("""CREATE TABLE events (id serial, number int GENERATED ALWAYS AS IDENTITY, note text);
        GRANT INSERT ON events TO warehouse""")
    with pytest.raises(errors.InsufficientPrivilege, match="events_id_seq"):
        copy_text(warehouse, "events (note)", "refused\n")
    copy_text(warehouse, "events (id, note)", "0\texplicit\n")
    primary.execute("GRANT USAGE ON SEQUENCE events_id_seq TO warehouse")
    copy_text(warehouse, "events (note)", "generated\n")
    assert read_rows(primary, "events") == [(0, 1, "explicit"), (1, 2, "generated")]


def create_calls_table(primary, table):
    primary.execute(f"""CREATE TABLE {table} (id int PRIMARY KEY, at timestamptz, day date, CHECK (day >= at::date));
        INSERT INTO {table} VALUES (1, '2024-01-01 12:00+00', '2024-01-03')""")


def test_a_check_of_an_update_load_uses_the_time_zone_of_the_session(primary, scan):
    create_calls_table(primary, "calls")
    scan.execute("SET TimeZone = 'Asia/Tokyo'; SET sidedb.load_mode = 'update'")
    with pytest.raises(errors.CheckViolation):
        copy_text(scan, "calls (id, at)", "1\t2024-01-04 01:00\n")
    scan.execute("SET TimeZone = 'America/New_York'")
    copy_text(scan, "calls (id, at)", "1\t2024-01-03 23:00\n")


def test_a_commit_after_the_seal_is_checked_in_the_time_zone_of_the_load(cluster, primary, tmp_path):
    create_calls_table(primary, "late_calls")
    path = write_csv(tmp_path / "a.csv", [(1, "2024-01-03 01:00")], ["id", "at"])
    with cluster.connect_primary(autocommit=False) as writer:
        writer.execute("UPDATE late_calls SET day = '2024-01-02'")
        options = ["--table=late_calls", "--label=late", "--mode=update", "--time-zone=Asia/Tokyo"]
        with start_load(cluster, *options, path) as load:
            wait_until(lambda: get_load_state(cluster, "late") == "sealed", "the load is sealed")
            writer.commit()
            assert "violates check constraint" in wait_for_load(load, 1)


@pytest.mark.parametrize(
    ("column_type", "options", "text"),
    [
        ("text", "", "\ufeffa\n"),
        ("text", "(FORMAT csv, QUOTE '|')", "|\ufeffa|\n"),
        ("text", "CSV", "a\n\\."),
        ("text", "", "a\n\x1a"),
        ("text", "", "P*M\x18\n"),
        ("text", "(DELIMITER '\"')", "a\n"),
        ("name", "", "a" * 70 + "\n"),
    ],
)
def test_copy_stores_the_values_of_postgresql(primary, scan, postgres, column_type, options, text):
    with postgres.connect() as reference:
        for owner, writer in ((primary, scan), (reference, reference)):
            owner.execute(f"DROP TABLE IF EXISTS notes; CREATE TABLE notes (id {column_type})")
            copy_text(writer, "notes", text, options)
        assert sorted(read_rows(primary, "notes")) == sorted(read_rows(reference, "notes"))
