"""Continuous backups, and restores of all tables or of one."""

import hashlib
import shutil
import subprocess
import time
from types import SimpleNamespace

import psycopg
import pytest
from support.backups import (
    SHORT_HISTORY,
    SMALL_CLUSTER,
    assert_states_are_restored,
    drop_all_tables,
    execute_sql,
    load_csv,
    query_rows,
    read_all_tables,
    run_archive_command,
    run_json_command,
    run_restored_cluster,
    wait_until_restorable,
)
from support.cluster import DEPENDENCY_DIRECTORY, SIDEDB, WORKLOAD_DIRECTORY, run_cluster, run_program, wait_until

SOURCE_OPTIONS = ["--loaders=2", "--scan-workers=1", "--standbys=0"]
SCHEMA = """
CREATE SCHEMA sales;
CREATE ROLE analyst LOGIN PASSWORD 'secret';
CREATE TABLE sales.customers (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name text NOT NULL UNIQUE);
CREATE TABLE orders (
    id bigserial PRIMARY KEY, customer int REFERENCES sales.customers, amount numeric CHECK (amount > 0),
    doubled numeric GENERATED ALWAYS AS (amount * 2) STORED, removed int, note text);
CREATE INDEX ON orders (lower(note)) WHERE amount > 5;
CREATE TABLE events (kind text, value int);
CREATE INDEX ON events (value);
CREATE TABLE empty (k int PRIMARY KEY);
ALTER ROLE analyst SET statement_timeout = '5min';
CREATE SEQUENCE tickets START 100;
CREATE VIEW totals AS SELECT customer, sum(amount) AS total FROM orders GROUP BY customer;
GRANT SELECT ON totals TO analyst;
COMMENT ON TABLE orders IS 'all orders';
INSERT INTO sales.customers (name) VALUES ('a'), ('b');
INSERT INTO orders (customer, amount, note) SELECT 1 + i % 2, i, 'Note' || i FROM generate_series(1, 50) i;
ALTER TABLE orders DROP COLUMN removed;
ALTER TABLE orders ADD COLUMN region text DEFAULT 'north';
INSERT INTO events VALUES ('x', 1), ('x', 1);
CREATE MATERIALIZED VIEW largest AS SELECT max(amount) AS amount FROM orders;
SELECT nextval('tickets');
"""


def dump_schema(cluster):
    command = [DEPENDENCY_DIRECTORY / "env/bin/pg_dump", "--schema-only", cluster.primary_url]
    lines = subprocess.run(command, check=True, capture_output=True, text=True).stdout.splitlines()
    return [line for line in lines if "restrict " not in line]


def load_items(cluster, keys, generation, *options):
    return load_csv(cluster, "items", "k,v,note", [(k, generation, hash((k, generation))) for k in keys], *options)


@pytest.fixture
def source(tmp_path):
    """A cluster with a table of several shards, and a backup whose URL is its attribute `url`."""
    with run_cluster(
        tmp_path / "source", *SOURCE_OPTIONS, settings=[*SHORT_HISTORY, "load_revert_seconds=600"]
    ) as cluster:
        execute_sql(cluster, "CREATE TABLE items (k int PRIMARY KEY, v int, note text); CREATE INDEX ON items (v)")
        load_items(cluster, range(30_000), 1)
        cluster.url = f"file://{tmp_path}/archive"
        assert run_json_command(cluster, "backup start", "--to", cluster.url)["state"] == "on"
        yield cluster


