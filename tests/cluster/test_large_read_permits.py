"""A statement that waits for its client or for a row lock has no permit, so it delays no other large read."""

import contextlib

import pytest
from support.cluster import run_cluster, wait_until

OPTIONS = ["--log-nodes=1", "--page-servers=1", "--standbys=0", "--loaders=0", "--scan-workers=0"]
BUSY_BYTES = 32 << 20  # an eighth of memory_bytes
# If each kept one of the 8 permits until its timeout of 1 s, the last would start after wait_until() has timed out.
STATEMENT_COUNT = 800
TIMEOUT_SECONDS = 90


@pytest.fixture
def cluster(tmp_path):
    with run_cluster(tmp_path, *OPTIONS, settings=["primary.thread_count=1"]) as cluster:
        with cluster.connect_primary() as holder:
            holder.execute(
                """CREATE TABLE documents (id int PRIMARY KEY, version int, body text);
                INSERT INTO documents SELECT n, 0, repeat('x', 20000) FROM generate_series(1, 2) n;
                DECLARE held CURSOR WITH HOLD FOR SELECT lpad(n::text, 10000) FROM generate_series(1, 4000) n"""
            )
            wait_until(lambda: get_metric(cluster, "session_memory_bytes") > BUSY_BYTES, "the session memory is busy")
            yield cluster


def get_metric(cluster, name):
    return cluster.get_node("primary-1")["metrics"][name]


@contextlib.contextmanager
def start_statements(cluster, query):
    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(contextlib.closing(cluster.connect_primary())) for _ in range(STATEMENT_COUNT)]
        for session in sessions:
            session.pgconn.send_query(query)
        yield


def test_idle_cursors_keep_no_permit(cluster):
    query = b"BEGIN; DECLARE page CURSOR FOR SELECT id, length(body) FROM documents; FETCH 2 FROM page"
    count_query = "SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction'"
    with cluster.connect_primary() as observer, start_statements(cluster, query):
        wait_until(
            lambda: observer.execute(count_query).fetchone()[0] == STATEMENT_COUNT,
            "each cursor has fetched",
            TIMEOUT_SECONDS,
        )


def test_lock_waiters_keep_no_permit(cluster):
    with cluster.connect_primary() as locker:
        locker.execute("BEGIN; SELECT FROM documents WHERE id = 1 FOR UPDATE")
        with start_statements(cluster, b"SELECT id FROM documents FOR SHARE"):
            wait_until(
                lambda: get_metric(cluster, "lock_waits") == STATEMENT_COUNT, "each statement waits", TIMEOUT_SECONDS
            )
