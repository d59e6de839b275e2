"""Table locks and advisory locks use bounded CPU time and memory on the primary."""

import contextlib
import time

import pytest
from psycopg import errors
from support.processes import read_cpu_seconds

WAITER_COUNT = 400


def test_long_lock_queue_uses_little_cpu_time(cluster):
    process_ids = [node["pid"] for node in cluster.list_nodes("primary")]
    with contextlib.ExitStack() as stack:
        holder, *waiters = (
            stack.enter_context(contextlib.closing(cluster.connect_primary())) for _ in range(WAITER_COUNT + 1)
        )
        holder.execute("BEGIN; SELECT pg_advisory_xact_lock_shared(1)")
        for index, waiter in enumerate(waiters):
            waiter.pgconn.send_query(b"SELECT pg_advisory_xact_lock%s(1)" % (b"_shared" if index % 4 == 3 else b""))
        time.sleep(0.5)
        start_seconds = sum(map(read_cpu_seconds, process_ids))
        time.sleep(2)
        assert sum(map(read_cpu_seconds, process_ids)) - start_seconds < 1
        holder.execute("COMMIT")
        assert [waiter.pgconn.get_result().ntuples for waiter in waiters] == [1] * WAITER_COUNT


@pytest.mark.parametrize("function", ["pg_advisory_lock", "pg_advisory_xact_lock"])
def test_advisory_locks_count_toward_memory_bytes(create_cluster, function):
    cluster = create_cluster(settings=[f"primary.memory_bytes={16 << 20}"])
    query = f"BEGIN; SELECT count({function}({{}}, i)) FROM generate_series(1, 60000) i"
    with cluster.connect_primary() as first, cluster.connect_primary() as second:
        first.execute(query.format(1))
        with pytest.raises(errors.OutOfMemory, match="memory_bytes"):
            second.execute(query.format(2))
        first.execute("COMMIT; SELECT pg_advisory_unlock_all()")
        second.execute("ROLLBACK; " + query.format(2))
