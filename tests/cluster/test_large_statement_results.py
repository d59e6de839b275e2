"""A statement above the row budget writes and reports what the same statement does below it."""

import json

import pytest
from psycopg import errors
from support.cluster import run_cluster
from support.sql_results import run_simple_query

ROW_BUDGET = 500
ROW_COUNT = 3000
SCHEMA = f"""
DROP SCHEMA IF EXISTS bank CASCADE; CREATE SCHEMA bank;
CREATE TYPE status AS ENUM ('new', 'paid', 'closed');
CREATE TABLE accounts (id int PRIMARY KEY, status status, history status[], balance int, token bytea);
INSERT INTO accounts SELECT n, (enum_range(NULL::status))[n % 3 + 1], '{{new,paid}}', 0
  FROM generate_series(1, {ROW_COUNT}) n;
"""
OPTIONS = "-c search_path=bank,public -c TimeZone=UTC"
ENUM_QUERIES = """
SELECT count(*) FROM copied WHERE status = 'paid' AND 'paid' = ANY (history);
SELECT status, count(*) FROM copied GROUP BY 1 ORDER BY 1"""
ORPHANS = """
CREATE TABLE orders (id int PRIMARY KEY, account int, total int);
INSERT INTO orders SELECT n, n + 10, 0 FROM generate_series(1, 3000) n;
ALTER TABLE orders ADD FOREIGN KEY (account) REFERENCES accounts NOT VALID"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = [f"statement_row_budget={ROW_BUDGET}", "primary.memory_bytes=16777216", "load_revert_seconds=600"]
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--loaders=1", settings=settings) as started_cluster:
        with started_cluster.connect_primary() as connection:
            connection.execute('CREATE EXTENSION pgcrypto; CREATE EXTENSION "uuid-ossp"')
        yield started_cluster


@pytest.fixture
def primary(cluster):
    with cluster.connect_primary(options=OPTIONS) as connection:
        connection.execute(SCHEMA)
        yield connection


def fetch_value(connection, query):
    return connection.execute(query).fetchone()[0]


# Each is a list of statements, separated by semicolons.
SCRIPTS = {
    "enum_in_new_table": f"CREATE TABLE copied AS TABLE accounts; {ENUM_QUERIES}",
    "enum_in_refreshed_view": f"""CREATE MATERIALIZED VIEW copied AS TABLE accounts; {ENUM_QUERIES};
        ALTER TYPE status ADD VALUE 'open' BEFORE 'paid'; UPDATE accounts SET status = 'open' WHERE id = 1;
        REFRESH MATERIALIZED VIEW copied; {ENUM_QUERIES}""",
    "uncommitted_enum": """BEGIN; CREATE TYPE size AS ENUM ('small', 'large');
        CREATE TABLE copied AS SELECT id, (CASE WHEN id > 5 THEN 'large' ELSE 'small' END)::size FROM accounts;
        COMMIT; SELECT min(size), count(*) FILTER (WHERE size = 'small') FROM copied""",
    "transaction_times": """CREATE TABLE events (first timestamptz, second timestamptz,
          created timestamptz DEFAULT now() CHECK (created = now()), sent timestamptz DEFAULT statement_timestamp());
        BEGIN; INSERT INTO events SELECT now(), statement_timestamp() FROM accounts; COMMIT;
        SELECT count(*) FROM events WHERE first = created AND second = sent AND first < second""",
    "output_formats": """CREATE TABLE terms (id int PRIMARY KEY, period text DEFAULT (interval '1 day')::text,
          share text DEFAULT (1 / 3.0::float8)::text, length interval, CHECK (length::text = period));
        SET IntervalStyle = iso_8601; SET extra_float_digits = -5;
        INSERT INTO terms (id, length) SELECT id, '1 day' FROM accounts; UPDATE terms SET length = '1 day';
        SELECT period, share, count(*) FROM terms GROUP BY 1, 2""",
    "prepared_literals": r"""CREATE TABLE terms (id int, start timestamptz(0), starts timestamptz[], note text);
        SET TimeZone = 'Asia/Tokyo';
        PREPARE fill AS INSERT INTO terms (note, start, id, starts)
          SELECT 'it''s \N', '2020-01-01 00:00', id, '{2020-01-01}' FROM accounts;
        SET TimeZone = UTC; EXECUTE fill; SELECT start, starts, note, count(*) FROM terms GROUP BY 1, 2, 3""",
    "disabled_foreign_keys": """CREATE TABLE orders (id int PRIMARY KEY,
          account int REFERENCES accounts ON DELETE CASCADE);
        ALTER TABLE orders DISABLE TRIGGER ALL; INSERT INTO orders SELECT id, id + 10 FROM accounts;
        UPDATE orders SET account = account + 1; ALTER TABLE accounts DISABLE TRIGGER ALL;
        DELETE FROM accounts WHERE id > 5; SELECT count(*), sum(account) FROM orders""",
    "foreign_key_added_after_disable": """CREATE TABLE orders (id int PRIMARY KEY,
          account int REFERENCES accounts, payer int);
        ALTER TABLE orders DISABLE TRIGGER ALL; ALTER TABLE orders ADD FOREIGN KEY (payer) REFERENCES accounts;
        INSERT INTO orders SELECT id, -id, id FROM accounts; UPDATE orders SET payer = -id;
        SELECT count(*), sum(payer) FROM orders""",
    "unchanged_orphans": f"""{ORPHANS}; CREATE INDEX ON orders (account, total); UPDATE orders SET total = 1;
        UPDATE orders SET account = CASE WHEN id < 100 THEN 1 ELSE account END;
        UPDATE orders SET account = account + 1; SELECT sum(account), sum(total) FROM orders""",
    "series_beyond_the_budget": f"""CREATE TABLE numbers (n int REFERENCES accounts DEFERRABLE INITIALLY DEFERRED);
        BEGIN; SAVEPOINT s; INSERT INTO numbers SELECT n % 9 + 1 FROM generate_series(1, {60 * ROW_BUDGET}) n; COMMIT;
        SELECT count(*), sum(n) FROM numbers""",
    "series_beyond_the_memory": """CREATE TABLE texts (n int PRIMARY KEY, content text);
        INSERT INTO texts SELECT n, repeat('x', 4000) FROM generate_series(1, 5000) n;
        SELECT count(*), sum(length(content)) FROM texts""",
}


@pytest.mark.parametrize("name", SCRIPTS)
def test_script_matches_postgres(primary, postgres, name):
    with postgres.connect(options=OPTIONS) as reference:
        reference.execute(SCHEMA)
        for statement in SCRIPTS[name].split(";"):
            outcome = run_simple_query(primary, statement)
            assert outcome == run_simple_query(reference, statement), f"{statement}: {outcome.message}"


@pytest.mark.parametrize(
    "call",
    ["gen_random_bytes(16)", "convert_to(uuid_generate_v4()::text, 'UTF8')", "digest(gen_random_bytes(8), 'md5')"],
)
def test_each_row_gets_its_own_random_value(cluster, primary, call):
    primary.execute(f"UPDATE accounts SET token = {call}")
    primary.execute(f"CREATE TABLE copied AS SELECT {call} AS token FROM accounts")
    with cluster.connect_scan(options=OPTIONS) as scan:
        for source in ["accounts", "copied", f"(SELECT {call} AS token FROM accounts) tokens"]:
            assert fetch_value(scan, f"SELECT count(DISTINCT token) FROM {source}") == ROW_COUNT


@pytest.mark.parametrize("condition", ["uuid_generate_v4()::text < '1'", r"gen_random_bytes(1) < '\x10'"])
def test_volatile_condition_is_evaluated_once(primary, condition):
    # 1 row in 16 is 187 with a standard deviation of 13. A second evaluation leaves 12.
    assert 90 < primary.execute(f"UPDATE accounts SET balance = 1 WHERE id > 0 AND {condition}").rowcount < 300


@pytest.mark.parametrize("call", ["sidedb_current_lsn()", "pg_notify('channel', '')", "pg_advisory_unlock(id)"])
def test_function_with_state_on_the_primary_is_refused(primary, call):
    with pytest.raises(errors.ProgramLimitExceeded, match=f"calls {call.partition('(')[0]}"):
        primary.execute(f"SELECT count({call}) FROM accounts")


def test_workers_have_the_role_of_a_definer_function(primary):
    primary.execute("""CREATE ROLE teller; CREATE ROLE scheduler; GRANT ALL ON SCHEMA bank TO teller, scheduler;
        GRANT SELECT ON accounts TO teller; SET ROLE teller;
        CREATE FUNCTION copy_accounts() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS
          'BEGIN CREATE TABLE copied AS SELECT id, current_user::text AS name FROM accounts; END';
        RESET ROLE; SET SESSION AUTHORIZATION scheduler; SET ROLE scheduler""")
    primary.execute("SELECT copy_accounts(); RESET SESSION AUTHORIZATION")
    assert primary.execute("SELECT name, count(*) FROM copied GROUP BY 1").fetchall() == [("teller", ROW_COUNT)]


def test_default_uses_the_sequence_of_its_own_database(cluster, primary):
    schema = """CREATE SEQUENCE public.invoice_numbers;
        CREATE TABLE public.invoices (id int, number numeric DEFAULT nextval('public.invoice_numbers'))"""
    primary.execute("CREATE DATABASE tenant")
    with cluster.connect_primary(dbname="tenant") as tenant:
        for connection in (primary, tenant):
            connection.execute(schema)
        tenant.execute(f"INSERT INTO invoices (id) SELECT generate_series(1, {ROW_COUNT})")
        tenant.execute("INSERT INTO invoices (id) SELECT id FROM invoices")
        assert fetch_value(tenant, "SELECT count(DISTINCT number) FROM invoices") == 2 * ROW_COUNT
    assert fetch_value(primary, "SELECT nextval('public.invoice_numbers')") == 1


@pytest.mark.parametrize("statement", ["REFRESH MATERIALIZED VIEW copied", "UPDATE accounts SET balance = 1"])
def test_load_of_a_statement_cannot_be_reverted(cluster, primary, statement):
    primary.execute("CREATE MATERIALIZED VIEW copied AS TABLE accounts")
    primary.execute(statement)
    load = max(json.loads(cluster.run_command("loads list", "--json").stdout), key=lambda load: load["lsn"])
    assert cluster.run_command("loads revert", load["label"], check=False).returncode == 1
    assert fetch_value(primary, "SELECT count(*) FROM copied") == ROW_COUNT


@pytest.mark.parametrize("key", ["id + 2999", "-least(id, 2999)", "-nullif(id, 7)"])
def test_violation_has_the_message_and_fields_of_postgres(primary, postgres, key):
    statement = f"INSERT INTO accounts (id) SELECT {key} FROM accounts"
    with postgres.connect(options=OPTIONS) as reference:
        reference.execute(SCHEMA)
        actual, expected = (run_simple_query(session, statement).violation_fields for session in (primary, reference))
    assert (actual[0], actual[2:]) == (expected[0], expected[2:])
