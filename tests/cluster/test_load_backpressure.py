"""Loads wait for the page servers instead of slowing the reads of transactions."""

import concurrent.futures

from support.loading import run_load, write_csv

ROW_COUNT = 300_000
SESSION_COUNT = 4
LOADS_PER_SESSION = 20


def count_read_blocks(cluster):
    return sum(
        node["metrics"]["cache_hits"] + node["metrics"]["cache_misses"] for node in cluster.list_nodes("page_server")
    )


def test_update_loads_leave_a_bounded_number_of_runs(cluster, tmp_path):
    def run_updates(first_key):
        with cluster.connect_scan() as scan:
            scan.execute("SET sidedb.load_mode = 'update'")
            for price in range(1, LOADS_PER_SESSION + 1):
                with scan.cursor().copy("COPY rates FROM STDIN") as copy:
                    copy.write("".join(f"{key}\t{price}\n" for key in range(first_key, ROW_COUNT, 500)))

    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE rates (id int PRIMARY KEY, price int)")
        run_load(cluster, "--table=rates", write_csv(tmp_path / "a.csv", [[key] for key in range(ROW_COUNT)], ["id"]))
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(run_updates, range(SESSION_COUNT)))
        initial_count = count_read_blocks(cluster)
        first_keys = range(500, ROW_COUNT, 5000)
        for key in first_keys:
            rows = primary.execute("SELECT price FROM rates WHERE id >= %s AND id < %s", [key, key + SESSION_COUNT])
            assert rows.fetchall() == [(LOADS_PER_SESSION,)] * SESSION_COUNT
        assert (count_read_blocks(cluster) - initial_count) / len(first_keys) < 50
