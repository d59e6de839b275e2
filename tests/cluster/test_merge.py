"""MERGE beside other transactions, over the row budget, and with privileges. tests/sql/merge.sql has its results."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import run_cluster, wait_until
from support.sql_results import run_simple_query

MERGE = """
MERGE INTO stock USING (VALUES (1, 'a'), (2, 'b'), (3, 'c'), (2000, 'x'), (9000, 'y')) v(id, code) ON stock.id = v.id
  WHEN MATCHED AND amount < 0 THEN DELETE
  WHEN MATCHED THEN UPDATE SET amount = amount + 1, code = v.code
  WHEN NOT MATCHED THEN INSERT VALUES (v.id + 10000, 0, v.code)"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), settings=["statement_row_budget=500"]) as started_cluster:
        yield started_cluster


def create_stock(connection, key_clause):
    connection.execute(f"DROP TABLE IF EXISTS stock; CREATE TABLE stock (id int {key_clause}, amount int, code text)")
    connection.execute("INSERT INTO stock SELECT n, n FROM generate_series(1, 3000) n")


def read_changed_rows(connection):
    return connection.execute("SELECT * FROM stock WHERE code IS NOT NULL OR id < 5 ORDER BY id").fetchall()


@pytest.mark.parametrize("key_clause", ["", "PRIMARY KEY"])
@pytest.mark.parametrize("isolation_level", ["READ COMMITTED", "REPEATABLE READ"])
@pytest.mark.parametrize(
    "change",
    ["UPDATE stock SET amount = 50", "UPDATE stock SET amount = -1", "UPDATE stock SET id = 5000", "DELETE FROM stock"],
)
def test_a_concurrent_change_has_the_outcome_of_postgresql(cluster, postgres, key_clause, isolation_level, change):
    def run_scenario(connect):
        with connect() as merging, connect() as observer, ThreadPoolExecutor() as pool, connect() as other:
            create_stock(other, key_clause)
            other.execute(f"BEGIN; {change} WHERE id = 2")
            merging.execute(f"BEGIN ISOLATION LEVEL {isolation_level}")
            merge = pool.submit(run_simple_query, merging, MERGE)
            waiter_query = "SELECT FROM pg_stat_activity WHERE wait_event = 'transactionid'"
            wait_until(lambda: merge.done() or observer.execute(waiter_query).rowcount, "MERGE waits", timeout=30)
            other.execute("COMMIT")
            result = merge.result()
            merging.execute("COMMIT")
            return result, read_changed_rows(other)

    assert run_scenario(cluster.connect_primary) == run_scenario(postgres.connect)


def test_each_action_needs_its_privilege(administrator):
    create_stock(administrator, "PRIMARY KEY")
    administrator.execute("CREATE ROLE clerk")
    for missing_privilege in ["SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE"]:
        administrator.execute(
            f"RESET ROLE; GRANT ALL ON stock TO clerk; REVOKE {missing_privilege} ON stock FROM clerk"
        )
        administrator.execute("SET ROLE clerk")
        assert run_simple_query(administrator, MERGE).sqlstate == (None if missing_privilege == "TRUNCATE" else "42501")
