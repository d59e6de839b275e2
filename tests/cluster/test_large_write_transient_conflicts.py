"""A large write takes effect at its commit, so only a conflict that still exists then violates a constraint."""

import pytest
from support.backups import SMALL_CLUSTER
from support.cluster import run_cluster, wait_until
from support.sql_results import run_simple_query

ROW_COUNT = 1000
SCHEMA = f"""
DROP TABLE IF EXISTS bookings, ports;
CREATE TABLE ports (id int PRIMARY KEY);
INSERT INTO ports SELECT generate_series(1, {2 * ROW_COUNT});
CREATE TABLE bookings (id int PRIMARY KEY, code int UNIQUE, port int REFERENCES ports);
CREATE INDEX ON bookings (port);
"""
LARGE_INSERT = f"INSERT INTO bookings SELECT id, id, id FROM ports WHERE id <= {ROW_COUNT}"
LARGE_DELETE = f"DELETE FROM ports WHERE id <= {ROW_COUNT}"
# A large write, a conflicting short write, the statement that undoes it, and the SQLSTATE without that statement.
CONFLICTS = {
    "primary_key": (LARGE_INSERT, "INSERT INTO bookings VALUES (7)", "DELETE FROM bookings WHERE id = 7", "23505"),
    "unique_index": (LARGE_INSERT, "INSERT INTO bookings VALUES (0, 7)", "DELETE FROM bookings WHERE id = 0", "23505"),
    "parent": (LARGE_INSERT, "DELETE FROM ports WHERE id = 7", "INSERT INTO ports VALUES (7)", "23503"),
    "child": (LARGE_DELETE, "INSERT INTO bookings VALUES (0, 0, 7)", "DELETE FROM bookings WHERE id = 0", "23503"),
}
STATE_QUERY = "SELECT (SELECT count(*) FROM ports), count(*), sum(code), sum(port) FROM bookings"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), *SMALL_CLUSTER) as started_cluster:
        yield started_cluster


def wait_until_commits_are_checked(cluster):
    """The primary keeps the versions of a commit until it has checked them against each sealed load."""
    wait_until(lambda: cluster.get_node("primary-1")["metrics"]["recent_version_bytes"] == 0, "no version is left")


@pytest.mark.parametrize("is_undone", [True, False])
@pytest.mark.parametrize("conflict", CONFLICTS)
def test_only_a_remaining_conflict_fails_the_commit(cluster, administrator, conflict, is_undone):
    large_write, short_write, undo_statement, sqlstate = CONFLICTS[conflict]
    administrator.execute(SCHEMA)
    with administrator.transaction(force_rollback=True):
        administrator.execute(large_write if is_undone else short_write)
        expected_state = administrator.execute(STATE_QUERY).fetchall()
    with cluster.connect_primary() as large, cluster.connect_scan() as scan:
        large.execute(f"SET sidedb.statement_row_budget = 100; BEGIN; {large_write}")
        administrator.execute(short_write)
        wait_until_commits_are_checked(cluster)
        if is_undone:
            administrator.execute(undo_statement)
        assert run_simple_query(large, "COMMIT").sqlstate == (None if is_undone else sqlstate)
        for connection in (administrator, scan):
            assert connection.execute(STATE_QUERY).fetchall() == expected_state
    if is_undone and large_write == LARGE_INSERT:
        assert administrator.execute("SELECT * FROM bookings WHERE id = 7").fetchall() == [(7, 7, 7)]
        assert administrator.execute("SELECT id FROM bookings WHERE code = 7").fetchall() == [(7,)]
