"""Statements over the primary's row budget run on scan workers and loaders, with PostgreSQL's results."""

import signal
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from psycopg import errors
from support.cluster import run_cluster, run_psql, wait_until
from support.loading import list_policy_options
from support.sql_results import run_pipeline, run_prepared_statement, run_simple_query

ROW_BUDGET = 500
ROW_COUNT = 3000
SCHEMA = f"""
DROP SCHEMA IF EXISTS freight CASCADE; CREATE SCHEMA freight;
CREATE TABLE ports (id int PRIMARY KEY, name text);
INSERT INTO ports SELECT n, 'port ' || n FROM generate_series(0, 4) n;
CREATE TABLE bookings (id bigint PRIMARY KEY, port int REFERENCES ports, price numeric(9, 2) CHECK (price >= 0),
  note text, created timestamptz);
CREATE INDEX ON bookings (port);
INSERT INTO bookings SELECT n, n % 5, n / 4.0, nullif('n' || n % 100, 'n7'), to_timestamp(n * 3600)
  FROM generate_series(1, {ROW_COUNT}) n;
CREATE TABLE events (booking_id bigint, kind text);
INSERT INTO events SELECT n / 2, 'created' FROM generate_series(1, {ROW_COUNT}) n;
CREATE TABLE archive (id int PRIMARY KEY, number serial, code char(4), price numeric(6, 1) CHECK (price < 900),
  port int REFERENCES ports, origin text DEFAULT 'query');
"""
OPTIONS = "-c search_path=freight -c TimeZone=UTC"
ENDLESS_QUERY = (
    "SELECT count(*) FROM bookings a, bookings b, bookings c, bookings d WHERE a.id + b.id + c.id + d.id = 0"
)
LARGE_INSERT = "INSERT INTO archive (id) SELECT id FROM bookings"
CONTENT_QUERIES = ["TABLE bookings", "TABLE events", "SELECT id, code, price, port, origin FROM archive"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = [f"statement_row_budget={ROW_BUDGET}"]
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--loaders=2", settings=settings) as started_cluster:
        yield started_cluster


@pytest.fixture
def primary(cluster):
    with cluster.connect_primary(options=OPTIONS) as connection:
        connection.execute(SCHEMA)
        yield connection


@pytest.fixture
def other(cluster, primary):
    with cluster.connect_primary(options=OPTIONS) as connection:
        yield connection


@pytest.fixture
def reference(postgres):
    with postgres.connect(options=OPTIONS) as connection:
        connection.execute(SCHEMA)
        yield connection


def fetch_value(connection, query):
    return connection.execute(query).fetchone()[0]


def sum_worker_metric(cluster, name):
    return sum(node["metrics"][name] for node in cluster.list_nodes("scan_worker"))


def wait_until_nothing_remains(cluster):
    wait_until(lambda: sum_worker_metric(cluster, "active_queries") == 0, "the workers are idle")
    wait_until(lambda: cluster.get_status()["staged_bytes"] == 0, "the staged files are deleted")


# Each is a list of statements, separated by semicolons.
SCRIPTS = [
    "SELECT count(*), sum(price), max(created), array_agg(DISTINCT port) FROM bookings",
    "SELECT * FROM bookings WHERE note = 'n3'",
    "SELECT id FROM bookings WHERE note = 'n3' ORDER BY id LIMIT 20",
    "SELECT name, count(note) FROM bookings JOIN ports ON ports.id = port GROUP BY 1",
    "SELECT sum(1 / (id - 2999)) FROM bookings",
    "SELECT count(*) FROM bookings WHERE pg_typeof(id)::text = 'bigint' AND NOT pg_is_in_recovery()",
    """SET TimeZone = 'Asia/Tokyo'; SET app.port = 3; SELECT created::date, count(*), current_user, pg_is_in_recovery()
       FROM bookings WHERE port = current_setting('app.port')::int AND created < '1970-02-01' GROUP BY 1""",
    "SET TIME ZONE 3; SELECT max(created::text) FROM bookings WHERE created < '1970-02-01'",
    "PREPARE totals (int) AS SELECT count(*) FROM bookings WHERE price > $1; EXECUTE totals (7)",
    """BEGIN; DECLARE report CURSOR FOR SELECT note, count(*) FROM bookings GROUP BY 1 ORDER BY 1;
       DELETE FROM bookings WHERE id = 1; FETCH 3 report; FETCH ALL report; COMMIT""",
    # The transaction's own writes and definitions
    """BEGIN; DELETE FROM bookings WHERE id < 50; UPDATE bookings SET price = 0, port = 1 WHERE id IN (50, 2000, 3000);
       INSERT INTO bookings VALUES (0, 1, 1), (9000, 1, 2); SELECT port, count(*), sum(price) FROM bookings GROUP BY 1;
       SELECT sum(price) FROM bookings WHERE port = 1 AND id >= 50;
       SELECT sum(price), max(pg_typeof(id)::text) FROM bookings WHERE port = 1; ROLLBACK""",
    """BEGIN; CREATE TABLE selected AS SELECT 3 AS port; ALTER TABLE bookings RENAME TO renamed;
       ALTER TABLE renamed ADD weight int DEFAULT 2; CREATE VIEW joined AS SELECT * FROM renamed NATURAL JOIN selected;
       SELECT sum(weight) FROM joined; ROLLBACK""",
    # Writes of few rows
    "INSERT INTO archive (id, code, price) SELECT count(*), 'ab', avg(price) FROM bookings RETURNING *",
    "WITH b AS (TABLE bookings) INSERT INTO archive SELECT id % 3 FROM b WHERE note = 'n1' ON CONFLICT DO NOTHING",
    "UPDATE bookings b SET id = -id, price = price + 1 WHERE note = 'n3' RETURNING b.*",
    "DELETE FROM bookings WHERE port = 3 AND note = 'n3' RETURNING id",
    "UPDATE bookings SET note = name FROM ports WHERE ports.id = port AND note IS NULL",
    """BEGIN; INSERT INTO events VALUES (3, 'own'); DELETE FROM events WHERE booking_id IN (SELECT id FROM ports);
       UPDATE events SET kind = 'closed' WHERE booking_id = 1400; COMMIT""",
    # Loads
    r"""CREATE TABLE copied AS SELECT *, price / 7 AS share, id / 7::float8 AS ratio, E'a\t\\N\r\n' AS escapes,
       ARRAY[note, ''] AS notes, note::char(5) AS code, '' AS empty, created - '1970-01-05' AS age FROM bookings;
       SELECT * FROM copied WHERE id % 50 = 7; INSERT INTO copied VALUES (0); SELECT count(*) FROM copied""",
    """CREATE TABLE copied AS TABLE bookings; CREATE TABLE later (); BEGIN; CREATE TABLE first AS TABLE events;
       CREATE TABLE second AS TABLE first; CREATE VIEW third AS TABLE second; COMMIT;
       SELECT (SELECT count(*) FROM copied), (SELECT count(*) FROM first), (SELECT count(*) FROM third)""",
    """CREATE MATERIALIZED VIEW prices AS SELECT id, price FROM bookings; CREATE UNIQUE INDEX ON prices (price);
       UPDATE bookings SET price = 0 WHERE id = 9; REFRESH MATERIALIZED VIEW CONCURRENTLY prices; CREATE TABLE later ();
       UPDATE bookings SET price = 0 WHERE id = 8; REFRESH MATERIALIZED VIEW prices;
       SELECT id FROM prices WHERE price = 0; SELECT count(*), sum(price) FROM prices""",
    """CREATE MATERIALIZED VIEW first AS TABLE events; CREATE MATERIALIZED VIEW second AS TABLE first; BEGIN;
       REFRESH MATERIALIZED VIEW first; REFRESH MATERIALIZED VIEW second; COMMIT; SELECT count(*) FROM second""",
    "CREATE TABLE totals (total) AS SELECT count(*) FROM bookings; TABLE totals",
    "CREATE TABLE copied AS SELECT id FROM bookings WHERE note = 'none'; TABLE copied",
    "CREATE TABLE copied AS SELECT 1 / (id - 2999) FROM bookings; TABLE copied",
    """BEGIN; CREATE TABLE numbers AS SELECT nullif(n, 3) AS n FROM generate_series(1, 2000) n;
       CREATE UNIQUE INDEX ON numbers (n); DELETE FROM numbers WHERE n = 7; SELECT count(*), sum(n) FROM numbers;
       ROLLBACK; TABLE numbers""",
    """INSERT INTO archive (price, id, code, port) SELECT price, id + 0.4, note, '2' FROM bookings;
       SELECT count(DISTINCT number) FROM archive""",
    f"BEGIN; {LARGE_INSERT}; SELECT count(*) FROM bookings; COMMIT",
    f"BEGIN; {LARGE_INSERT}; ROLLBACK",
    f"BEGIN; SAVEPOINT s; {LARGE_INSERT}; ROLLBACK TO s; INSERT INTO archive VALUES (1); COMMIT",
    f"BEGIN; {LARGE_INSERT}; SAVEPOINT s; SELECT 1 / 0; ROLLBACK TO s; COMMIT",
    f"INSERT INTO archive VALUES (2999); {LARGE_INSERT}",
    "INSERT INTO archive (id) SELECT id / 2 FROM bookings",
    "INSERT INTO archive (id, price) SELECT id, 2 * price FROM bookings",
    "INSERT INTO archive (id, port) SELECT id, port + 1 FROM bookings",
    "INSERT INTO archive (id, code) SELECT id, id * 4 FROM bookings",
    "INSERT INTO events TABLE events",
    "UPDATE bookings SET price = price * 1.005, port = 2, created = '2001-02-03' WHERE id % 3 > 0",
    "CREATE INDEX ON bookings (port, note); UPDATE bookings b SET note = b.id WHERE price > 5",
    "UPDATE bookings SET note = kind FROM events WHERE booking_id = id",
    "UPDATE bookings SET price = 0 WHERE price > (SELECT avg(price) * 1.99 FROM bookings)",
    "UPDATE bookings SET price = (SELECT avg(price) FROM bookings) WHERE note = 'n1'",
    "UPDATE bookings SET price = price - 1",
    "UPDATE bookings SET port = port + 1",
    "BEGIN; DELETE FROM bookings; ROLLBACK; DELETE FROM bookings WHERE id IN (SELECT booking_id FROM events)",
    "DELETE FROM bookings WHERE price > (SELECT max(price) FROM bookings)",
    "CREATE TABLE claims (id bigint REFERENCES bookings); INSERT INTO claims VALUES (7); DELETE FROM bookings",
]


@pytest.mark.parametrize("script", SCRIPTS)
def test_script_matches_postgres(cluster, primary, reference, script):
    offload_count = sum_worker_metric(cluster, "offloaded_statements")
    for statement in script.split(";"):
        outcome = run_simple_query(primary, statement)
        assert outcome == run_simple_query(reference, statement), f"{statement}: {outcome.message}"
    assert sum_worker_metric(cluster, "offloaded_statements") > offload_count
    primary.execute("SET sidedb.statement_row_budget = 100000")
    for query in [*CONTENT_QUERIES, "SELECT id FROM bookings WHERE port = 2"]:
        assert run_simple_query(primary, query) == run_simple_query(reference, query), query


def test_parameters_and_copy_match_postgres(cluster, postgres, primary, reference):
    query = "SELECT count(*), $3::text FROM bookings WHERE price > $1 AND note = ANY ($2)"
    outcomes = [run_prepared_statement(session, query, ["7.5", "{n1,n2}", None]) for session in (primary, reference)]
    assert outcomes[0] == outcomes[1]
    export = "COPY (SELECT note, avg(price) FROM freight.bookings GROUP BY 1 ORDER BY 1) TO STDOUT CSV"
    assert run_psql(cluster.primary_url, "-c", export) == run_psql(postgres.url, "-c", export)


@pytest.mark.parametrize(
    ("statement", "cause"),
    [
        ("SELECT * FROM bookings", "result exceeds"),
        ("SET sidedb.offload = off; SELECT count(*) FROM bookings", "sidedb.offload is off"),
        ("SELECT id FROM bookings WHERE note = 'n1' FOR UPDATE", "row budget"),
        ("SELECT max(set_config('app.note', note, false)) FROM bookings", "set_config"),
        ("SELECT max(nextval('archive_number_seq')) FROM bookings", "nextval"),
        ("SELECT count(*) FROM bookings, pg_namespace", "system relation"),
        ("DELETE FROM events WHERE random() < 0.01", "volatile"),
        ("DELETE FROM events WHERE events::text = '(1,created)'", "whole rows"),
        ("WITH bookings AS (SELECT 1 AS id, 9 AS price) UPDATE bookings SET price = price + 1", "name of its target"),
        ("INSERT INTO archive VALUES ((SELECT count(*) FROM bookings)), (2.5)", "rows of VALUES"),
        ("DELETE FROM events", "needs a primary key"),
        ("UPDATE bookings SET id = -id", "change the primary key"),
        ("UPDATE bookings SET note = DEFAULT", "column = expression"),
        (f"{LARGE_INSERT} RETURNING id", "RETURNING"),
        (f"{LARGE_INSERT} ON CONFLICT DO NOTHING", "ON CONFLICT"),
        (f"DELETE FROM bookings WHERE id = 1; {LARGE_INSERT}", "other writes"),
        (f"LOCK archive; {LARGE_INSERT}", "LOCK"),
    ],
)
def test_refusal_names_its_cause_and_a_remedy_that_works(primary, statement, cause):
    with pytest.raises(errors.ProgramLimitExceeded, match=cause) as error:
        primary.execute(statement)
    assert "SET sidedb.statement_row_budget" in error.value.diag.message_hint
    primary.execute("SET sidedb.statement_row_budget = 100000")
    primary.execute(statement)


def test_query_reads_the_snapshot_and_time_of_its_transaction(primary, other):
    primary.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    start_time = fetch_value(primary, "SELECT now()")
    other.execute("DELETE FROM bookings WHERE id = 1; CREATE INDEX ON bookings (note)")
    assert primary.execute("SELECT count(*), now() FROM bookings WHERE note = 'n1'").fetchone() == (30, start_time)


def test_serializable_transaction_has_read_the_whole_table(primary, other):
    primary.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO archive SELECT count(*) FROM bookings")
    other.execute("INSERT INTO bookings VALUES (9000)")
    with pytest.raises(errors.SerializationFailure):
        primary.execute("COMMIT")


def test_statement_has_the_privileges_of_its_role(primary):
    primary.execute("""CREATE ROLE clerk; GRANT USAGE ON SCHEMA freight TO clerk; GRANT INSERT ON archive TO clerk;
        CREATE VIEW cheap AS SELECT id FROM bookings WHERE price <= 250; GRANT SELECT ON cheap TO clerk""")
    primary.execute("SET ROLE clerk")
    assert primary.execute("SELECT count(*), current_user FROM cheap").fetchone() == (1000, "clerk")
    for statement in ["SELECT count(*) FROM bookings", "INSERT INTO archive TABLE cheap"]:
        with pytest.raises(errors.InsufficientPrivilege):
            primary.execute(statement)
    assert primary.execute("INSERT INTO archive SELECT id, id FROM cheap").rowcount == 1000


@pytest.mark.parametrize("statement", ["CREATE TABLE copied AS TABLE bookings", LARGE_INSERT])
def test_rows_of_a_large_write_are_not_in_the_log(primary, statement):
    start_lsn = fetch_value(primary, "SELECT sidedb_current_lsn()")
    assert primary.execute(statement).rowcount == ROW_COUNT
    assert fetch_value(primary, "SELECT sidedb_current_lsn()") - start_lsn < 8192


@pytest.mark.parametrize("later_statement", ["TABLE archive", "DELETE FROM ports", "CREATE TABLE later ()"])
def test_large_write_is_invisible_until_its_commit(cluster, primary, other, later_statement):
    primary.execute(f"BEGIN; {LARGE_INSERT}; SAVEPOINT s")
    with pytest.raises(errors.FeatureNotSupported, match="after a large write"):
        primary.execute(later_statement)
    assert fetch_value(other, "SELECT count(*) FROM archive") == 0
    with cluster.connect_scan(options=OPTIONS) as scan:
        scan.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        primary.execute("ROLLBACK TO s; COMMIT")
        assert [fetch_value(session, "SELECT count(*) FROM archive") for session in (scan, other)] == [0, ROW_COUNT]


@pytest.mark.parametrize("call", ["currval('archive_number_seq')", "lastval()"])
def test_large_insert_leaves_no_outdated_sequence_value(primary, call):
    primary.execute("INSERT INTO archive VALUES (0)")
    primary.execute(LARGE_INSERT)
    with pytest.raises(errors.ObjectNotInPrerequisiteState):
        primary.execute(f"SELECT {call}")


def test_error_later_in_a_pipeline_undoes_a_large_write(cluster, primary):
    assert run_pipeline(primary, [LARGE_INSERT, "SELECT 1 / 0"]) == "22012"
    assert fetch_value(primary, "SELECT count(*) FROM archive") == 0
    wait_until_nothing_remains(cluster)


def test_short_transaction_wins_against_a_large_insert(primary, other):
    primary.execute(f"BEGIN; {LARGE_INSERT}")
    other.execute("INSERT INTO archive VALUES (5)")
    with pytest.raises(errors.UniqueViolation):
        primary.execute("COMMIT")
    assert primary.execute("SELECT id FROM archive").fetchall() == [(5,)]


@pytest.mark.parametrize("is_before_statement", [True, False])
@pytest.mark.parametrize("large_write", ["UPDATE bookings SET price = price + 1", "DELETE FROM bookings"])
@pytest.mark.parametrize("short_write", ["UPDATE bookings SET price = price + 1", "DELETE FROM bookings"])
def test_large_write_fails_only_if_one_of_its_rows_changes(
    primary, other, is_before_statement, large_write, short_write
):
    total_query = "SELECT count(*), sum(price) FROM bookings"
    for key, expected_sqlstate in [(2000, "40001"), (1, None)]:
        primary.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        steps = [(primary, f"{large_write} WHERE id > 1"), (other, f"{short_write} WHERE id = {key}")]
        sqlstates = [run_simple_query(*step).sqlstate for step in (steps[::-1] if is_before_statement else steps)]
        totals = other.execute(total_query).fetchone()
        sqlstates.append(run_simple_query(primary, "COMMIT").sqlstate)
        assert next(filter(None, sqlstates), None) == expected_sqlstate
        assert (other.execute(total_query).fetchone() == totals) == bool(expected_sqlstate)


def test_large_write_fails_after_a_concurrent_load(cluster, primary):
    primary.execute("BEGIN; UPDATE bookings SET price = price + 1")
    options = ["--table=freight.bookings", "--mode=update", *list_policy_options(cluster, "keep-newer")]
    cluster.run_command("load", *options, "-", input="id,price\n4,77\n")
    assert run_simple_query(primary, "COMMIT").sqlstate == "40001"
    assert fetch_value(primary, "SELECT price FROM bookings WHERE id = 4") == 77


def test_concurrent_increments_are_never_lost(primary, other):
    initial_total = fetch_value(primary, "SELECT sum(price) FROM bookings")
    # It rewrites the odd rows with their old values.
    large_write = "UPDATE bookings SET price = price + (id + 1) % 2"
    with ThreadPoolExecutor() as pool:
        sqlstates = pool.submit(lambda: [run_simple_query(primary, large_write).sqlstate for _ in range(20)])
        increment_count = 0
        while not wait([sqlstates], timeout=0.001 * 2 ** (increment_count % 10)).done:
            increment_count += (
                other.execute("UPDATE bookings SET price = price + 1 WHERE id IN (2999, 3000)").rowcount // 2
            )
    assert set(sqlstates.result()) == {None}
    expected_increase = 2 * increment_count + 20 * ROW_COUNT // 2
    assert fetch_value(primary, "SELECT sum(price) FROM bookings") == initial_total + expected_increase


def test_ddl_that_waits_for_a_large_write_does_not_block_its_commit(primary, other):
    primary.execute(f"BEGIN; {LARGE_INSERT}")
    with ThreadPoolExecutor() as pool:
        ddl = pool.submit(other.execute, "ALTER TABLE archive ADD extra int DEFAULT 1")
        with pytest.raises(TimeoutError):
            ddl.result(timeout=0.2)
        sqlstate = run_simple_query(primary, "COMMIT").sqlstate
        ddl.result()
    assert (sqlstate, fetch_value(primary, "SELECT count(extra) FROM archive")) in [(None, ROW_COUNT), ("40001", 0)]


def test_large_statement_fails_when_a_transaction_waits_for_its_row_lock(cluster, primary, other):
    primary.execute("BEGIN; UPDATE ports SET name = 'first' WHERE id = 1")
    with ThreadPoolExecutor() as pool:
        query = pool.submit(run_simple_query, primary, ENDLESS_QUERY)
        other.execute("UPDATE ports SET name = name || '!' WHERE id = 1")
        assert query.result().sqlstate == "40001"
    assert fetch_value(other, "SELECT name FROM ports WHERE id = 1") == "port 1!"
    wait_until_nothing_remains(cluster)


@pytest.mark.parametrize("prefix", ["", "CREATE TABLE copied AS", "INSERT INTO archive"])
def test_canceled_statement_leaves_nothing(cluster, primary, prefix):
    with ThreadPoolExecutor() as pool:
        statement = pool.submit(run_simple_query, primary, f"{prefix} {ENDLESS_QUERY}")
        wait_until(lambda: sum_worker_metric(cluster, "active_queries") > 0, "a worker runs the query")
        primary.cancel()
        assert statement.result().sqlstate == "57014"
    wait_until_nothing_remains(cluster)
    assert fetch_value(primary, "SELECT to_regclass('copied')") is None


def test_failed_workers_lose_nothing_and_leave_nothing(cluster, primary):
    workers = [node["name"] for node in cluster.list_nodes("scan_worker")]
    primary.execute(f"BEGIN; {LARGE_INSERT}")
    for name in workers:
        cluster.kill_node(name)
    assert run_simple_query(primary, "COMMIT").sqlstate == "40001"
    with pytest.raises(errors.ProgramLimitExceeded, match="unavailable"):
        primary.execute("SELECT count(*) FROM bookings")
    cluster.start_node(workers[0])
    assert [fetch_value(primary, "SELECT count(*) FROM bookings") for _ in range(10)] == [ROW_COUNT] * 10
    cluster.start_node(workers[1])
    cluster.signal_node(workers[0], signal.SIGSTOP)
    try:
        assert primary.execute(LARGE_INSERT).rowcount == ROW_COUNT
    finally:
        cluster.signal_node(workers[0], signal.SIGCONT)
    wait_until_nothing_remains(cluster)
    assert fetch_value(primary, "SELECT count(*) FROM archive") == ROW_COUNT


def test_failover_discards_uncommitted_large_writes(cluster, primary, other):
    primary.execute("CREATE TABLE committed AS TABLE bookings")
    primary.execute(f"BEGIN; {LARGE_INSERT}")
    other.execute("BEGIN; CREATE TABLE copied AS TABLE bookings")
    name = cluster.list_nodes("primary")[0]["name"]
    cluster.kill_node(name)
    for connection in (primary, other):
        connection.close()
    cluster.start_node(name)
    wait_until(lambda: any(node["state"] == "up" for node in cluster.list_nodes("primary")), "a primary serves")
    wait_until_nothing_remains(cluster)
    with cluster.connect_primary(options=OPTIONS) as session:
        query = "SELECT (SELECT count(*) FROM committed), (SELECT count(*) FROM archive)"
        assert session.execute(query).fetchone() == (ROW_COUNT, 0)
        assert fetch_value(session, "SELECT to_regclass('copied')") is None


def test_insert_of_a_series_slightly_beyond_the_budget(primary):
    row_count = 60 * ROW_BUDGET
    primary.execute(f"INSERT INTO events SELECT n FROM generate_series(1, {row_count}) n")
    assert fetch_value(primary, "SELECT count(*) FROM events") == ROW_COUNT + row_count