def test_restore_has_all_objects_and_rows(tmp_path):
    url = f"file://{tmp_path}/archive"
    with run_cluster(tmp_path / "source", *SOURCE_OPTIONS) as source:
        execute_sql(source, SCHEMA)
        load_csv(source, "events", "kind,value", [("loaded", 2)] * 3, "--label=before")
        source.run_command("backup start", "--to", url)
        load_csv(source, "events", "kind,value", [("later", 3)] * 2, "--label=after")
        execute_sql(source, "DELETE FROM orders WHERE id > 40; UPDATE events SET value = 4 WHERE kind = 'later'")
        assert run_json_command(source, "backup stop")["state"] == "off"
        assert run_json_command(source, "holds list")["holds"] == []
        expected_tables, expected_schema = read_all_tables(source)[1], dump_schema(source)
    assert run_archive_command("verify", url)[0] == 0

    with run_restored_cluster(tmp_path / "target", url) as target:
        target.stop()
        target.start()
        assert read_all_tables(target)[1] == expected_tables
        assert dump_schema(target) == expected_schema
        assert query_rows(target, "SELECT id FROM orders WHERE lower(note) = 'note7' AND amount > 5") == [(7,)]
        assert query_rows(target, "SELECT amount FROM largest") == [(50,)]
        assert query_rows(target, "SELECT nextval('tickets') > 100, nextval('orders_id_seq') > 50") == [(True, True)]
        with target.connect_primary(user="analyst", password="secret") as connection:
            assert connection.execute("SHOW statement_timeout").fetchone() == ("5min",)
            assert len(connection.execute("SELECT * FROM totals").fetchall()) == 2
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute("SELECT * FROM orders")
        with pytest.raises(psycopg.errors.UniqueViolation):
            execute_sql(target, "INSERT INTO sales.customers (name) VALUES ('a')")
        with pytest.raises(psycopg.errors.ForeignKeyViolation):
            execute_sql(target, "DELETE FROM sales.customers")
        for label, rows in [("before", [("loaded", 2)] * 3), ("after", [("later", 3)] * 2)]:
            assert load_csv(target, "events", "kind,value", rows, f"--label={label}")["state"] == "already_published"
        # Hidden keys contain terms and positions, which the new cluster repeats.
        execute_sql(target, "INSERT INTO events VALUES ('new', 5), ('new', 5); CREATE TABLE added (k serial)")
        load_csv(target, "events", "kind,value", [("new", 5)] * 3)
        assert query_rows(target, "SELECT count(*) FROM events") == [(12,)]

        assert "needs an empty cluster" in target.run_command("restore", "--from", url, check=False).stderr
        assert "another cluster" in target.run_command("backup start", "--to", url, check=False).stderr


def test_restore_has_the_objects_of_each_database(tmp_path):
    url = f"file://{tmp_path}/archive"
    schema = """
        CREATE TYPE mode AS ENUM ('{0}', 'rail');
        CREATE TABLE items (id serial PRIMARY KEY, mode mode DEFAULT '{0}', weight int CHECK (weight > 0), note text);
        CREATE FUNCTION get_name() RETURNS text LANGUAGE sql AS $$SELECT '{0}'$$;
        CREATE FUNCTION set_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note := get_name(); RETURN NEW; END';
        CREATE TRIGGER set_note BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION set_note();
        INSERT INTO items (weight) VALUES (1);
        CREATE MATERIALIZED VIEW totals AS SELECT mode, note, sum(weight) AS total FROM items GROUP BY 1, 2"""
    with run_cluster(tmp_path / "source", *SMALL_CLUSTER) as source:
        # The first two databases come from the base of the archive, and the third from its log.
        for name in ("sidedb", "early", "late"):
            if name == "late":
                source.run_command("backup start", "--to", url)
            if name != "sidedb":
                execute_sql(source, f"CREATE DATABASE {name}")
            with source.connect_primary(dbname=name) as connection:
                connection.execute(schema.format(name))
                connection.execute("ALTER TYPE mode ADD VALUE 'air' BEFORE 'rail'")
                connection.execute("INSERT INTO items (mode, weight) VALUES ('rail', 2), ('air', 3)")
        source.run_command("backup stop")
    with run_restored_cluster(tmp_path / "target", url) as target:
        execute_sql(target, "CREATE DATABASE added")
        for name in ("sidedb", "early", "late"):
            with target.connect_primary(dbname=name) as connection, target.connect_scan(dbname=name) as scan:
                assert scan.execute("TABLE totals").fetchall() == [(name, name, 1)]
                with pytest.raises(psycopg.errors.CheckViolation):
                    connection.execute("INSERT INTO items (weight) VALUES (0)")
                connection.execute("INSERT INTO items (weight) VALUES (10); REFRESH MATERIALIZED VIEW totals")
                expected_rows = [(name, name, 11), ("air", name, 3), ("rail", name, 2)]
                assert scan.execute("SELECT * FROM totals ORDER BY mode").fetchall() == expected_rows
        with target.connect_primary(dbname="added") as connection:
            connection.execute(schema.format("added"))


