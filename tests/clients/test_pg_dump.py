"""pg_dump reads a cluster, and PostgreSQL restores its output."""

import re

import pytest
from support.cluster import run_program
from support.known_bugs import check_exit_code, mark_known_bug

SCHEMA = """
CREATE SCHEMA freight; COMMENT ON SCHEMA freight IS 'all tables';
CREATE TABLE freight.customers (id serial PRIMARY KEY, name text UNIQUE, tags text[] DEFAULT '{}');
CREATE TABLE freight.bookings (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, customer_id int REFERENCES freight.customers ON DELETE CASCADE,
    unused int, price numeric(8, 2) CHECK (price > 0), gross numeric GENERATED ALWAYS AS (price * 1.21) STORED);
ALTER TABLE freight.bookings DROP unused; COMMENT ON COLUMN freight.bookings.price IS 'in euros';
CREATE UNIQUE INDEX ON freight.customers (lower(name) DESC NULLS LAST) WHERE id > 0;
CREATE EXTENSION "uuid-ossp" SCHEMA freight; CREATE TYPE freight.mode AS ENUM ('sea', 'rail');
CREATE UNLOGGED TABLE freight.legs (
    id uuid DEFAULT freight.uuid_generate_v4(), mode freight.mode DEFAULT 'sea' CHECK (mode <> 'rail'), origin inet);
CREATE FUNCTION freight.keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE FUNCTION freight.add_tax(net numeric, rate int = 21) RETURNS numeric LANGUAGE sql STABLE AS 'SELECT net * rate';
CREATE TRIGGER keep_row BEFORE UPDATE OF mode ON freight.legs FOR EACH ROW EXECUTE FUNCTION freight.keep_row('a');
INSERT INTO freight.legs (id, origin) VALUES (NULL, '::1');
CREATE SEQUENCE freight.unused_numbers START 7; GRANT SELECT ON freight.bookings TO PUBLIC;
INSERT INTO freight.customers (name) VALUES (E'tab\\tname'), (NULL);
INSERT INTO freight.bookings (customer_id, price) SELECT 1, n FROM generate_series(1, 100) n;
"""


def dump_database(url):
    output = run_program("pg_dump", url, "--no-owner").stdout
    return [line for line in output.splitlines() if line and not line.startswith(("--", "\\restrict", "\\unrestrict"))]


def test_dump_equals_that_of_postgres_and_restores(cluster, administrator, postgres):
    url = cluster.get_status()["primary_url"]
    with postgres.connect() as reference:
        for connection in (administrator, reference):
            connection.execute(SCHEMA)
        assert dump_database(url) == dump_database(postgres.url)
        administrator.execute("CREATE VIEW freight.totals AS SELECT sum(gross) FROM freight.bookings")
        reference.execute("DROP SCHEMA freight CASCADE")
        run_program("psql", postgres.url, "-v", "ON_ERROR_STOP=1", input="\n".join(dump_database(url)))
        for query in ["TABLE freight.totals", "INSERT INTO freight.bookings DEFAULT VALUES RETURNING id"]:
            assert reference.execute(query).fetchall() == administrator.execute(query).fetchall()


@pytest.mark.parametrize(
    "options",
    [
        [],
        pytest.param(
            ["--inserts"],
            marks=mark_known_bug("a cursor has a row budget"),
        ),
    ],
    ids=["copy", "inserts"],
)
def test_dump_has_all_rows_of_a_table_beyond_the_row_budget(cluster, administrator, options):
    administrator.execute("CREATE TABLE dumped_rows AS SELECT 'dumped ' || generate_series(1, 100001) AS name")
    try:
        dump = run_program("pg_dump", cluster.primary_url, "--table=dumped_rows", *options, check=False)
    finally:
        administrator.execute("DROP TABLE dumped_rows")
    check_exit_code(dump, "row budget")
    assert len(set(re.findall(r"dumped \d+", dump.stdout))) == 100001
