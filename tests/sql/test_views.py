"""Views are created on the primary, and give PostgreSQL's results on both endpoints, also after their tables change."""

import pytest
from support.sql_results import run_simple_query

SCHEMA = [
    "DROP TABLE IF EXISTS ships, vessels, ports CASCADE",
    "DROP SCHEMA IF EXISTS other CASCADE",
    "CREATE TABLE ships (id int PRIMARY KEY, flag text, name varchar(9), port int)",
    "CREATE TABLE ports (port int PRIMARY KEY, city text)",
    "INSERT INTO ships VALUES (1, 'no', 'Aurora', 1), (2, 'no', 'Birk', 1), (3, 'dk', 'Cleo', NULL)",
    "INSERT INTO ports VALUES (1, 'Oslo'), (2, 'Kiel')",
    "CREATE VIEW moored AS SELECT id, name, city FROM ships NATURAL JOIN ports -- a comment",
    "CREATE VIEW traffic (place) AS WITH ships AS (TABLE moored) SELECT city, count(*) FROM ships GROUP BY 1",
    """CREATE VIEW all_ports AS (SELECT *, (port = 1 OR NULL) IS NULL AS is_far
        FROM public.ports ORDER BY public.ports.city)""",
    "CREATE VIEW names AS SELECT c FROM ships s (a, b, c) WHERE EXISTS (SELECT FROM ports WHERE port = a)",
]
QUERIES = ["TABLE moored", "TABLE traffic", "TABLE all_ports", "TABLE names"]
# A statement that must fail is a pair with its SQLSTATE.
SCENARIOS = {
    "queries": [
        *QUERIES,
        "SELECT public.moored.name, t.* FROM moored LEFT JOIN traffic t (city) USING (city) WHERE id = 2",
        "WITH ports AS (SELECT 1) SELECT *, (SELECT count(*) FROM moored m WHERE m.city = p.city) FROM all_ports p",
        ("SELECT port FROM moored", "42703"),
        "DELETE FROM ships WHERE id IN (SELECT min(id) FROM moored) RETURNING (SELECT count FROM traffic)",
        "TABLE traffic",
    ],
    "changed tables": [
        "ALTER TABLE ports ADD name text, ADD a int",
        *QUERIES,
        "ALTER TABLE ships RENAME name TO city",
        "ALTER TABLE ships DROP flag",
        "ALTER TABLE ships RENAME TO vessels",
        "CREATE TABLE ships (id int)",
        "ALTER VIEW moored RENAME city TO town",
        *QUERIES,
        ("ALTER TABLE vessels DROP city", "2BP01"),
        ("ALTER TABLE ports ALTER port TYPE bigint", "0A000"),
        "TRUNCATE ports; INSERT INTO ports VALUES (1, 'Bergen')",
        *QUERIES,
    ],
    "settings": [
        "CREATE VIEW launches AS SELECT id, timestamptz '2024-01-01 12:00' AS launch FROM ships",
        "CREATE SCHEMA other; CREATE TABLE other.ships (id int); ALTER TABLE ports SET SCHEMA other",
        "SET search_path = other, public; SET TIME ZONE 'Asia/Tokyo'",
        *QUERIES,
        "TABLE launches",
        "CREATE VIEW moored AS SELECT other.ships.id FROM ships FULL JOIN public.ships ON false",
        "TABLE moored",
        "SET search_path = public",
        "TABLE moored",
        "TABLE other.moored",
    ],
    "replacement": [
        *QUERIES,
        "CREATE OR REPLACE VIEW moored AS SELECT id, name, flag AS city, 1 AS count FROM ships",
        *QUERIES,
        ("CREATE OR REPLACE VIEW moored AS SELECT id FROM ships", "42P16"),
        ("CREATE OR REPLACE VIEW names AS SELECT name FROM ships", "42P16"),
        ("CREATE OR REPLACE VIEW names (c) AS SELECT flag FROM ships", "42P16"),
        ("CREATE OR REPLACE VIEW ships AS SELECT 1", "42809"),
        ("CREATE VIEW names AS SELECT 1", "42P07"),
        ("CREATE VIEW v AS SELECT * FROM ships, ports", "42701"),
        ("CREATE VIEW v (a, b) AS SELECT 1", "42601"),
        ("CREATE VIEW v AS SELECT $1", "42P02"),
        ("CREATE VIEW v AS WITH d AS (DELETE FROM ships) SELECT 1", "0A000"),
        "BEGIN; CREATE OR REPLACE VIEW names (c) AS SELECT name FROM ships; ROLLBACK",
        "TABLE names",
    ],
    "dependencies": [
        *QUERIES,
        ("DROP VIEW moored", "2BP01"),
        ("DROP TABLE ports", "2BP01"),
        ("DROP TABLE names", "42809"),
        "DROP VIEW IF EXISTS names, missing",
        "DROP TABLE ships CASCADE",
        ("TABLE traffic", "42P01"),
        "TABLE all_ports",
    ],
}


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_views_match_postgres(cluster, postgres, scenario):
    with postgres.connect() as reference, cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        for step in SCHEMA + SCENARIOS[scenario]:
            statement, sqlstate = (step, None) if isinstance(step, str) else step
            expected = run_simple_query(reference, statement)
            assert expected.sqlstate == sqlstate, f"{statement}: {expected.message}"
            for connection in (
                [primary, scan] if statement.startswith(("TABLE", "SELECT", "WITH", "SET")) else [primary]
            ):
                actual = run_simple_query(connection, statement)
                assert actual == expected, f"{statement}: {actual.message}"


def test_view_that_could_change_its_meaning_is_refused(cluster):
    with cluster.connect_primary() as primary:
        primary.execute("SET TIME ZONE 'Asia/Tokyo'; CREATE SEQUENCE numbers")
        primary.execute("CREATE VIEW first AS SELECT 1 AS a; CREATE VIEW second AS TABLE first")
        for statement, sqlstate in [
            ("CREATE VIEW v AS SELECT timestamptz '2024-01-01'", "0A000"),
            ("CREATE VIEW v AS SELECT nextval('numbers')", "0A000"),
            ("CREATE OR REPLACE VIEW first AS TABLE second", "0A000"),
            ("UPDATE first SET a = 2", "0A000"),
            ("CREATE VIEW fixed AS SELECT timestamptz '2024-01-01 00:00+09'", None),
        ]:
            assert run_simple_query(primary, statement).sqlstate == sqlstate, statement


def test_exponential_expansion_is_refused(cluster):
    with cluster.connect_primary() as primary:
        primary.execute("CREATE VIEW doubled0 AS SELECT 1")
        statements = (f"CREATE VIEW doubled{i + 1} AS TABLE doubled{i} UNION TABLE doubled{i}" for i in range(40))
        assert run_simple_query(primary, ";".join(statements)).sqlstate == "54001"
