"""The primary's cached key ranges beside loads, DDL, savepoints, old snapshots, eviction and a switchover."""

import random
import time

import pytest
from support.loading import run_load, write_csv

KEY_COUNT = 3000
GROUP_COUNT = 30
STEP_COUNT = 48
RANGE_STARTS = range(0, KEY_COUNT, 100)


class ModelledTable:
    """Changes table `items` at random, and keeps its expected rows as a dict from id to (category, revision)."""

    def __init__(self, cluster, writer):
        self.cluster = cluster
        self.writer = writer
        self.random = random.Random(1)
        self.revision = 0
        self.rows = {}
        writer.execute("""CREATE TABLE items (id int PRIMARY KEY, category int, revision int);
            CREATE INDEX items_category ON items (category)""")
        self.load_rows("upsert")

    def generate_rows(self, row_count):
        self.revision += 1
        keys = self.random.sample(range(KEY_COUNT), row_count)
        return {key: (self.random.randrange(GROUP_COUNT), self.revision) for key in keys}

    def load_rows(self, mode):
        rows = self.generate_rows(KEY_COUNT // 3)
        if mode == "delete":
            records = ["id", *map(str, rows)]
            self.rows = {key: row for key, row in self.rows.items() if key not in rows}
        else:
            records = ["id,category,revision", *(f"{key},{row[0]},{row[1]}" for key, row in rows.items())]
            self.rows = {} if mode == "replace-table" else self.rows
            self.rows |= {key: row for key, row in rows.items() if mode != "update" or key in self.rows}
        text = "".join(f"{record}\n" for record in records)
        options = ["--on-conflict=replace"] if mode == "upsert" else []
        self.cluster.run_command("load", "--table=items", f"--mode={mode}", *options, "-", input=text)

    def write_rows(self):
        """Each INSERT tests the cache's proof that a key is absent."""
        for key, row in self.generate_rows(20).items():
            statement = "INSERT INTO items VALUES (%s, %s, %s) ON CONFLICT DO NOTHING"
            assert self.writer.execute(statement, (key, *row)).rowcount == (key not in self.rows)
            if key in self.rows and row[0] % 2:
                self.writer.execute("DELETE FROM items WHERE id = %s", (key,))
                del self.rows[key]
                continue
            self.writer.execute("UPDATE items SET category = %s, revision = %s WHERE id = %s", (*row, key))
            self.rows[key] = row

    def roll_back_writes(self):
        self.writer.execute("BEGIN")
        self.write_rows()
        saved_rows = dict(self.rows)
        self.writer.execute("SAVEPOINT s")
        if self.random.random() < 0.3:
            self.writer.execute("TRUNCATE items")
            self.rows = {}
        self.write_rows()
        self.check_ranges(self.writer, self.rows)
        self.writer.execute("ROLLBACK TO s")
        self.rows = saved_rows
        self.check_ranges(self.writer, self.rows)
        self.writer.execute("COMMIT")

    def change_definition(self):
        statements = [
            "DROP INDEX items_category; CREATE INDEX items_category ON items (category)",
            "ALTER TABLE items ALTER revision TYPE bigint; ALTER TABLE items ALTER revision TYPE int",
        ]
        self.writer.execute(self.random.choice(statements))

    def check_ranges(self, connection, rows):
        all_rows = sorted((key, *row) for key, row in rows.items())
        for _ in range(12):
            first, category = self.random.choice(RANGE_STARTS), self.random.randrange(GROUP_COUNT)
            condition, expected_rows = self.random.choice(
                [
                    (f"id BETWEEN {first} AND {first + 149}", [row for row in all_rows if 0 <= row[0] - first < 150]),
                    (f"category = {category}", [row for row in all_rows if row[1] == category]),
                ]
            )
            order, limit = self.random.choice(["ASC", "DESC"]), self.random.choice([5, 200])
            query = f"SELECT * FROM items WHERE {condition} ORDER BY id {order} LIMIT {limit}"
            assert connection.execute(query).fetchall() == sorted(expected_rows, reverse=order == "DESC")[:limit], query


@pytest.mark.parametrize("cache_bytes", [256 << 10, 64 << 20])
def test_ranges_equal_a_model(create_cluster, cache_bytes):
    cluster = create_cluster("--standbys=1", "--scan-workers=0", settings=[f"primary.cache_bytes={cache_bytes}"])
    cluster.primary_url = cluster.get_status()["stable_primary_url"]
    with cluster.connect_primary() as writer, cluster.connect_primary() as reader:
        table = ModelledTable(cluster, writer)
        for step in range(STEP_COUNT):
            if step == STEP_COUNT // 2:
                cluster.run_command("primary switchover")
            if step % 15 == 7:
                table.change_definition()
            snapshot_rows = dict(table.rows)
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            if step % 12 == 5:
                table.load_rows(["update", "delete", "upsert", "replace-table"][step // 12])
            elif step % 3 == 0:
                table.write_rows()
            else:
                table.roll_back_writes()
            if step % 8 == 0:
                time.sleep(0.12)  # the primary drops the recent versions, and applies them to the cached ranges
            table.check_ranges(writer, table.rows)
            table.check_ranges(reader, snapshot_rows)
            reader.execute("COMMIT")
            table.check_ranges(reader, table.rows)
    assert sum(node["metrics"].get("range_cache_hits", 0) for node in cluster.list_nodes("primary")) > 0


@pytest.mark.parametrize(("row_count", "body_bytes"), [(3000, 10), (100, 30_000)])
def test_reads_of_some_columns_do_not_affect_whole_rows(cluster, administrator, row_count, body_bytes):
    """Long ranges and wide rows are not cached, so page servers return only the columns in use."""
    administrator.execute("DROP TABLE IF EXISTS pages; CREATE TABLE pages (id int PRIMARY KEY, body text, hits int)")
    body = "x" * body_bytes
    records = "".join(f"{key},{body},{key}\n" for key in range(0, row_count, 2))
    cluster.run_command("load", "--table=pages", "-", input=f"id,body,hits\n{records}")
    administrator.execute("INSERT INTO pages SELECT i, %s, i FROM generate_series(1, %s, 2) i", (body, row_count))
    administrator.execute("ALTER TABLE pages ADD rank int DEFAULT 5")
    cluster.run_command("load", "--table=pages", "--mode=update", "-", input=f"id,rank\n{row_count - 1},6\n")
    expected_rows = [(key, body, key, 6 if key == row_count - 1 else 5) for key in range(row_count)]
    for _ in range(2):
        assert administrator.execute("SELECT count(*) FROM pages").fetchone() == (row_count,)
        rows = administrator.execute("SELECT hits, rank FROM pages ORDER BY id DESC").fetchall()
        assert rows[::-1] == [row[2:] for row in expected_rows]
        assert administrator.execute("TABLE pages ORDER BY id").fetchall() == expected_rows
        administrator.execute("UPDATE pages SET hits = other.hits FROM pages other WHERE other.id = pages.hits")


def test_repeated_probes_of_other_indexes_need_no_page_server(cluster, administrator):
    administrator.execute("CREATE TABLE tickets (id int PRIMARY KEY, author int, assignee int)")
    administrator.execute("CREATE INDEX ON tickets (author); CREATE INDEX ON tickets (assignee)")
    rows = [(i, i % 100, i % 99) for i in range(1000)]
    run_load(
        cluster, "--table=tickets", write_csv(cluster.directory / "tickets.csv", rows, ["id", "author", "assignee"])
    )

    def count_page_reads_of_query():
        previous_count = cluster.list_nodes("primary")[0]["metrics"]["range_page_reads"]
        assert administrator.execute("SELECT id FROM tickets WHERE author = 5 OR assignee = 5").rowcount == 20
        return cluster.list_nodes("primary")[0]["metrics"]["range_page_reads"] - previous_count

    assert count_page_reads_of_query() > 0
    assert count_page_reads_of_query() == 0
