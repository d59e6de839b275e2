"""Enums, functions, triggers and temporary objects with loads, scans, roles, other sessions and failover."""

import threading

import psycopg
import pytest
from psycopg import errors
from support.cluster import wait_until
from support.loading import run_failing_load, run_load, write_csv

ROW_COUNT = 30_000
TEMPORARY_SCHEMAS = "SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'pg\\_temp\\_%'"


def fetch_value(connection, query):
    return connection.execute(query).fetchone()[0]


def test_enum_column_of_a_large_table(cluster, administrator):
    administrator.execute("""
        CREATE TYPE priority AS ENUM ('low', 'high');
        CREATE TABLE tickets (id int PRIMARY KEY, level priority, history priority[] DEFAULT '{low}', note text
            CHECK (level <> 'high' OR note IS NOT NULL))""")
    rows = [(i, ["low", "high"][i % 2], "high") for i in range(ROW_COUNT)]
    path = cluster.directory / "tickets.csv"
    run_load(cluster, "--table", "tickets", write_csv(path, rows, ["id", "level", "note"]))
    write_csv(path, [(-1, "medium", "low")], ["id", "level", "note"])
    assert "invalid input value for enum" in run_failing_load(cluster, "--table", "tickets", path)
    administrator.execute("CREATE INDEX ON tickets (level)")
    administrator.execute("ALTER TYPE priority ADD VALUE 'medium' AFTER 'low'")
    run_load(cluster, "--table", "tickets", path)
    administrator.execute("ALTER TABLE tickets ALTER note TYPE priority USING note::priority")
    administrator.execute("ALTER TYPE priority RENAME VALUE 'low' TO 'trivial'")
    query = "SELECT level, min(history)::text, max(note), count(*) FROM tickets GROUP BY 1 ORDER BY 1"
    expected = [
        ("trivial", "{trivial}", "high", ROW_COUNT // 2),
        ("medium", "{trivial}", "trivial", 1),
        ("high", "{trivial}", "high", ROW_COUNT // 2),
    ]
    with cluster.connect_scan() as scan:
        assert scan.execute(query).fetchall() == expected
        assert fetch_value(scan, "SELECT count(*) FROM tickets WHERE level < 'high'") == ROW_COUNT // 2 + 1
    assert fetch_value(administrator, "SELECT id FROM tickets WHERE level = 'medium'") == -1
    administrator.execute("SET sidedb.statement_row_budget = 100")
    assert administrator.execute(query).fetchall() == expected
    administrator.execute("UPDATE tickets SET level = 'medium' WHERE note = 'high'")
    with cluster.connect_scan() as scan:
        assert scan.execute("SELECT DISTINCT level FROM tickets").fetchall() == [("medium",)]


def test_bulk_writes_do_not_skip_triggers(cluster, administrator):
    administrator.execute("""
        CREATE TABLE parcels (id int PRIMARY KEY, revision int DEFAULT 0);
        CREATE FUNCTION count_revision() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN NEW.revision := NEW.revision + 1; RETURN NEW; END';
        CREATE TRIGGER count_revision BEFORE INSERT OR UPDATE ON parcels
            FOR EACH ROW EXECUTE FUNCTION count_revision()""")
    path = write_csv(cluster.directory / "parcels.csv", [(i,) for i in range(ROW_COUNT)], ["id"])
    assert "trigger" in run_failing_load(cluster, "--table", "parcels", path)
    with cluster.connect_scan() as scan, pytest.raises(psycopg.Error, match="trigger"):
        with scan.cursor().copy("COPY parcels (id) FROM STDIN") as copy:
            copy.write_row([1])
    administrator.execute("ALTER TABLE parcels DISABLE TRIGGER USER")
    run_load(cluster, "--table", "parcels", path)
    administrator.execute("ALTER TABLE parcels ENABLE TRIGGER USER")
    with administrator.cursor().copy("COPY parcels (id) FROM STDIN") as copy:
        copy.write_row([-1])
    assert fetch_value(administrator, "SELECT revision FROM parcels WHERE id = -1") == 1
    administrator.execute("SET sidedb.statement_row_budget = 100")
    with pytest.raises(errors.ProgramLimitExceeded):
        administrator.execute("UPDATE parcels SET revision = 0")


def test_function_stops_at_a_timeout_a_cancel_request_and_the_depth_limit(administrator):
    endless_loop = "DO 'BEGIN LOOP BEGIN NULL; EXCEPTION WHEN OTHERS THEN NULL; END; END LOOP; END'"
    administrator.execute("SET statement_timeout = 100")
    with pytest.raises(errors.QueryCanceled):
        administrator.execute(endless_loop)
    administrator.execute("RESET statement_timeout")
    timer = threading.Timer(0.5, administrator.cancel)
    timer.start()
    with pytest.raises(errors.QueryCanceled):
        administrator.execute(endless_loop)
    timer.join()
    administrator.execute(
        "CREATE FUNCTION recurse(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN recurse(n); END'"
    )
    with pytest.raises(errors.StatementTooComplex):
        administrator.execute("SELECT recurse(1)")


def test_functions_have_the_privileges_of_the_caller_or_the_owner(cluster, administrator):
    administrator.execute("""
        CREATE ROLE clerk; CREATE TABLE salaries (amount int); INSERT INTO salaries VALUES (7);
        CREATE FUNCTION read_as_caller() RETURNS int LANGUAGE sql AS 'TABLE salaries';
        CREATE FUNCTION read_as_owner() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'TABLE salaries'""")
    assert fetch_value(administrator, "SELECT read_as_caller()") == 7
    with cluster.connect_primary(options="-c role=clerk", prepare_threshold=0) as clerk:
        with pytest.raises(errors.InsufficientPrivilege):
            clerk.execute("SELECT read_as_caller()")
        assert clerk.execute("SELECT read_as_owner(), current_user").fetchone() == (7, "clerk")
        with pytest.raises(errors.InsufficientPrivilege):
            clerk.execute("DROP FUNCTION read_as_owner")
        administrator.execute("REVOKE EXECUTE ON FUNCTION read_as_owner FROM PUBLIC")
        with pytest.raises(errors.InsufficientPrivilege):
            clerk.execute("SELECT read_as_owner(), current_user")
    with cluster.connect_scan() as scan:
        assert fetch_value(scan, "SELECT read_as_caller()") == 7
        scan.execute("SET ROLE clerk")
        for function in ("read_as_caller", "read_as_owner"):
            with pytest.raises(errors.InsufficientPrivilege):
                scan.execute(f"SELECT {function}()")


def test_concurrent_triggers_lose_no_update(cluster, administrator):
    administrator.execute("""
        CREATE TABLE entries (amount int); CREATE TABLE totals (amount int); INSERT INTO totals VALUES (0);
        CREATE FUNCTION add_amount() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN UPDATE totals SET amount = amount + NEW.amount; RETURN NULL; END';
        CREATE TRIGGER add_amount AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION add_amount()""")

    def insert_entries():
        with cluster.connect_primary() as connection, connection.pipeline():
            for _ in range(50):
                connection.execute("INSERT INTO entries VALUES (%s), (2)", [1])

    threads = [threading.Thread(target=insert_entries) for _ in range(4)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert fetch_value(administrator, "TABLE totals") == 600


def test_temporary_table_belongs_to_its_session(cluster, administrator):
    with cluster.connect_primary() as first, cluster.connect_primary() as second:
        for connection, count in ((first, 1), (second, 1000)):
            connection.execute(f"CREATE TEMP TABLE staged AS SELECT generate_series(1, {count}) AS id")
        second.execute("SET sidedb.statement_row_budget = 100")
        query = "SELECT count(*) FROM staged"
        assert (fetch_value(first, query), fetch_value(second, query)) == (1, 1000)
        with pytest.raises(errors.UndefinedTable):
            administrator.execute(query)
        schema = fetch_value(first, "SELECT pg_my_temp_schema()::regnamespace::text")
        with pytest.raises(errors.FeatureNotSupported):
            second.execute(f"TABLE {schema}.staged")
        first.execute("BEGIN; INSERT INTO staged VALUES (2)")
        first.close()
    wait_until(lambda: fetch_value(administrator, TEMPORARY_SCHEMAS) == 0, "the temporary schemas are dropped")


def test_word_boundary_in_text_with_other_letters(administrator):
    assert fetch_value(administrator, r"SELECT 'till Göteborg' ~ '\yG'")


def test_restart_keeps_only_permanent_objects(create_cluster):
    cluster = create_cluster()
    connection = cluster.connect_primary()
    connection.execute("""
        CREATE TYPE side AS ENUM ('port', 'starboard'); CREATE TABLE berths (position side);
        CREATE FUNCTION set_position() RETURNS trigger LANGUAGE plpgsql
            AS $$BEGIN NEW.position := 'port'; RETURN NEW; END$$;
        CREATE TRIGGER set_position BEFORE INSERT ON berths FOR EACH ROW EXECUTE FUNCTION set_position();
        CREATE TEMP TABLE staged (id serial PRIMARY KEY, position side); INSERT INTO staged DEFAULT VALUES;
        CREATE TEMP VIEW staged_ids AS SELECT id FROM staged;
        CREATE FUNCTION pg_temp.get_one() RETURNS int LANGUAGE sql AS 'SELECT 1'""")
    cluster.stop()
    connection.close()
    cluster.start()
    with cluster.connect_primary() as connection:
        assert fetch_value(connection, TEMPORARY_SCHEMAS) == 0
        assert fetch_value(connection, "INSERT INTO berths DEFAULT VALUES RETURNING position") == "port"
        connection.execute("DROP TABLE berths; DROP TYPE side")


def test_label_with_a_quote_that_a_trigger_names_is_not_renamed(administrator):
    administrator.execute("""CREATE TYPE resolution AS ENUM ('won''t fix'); CREATE TABLE reports (state resolution);
        CREATE FUNCTION keep_report() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER keep_report BEFORE INSERT ON reports FOR EACH ROW WHEN (NEW.state = 'won''t fix')
            EXECUTE FUNCTION keep_report()""")
    with pytest.raises(errors.FeatureNotSupported):
        administrator.execute("ALTER TYPE resolution RENAME VALUE 'won''t fix' TO 'declined'")
