"""The rows that functions and triggers see and write within a statement, compared with PostgreSQL."""

import pytest
from support.cluster import wait_until
from support.sql_results import run_simple_query

TOTAL = "SELECT coalesce(sum(amount), 0)::int FROM shares"
INDEXED_COUNT = "SELECT count(*)::int FROM shares WHERE amount BETWEEN 10 AND 45"
NEXT_AMOUNT = "SELECT amount FROM shares WHERE id = $1 + 1"
ADD_TO_NEXT = "UPDATE shares SET amount = amount + 1 WHERE id = $1 + 1"
# The definitions of probe(int). Each SQL function has a FROM clause, so PostgreSQL does not inline it.
READERS = [
    f"{volatility} {body}"
    for volatility in ("IMMUTABLE", "STABLE", "VOLATILE")
    for body in (
        f"LANGUAGE sql AS '{TOTAL} WHERE id <> $1'",
        f"LANGUAGE sql AS '{INDEXED_COUNT} AND id <> $1'",
        f"LANGUAGE plpgsql AS 'BEGIN RETURN coalesce(({NEXT_AMOUNT}), 0) + ({TOTAL}); END'",
        "LANGUAGE plpgsql AS 'BEGIN RETURN get_stable_total() * 1000 + get_volatile_total(); END'",
    )
    if volatility == "VOLATILE" or "volatile_total" not in body
]
WRITERS = [
    f"VOLATILE LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN get_stable_total(); END $$"
    for body in (
        "INSERT INTO shares SELECT greatest(max(id), 100) + 1, 7 FROM shares",
        "UPDATE rates SET rate = rate + 1",
        "UPDATE shares SET amount = amount WHERE id = $1",
        "UPDATE shares SET amount = amount + 1 WHERE id = $1 - 1",
        ADD_TO_NEXT,
        "DELETE FROM shares WHERE id = $1 + 1",
        f"BEGIN {ADD_TO_NEXT}; DELETE FROM shares; RAISE 'undone'; EXCEPTION WHEN OTHERS THEN NULL; END",
        f"BEGIN {ADD_TO_NEXT}; RAISE 'undone'; EXCEPTION WHEN OTHERS THEN {ADD_TO_NEXT}; END",
    )
]
SETUP = f"""CREATE TABLE shares (id int PRIMARY KEY, amount int); CREATE INDEX ON shares (amount);
    CREATE TABLE rates (rate int); CREATE TABLE observations (id serial, value text);
    CREATE TABLE holders (id int PRIMARY KEY, share_id int REFERENCES shares ON DELETE CASCADE ON UPDATE CASCADE);
    INSERT INTO shares VALUES (1, 10), (2, 20), (3, 30); INSERT INTO rates VALUES (1);
    CREATE FUNCTION get_stable_total() RETURNS int STABLE LANGUAGE sql AS '{TOTAL}';
    CREATE FUNCTION get_volatile_total() RETURNS int LANGUAGE sql AS '{TOTAL}';
    CREATE FUNCTION call_probe() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF current_setting('test.is_nested') = '' THEN
            PERFORM set_config('test.is_nested', 'on', true);
            INSERT INTO observations (value) VALUES (probe(coalesce(NEW.id, OLD.id, 1)));
            PERFORM set_config('test.is_nested', '', true);
        END IF;
        RETURN coalesce(NEW, OLD); END $$;
    CREATE FUNCTION report_total() RETURNS trigger STABLE LANGUAGE plpgsql AS $$ BEGIN
        PERFORM set_config('test.totals', concat_ws(' ', current_setting('test.totals'), ({TOTAL})), true);
        RETURN coalesce(NEW, OLD); END $$"""
# They keep the rows of PostgreSQL's heap in the order of their keys.
EARLIER_WRITES = "UPDATE shares SET amount = 35 WHERE id = 3; INSERT INTO shares VALUES (4, 40)"
MERGE = "MERGE INTO shares USING generate_series(2, 6) n ON id = n"
RATE = "(SELECT rate FROM rates WHERE rate > -id)"


def add_trigger(event, level="ROW", function="call_probe", table="shares", condition=""):
    return f"CREATE TRIGGER probe {event} ON {table} FOR EACH {level} {condition} EXECUTE FUNCTION {function}();"


