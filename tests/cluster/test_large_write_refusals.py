"""Statements that succeed below the row budget, and that the manual does not exclude above it."""

import pytest
from psycopg import errors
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


@pytest.mark.xfail(
    strict=True, raises=errors.InsufficientPrivilege, reason="the load's query casts to the type by name"
)
@pytest.mark.parametrize(
    "statement",
    ["UPDATE orders SET status = 'paid'", "INSERT INTO orders (id, status) SELECT -id, status FROM orders"],
)
def test_enum_column_needs_no_usage_of_the_schema_of_its_type(primary, statement):
    primary.execute("SET ROLE clerk")
    assert_row_count_under_both_budgets(primary, statement, ROW_COUNT)


@pytest.mark.xfail(strict=True, raises=errors.ProgramLimitExceeded, reason="the assigned columns are not considered")
def test_update_of_a_column_that_no_cascading_key_references(primary):
    primary.execute("CREATE TABLE items (code text REFERENCES orders (code) ON UPDATE CASCADE)")
    assert_row_count_under_both_budgets(primary, "UPDATE orders SET total = total + 1", ROW_COUNT)


@pytest.mark.xfail(strict=True, raises=errors.ProgramLimitExceeded, reason="the source query has the keyword DEFAULT")
def test_values_with_a_default_and_a_large_subquery(primary):
    primary.execute("CREATE TABLE reports (id serial, total bigint)")
    statement = "INSERT INTO reports VALUES (DEFAULT, (SELECT sum(total) FROM orders))"
    assert_row_count_under_both_budgets(primary, statement, 1)


@pytest.mark.xfail(strict=True, raises=errors.ProgramLimitExceeded, reason="SELECT INTO counts as a nested statement")
def test_select_into_is_offloaded_like_create_table_as(primary):
    assert_row_count_under_both_budgets(primary, "SELECT * INTO copied FROM orders", ROW_COUNT)
