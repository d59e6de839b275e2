"""Statistics choose the first relation of a join for each execution's parameters, without ANALYZE."""

import pytest
from support.cluster import wait_until
from support.postgres import load_query_result
from support.sql_results import run_simple_query

SCHEMA = """
    CREATE TABLE people (id int PRIMARY KEY, team int, is_active boolean);
    CREATE TABLE tickets (id int PRIMARY KEY, author int, state text, priority int);
    CREATE TABLE tags (id int PRIMARY KEY, ticket int, label int);
    CREATE INDEX ON people (is_active);
    CREATE INDEX ON people (team);
    CREATE INDEX ON tickets (state);
    CREATE INDEX ON tickets (author);
    CREATE INDEX ON tags (label);
    CREATE INDEX ON tags (ticket)
"""
ROWS = {
    "people": "SELECT n AS id, CASE WHEN n > 9900 THEN n ELSE 0 END AS team, true AS is_active "
    "FROM generate_series(1, 10000) n",
    "tickets": "SELECT n AS id, 1 + n % 10000 AS author, CASE WHEN n % 9001 = 0 THEN 'held' ELSE 'open' END AS state, "
    "n % 3 AS priority FROM generate_series(1, 50000) n",
    "tags": "SELECT n AS id, n / 2 AS ticket, n % 5 AS label FROM generate_series(1, 100000) n",
}
AUTHORS = "FROM tickets t JOIN people p ON p.id = author"
TAGS = "FROM tags g JOIN tickets t ON t.id = ticket"


@pytest.fixture(scope="module")
def connections(cluster, postgres):
    with cluster.connect_primary() as primary, postgres.connect() as reference:
        for connection in (primary, reference):
            connection.execute(SCHEMA)
        for table, rows in ROWS.items():
            reference.execute(f"INSERT INTO {table} {rows}")
            if table == "people":
                primary.execute(f"INSERT INTO {table} {rows}")
            else:
                load_query_result(cluster, postgres, table, f"TABLE {table}")
        primary.execute("SET sidedb.offload = off; SET sidedb.statement_row_budget = 1000")
        yield primary, reference


def wait_for_success(connection, statement):
    """A statement waits only briefly for statistics, so a busy machine may plan its first executions without them."""
    wait_until(lambda: run_simple_query(connection, statement).sqlstate != "54000", f"a plan for {statement}", 30)


@pytest.mark.parametrize(
    "statement",
    [
        f"SELECT sum(t.id) {AUTHORS} WHERE state = 'open' AND priority = 1 AND team = 9950",
        f"SELECT sum(t.id) {AUTHORS} WHERE is_active = true AND t.id BETWEEN 100 AND 200",
        f"SELECT t.id {AUTHORS} WHERE is_active = true ORDER BY t.id DESC LIMIT 20",
        f"SELECT sum(t.id) {TAGS} WHERE label = 3 AND author = 7",
        f"SELECT t.id {TAGS} WHERE label = 3 ORDER BY t.id LIMIT 20",
        "SELECT id FROM tickets t WHERE author = 7 AND EXISTS (SELECT FROM tags WHERE ticket = t.id AND label = 3)",
        "UPDATE tags SET label = label FROM tickets t WHERE t.id = ticket AND label = 3 AND author = 7",
    ],
)
def test_join_stays_within_a_small_budget(connections, statement):
    primary, reference = connections
    wait_for_success(primary, statement)
    assert run_simple_query(primary, statement) == run_simple_query(reference, statement)


def test_one_prepared_join_starts_at_either_relation(connections):
    primary, reference = connections
    query = f"SELECT count(*), sum(t.id) {AUTHORS} WHERE state = %s AND team = %s"
    wait_for_success(primary, query % ("'open'", 9950))
    for parameters in [("open", 9950), ("held", 0)] * 3:
        assert (
            primary.execute(query, parameters, prepare=True).fetchall()
            == reference.execute(query, parameters).fetchall()
        )


def test_prepared_join_follows_growth_and_schema_changes(cluster):
    query = "SELECT count(*) FROM parts JOIN boxes ON boxes.id = box WHERE kind = 1 AND shelf = 1"
    with cluster.connect_primary() as primary:
        primary.execute(f"""
            CREATE TABLE boxes (id int PRIMARY KEY, shelf int);
            CREATE TABLE parts (id int PRIMARY KEY, box int, kind int);
            CREATE INDEX ON boxes (shelf); CREATE INDEX ON parts (kind); CREATE INDEX ON parts (box);
            INSERT INTO boxes SELECT n, 1 FROM generate_series(1, 300) n;
            INSERT INTO parts VALUES (0, 1, 1);
            SET sidedb.offload = off;
            PREPARE counting AS {query}""")
        assert primary.execute("EXECUTE counting").fetchone() == (1,)
        primary.execute("INSERT INTO parts SELECT n, 1000 + n, 1 FROM generate_series(1, 20000) n")
        primary.execute("SET sidedb.statement_row_budget = 1000")
        wait_for_success(primary, "EXECUTE counting")
        with primary.transaction(force_rollback=True):
            primary.execute("DROP INDEX parts_kind_idx")
            assert primary.execute("EXECUTE counting").fetchone() == (1,)
        primary.execute("TRUNCATE parts")
        assert primary.execute("EXECUTE counting").fetchone() == (0,)


def test_scan_does_not_join_two_dimensions_on_a_column_with_few_values(cluster, postgres):
    """That join would have 8 billion rows."""
    with cluster.connect_primary() as primary:
        primary.execute("""CREATE TABLE parties (id int PRIMARY KEY, country text, segment int);
            CREATE TABLE cargo (id int PRIMARY KEY, shipper int, consignee int)""")
    parties = "SELECT n AS id, 'NO' AS country, n % 5 AS segment FROM generate_series(0, 199999) n"
    cargo = "SELECT n AS id, n * 7 % 200000 AS shipper, n % 200000 AS consignee FROM generate_series(1, 400000) n"
    load_query_result(cluster, postgres, "parties", parties)
    load_query_result(cluster, postgres, "cargo", cargo)
    query = """SELECT count(*) FROM cargo JOIN parties a ON a.id = shipper JOIN parties b ON b.id = consignee
        WHERE a.country = b.country AND b.segment = 1"""
    with cluster.connect_scan() as scan:
        scan.execute("SET statement_timeout = '5s'")
        wait_until(lambda: run_simple_query(scan, query).sqlstate != "57014", "a plan that ends", 30)
        assert scan.execute(query).fetchone() == (80_000,)