STATEMENTS = [
    f"SELECT id, amount, probe(id), get_stable_total(), {RATE} FROM shares",
    "SELECT id FROM shares WHERE probe(id) > 0 FOR UPDATE",
    "SELECT n, probe(n), (SELECT amount FROM shares WHERE id = n + 1) FROM generate_series(1, 3) n",
    "SELECT n, probe(n), (SELECT count(*) FROM shares WHERE amount > n * 10) FROM generate_series(1, 3) n",
    "INSERT INTO shares VALUES (11, probe(1)), (12, probe(2)) RETURNING probe(id), get_stable_total()",
    "INSERT INTO shares SELECT id + 10, probe(id) FROM shares",
    "INSERT INTO shares SELECT n + 10, n FROM generate_series(1, 4) n WHERE probe(n) % 2 = 0",
    "INSERT INTO shares SELECT n + 10, value FROM generate_series(1, 4) n, LATERAL probe(n) value",
    "INSERT INTO shares SELECT 11, probe(1) UNION ALL SELECT 12, probe(2)",
    "INSERT INTO shares SELECT n, probe(n) FROM generate_series(2, 5) n ON CONFLICT (id) DO UPDATE SET amount = 1",
    "INSERT INTO shares VALUES (1, 0), (2, 0) ON CONFLICT (id) DO UPDATE SET amount = probe(shares.id + 1)",
    "ALTER TABLE shares ALTER amount SET DEFAULT probe(1); INSERT INTO shares SELECT generate_series(11, 13)",
    "ALTER TABLE shares ADD CHECK (id < 11 OR id > 99 OR probe(1) < amount) NOT VALID;"
    " INSERT INTO shares VALUES (11, 200), (12, 200)",
    f"UPDATE shares SET amount = probe(id) + {RATE} RETURNING *, get_stable_total()",
    "UPDATE shares SET amount = amount + 11 RETURNING probe(id)",
    "UPDATE shares SET amount = amount + 11 WHERE probe(id) % 2 = 0",
    "UPDATE shares SET id = id + 10, amount = amount + 11 WHERE probe(id) >= 0",
    "UPDATE shares SET amount = probe(id) + rate FROM rates RETURNING *",
    "DELETE FROM shares WHERE probe(id) > 2 RETURNING *",
    "DELETE FROM shares RETURNING probe(id), get_stable_total()",
    f"{MERGE} WHEN MATCHED THEN UPDATE SET amount = probe(n) WHEN NOT MATCHED THEN INSERT VALUES (n, probe(n))",
    f"{MERGE} WHEN MATCHED AND probe(n) > 2 THEN DELETE",
    "MERGE INTO shares USING (SELECT n, probe(n) FROM generate_series(11, 13) n) input ON id = n"
    " WHEN NOT MATCHED THEN INSERT VALUES (n, probe)",
    "WITH changed AS (UPDATE shares SET amount = probe(id) RETURNING *) SELECT *, get_stable_total() FROM changed",
    "DO $$ BEGIN UPDATE shares SET amount = probe(id) % 100; INSERT INTO rates VALUES (probe(1)); END $$",
    "DECLARE early CURSOR FOR SELECT * FROM shares; UPDATE shares SET amount = probe(id); FETCH ALL early",
    add_trigger("BEFORE UPDATE") + f"UPDATE shares SET amount = amount + {RATE}",
    add_trigger("AFTER UPDATE") + "UPDATE shares SET amount = amount + 11",
    add_trigger("BEFORE UPDATE", "STATEMENT") + "UPDATE shares SET amount = amount + 11",
    add_trigger("BEFORE UPDATE", "STATEMENT") + f"{MERGE} WHEN MATCHED THEN UPDATE SET amount = 1",
    add_trigger("BEFORE DELETE") + "DELETE FROM shares",
    add_trigger("BEFORE INSERT") + "INSERT INTO shares SELECT id + 10, amount FROM shares",
    add_trigger("BEFORE INSERT") + "INSERT INTO shares VALUES (1, 0), (2, 0) ON CONFLICT (id) DO UPDATE SET amount = 1",
    add_trigger("BEFORE UPDATE", function="report_total") + "UPDATE shares SET amount = amount + probe(id) * 0 + 1",
    add_trigger("AFTER DELETE", function="report_total") + "DELETE FROM shares WHERE id > 1",
    add_trigger("AFTER INSERT", function="report_total", condition="WHEN (NEW.id < 99 AND probe(NEW.id) % 2 = 0)")
    + "INSERT INTO shares VALUES (11, 11), (12, 13)",
    "INSERT INTO holders VALUES (1, 1), (2, 2);"
    + add_trigger("BEFORE DELETE", table="holders", function="report_total")
    + "DELETE FROM shares WHERE id < 3",
]
FINAL_STATE = [
    "SELECT * FROM shares",
    "SELECT id FROM shares WHERE amount >= 0",
    "SELECT * FROM rates",
    "SELECT value FROM observations ORDER BY id",
    "SELECT current_setting('test.totals')",
]


