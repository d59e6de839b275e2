"""Open bugs in the resumption of a gateway's sessions."""

import os
import select
import signal

import pytest
from cluster.test_interrupted_requests import (
    CLOSED,
    FLUSH,
    INSERT,
    SYNC,
    build_query,
    build_statement,
    read_replies,
    send_messages,
    wait_until_active,
)
from psycopg import errors
from support.cluster import run_cluster
from support.failover import open_gateway_connections, replace_primary, switch_primary
from support.protocol import build_execute_message, build_portal_messages


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--standbys=1", "--loaders=1", "--scan-workers=0") as cluster:
        yield cluster


@pytest.fixture
def connect(cluster):
    with open_gateway_connections(cluster, sslmode="disable", prepare_threshold=None) as open_connection:
        open_connection().execute("DROP TABLE IF EXISTS items; CREATE TABLE items (id int)")
        yield open_connection


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a bound BEGIN fails, and leaves no aborted block")
def test_a_bound_begin_does_not_split_its_transaction(cluster, connect):
    session = connect()
    send_messages(session, *build_portal_messages("", "BEGIN"), FLUSH)
    assert select.select([session], [], [], 120)[0]  # BindComplete has arrived
    replace_primary(cluster, "switchover")
    first_request = [build_execute_message(""), *build_statement(INSERT), SYNC]
    send_messages(session, *first_request, *build_query(INSERT), *build_query("COMMIT"))
    replies = read_replies(session, 6)
    assert connect().execute("SELECT count(*) FROM items").fetchone() in [(0,), (2,)], replies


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the analysis does not follow EXECUTE to its statement")
def test_a_session_is_closed_if_an_interrupted_execute_calls_set_config(cluster, connect):
    session = connect()
    session.execute("PREPARE select_tenant AS SELECT set_config('app.tenant', $1, false), pg_sleep(600)")
    send_messages(session, *build_query("EXECUTE select_tenant('2')"))
    wait_until_active(connect(), session)
    replace_primary(cluster, "switchover")
    assert read_replies(session, 2) == ["08007", CLOSED]
