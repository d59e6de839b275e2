"""The unread keys of a slow fragment move to the workers that have finished theirs."""

import pytest
from support.cluster import run_cluster, wait_until

ROW_COUNT = 6_000_000
# The fragment with the least keys spends about two seconds on one of its first batches.
STALLING_ITEMS = "items WHERE CASE WHEN id < 40000 THEN length(md5(repeat(id::text, 3000))) ELSE 1 END > 0"
QUERIES = {
    "gathered": f"SELECT count(*), sum(id) FROM {STALLING_ITEMS}",
    "partitioned": f"""SELECT sum(row_count), sum(total)
        FROM (SELECT count(*) AS row_count, sum(id) AS total FROM {STALLING_ITEMS} GROUP BY id % 300000) totals""",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ["--log-nodes=1", "--page-servers=2", "--standbys=0", "--loaders=2", "--scan-workers=2"]
    with run_cluster(tmp_path_factory.mktemp("cluster"), *options, settings=["scan_worker.thread_count=1"]) as started:
        with started.connect_primary() as primary:
            primary.execute("CREATE TABLE items (id int PRIMARY KEY)")
        path = started.directory / "items.csv"
        path.write_text("id\n" + "".join(f"{number}\n" for number in range(ROW_COUNT)))
        started.run_command("load", "--table=items", path)
        yield started


@pytest.mark.parametrize("coordinator", ["scan-1", "scan-2"])
@pytest.mark.parametrize("query", QUERIES.values(), ids=QUERIES)
def test_moved_keys_are_read_exactly_once(cluster, coordinator, query):
    node = cluster.get_node(coordinator)
    with cluster.connect_scan(host="127.0.0.1", port=int(node["address"].rpartition(":")[2]) + 2) as scan:

        def has_moved_rows():
            """Nothing moves if a busy machine delays the other fragment for as long as the stall."""
            assert scan.execute(query).fetchone() == (ROW_COUNT, ROW_COUNT * (ROW_COUNT - 1) // 2)
            return cluster.get_node(coordinator)["metrics"]["moved_rows"] > node["metrics"]["moved_rows"]

        wait_until(has_moved_rows, "a fragment has given up keys")