@pytest.fixture(scope="module")
def connections(cluster, postgres):
    with postgres.connect() as reference, cluster.connect_primary() as primary:
        for connection in (reference, primary):
            connection.execute(f"SET test.totals = ''; SET test.is_nested = ''; {SETUP}")
        yield reference, primary


def list_outcomes(connection, statement):
    connection.execute("ROLLBACK TO attempt")
    outcome = run_simple_query(connection, statement)
    return [outcome] + [run_simple_query(connection, query) for query in FINAL_STATE if outcome.sqlstate is None]


@pytest.mark.parametrize(
    ("level", "earlier_writes"),
    [("READ COMMITTED", ""), ("READ COMMITTED", EARLIER_WRITES), ("SERIALIZABLE", EARLIER_WRITES)],
    ids=["first write", "later write", "serializable"],
)
def test_routines_see_the_rows_that_they_see_in_postgres(connections, level, earlier_writes):
    differences = []
    for definition in READERS + WRITERS:
        for connection in connections:
            connection.execute(f"""BEGIN ISOLATION LEVEL {level}; CREATE FUNCTION probe(int) RETURNS int {definition};
                {earlier_writes}; SAVEPOINT attempt""")
        for statement in STATEMENTS:
            # In a plan of PL/pgSQL, PostgreSQL folds the call of an immutable function, which must read no table.
            if definition.startswith("IMMUTABLE") and ("call_probe" in statement or statement.startswith("DO")):
                continue
            expected, actual = (list_outcomes(connection, statement) for connection in connections)
            if actual != expected:
                expected, actual = ([item.sqlstate or item.rows for item in side] for side in (expected, actual))
                differences.append(f"{definition}\n{statement}\n  expected {expected}\n  actual   {actual}")
        for connection in connections:
            connection.execute("ROLLBACK")
    assert not differences, "\n".join(differences)


def test_locking_query_omits_a_row_that_its_select_list_writes(connect):
    session = connect()
    session.execute("""BEGIN; CREATE FUNCTION clear_cell(int) RETURNS void LANGUAGE sql
        AS 'UPDATE cells SET value = 0 WHERE id = $1'""")
    assert session.execute("SELECT clear_cell(id) FROM cells FOR UPDATE").fetchall() == []


def test_duplicate_within_a_serializable_statement_is_a_unique_violation(connect):
    session = connect()
    session.execute("""BEGIN ISOLATION LEVEL SERIALIZABLE; CREATE UNIQUE INDEX ON cells (value);
        CREATE FUNCTION pass_value(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'; SAVEPOINT attempt""")
    for rows in ("(3, pass_value(30)), (4, 30)", "(3, pass_value(30)), (3, 40)"):
        assert run_simple_query(session, f"ROLLBACK TO attempt; INSERT INTO cells VALUES {rows}").sqlstate == "23505"


def test_stable_function_does_not_use_an_index_that_is_newer_than_its_statement(connect):
    session = connect()
    session.execute("""BEGIN; CREATE FUNCTION add_index() RETURNS void LANGUAGE sql AS 'CREATE INDEX ON cells (value)';
        CREATE FUNCTION find_cell() RETURNS int STABLE LANGUAGE sql AS 'SELECT id FROM cells WHERE value = 20'""")
    assert session.execute("SELECT add_index(), find_cell()").fetchone()[1] == 2


