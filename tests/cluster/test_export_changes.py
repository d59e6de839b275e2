"""A copy that applies each `sidedb export --since` equals the table, whatever has changed the table in between."""

import csv
import itertools
import json
import os
import random
import subprocess

import pytest
from support.cluster import run_cluster, wait_until
from support.loading import run_load, write_csv

SEEDS = os.environ.get("SIDEDB_EXPORT_SEEDS", "1").split()
ROW_COUNT = 6000
# Flushes, merges and splits happen between the exports, and large statements run as loads.
SETTINGS = [
    "minimum_history_ms=100",
    "flush_interval_ms=200",
    "minimum_shard_bytes=65536",
    "statement_row_budget=1000",
    "load_revert_seconds=3600",
]
HEADER = ("id", "amount", "note")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), settings=SETTINGS) as started_cluster:
        yield started_cluster


def execute_sql(cluster, statement):
    with cluster.connect_primary() as connection:
        connection.execute(statement)


class TableCopy:
    """The rows of a table as a consumer of its exports has them: the CSV fields by column name, for each `id`."""

    def __init__(self, cluster, table, directory):
        self.cluster = cluster
        self.table = table
        self.directories = (directory / f"export-{index}" for index in itertools.count())
        self.rows = {}
        self.lsn = None

    def apply_export(self):
        """Returns the export's row count. Raises CalledProcessError with stderr if it is refused."""
        directory = next(self.directories)
        options = [f"--table={self.table}", "--format=csv", "--json", f"--to=file://{directory}"]
        options += [f"--since={self.lsn}"] if self.lsn else []
        result = self.cluster.run_command("export", *options, check=False)
        result.check_returncode()
        columns = [column["name"] for column in json.loads((directory / "_manifest.json").read_text())["columns"]]
        columns = [name for name in columns if name != "_deleted"]
        self.rows = {key: {name: row.get(name, "") for name in columns} for key, row in self.rows.items()}
        changes = [row for path in directory.glob("*.csv") for row in csv.DictReader(path.read_text().splitlines())]
        assert len({row["id"] for row in changes}) == len(changes)
        for row in changes:
            self.rows.pop(row["id"], None)
            if row.pop("_deleted", "f") == "f":
                self.rows[row["id"]] = row
        self.lsn = json.loads(result.stdout)["lsn"]
        assert self.rows == self.read_table()
        return len(changes)

    def read_table(self):
        with self.cluster.connect_scan(options="-c TimeZone=UTC") as scan:
            scan.execute(f"SET sidedb.snapshot_lsn = {self.lsn}")
            with scan.cursor().copy(f"COPY {self.table} TO STDOUT (FORMAT csv, HEADER)") as copy:
                return {row["id"]: row for row in csv.DictReader(b"".join(copy).decode().splitlines())}


