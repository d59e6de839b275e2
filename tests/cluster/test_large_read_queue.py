"""While the session memory is busy, statements that hold more than 32 KiB of rows wait for a permit."""

import contextlib

import pytest
from support.cluster import run_cluster, wait_until

OPTIONS = ["--log-nodes=1", "--page-servers=1", "--standbys=0", "--loaders=1", "--scan-workers=0"]
ROW_COUNT = 1000
BUSY_BYTES = 32 << 20  # an eighth of memory_bytes


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), *OPTIONS, settings=["primary.thread_count=1"]) as cluster:
        with cluster.connect_primary() as connection:
            connection.execute(
                f"""CREATE TABLE documents (id int PRIMARY KEY, rank int, tag int, body text);
                CREATE INDEX ON documents (rank); CREATE INDEX ON documents (tag);
                INSERT INTO documents SELECT n, -n, n % 7, lpad(n::text, 1000) FROM generate_series(1, {ROW_COUNT}) n"""
            )
        yield cluster


def test_burst_of_large_reads_succeeds(cluster):
    """Together, the sorts buffer over twice memory_bytes."""
    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(contextlib.closing(cluster.connect_primary())) for _ in range(600)]
        for session in sessions:
            session.pgconn.send_query(b"SELECT id FROM documents ORDER BY body OFFSET %d" % (ROW_COUNT - 1))
        results = [session.pgconn.get_result() for session in sessions]
    assert {(result.error_message, result.ntuples) for result in results} == {(b"", 1)}


@pytest.mark.parametrize(
    "query",
    [
        "SELECT * FROM documents",
        "SELECT * FROM documents ORDER BY id DESC",
        "SELECT * FROM documents WHERE rank < 0 ORDER BY rank",
        "SELECT * FROM documents WHERE tag IN (1, 2, 5) ORDER BY tag, id",
        "SELECT * FROM documents WHERE rank > -300 OR tag = 3 ORDER BY id",
        "SELECT * FROM documents a JOIN documents b ON b.id BETWEEN a.id AND a.id + 99 WHERE a.id < 4 ORDER BY 1, 5",
    ],
)
def test_queued_read_returns_each_row_once(cluster, query):
    with cluster.connect_primary() as reader, cluster.connect_primary() as holder:
        expected_rows = reader.execute(query).fetchall()
        assert len(expected_rows) >= 300
        holder.execute("DECLARE held CURSOR WITH HOLD FOR SELECT lpad(n::text, 10000) FROM generate_series(1, 4000) n")
        wait_until(
            lambda: cluster.get_node("primary-1")["metrics"]["session_memory_bytes"] > BUSY_BYTES,
            f"session_memory_bytes exceeds {BUSY_BYTES}",
        )
        assert reader.execute(query).fetchall() == expected_rows
        holder.execute("CLOSE held")