# Waits at its first row until the session that holds advisory lock 7 releases it.
WAIT_AT_FIRST_ROW = """CREATE OR REPLACE FUNCTION wait_at_first_row(id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
    IF id = 1 THEN PERFORM pg_advisory_xact_lock(6); PERFORM pg_advisory_xact_lock(7); END IF; RETURN 0; END $$"""
TRANSFER = "UPDATE cells SET value = value + CASE id WHEN 1 THEN -5 ELSE 5 END WHERE id IN (1, 600)"


def start_query(connect, executor, definition, query, level="READ COMMITTED"):
    """Returns a session, and the query's outcome, which is pending until that session releases its advisory lock."""
    holder, observer, session = connect(), connect(), connect()
    holder.execute(f"""INSERT INTO cells SELECT n, 0 FROM generate_series(3, 600) n; {WAIT_AT_FIRST_ROW};
        CREATE OR REPLACE FUNCTION visit_cell(int) RETURNS int {definition}""")
    holder.execute("SELECT pg_advisory_lock(7)")
    session.execute(f"BEGIN ISOLATION LEVEL {level}")
    pending = executor.submit(run_simple_query, session, query)
    is_waiting = "SELECT NOT pg_try_advisory_xact_lock(6)"
    wait_until(lambda: observer.execute(is_waiting).fetchone()[0], "the query has its snapshot")
    return holder, pending


@pytest.mark.parametrize(
    ("level", "volatility", "expected_value"),
    [("READ COMMITTED", "STABLE", b"10"), ("READ COMMITTED", "VOLATILE", b"5"), ("REPEATABLE READ", "VOLATILE", b"10")],
)
def test_only_a_volatile_function_sees_a_concurrent_commit(connect, executor, level, volatility, expected_value):
    definition = f"{volatility} LANGUAGE sql AS 'SELECT value FROM cells WHERE id = 1'"
    query = "SELECT sum(value + wait_at_first_row(id)), min(visit_cell(id)) FROM cells"
    holder, pending = start_query(connect, executor, definition, query, level)
    holder.execute(TRANSFER)
    holder.close()
    assert pending.result().rows == [(b"30", expected_value)]


def test_write_of_a_function_does_not_show_a_later_commit_to_the_scan(connect, executor):
    definition = "LANGUAGE sql AS 'UPDATE cells SET value = value WHERE id = 600 AND $1 = 1; SELECT 0'"
    query = "SELECT sum(value + wait_at_first_row(id) + visit_cell(id)) FROM cells"
    holder, pending = start_query(connect, executor, definition, query)
    holder.execute(TRANSFER)
    holder.close()
    assert pending.result().rows == [(b"30",)]


def test_table_lock_in_a_stable_function_keeps_the_snapshot(connect, executor):
    locker = connect()
    locker.execute("CREATE TABLE IF NOT EXISTS locked_rates AS SELECT 0 AS rate")
    definition = "STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT rate FROM locked_rates); END'"
    query = "SELECT sum(value + wait_at_first_row(id) + visit_cell(id)) FROM cells"
    holder, pending = start_query(connect, executor, definition, query)
    # This mode does not block the function, but takes its request off the fast path.
    locker.execute("BEGIN; LOCK locked_rates IN EXCLUSIVE MODE")
    holder.execute(TRANSFER)
    holder.close()
    assert pending.result().rows == [(b"30",)]


@pytest.mark.parametrize("connect", ["sidedb"], indirect=True)
@pytest.mark.parametrize(
    ("relation", "change"),
    [
        ("current_rates", "REFRESH MATERIALIZED VIEW current_rates"),
        ("current_rates", "REFRESH MATERIALIZED VIEW CONCURRENTLY current_rates"),
        ("rewritten_rates", "ALTER TABLE rewritten_rates ADD PRIMARY KEY (rate)"),
    ],
)
def test_stable_function_does_not_read_a_rewritten_table_as_empty(connect, executor, relation, change):
    connect().execute("""DROP TABLE IF EXISTS rewritten_rates CASCADE; CREATE TABLE rewritten_rates AS SELECT 2 AS rate;
        CREATE MATERIALIZED VIEW current_rates AS TABLE rewritten_rates; CREATE UNIQUE INDEX ON current_rates (rate)""")
    definition = f"""STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT rate FROM {relation}); EXCEPTION WHEN OTHERS THEN RETURN NULL; END'"""
    holder, pending = start_query(connect, executor, definition, "SELECT wait_at_first_row(1), visit_cell(1)")
    holder.execute(change)
    holder.close()
    assert pending.result().sqlstate == "40001"