class RandomChanges:
    def __init__(self, cluster, table, directory, seed):
        self.cluster = cluster
        self.table = table
        self.path = directory / "rows.csv"
        self.generator = random.Random(seed)
        self.labels = (f"{table}-{index}" for index in itertools.count())

    def choose_ids(self):
        """Both sparse and dense changes, because page servers find them in different ways."""
        return self.generator.sample(range(ROW_COUNT), self.generator.choice([20, ROW_COUNT // 2]))

    def load_rows(self, *options, ids=None, header=HEADER):
        rows = [
            (i, self.generator.randrange(1000), self.generator.randbytes(20).hex()) for i in ids or self.choose_ids()
        ]
        label = next(self.labels)
        write_csv(self.path, [row[: len(header)] for row in rows], header)
        run_load(self.cluster, "--table", self.table, "--label", label, *options, self.path)
        return label

    def commit_transactions(self):
        with self.cluster.connect_primary() as primary:
            for key in self.generator.sample(range(ROW_COUNT), 15):
                primary.execute(f"DELETE FROM {self.table} WHERE id = {key + 1}")
                primary.execute(
                    f"INSERT INTO {self.table} VALUES ({key}, -1) ON CONFLICT (id) DO UPDATE SET amount = -2"
                )

    def revert_load(self, label):
        self.cluster.run_command("loads revert", label)

    def restart_nodes(self, role):
        for node in self.cluster.list_nodes(role):
            self.cluster.kill_node(node["name"])
            self.cluster.start_node(node["name"])
            wait_until(
                lambda: all(node["state"] == "up" for node in self.cluster.get_status()["nodes"]), "nodes are up"
            )


@pytest.mark.parametrize("seed", SEEDS)
def test_changes_of_loads_reverts_and_large_statements_are_complete(cluster, tmp_path, seed):
    table = f"items_{seed}"
    execute_sql(cluster, f"CREATE TABLE {table} (id int PRIMARY KEY, amount int, note text)")
    changes = RandomChanges(cluster, table, tmp_path, seed)
    changes.load_rows(ids=range(ROW_COUNT))
    copy, late_copy = TableCopy(cluster, table, tmp_path), TableCopy(cluster, table, tmp_path / "late")
    copy.apply_export()
    late_copy.apply_export()
    loads = [
        lambda: changes.load_rows("--on-conflict=replace"),
        lambda: changes.load_rows("--on-conflict=keep-newer", f"--since={late_copy.lsn}"),
        lambda: changes.load_rows("--mode=update", header=HEADER[:2]),
        lambda: changes.load_rows("--mode=delete", header=HEADER[:1]),
        lambda: changes.load_rows("--mode=replace-table", ids=changes.generator.sample(range(ROW_COUNT), 4000)),
    ]
    other_changes = [
        lambda: execute_sql(cluster, f"UPDATE {table} SET amount = amount + 1 WHERE id % 3 > 0"),
        lambda: execute_sql(cluster, f"DELETE FROM {table} WHERE id % 2 = 0"),
        lambda: execute_sql(cluster, f"CREATE INDEX ON {table} (amount)"),
        lambda: changes.restart_nodes("primary"),
        lambda: changes.restart_nodes("page_server"),
    ]
    changes.generator.shuffle(loads)
    changes.generator.shuffle(other_changes)
    for run_random_load, make_other_change in zip(loads, other_changes, strict=True):
        changes.commit_transactions()
        label = run_random_load()
        copy.apply_export()
        changes.commit_transactions()
        changes.revert_load(label)
        make_other_change()
        copy.apply_export()
        changes.revert_load(f"revert:{label}")
    copy.apply_export()
    assert copy.apply_export() == 0
    late_copy.apply_export()


@pytest.mark.parametrize(
    ("statement", "expected_error"),
    [
        ("ALTER TABLE items DROP amount", None),
        ("ALTER TABLE items ALTER code TYPE text", None),
        ("ALTER TABLE items ADD extra int; ALTER TABLE items ALTER extra SET DEFAULT 1", None),
        ("ALTER TYPE mood ADD VALUE 'tense' BEFORE 'calm'; UPDATE items SET mood = 'tense' WHERE id = 1", None),
        ("ALTER TABLE items ALTER amount TYPE bigint", None),
        ("ALTER TABLE items ALTER price TYPE numeric(9, 3)", "rewritten"),
        ("ALTER TABLE items ALTER code TYPE char(9)", "rewritten"),
        ("ALTER TABLE items ALTER created TYPE timestamptz", "rewritten"),
        ("ALTER TYPE mood RENAME VALUE 'calm' TO 'quiet'", "rewritten"),
        ("ALTER TABLE items ADD extra int GENERATED ALWAYS AS (amount + 1) STORED", "rewritten"),
        ("ALTER TABLE items ADD extra serial", "rewritten"),
        ("ALTER TABLE items ADD extra int DEFAULT 1; ALTER TABLE items ALTER extra DROP DEFAULT", '"extra"'),
        ("ALTER TABLE items RENAME amount TO extra; ALTER TABLE items RENAME price TO amount", '"amount"'),
        ("ALTER TABLE items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (amount)", "rewritten"),
        ("ALTER TABLE items RENAME TO earlier; ALTER TABLE others RENAME TO items", "another table"),
    ],
)
def test_ddl_under_a_hold_of_all_tables(cluster, tmp_path, statement, expected_error):
    """Unlike an export's own hold, such a hold also covers a table that replaces the exported one."""
    execute_sql(
        cluster,
        """DROP TABLE IF EXISTS items, others, earlier; DROP TYPE IF EXISTS mood; CREATE TYPE mood AS ENUM ('calm');
           CREATE TABLE items (id int PRIMARY KEY, amount int, price numeric(9, 2), code varchar(5), mood mood,
               created timestamp);
           CREATE TABLE others (LIKE items INCLUDING ALL); INSERT INTO others (id) VALUES (9);
           INSERT INTO items SELECT i, i, i, i, 'calm', '2024-01-01' FROM generate_series(1, 3) i""",
    )
    copy = TableCopy(cluster, "items", tmp_path)
    copy.lsn = json.loads(cluster.run_command("holds create", "--json", tmp_path.name).stdout)["lsn"]
    copy.rows = copy.read_table()
    for part in [*statement.split(";"), "DELETE FROM items WHERE id = 2"]:
        execute_sql(cluster, part)
    if expected_error is None:
        copy.apply_export()
    else:
        with pytest.raises(subprocess.CalledProcessError) as refusal:
            copy.apply_export()
        assert expected_error in refusal.value.stderr
