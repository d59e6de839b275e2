"""A scan worker computes a COPY TO that is too large for the primary, which passes its rows on."""

import pytest
from psycopg import errors
from support.backups import SMALL_CLUSTER
from support.cluster import run_cluster, wait_until

# More than the sockets hold, so the worker waits for the client.
ENDLESS_COPY = "COPY (SELECT repeat('x', 1000), a.id + b.id FROM items a, items b) TO STDOUT"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), *SMALL_CLUSTER) as cluster:
        with cluster.connect_primary() as primary:
            primary.execute("CREATE TYPE state AS ENUM ('new'); CREATE TABLE items (id int PRIMARY KEY, state state)")
            primary.execute("INSERT INTO items SELECT generate_series(1, 20000), 'new'")
        yield cluster


def copy_rows(connection, query):
    with connection.cursor().copy(f"COPY ({query}) TO STDOUT") as copy:
        return list(copy.rows())


def count_offloaded_statements(cluster):
    return sum(node["metrics"]["offloaded_statements"] for node in cluster.list_nodes("scan_worker"))


def test_copy_beyond_the_budget_has_the_view_of_its_transaction(cluster, administrator):
    administrator.execute("SET sidedb.statement_row_budget = 100; BEGIN ISOLATION LEVEL REPEATABLE READ")
    administrator.execute("DELETE FROM items WHERE id = 1")
    with cluster.connect_primary() as other_session:
        other_session.execute("INSERT INTO items VALUES (0, 'new')")
        rows = copy_rows(administrator, "SELECT * FROM items ORDER BY id")
        other_session.execute("DELETE FROM items WHERE id = 0")
    administrator.execute("ROLLBACK; SET sidedb.statement_row_budget = 100; SET sidedb.offload = off")
    assert rows == [(str(key), "new") for key in range(2, 20001)]
    with pytest.raises(errors.ProgramLimitExceeded):
        copy_rows(administrator, "TABLE items")


@pytest.mark.parametrize(("offload", "offloaded_count"), [("on", 1), ("off", 0)])
def test_wide_rows_within_the_budget_are_copied_once(cluster, administrator, offload, offloaded_count):
    administrator.execute(f"SET sidedb.offload = {offload}")
    earlier_count = count_offloaded_statements(cluster)
    rows = copy_rows(administrator, "SELECT id, repeat(id::text, 200) FROM items ORDER BY id")
    assert rows == [(str(key), str(key) * 200) for key in range(1, 20001)]
    assert count_offloaded_statements(cluster) - earlier_count == offloaded_count


def test_error_of_a_late_row_fails_the_copy(administrator):
    administrator.execute("SET sidedb.statement_row_budget = 100")
    with pytest.raises(errors.DivisionByZero):
        copy_rows(administrator, "SELECT repeat('x', 100), 1 / (20000 - id) FROM items")


def test_canceled_copy_ends(administrator):
    with pytest.raises(errors.QueryCanceled), administrator.cursor().copy(ENDLESS_COPY) as copy:
        copy.read()
        administrator.cancel_safe()
        while copy.read():
            pass


def test_failure_of_the_worker_fails_the_copy(cluster, administrator):
    [worker] = cluster.list_nodes("scan_worker")
    with pytest.raises(errors.SerializationFailure), administrator.cursor().copy(ENDLESS_COPY) as copy:
        copy.read()
        cluster.kill_node(worker["name"])
        while copy.read():
            pass
    cluster.start_node(worker["name"])
    wait_until(lambda: cluster.get_node(worker["name"])["state"] == "up", "the worker is up")
