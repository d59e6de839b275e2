"""PostgreSQL's tools that create schemas work unchanged."""

import psycopg
import pytest
from support.cluster import run_program, run_psql
from support.sql_results import run_simple_query

DUMPED_SCHEMA = """
    CREATE SCHEMA shop;
    CREATE TABLE shop.customers (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, email varchar(40) NOT NULL UNIQUE,
        state varchar(8) DEFAULT 'new' CHECK (state IN ('new', 'active')), created date DEFAULT '2020-01-01');
    CREATE TABLE shop."Orders" (id serial PRIMARY KEY, customer bigint REFERENCES shop.customers ON DELETE CASCADE,
        total numeric(10,2) CHECK (total >= 0), previous int REFERENCES shop."Orders" DEFERRABLE)
        WITH (fillfactor = 80);
    CREATE INDEX ON shop."Orders" (customer, total DESC);
    CREATE VIEW shop.totals AS
        SELECT c.email, sum(o.total) AS total
        FROM shop.customers c JOIN shop."Orders" o ON o.customer = c.id GROUP BY 1;
    COMMENT ON TABLE shop.customers IS 'Who orders';
    COMMENT ON COLUMN shop.totals.total IS 'Of all orders';
    INSERT INTO shop.customers (email) SELECT i || E'\\t@example.com' FROM generate_series(1, 50) i;
    INSERT INTO shop."Orders" (customer, total, previous)
        SELECT i % 50 + 1, i / 4.0, nullif(i - 50, least(i - 50, 0)) FROM generate_series(1, 500) i"""
STATEMENTS_AFTER_RESTORE = [
    "SELECT * FROM shop.totals",
    "INSERT INTO shop.customers (email) VALUES ('a') RETURNING *",
    "INSERT INTO shop.customers (email) VALUES ('a')",
    "INSERT INTO shop.customers (email, state) VALUES ('b', 'other')",
    'INSERT INTO shop."Orders" (customer) VALUES (1) RETURNING *',
    'INSERT INTO shop."Orders" (customer) VALUES (99)',
    "DELETE FROM shop.customers WHERE id < 10",
    'SELECT * FROM shop."Orders"',
]


@pytest.mark.parametrize("psql_options", [[], ["--single-transaction"]])
def test_plain_dump_is_restored(cluster, postgres, psql_options):
    with postgres.connect() as reference, cluster.connect_primary() as primary:
        reference.execute(f"DROP SCHEMA IF EXISTS shop CASCADE; {DUMPED_SCHEMA}")
        dump = run_program("pg_dump", "--clean", "--if-exists", "--dbname", postgres.url).stdout
        run_psql(cluster.primary_url, *psql_options, "--file", "-", input=dump)
        with cluster.connect_scan() as scan:
            query = STATEMENTS_AFTER_RESTORE[0]
            assert run_simple_query(scan, query).rows == run_simple_query(reference, query).rows
        for statement in STATEMENTS_AFTER_RESTORE:
            assert run_simple_query(primary, statement) == run_simple_query(reference, statement), statement


def test_pgbench_initializes_its_tables_with_foreign_keys(cluster):
    for _ in range(2):
        run_program("pgbench", "--initialize", "--foreign-keys", cluster.primary_url)
    run_program("pgbench", "--client=4", "--transactions=50", cluster.primary_url)
    with cluster.connect_scan() as scan:
        expected = scan.execute("SELECT 100000, sum(delta) FROM pgbench_history").fetchone()
        assert scan.execute("SELECT count(*), sum(abalance) FROM pgbench_accounts").fetchone() == expected
    with cluster.connect_primary() as primary:
        for values in ("1, 1", "100001, 2"):
            with pytest.raises(psycopg.IntegrityError):
                primary.execute(f"INSERT INTO pgbench_accounts VALUES ({values})")
