"""A switchover beside transactions that always overlap."""

import concurrent.futures
import contextlib
import time

import psycopg
from support.failover import open_gateway_connections, switch_primary


def test_a_switchover_interrupts_no_overlapping_short_transactions(create_cluster):
    cluster = create_cluster("--standbys=1", "--loaders=1", "--scan-workers=0")
    with open_gateway_connections(cluster) as connect, concurrent.futures.ThreadPoolExecutor(2) as executor:
        older, newer = connect(), connect()
        older.execute("BEGIN")
        switchover = executor.submit(switch_primary, cluster, "--grace-seconds=60")
        while not switchover.done():
            # The older transaction ends once the newer one has begun, or after 0.3 s if the primary delays that.
            beginning = executor.submit(newer.execute, "BEGIN")
            concurrent.futures.wait([beginning], timeout=0.3)
            with contextlib.suppress(psycopg.OperationalError):
                older.execute("COMMIT")
            beginning.result()
            older, newer = newer, older
            time.sleep(0.1)
    assert switchover.result()["interrupted_transactions"] == 0
