"""Open bugs in the resumption of a gateway's sessions."""

import os
import signal

import pytest
from psycopg import errors
from support.cluster import run_cluster
from support.failover import open_gateway_connections, switch_primary


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--standbys=1", "--loaders=1", "--scan-workers=0") as cluster:
        yield cluster


@pytest.fixture
def connect(cluster):
    with open_gateway_connections(cluster, sslmode="disable", prepare_threshold=None) as open_connection:
        open_connection().execute("DROP TABLE IF EXISTS items; CREATE TABLE items (id int)")
        yield open_connection


@pytest.mark.xfail(strict=True, raises=errors.InvalidSqlStatementName, reason="any error of a restore drops it")
def test_a_prepared_statement_survives_a_lock_timeout_during_the_resumption(cluster, connect):
    session = connect()
    session.execute("SET lock_timeout = '100ms'; PREPARE count_items AS SELECT count(*) FROM items")
    gateway_id = cluster.get_node("gateway-1")["pid"]
    os.kill(gateway_id, signal.SIGSTOP)
    try:
        switch_primary(cluster)
        migration = cluster.connect_primary()
        migration.execute("BEGIN; LOCK TABLE items")
    finally:
        os.kill(gateway_id, signal.SIGCONT)
    with migration:
        session.execute("SELECT 1")
    assert session.execute("EXECUTE count_items").fetchone() == (0,)
