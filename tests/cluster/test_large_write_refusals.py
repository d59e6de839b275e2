"""Statements that succeed below the row budget, and that the manual does not exclude above it."""

import pytest
from support.backups import SMALL_CLUSTER
from support.cluster import run_cluster

ROW_BUDGET = 500
ROW_COUNT = 1500
SCHEMA = f"""
DROP SCHEMA IF EXISTS shop, hidden CASCADE; CREATE SCHEMA shop; CREATE SCHEMA hidden; SET search_path = shop;
CREATE TYPE hidden.status AS ENUM ('new', 'paid');
CREATE TABLE orders (id int PRIMARY KEY, code text UNIQUE, status hidden.status, total int);
INSERT INTO orders SELECT n, n, 'new', 0 FROM generate_series(1, {ROW_COUNT}) n;
GRANT USAGE ON SCHEMA shop TO clerk; GRANT ALL ON orders TO clerk"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), *SMALL_CLUSTER) as started_cluster:
        with started_cluster.connect_primary() as connection:
            connection.execute("CREATE ROLE clerk")
        yield started_cluster


@pytest.fixture
def primary(administrator):
    administrator.execute(SCHEMA)
    return administrator


def assert_row_count_under_both_budgets(connection, statement, expected_row_count):
    for row_budget in (100 * ROW_BUDGET, ROW_BUDGET):
        connection.execute(f"SET sidedb.statement_row_budget = {row_budget}")
        with connection.transaction(force_rollback=True):
            assert connection.execute(statement).rowcount == expected_row_count


@pytest.mark.parametrize(
    "statement",
    ["UPDATE orders SET status = 'paid'", "INSERT INTO orders (id, status) SELECT -id, status FROM orders"],
)
def test_enum_column_needs_no_usage_of_the_schema_of_its_type(primary, statement):
    primary.execute("SET ROLE clerk")
    assert_row_count_under_both_budgets(primary, statement, ROW_COUNT)


def test_enum_values_of_a_large_update_keep_their_order(primary):
    primary.execute(f"""ALTER TABLE orders ADD history hidden.status[]; CREATE INDEX ON orders (status);
        SET sidedb.statement_row_budget = {ROW_BUDGET}""")
    primary.execute("UPDATE orders SET status = %s, history = ARRAY[status, NULL] WHERE id > 1", ["paid"])
    query = "SELECT status::text, history::text, count(*) FROM orders WHERE status > 'new' GROUP BY 1, 2"
    assert primary.execute(query).fetchall() == [("paid", "{new,NULL}", ROW_COUNT - 1)]


def test_update_of_a_column_that_no_cascading_key_references(primary):
    primary.execute("CREATE TABLE items (code text REFERENCES orders (code) ON UPDATE CASCADE)")
    assert_row_count_under_both_budgets(primary, "UPDATE orders SET total = total + 1", ROW_COUNT)


def test_values_with_a_default_and_a_large_subquery(primary):
    primary.execute("CREATE TABLE reports (id serial, total bigint)")
    statement = "INSERT INTO reports VALUES (DEFAULT, (SELECT sum(total) FROM orders))"
    assert_row_count_under_both_budgets(primary, statement, 1)
    primary.execute("INSERT INTO reports (total, id) VALUES ((SELECT count(*) FROM orders), DEFAULT)")
    assert primary.execute("SELECT id > 2, total FROM reports").fetchall() == [(True, ROW_COUNT)]


def test_select_into_is_offloaded_like_create_table_as(primary):
    assert_row_count_under_both_budgets(primary, "SELECT * INTO copied FROM orders", ROW_COUNT)


@pytest.mark.parametrize("budget_multiple", [40, 75, 110])
def test_insert_of_a_series_of_any_size(primary, budget_multiple):
    row_count = budget_multiple * ROW_BUDGET
    statement = f"INSERT INTO orders (id) SELECT -n FROM generate_series(1, {row_count}) n"
    assert_row_count_under_both_budgets(primary, statement, row_count)


def test_update_whose_join_repeats_wide_targets_fits_in_memory(primary):
    primary.execute("""CREATE TABLE documents (id int PRIMARY KEY, body text);
        INSERT INTO documents SELECT n, lpad('', 100000) FROM generate_series(0, 9) n""")
    with primary.transaction():
        primary.execute("SET LOCAL sidedb.offload = off")
        statement = "UPDATE documents SET body = '' FROM generate_series(1, 5000) n WHERE id = n % 10"
        assert primary.execute(statement).rowcount == 10
