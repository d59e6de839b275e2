"""One replica merges a large shard, and the other serves the files that it has received."""

import hashlib
import random

from support.cluster import wait_until
from support.loading import run_load, write_csv

# Incompressible rows that fill more than one segment of 64 MiB.
ROW_COUNT = 1_500
VALUE_BYTES = 50_000
SETTINGS = ["minimum_history_ms=200", "read_lease_ms=500", "minimum_shard_bytes=268435456"]


def make_value(key, generation):
    return random.Random(key * 2 + generation).randbytes(VALUE_BYTES)


def load_values(cluster, keys, generation):
    rows = ((key, "\\x" + make_value(key, generation).hex()) for key in keys)
    path = write_csv(cluster.import_directory / "blobs.csv", rows, ("id", "value"))
    run_load(cluster, "--table=blobs", "--on-conflict=replace", path)


def test_receiver_serves_an_output_of_several_segments(create_cluster):
    cluster = create_cluster("--page-servers=2", settings=SETTINGS)
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE blobs (id integer PRIMARY KEY, value bytea)")
    load_values(cluster, range(ROW_COUNT), 0)
    load_values(cluster, range(0, ROW_COUNT, 2), 1)

    def find_receiver():
        return next(
            (node for node in cluster.list_nodes("page_server") if node["metrics"]["received_compactions"]), None
        )

    receiver = wait_until(find_receiver, "a page server has received a merge")
    assert receiver["metrics"]["compactions"] == 0
    assert 64 << 20 < receiver["metrics"]["stored_bytes"] < ROW_COUNT * VALUE_BYTES * 1.1
    cluster.kill_node(next(n["name"] for n in cluster.list_nodes("page_server") if n["name"] != receiver["name"]))
    with cluster.connect_scan() as connection:
        digests = connection.execute("SELECT md5(value) FROM blobs ORDER BY id").fetchall()
    assert digests == [(hashlib.md5(make_value(key, 1 - key % 2)).hexdigest(),) for key in range(ROW_COUNT)]
