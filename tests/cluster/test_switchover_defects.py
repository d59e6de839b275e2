"""Open bugs of a switchover."""

import concurrent.futures
import contextlib
import time

import psycopg
import pytest
from support.failover import open_gateway_connections, switch_primary


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="new transactions are delayed for only 50 ms")
def test_a_switchover_interrupts_no_overlapping_short_transactions(create_cluster):
    cluster = create_cluster("--standbys=1", "--loaders=1", "--scan-workers=0")
    with open_gateway_connections(cluster) as connect, concurrent.futures.ThreadPoolExecutor(2) as executor:
        older, newer = connect(), connect()
        older.execute("BEGIN")
        switchover = executor.submit(switch_primary, cluster, "--grace-seconds=8")
        while not switchover.done():
            # The older transaction ends once the newer one has begun, or once the primary evidently delays that.
            beginning = executor.submit(newer.execute, "BEGIN")
            concurrent.futures.wait([beginning], timeout=5)
            with contextlib.suppress(psycopg.OperationalError):
                older.execute("COMMIT")
            beginning.result()
            older, newer = newer, older
            time.sleep(0.1)
    assert switchover.result()["interrupted_transactions"] == 0