def test_restore_has_types_and_triggers_but_no_temporary_tables(tmp_path):
    url = f"file://{tmp_path}/archive"
    with run_cluster(tmp_path / "source", *SMALL_CLUSTER) as source, source.connect_primary() as connection:
        connection.execute("CREATE TYPE priority AS ENUM ('low', 'high')")
        connection.execute("""
            CREATE TABLE tasks (k int PRIMARY KEY, priority priority, note text);
            CREATE INDEX ON tasks (priority);
            CREATE FUNCTION set_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note := NEW.k; RETURN NEW; END';
            CREATE TRIGGER set_note BEFORE INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION set_note();
            INSERT INTO tasks VALUES (1, 'high');
            CREATE TEMPORARY TABLE scratch AS SELECT 1 AS k""")
        source.run_command("backup start", "--to", url)
    with run_restored_cluster(tmp_path / "target", url) as target:
        execute_sql(target, "INSERT INTO tasks VALUES (2, 'low')")
        assert query_rows(target, "SELECT * FROM tasks ORDER BY priority") == [(2, "low", "2"), (1, "high", "1")]
        assert query_rows(target, "SELECT k FROM tasks WHERE priority = 'high'") == [(1,)]
        assert query_rows(target, "SELECT count(*) FROM pg_class WHERE relname = 'scratch'") == [(0,)]


def test_restore_has_the_settings_that_the_target_has_not_set(tmp_path):
    url = f"file://{tmp_path}/archive"
    with run_cluster(tmp_path / "source", *SMALL_CLUSTER) as source:
        for assignment in ("statement_row_budget=1234", "slow_transaction_ms=2345", "replica_count=1"):
            source.run_command("settings set", assignment)
        source.run_command("backup start", "--to", url)
    with run_cluster(tmp_path / "target", *SMALL_CLUSTER) as target:
        target.run_command("settings set", "slow_transaction_ms=3456")
        replica_count = target.run_command("settings get", "replica_count").stdout
        target.run_command("restore", "--from", url)
        wait_until(lambda: "1234" in target.run_command("settings get", "statement_row_budget").stdout, "it applies")
        assert "2345" not in target.run_command("settings get", "slow_transaction_ms").stdout
        assert target.run_command("settings get", "replica_count").stdout == replica_count


def test_restore_keeps_databases_apart(tmp_path):
    url = f"file://{tmp_path}/archive"
    with run_cluster(tmp_path / "source", *SMALL_CLUSTER) as source:
        execute_sql(source, "CREATE DATABASE other")
        with source.connect_primary(dbname="other", password=source.read_password()) as connection:
            connection.execute("CREATE TABLE items AS SELECT 2 AS k")
        execute_sql(source, "CREATE TABLE items AS SELECT 1 AS k")
        source.run_command("backup start", "--to", url)
    with run_restored_cluster(tmp_path / "target", url) as target:
        execute_sql(target, "DELETE FROM items")
        target.run_command("restore", "--from", url, "--table=items")
        target.run_command("restore", "--from", url, "--table=items", "--as=copied")
        assert query_rows(target, "TABLE items UNION ALL TABLE copied") == [(1,), (1,)]
        with target.connect_primary(dbname="other", password=target.read_password()) as connection:
            assert connection.execute("TABLE items").fetchall() == [(2,)]


def test_positions_beside_loads_and_ddl_are_exact(source, tmp_path):
    states = [read_all_tables(source)]

    def run_sql(statement):
        execute_sql(source, statement)
        states.append(read_all_tables(source))

    def record_load(result):
        states.extend([(result["lsn"] - 1, states[-1][1]), (result["lsn"], read_all_tables(source)[1])])

    run_sql("UPDATE items SET v = 2 WHERE k % 100 = 0; DELETE FROM items WHERE k % 100 = 1")
    record_load(load_items(source, range(29_990, 30_010), 3, "--on-conflict=replace", "--label=third"))
    record_load(run_json_command(source, "loads revert", "third"))
    record_load(load_items(source, range(0, 30_000, 2), 4, "--on-conflict=keep-newer", f"--since={states[0][0]}"))
    record_load(load_csv(source, "items", "k,v", [(k, 5) for k in range(50)], "--mode=update"))
    record_load(load_csv(source, "items", "k", [(k,) for k in range(40, 4000)], "--mode=delete"))
    run_sql("ALTER TABLE items ALTER v TYPE text; UPDATE items SET v = 'six' WHERE k = 2")
    run_sql("CREATE TABLE copied AS SELECT k, note FROM items; CREATE INDEX ON items (note)")
    record_load(load_items(source, range(100), 7, "--mode=replace-table"))
    run_sql("TRUNCATE items; INSERT INTO items VALUES (1, '8', 'x'); DROP TABLE copied")
    wait_until_restorable(source)
    source.stop()
    assert run_archive_command("verify", source.url)[0] == 0
    assert_states_are_restored(tmp_path / "target", source.url, states)


