"""The rows that a scan worker has fetched ahead for a client that does not read count as session memory."""

import contextlib
import select

import psycopg
from support.cluster import wait_until

OPTIONS = ["--log-nodes=1", "--page-servers=1", "--standbys=0", "--loaders=1", "--scan-workers=1"]
MEMORY_BYTES = 16 << 20
# A paused reader has 256 KiB of unsent rows and as many fetched ones, which its account rounds down by up to 64 KiB.
MAXIMUM_READER_COUNT = MEMORY_BYTES // (448 << 10)


def test_paused_readers_share_the_session_memory(create_cluster):
    settings = [f"scan_worker.memory_bytes={MEMORY_BYTES}", "scan_worker.thread_count=1"]
    cluster = create_cluster(*OPTIONS, settings=settings)
    sql_port = int(cluster.get_node("scan-1")["address"].rpartition(":")[2]) + 2

    def connect():
        return contextlib.closing(cluster.connect_scan(host="127.0.0.1", port=sql_port))

    def has_few_readers():
        query = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND pid <> pg_backend_pid()"
        with contextlib.suppress(psycopg.OperationalError), connect() as observer:  # the memory may still be full
            return observer.execute(query).fetchone()[0] <= MAXIMUM_READER_COUNT

    with contextlib.ExitStack() as stack:
        for _ in range(2 * MAXIMUM_READER_COUNT):
            reader = stack.enter_context(connect())
            reader.pgconn.send_query(b"SELECT n, repeat('x', 200) FROM generate_series(1, 10000000) n")
            assert select.select([reader], [], [], 120)[0]
        wait_until(has_few_readers, f"at most {MAXIMUM_READER_COUNT} readers hold rows")