@pytest.mark.parametrize(
    ("body", "conditions", "expected_sqlstate"),
    [
        ("PERFORM '01/02/2024'::text::date", "OTHERS", "0A000"),
        ("PERFORM '01/02/2024'::text::date", "OTHERS OR feature_not_supported", None),
        ("PERFORM sum(value) FROM cells", "OTHERS", "54000"),
        ("PERFORM sum(value) FROM cells", "program_limit_exceeded", None),
        ("BEGIN COMMIT; EXCEPTION WHEN feature_not_supported THEN RAISE; END", "OTHERS", "0A000"),
        ("RAISE feature_not_supported", "OTHERS", None),
        ("RAISE SQLSTATE 'XX000'", "OTHERS", None),
        ("PERFORM 1 / (value - 10) FROM cells WHERE id = 1", "OTHERS", None),
    ],
)
@pytest.mark.parametrize("connect", ["sidedb"], indirect=True)
def test_others_does_not_catch_errors_that_postgres_would_not_raise(connect, body, conditions, expected_sqlstate):
    session = connect()
    session.execute("SET sidedb.statement_row_budget = 1")
    block = f"DO $$ BEGIN {body}; EXCEPTION WHEN {conditions} THEN NULL; END $$"
    assert run_simple_query(session, block).sqlstate == expected_sqlstate


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT sum(count_cells()) FROM generate_series(1, 6)",
        "DO $$ BEGIN FOR i IN 1..6 LOOP PERFORM count_cells(); END LOOP; END $$",
        "CREATE TABLE cell_counts AS SELECT count_cells() FROM generate_series(1, 6)",
    ],
)
@pytest.mark.parametrize("connect", ["sidedb"], indirect=True)
def test_statements_of_functions_share_the_row_budget(connect, statement):
    session = connect()
    session.execute("""BEGIN; SET sidedb.statement_row_budget = 10;
        CREATE FUNCTION count_cells() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM cells'""")
    assert run_simple_query(session, statement.replace("6", "4").replace("cell_counts", "small")).sqlstate is None
    assert run_simple_query(session, statement).sqlstate == "54000"


@pytest.mark.parametrize("connect", ["sidedb"], indirect=True)
def test_offloaded_cursor_does_not_see_later_writes(connect):
    session = connect()
    session.execute("""BEGIN; INSERT INTO cells VALUES (3, 30); DECLARE total CURSOR FOR SELECT sum(value) FROM cells;
        UPDATE cells SET value = 0; INSERT INTO cells VALUES (4, 40); SET sidedb.statement_row_budget = 1""")
    assert session.execute("FETCH total").fetchall() == [(60,)]


@pytest.mark.parametrize(
    "definition",
    [
        "int LANGUAGE plpgsql AS 'DECLARE cell cells; BEGIN PERFORM wait_at_first_row(1);"
        " SELECT * INTO cell FROM cells WHERE id = 1; RETURN cell.value; END'",
        "SETOF cells LANGUAGE plpgsql AS 'BEGIN PERFORM wait_at_first_row(1);"
        " RETURN QUERY SELECT * FROM cells WHERE id = 1; END'",
    ],
    ids=["variable", "result"],
)
@pytest.mark.parametrize("connect", ["sidedb"], indirect=True)
def test_row_types_follow_a_change_that_the_function_waits_for(connect, executor, definition):
    connect().execute(f"""{WAIT_AT_FIRST_ROW}; DROP FUNCTION IF EXISTS read_cell;
        ALTER TABLE cells RENAME value TO unused; ALTER TABLE cells ADD value int DEFAULT 7;
        CREATE FUNCTION read_cell() RETURNS {definition}""")
    query = "SELECT value FROM read_cell() value"
    holder, pending = start_query(connect, executor, "LANGUAGE sql AS 'SELECT 0'", query)
    holder.execute("ALTER TABLE cells DROP unused, ADD extra int DEFAULT 8")
    holder.close()
    assert pending.result().rows == [(b"7",)]
