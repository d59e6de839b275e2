"""A standby fetches the previous primary's hot rows when it takes over."""

from support.cluster import wait_until
from support.loading import create_items_table, generate_items, run_load, write_csv

HOT_ROW_COUNT = 500


def read_counters(connection):
    query = "SELECT counter FROM items WHERE id = %s"
    return [connection.execute(query, [item_id]).fetchone() for item_id in range(HOT_ROW_COUNT)]


def test_new_primary_has_the_newest_versions_of_the_hot_rows(create_cluster):
    cluster = create_cluster(settings=["cache_bytes=8388608"])
    with cluster.connect_primary() as connection:
        create_items_table(connection, "items")
        path = write_csv(cluster.import_directory / "items.csv", generate_items(range(10 * HOT_ROW_COUNT), 0))
        run_load(cluster, "--table=items", path)
        read_counters(connection)
        read_counters(connection)
        nodes = [*cluster.list_nodes("primary"), *cluster.list_nodes("standby")]
        (primary,) = [node["name"] for node in nodes if "term" in node["metrics"]]
        (standby,) = [node["name"] for node in nodes if node["name"] != primary]
        wait_until(lambda: cluster.get_node(standby)["metrics"]["hot_keys"] == HOT_ROW_COUNT, "the keys are copied")
        connection.execute("UPDATE items SET counter = 7 WHERE id = 0; DELETE FROM items WHERE id = 1")
    cluster.kill_node(primary)
    wait_until(lambda: cluster.get_node(standby)["metrics"].get("warmed_keys") == HOT_ROW_COUNT, "the cache is warm")
    with cluster.connect_primary() as connection:
        assert read_counters(connection) == [(7,), None] + [(0,)] * (HOT_ROW_COUNT - 2)
    assert cluster.get_node(standby)["metrics"]["cache_misses"] == 0
