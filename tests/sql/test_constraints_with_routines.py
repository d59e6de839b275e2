"""Constraint checks, row locks and prefetching in statements that call routines or fire triggers."""

import pytest
from support.cluster import run_cluster, wait_until
from support.loading import run_load
from support.sql_results import run_simple_query

on_sidedb = pytest.mark.parametrize("connect", ["sidedb"], indirect=True)
ROUTINES = """CREATE FUNCTION pass_value(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
    CREATE FUNCTION pass_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'"""
REFERENCED_COLUMN = """CREATE TABLE ports (id serial PRIMARY KEY, code int UNIQUE);
    CREATE TABLE berths (code int REFERENCES ports (code) ON UPDATE CASCADE);
    INSERT INTO ports (code) VALUES (1); INSERT INTO berths VALUES (1);
    CREATE FUNCTION add_port(int) RETURNS int LANGUAGE sql AS 'INSERT INTO ports (code) VALUES ($1) RETURNING code'"""


@on_sidedb
@pytest.mark.parametrize("level", ["REPEATABLE READ", "SERIALIZABLE"])
@pytest.mark.parametrize(
    "statement",
    [
        "CREATE TRIGGER pass BEFORE UPDATE ON ports FOR EACH ROW EXECUTE FUNCTION pass_row();"
        " UPDATE ports SET code = 2",
        "INSERT INTO berths VALUES (add_port(2))",
        "WITH port AS (INSERT INTO ports (code) SELECT max(code) + 1 FROM ports RETURNING code)"
        " INSERT INTO berths TABLE port",
    ],
    ids=["cascade", "function", "with query"],
)
def test_foreign_key_finds_a_unique_value_that_its_statement_has_written(connect, level, statement):
    session = connect()
    session.execute(f"BEGIN ISOLATION LEVEL {level}; {ROUTINES}; {REFERENCED_COLUMN}")
    assert run_simple_query(session, statement).sqlstate is None


@on_sidedb
def test_update_with_a_volatile_assignment_continues_after_a_lock_wait(connect, executor):
    holder, session, observer = connect(), connect(), connect()
    holder.execute("BEGIN; UPDATE cells SET value = 25 WHERE id = 2")
    session.execute(f"BEGIN; {ROUTINES}; CREATE TABLE tiers AS SELECT generate_series(1, 2) AS tier")
    update = "UPDATE cells SET value = pass_value(value + 1) WHERE value / 10 IN (SELECT tier FROM tiers FOR SHARE)"
    pending = executor.submit(run_simple_query, session, update)
    is_waiting = f"SELECT cardinality(pg_blocking_pids({session.info.backend_pid})) > 0"
    wait_until(lambda: observer.execute(is_waiting).fetchone()[0], "the UPDATE waits for the row lock")
    holder.execute("COMMIT")
    assert pending.result().command_tag == b"UPDATE 2"


def test_update_of_a_table_with_an_after_trigger_reads_uncached_rows_in_batches(tmp_path):
    row_count = 2000
    settings = ["primary.thread_count=1", f"primary.cache_bytes={2 << 20}"]
    path = tmp_path / "quotes.csv"
    path.write_text("id,note\n" + "".join(f"{key},old\n" for key in range(row_count)))
    with run_cluster(tmp_path / "cluster", settings=settings) as cluster, cluster.connect_primary() as connection:
        connection.execute(f"{ROUTINES}; CREATE TABLE quotes (id int PRIMARY KEY, note text)")
        run_load(cluster, "--table=quotes", path)
        connection.execute("CREATE TRIGGER pass AFTER DELETE ON quotes EXECUTE FUNCTION pass_row()")
        before = cluster.get_node("primary-1")["metrics"]
        connection.execute("UPDATE quotes SET note = 'new'")
        after = cluster.get_node("primary-1")["metrics"]
    # A lock is a hit only if its row was fetched with an earlier one.
    miss_count, hit_count = (after[name] - before[name] for name in ("cache_misses", "cache_hits"))
    assert miss_count >= row_count // 2 and hit_count > miss_count // 2


@on_sidedb
def test_locking_loop_visits_rows_that_its_body_has_updated(connect):
    block = f"""BEGIN; {ROUTINES}; DO $$ DECLARE cell int; BEGIN
        FOR cell IN SELECT pass_value(id) FROM cells FOR UPDATE LOOP UPDATE cells SET value = value + 1; END LOOP;
        END $$; SELECT value FROM cells WHERE id = 1"""
    assert run_simple_query(connect(), block).rows == [(b"12",)]


@on_sidedb
@pytest.mark.parametrize("write", ["UPDATE cells SET value = 21", "DELETE FROM cells"])
@pytest.mark.parametrize(
    "statement", ["UPDATE cells SET value = write_cell() WHERE {}", "DELETE FROM cells WHERE {} RETURNING write_cell()"]
)
def test_restartable_statement_fails_at_a_row_that_its_function_has_written(connect, statement, write):
    session = connect()
    session.execute(f"""BEGIN; CREATE TABLE tiers AS SELECT generate_series(1, 2) AS tier;
        CREATE FUNCTION write_cell() RETURNS int LANGUAGE sql AS '{write} WHERE id = 2; SELECT 0'""")
    condition = "value / 10 IN (SELECT tier FROM tiers FOR SHARE)"
    assert run_simple_query(session, statement.format(condition)).sqlstate == "27000"