def test_table_restore_undoes_a_delete(source):
    execute_sql(source, "CREATE TABLE notes (id serial PRIMARY KEY, body text UNIQUE CHECK (body <> ''))")
    execute_sql(source, "INSERT INTO notes (body) VALUES ('a'), ('b'); UPDATE items SET v = 2 WHERE k < 10")
    expected_tables = read_all_tables(source)[1]
    timestamp = query_rows(source, "SELECT clock_timestamp()::text")[0][0]
    execute_sql(source, "DELETE FROM items WHERE k < 5000; INSERT INTO items VALUES (-1, 1, ''); DROP TABLE notes")
    wait_until_restorable(source)
    restore = ["restore", "--from", source.url, "--time", timestamp]

    source.run_command(*restore, "--table=items", "--as=earlier")
    source.run_command(*restore, "--table=items")
    source.run_command(*restore, "--table=notes")
    assert read_all_tables(source)[1] == {**expected_tables, "public.earlier": expected_tables["public.items"]}
    assert query_rows(source, "SELECT count(*) FROM items WHERE v = 2") == [(10,)]
    assert query_rows(source, "INSERT INTO notes (body) VALUES ('c') RETURNING id > 2") == [(True,)]
    with pytest.raises(psycopg.errors.UniqueViolation):
        execute_sql(source, "INSERT INTO notes (body) VALUES ('a')")

    execute_sql(source, "ALTER TABLE items DROP COLUMN note")
    for arguments, expected_message in [
        ([*restore, "--table=items"], "other columns"),
        ([*restore, "--table=items", "--as=earlier"], "already exists"),
        ([*restore, "--table=unknown"], "does not exist"),
        ([*restore[:3], "--table=items", "--lsn=1"], "it has LSN"),
        ([*restore[:3], "--table=items", "--time=2100-01-01"], "it has LSN"),
    ]:
        result = source.run_command(*arguments, check=False)
        assert (result.returncode, expected_message in result.stderr) == (1, True), result.stderr


def test_table_of_many_partitions_keeps_every_value(tmp_path):
    url = f"file://{tmp_path}/archive"
    query = "COPY (SELECT * FROM shipments ORDER BY shipment_id) TO STDOUT"

    def read_digest(cluster):
        with cluster.connect_scan() as connection, connection.cursor().copy(query) as copy:
            return hashlib.sha256(b"".join(copy)).hexdigest()

    def load_generated_rows(table, *arguments, options=()):
        path = tmp_path / "rows.csv"
        path.write_text(run_program(SIDEDB, "bench", "generate", table, *arguments).stdout)
        source.run_command("load", f"--table={table}", *options, path)

    with run_cluster(tmp_path / "source", *SMALL_CLUSTER, settings=["load_revert_seconds=600"]) as source:
        execute_sql(source, (WORKLOAD_DIRECTORY / "schema.sql").read_text())
        load_generated_rows("voyages")
        load_generated_rows("shipments", "200000", "0", "0", "1")
        source.run_command("backup start", "--to", url)
        initial_digest = read_digest(source)
        load_generated_rows("shipments", "200000", "1", "0", "1", options=["--on-conflict=replace", "--label=refresh"])
        refreshed_digest = read_digest(source)
        source.run_command("backup stop")
        source.run_command("loads revert", "refresh")
        assert read_digest(source) == initial_digest != refreshed_digest
    with run_restored_cluster(tmp_path / "target", url) as target:
        assert read_digest(target) == refreshed_digest


