"""The primary explains the time of its slow transactions."""

import re
import threading
import time

from support.cluster import wait_until


def test_a_slow_transaction_is_logged_and_counted_with_the_cause_of_its_holder(create_cluster):
    cluster = create_cluster(settings=["slow_transaction_ms=200"])

    def get_metric(name):
        return next(node for node in cluster.get_status()["nodes"] if node["role"] == "primary")["metrics"][name]

    with cluster.connect_primary() as holder, cluster.connect_primary() as waiter:
        holder.execute("CREATE TABLE counters (id int PRIMARY KEY, value int)")
        holder.execute("INSERT INTO counters VALUES (1, 0)")
        time.sleep(1)  # each loop logs at most one transaction a second
        holder.execute("BEGIN")
        holder.execute("UPDATE counters SET value = 1")
        thread = threading.Thread(target=waiter.execute, args=("UPDATE counters SET value = 2",))
        thread.start()
        wait_until(lambda: get_metric("lock_waits") == 1, "the second UPDATE waits")
        time.sleep(1)
        holder.execute("COMMIT")
        thread.join()

    assert get_metric("slow_lock_client_us") >= 1_000_000
    log_text = "".join(path.read_text() for path in cluster.directory.glob("logs/primary*.log"))
    assert re.search(r"slow transaction of session \d+: .*lock_client \d{4,}\.\d ms", log_text)
