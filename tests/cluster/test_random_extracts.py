"""Random `keep-newer` extracts, published in any order beside other writes and restarts, against a model."""

import dataclasses
import itertools
import json
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

KEYS = range(8)
VALUE_COLUMNS = ("a", "b", "c")
STEP_COUNT = int(os.environ.get("SIDEDB_EXTRACT_STEPS", "150"))
SEEDS = range(int(os.environ.get("SIDEDB_EXTRACT_SEEDS", "1")))


@dataclasses.dataclass
class Write:
    time: int  # also the value of each written column
    mode: str
    keys: list
    columns: tuple
    options: list = dataclasses.field(default_factory=list)
    is_extract: bool = False


class ExtractHistory:
    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.generator = random.Random(seed)
        self.times = itertools.count(1)
        self.rows = {}
        self.writes_by_key = {key: [] for key in KEYS}
        self.ignored_update_times = dict.fromkeys(KEYS, 0)  # of the latest extract that found no row
        self.pending_extracts = []
        self.published_count = 0
        self.primary = cluster.connect_primary()
        self.primary.execute("CREATE TABLE t (id int PRIMARY KEY, a int, b int, c int); CREATE INDEX ON t (a)")
        self.primary.execute("CREATE TABLE other (id int)")

    def draw_write(self):
        mode = self.generator.choice(["upsert", "upsert", "update", "update", "delete"])
        column_count = {"upsert": 3, "update": self.generator.randint(1, 3), "delete": 0}[mode]
        keys = self.generator.sample(KEYS, self.generator.randint(1, 4))
        return Write(next(self.times), mode, keys, tuple(self.generator.sample(VALUE_COLUMNS, column_count)))

    def run_load(self, write):
        lines = [["id", *write.columns], *([key, *[write.time] * len(write.columns)] for key in write.keys)]
        text = "".join(",".join(map(str, line)) + "\n" for line in lines)
        options = ["--json", "--table=t", f"--label={write.time}", f"--mode={write.mode}", *write.options]
        return self.cluster.run_command("load", *options, "-", input=text, check=False)

    def apply_to_model(self, write):
        print(write)
        for key in write.keys:
            later_writes = [other for other in self.writes_by_key[key] if other.time > write.time]
            if later_writes:
                if all(other.is_extract and other.mode == "update" for other in later_writes):
                    later_columns = {column for other in later_writes for column in other.columns}
                    assert write.mode != "delete", f"key {key} lost its deletion"
                    assert later_columns >= set(write.columns), f"key {key} lost columns"
                continue
            if write.mode == "update" and key not in self.rows:
                if write.is_extract:
                    self.ignored_update_times[key] = max(self.ignored_update_times[key], write.time)
                continue
            assert write.mode != "upsert" or write.time > self.ignored_update_times[key], f"key {key} lost an update"
            # Only a keep-newer delete remembers a key that has no row.
            if write.mode != "delete" or write.is_extract or key in self.rows:
                self.writes_by_key[key].append(write)
            if write.mode == "delete":
                self.rows.pop(key, None)
            else:
                self.rows.setdefault(key, {}).update(dict.fromkeys(write.columns, write.time))

    def commit_transaction(self):
        write = self.draw_write()
        [key] = write.keys = write.keys[:1]
        assignments = ", ".join(f"{column} = {write.time}" for column in write.columns)
        statements = {
            "upsert": f"INSERT INTO t VALUES {(key, *[write.time] * 3)} ON CONFLICT (id) DO UPDATE SET {assignments}",
            "update": f"UPDATE t SET {assignments} WHERE id = {key}",
            "delete": f"DELETE FROM t WHERE id = {key}",
        }
        self.primary.execute(statements[write.mode])
        self.apply_to_model(write)

    def publish_replacement(self):
        write = self.draw_write()
        write.options = ["--on-conflict=replace"]
        assert self.run_load(write).returncode == 0
        self.apply_to_model(write)

    def take_extract(self):
        write = dataclasses.replace(self.draw_write(), options=["--on-conflict=keep-newer"], is_extract=True)
        function = self.generator.choice(["sidedb_current_lsn", "clock_timestamp", "clock_timestamp"])
        write.options.append(f"--since={self.primary.execute(f'SELECT {function}()::text').fetchone()[0]}")
        if function == "sidedb_current_lsn":
            self.primary.execute("INSERT INTO other VALUES (1)")  # an LSN follows all times before the next record
        self.pending_extracts.append(write)

    def publish_extracts(self):
        if len(self.pending_extracts) < 4:
            return
        self.generator.shuffle(self.pending_extracts)
        writes = [self.pending_extracts.pop() for _ in range(self.generator.randint(1, 4))]
        with ThreadPoolExecutor() as pool:
            results = list(pool.map(self.run_load, writes))
        writes_by_lsn = {}
        for write, result in zip(writes, results, strict=True):
            if result.returncode == 0:
                writes_by_lsn[json.loads(result.stdout)["lsn"]] = write
            else:
                assert result.returncode == 1, result.stderr
                assert "the same keys" in result.stderr or "precede --since" in result.stderr
        for lsn in sorted(writes_by_lsn):
            self.apply_to_model(writes_by_lsn[lsn])
        self.published_count += len(writes_by_lsn)

    def restart_cluster(self):
        self.primary.close()
        self.cluster.stop()
        self.cluster.start()
        self.primary = self.cluster.connect_primary()

    def check_rows(self, connection):
        expected = sorted((key, *(row[column] for column in VALUE_COLUMNS)) for key, row in self.rows.items())
        for condition in ("true", f"id IN {tuple(KEYS)}", "a > 0"):
            assert sorted(connection.execute(f"SELECT * FROM t WHERE {condition}")) == expected, condition


@pytest.mark.parametrize("seed", SEEDS)
def test_every_accepted_extract_takes_effect_at_its_position(create_cluster, seed):
    history = ExtractHistory(create_cluster("--loaders=1", "--scan-workers=1"), seed)
    steps = [history.commit_transaction, history.publish_replacement, history.take_extract, history.publish_extracts]
    for index, run_step in enumerate(history.generator.choices(steps, [2, 1, 8, 5], k=STEP_COUNT)):
        run_step()
        if index % 100 == 99:
            history.restart_cluster()
        history.check_rows(history.primary)
        if index % 10 == 9:
            with history.cluster.connect_scan() as scan:
                history.check_rows(scan)
    history.primary.close()
    assert history.published_count > STEP_COUNT / 5