def test_old_objects_expire(source, tmp_path):
    source.run_command("backup start", "--to", source.url, "--retention=2s")
    first_objects = [path for path in (tmp_path / "archive/layers").rglob("*") if path.is_file()]
    first_lsn = read_all_tables(source)[0]
    generations = iter(range(2, 1000))

    def refresh_items():
        generation = next(generations)
        load_items(source, range(generation % 2, 30_000, 2), generation, "--on-conflict=replace")
        load_csv(source, "items", "k", [(generation,), (generation + 10_000,)], "--mode=delete")
        execute_sql(source, f"DELETE FROM items WHERE k % 1000 = {generation}")
        time.sleep(0.3)
        return not any(path.exists() for path in first_objects)

    wait_until(refresh_items, "the first base has expired")
    state = read_all_tables(source)
    source.run_command("backup stop")
    assert run_archive_command("verify", source.url)[0] == 0
    assert run_archive_command("list", source.url)[1]["timelines"][0]["first_lsn"] > first_lsn
    assert_states_are_restored(tmp_path / "target", source.url, [state])


@pytest.fixture(scope="module")
def stopped_backup(tmp_path_factory):
    """An archive with a base, log and the layer of a load, and an empty cluster."""
    directory = tmp_path_factory.mktemp("damage")
    with run_cluster(directory / "source", *SMALL_CLUSTER) as source:
        execute_sql(source, "CREATE TABLE items (k int PRIMARY KEY, v int, note text)")
        load_items(source, range(1000), 1)
        source.run_command("backup start", "--to", f"file://{directory}/archive")
        execute_sql(source, "DELETE FROM items WHERE k < 10")
        earlier_tables = read_all_tables(source)[1]
        wait_until_restorable(source)
        publish_lsn = load_items(source, range(500), 2, "--on-conflict=replace")["lsn"]
        latest_tables = read_all_tables(source)[1]
        source.run_command("backup stop")
    with run_cluster(directory / "target", *SMALL_CLUSTER) as target:
        yield SimpleNamespace(
            path=directory / "archive",
            target=target,
            publish_lsn=publish_lsn,
            earlier_tables=earlier_tables,
            latest_tables=latest_tables,
        )


def flip_bit(path):
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)


DAMAGES = {
    "missing": lambda path: path.unlink(),
    "empty": lambda path: path.write_bytes(b""),
    "truncated": lambda path: path.write_bytes(path.read_bytes()[:-1]),
    "flipped": flip_bit,
}


@pytest.mark.parametrize("damage", DAMAGES)
def test_damage_to_any_object_is_named(stopped_backup, tmp_path, damage):
    names = [path.relative_to(stopped_backup.path) for path in stopped_backup.path.rglob("*") if path.is_file()]
    assert {name.parts[0] for name in names} == {"cluster", "heads", "checkpoints", "log", "layers"}
    archive, target = tmp_path / "archive", stopped_backup.target
    for name in names:
        shutil.rmtree(archive, ignore_errors=True)
        shutil.copytree(stopped_backup.path, archive)
        DAMAGES[damage](archive / name)
        # Only the beginning of a missing chunk's or checkpoint's name is known.
        expected_name = str(name).split("-")[0]
        exit_code, output = run_archive_command("verify", f"file://{archive}")
        assert (exit_code, len(output["problems"])) == (1, 1), (name, output)
        assert expected_name in output["problems"][0]
        result = target.run_command("restore", "--from", f"file://{archive}", check=False)
        is_load_layer = f"{stopped_backup.publish_lsn}-" in name.parent.name
        # A checkpoint may have replaced the object for the latest position.
        if result.returncode == 0 and not is_load_layer:
            assert read_all_tables(target)[1] == stopped_backup.latest_tables
            drop_all_tables(target)
            continue
        assert (result.returncode, str(name.parent) in result.stderr) == (1, True), (name, result.stderr)
        assert read_all_tables(target)[1] == {}
        if is_load_layer:
            assert f"latest position that can be restored is LSN {stopped_backup.publish_lsn - 1}." in result.stderr
            target.run_command("restore", "--from", f"file://{archive}", f"--lsn={stopped_backup.publish_lsn - 1}")
            assert read_all_tables(target)[1] == stopped_backup.earlier_tables
            drop_all_tables(target)
