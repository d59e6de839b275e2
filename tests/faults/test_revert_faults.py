"""Loads and reverts beside transactions while nodes fail, compared with a model of the clients' requests.

Each writer numbers its transactions, and stores the number in table `progress`. A hold with a window keeps that table
alone readable at every position, which orders the transactions with the publishes.
"""

import contextlib
import dataclasses
import itertools
import json
import math
import random
import re
import shutil
import subprocess
import time

from support.backups import (
    SHORT_HISTORY,
    assert_states_are_restored,
    execute_sql,
    query_rows,
    run_json_command,
    wait_until_restorable,
)
from support.cluster import wait_until

from faults.test_backup_faults import SEED, repeat_actions

KEY_COUNT = 3000
WRITER_COUNT = 2
RETRYABLE_EXIT_CODE = 75
REVERTIBLE_LOAD_COUNT = 8  # a table keeps the holds of at least this many recent loads
MINIMUM_COUNTS = {"load": 6, "revert": 3, "scan": 6}


@dataclasses.dataclass
class Load:
    label: str
    mode: str = "revert"
    rows: dict = dataclasses.field(default_factory=dict)
    since_lsn: int | None = None  # for keep-newer
    reverted_label: str | None = None
    held_labels: frozenset = frozenset()  # of a revert: the loads that had a hold


@dataclasses.dataclass(frozen=True)
class Version:
    value: int | None  # None for a deleted row
    precedence: float
    label: str | None = None  # of the load that wrote it
    previous: "Version | None" = None  # that which the load replaced


class TableModel:
    def __init__(self):
        self.versions = {}
        self.undo_records = {}  # by label: the load's precedence, and the earlier value of each key that it wrote
        self.loads = {}  # by label, in the order of their publishes
        self.loaded_values = {}  # by label and key

    def is_reverted(self, label):
        return f"revert:{label}" in self.loads and not self.is_reverted(f"revert:{label}")

    def is_table_replaced(self, label):
        """Whether a later load that is not reverted has written every key."""
        later_labels = list(self.loads)[list(self.loads).index(label) + 1 :]
        return any(self.loads[later].mode == "replace-table" and not self.is_reverted(later) for later in later_labels)

    def list_restored_versions(self, revert):
        """By key: the last version that neither the reverted load nor an earlier undone one has written.

        None if that needs a hold that is gone.
        """
        label = revert.reverted_label

        def is_reverted(other):
            return other == label or (f"revert:{other}" in self.loads and not is_reverted(f"revert:{other}"))

        labels = [*self.loads, revert.label]

        def is_outdated(load):
            """Whether load is a revert, and a load before the one that it reverts was reverted after it."""
            return load.reverted_label in revert.held_labels and any(
                is_reverted(other) and labels.index(f"revert:{other}") > labels.index(load.label)
                for other in labels[: labels.index(load.reverted_label)]
            )

        revert_indexes = {label: math.inf}  # by undone load: the index in labels of its revert
        for load in map(self.loads.get, labels[: labels.index(label)]):
            if is_reverted(load.label):
                revert_indexes[load.label] = labels.index(f"revert:{load.label}")
            elif load.label in revert.held_labels and is_outdated(load):
                revert_indexes[load.label] = math.inf
            elif load.mode == "replace-table":
                revert_indexes = {label: math.inf}
        first_index = labels.index(label)
        for other in reversed(labels[:first_index]):
            if revert_indexes.get(other, -1) < first_index:
                continue
            if other in revert.held_labels:
                first_index = labels.index(other)
            elif self.loads[other].mode == "replace-table":
                return None
        restored_versions = {}
        for key, current in self.versions.items():
            if current.label != label and (current.value is not None or current.label not in revert.held_labels):
                continue
            version, index = current, labels.index(label)
            while revert_indexes.get(version.label, -1) >= index:
                if version.label not in revert.held_labels:
                    if (version.value, current.value) != (None, None):
                        return None
                    break
                version, index = version.previous, labels.index(version.label)
            if (version.value, current.value) != (None, None):
                restored_versions[key] = version
        return restored_versions

    def is_revert_refused(self, revert):
        label = revert.reverted_label
        return self.has_returned_value(label) or (
            not self.is_table_replaced(label) and self.list_restored_versions(revert) is None
        )

    def has_returned_value(self, label):
        """Whether a key would keep the load's value only because of a later revert or reverted load."""
        return not self.is_table_replaced(label) and any(
            (version := self.versions[key]).label not in (None, label)
            and (self.loads[version.label].mode == "revert" or self.is_reverted(version.label))
            and version.value == self.loaded_values[label][key] != earlier_value
            for key, earlier_value in self.undo_records[label][1].items()
        )

    def get_rows(self):
        return {key: version.value for key, version in self.versions.items() if version.value is not None}

    def apply_write(self, key, value, precedence):
        if value is not None or self.versions.get(key, Version(None, 0)).value is not None:
            self.versions[key] = Version(value, precedence)

    def apply_load(self, load, lsn):
        rows = self.get_rows()
        precedence = load.since_lsn or lsn
        if load.mode == "revert":
            precedence, changes = self.undo_records[load.reverted_label][0], {}
            assert not self.is_revert_refused(load)
            if not self.is_table_replaced(load.reverted_label):
                changes = {key: version.value for key, version in self.list_restored_versions(load).items()}
        else:
            changes = {
                "upsert": load.rows,
                "update": {k: v for k, v in load.rows.items() if k in rows},
                "delete": {k: None for k in load.rows if k in rows or self.loads},  # every load takes a hold
                "replace-table": dict.fromkeys(rows) | load.rows,
            }[load.mode]
        changes = {
            k: v for k, v in changes.items() if k not in self.versions or self.versions[k].precedence <= precedence
        }
        self.undo_records[load.label] = precedence, {k: rows.get(k) for k, v in changes.items() if k in rows or v}
        self.loads[load.label], self.loaded_values[load.label] = load, changes
        self.versions |= {
            key: Version(value, precedence, load.label, self.versions.get(key, Version(None, 0)))
            for key, value in changes.items()
        }


class Clients:
    """The actions of the test's threads, and the record of their requests and responses."""

    def __init__(self):
        self.values = itertools.count(1)
        self.writes = [[] for _ in range(WRITER_COUNT)]  # each writer's keys and values, acknowledged or not
        self.acknowledged_counts = [0] * WRITER_COUNT
        # By writer and number: the LSN just before a DELETE whose last attempt found no row, and otherwise infinity.
        self.empty_delete_lsns = {}
        self.publishes = {}  # the loads by LSN
        self.publish_bounds = {}  # by LSN: the writes acknowledged before the command, and those sent until its end
        self.refused_reverts = []  # the LSN of the last publish before each, and the revert
        self.scans = []
        self.recent_lsns = []  # positions before the last loads, so that an extract can precede other publishes
        self.counts = dict.fromkeys(MINIMUM_COUNTS, 0)

    def write_row(self, cluster, generator, writer):
        """Repeats the writer's last transaction until it is acknowledged. Table `progress` makes it apply once."""
        writes, number = self.writes[writer], self.acknowledged_counts[writer]
        if number == len(writes):
            key = generator.randrange(writer, KEY_COUNT, WRITER_COUNT)
            writes.append((key, generator.choice([next(self.values), next(self.values), None])))
        key, value = writes[number]
        with cluster.connect_primary() as connection, connection.transaction():
            advance = f"UPDATE progress SET count = {number + 1} WHERE writer = {writer} AND count = {number}"
            if connection.execute(advance).rowcount == 1:
                [lsn] = connection.execute("SELECT sidedb_current_lsn()").fetchone()
                row_count = connection.execute(
                    f"INSERT INTO items VALUES ({key}, {value}) ON CONFLICT (k) DO UPDATE SET v = {value}"
                    if value
                    else f"DELETE FROM items WHERE k = {key}"
                ).rowcount
                self.empty_delete_lsns[writer, number] = lsn if row_count == 0 else math.inf
        self.acknowledged_counts[writer] += 1

    def run_until_done(self, cluster, generator, subcommand, *arguments):
        """Kills some first runs of the command, and repeats it after each retryable error."""
        if generator.random() < 0.15:
            with contextlib.suppress(subprocess.TimeoutExpired):
                cluster.run_command(subcommand, *arguments, check=False, timeout=generator.uniform(0.02, 0.2))

        def run_once():
            result = cluster.run_command(subcommand, "--json", *arguments, check=False)
            if (
                subcommand == "loads revert"
                and result.returncode == 1
                and re.search("would (keep|bring back)", result.stderr)
            ):
                return {"lsn": None}
            assert result.returncode in (0, RETRYABLE_EXIT_CODE), f"{subcommand} {arguments}: {result.stderr}"
            return result.returncode == 0 and json.loads(result.stdout)

        return wait_until(run_once, f"{subcommand} {arguments} succeeds")

    def publish_load(self, cluster, generator, load, subcommand, *arguments):
        acknowledged_counts = list(self.acknowledged_counts)
        lsn = self.run_until_done(cluster, generator, subcommand, *arguments)["lsn"]
        if lsn is None:
            self.refused_reverts.append((max(self.publishes), load))
            return
        assert lsn > max(self.publishes, default=0)
        self.publishes[lsn] = load
        self.publish_bounds[lsn] = acknowledged_counts, [len(writes) for writes in self.writes]
        self.counts[subcommand.split()[-1]] += 1

    def run_load_command(self, cluster, generator):
        recent_labels = [load.label for load in self.publishes.values()][-REVERTIBLE_LOAD_COUNT:]
        revertible_labels = [label for label in recent_labels if f"revert:{label}" not in recent_labels]
        choice = generator.random()
        if choice < 0.3 and revertible_labels:
            label = generator.choice(revertible_labels)
            holds = run_json_command(cluster, "holds list")["holds"]
            held_labels = frozenset(hold["name"].removeprefix("sidedb:load:") for hold in holds)
            revert = Load(f"revert:{label}", reverted_label=label, held_labels=held_labels)
            self.publish_load(cluster, generator, revert, "loads revert", label)
        else:
            self.start_load(cluster, generator)

    def start_load(self, cluster, generator):
        mode = generator.choice(["upsert", "upsert", "upsert", "update", "delete", "replace-table"])
        keys = generator.sample(range(KEY_COUNT), generator.choice([20, KEY_COUNT // 2]))
        load = Load(f"load-{next(self.values)}", mode, {key: next(self.values) for key in keys})
        path = cluster.directory / f"{load.label}.csv"
        lines = ["k", *map(str, keys)] if mode == "delete" else ["k,v", *(f"{k},{v}" for k, v in load.rows.items())]
        path.write_text("\n".join(lines) + "\n")
        arguments = ["--table=items", f"--label={load.label}", f"--mode={mode}", "--on-conflict=replace", path]
        self.recent_lsns = [*self.recent_lsns[-3:], query_rows(cluster, "SELECT sidedb_current_lsn()")[0][0]]
        if mode == "upsert" and generator.random() < 0.5:
            load.since_lsn = generator.choice(self.recent_lsns)
            arguments[3:4] = ["--on-conflict=keep-newer", f"--since={load.since_lsn}"]
        self.publish_load(cluster, generator, load, "load", *arguments)

    def scan_table(self, cluster, generator):
        minimum_lsn = max(self.publishes, default=0)
        with cluster.connect_scan() as connection, connection.transaction():
            connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
            lsn = connection.execute("SELECT sidedb_snapshot_lsn()").fetchone()[0]
            self.scans.append((lsn, dict(connection.execute("TABLE items").fetchall())))
        assert lsn >= minimum_lsn
        self.counts["scan"] += 1
        time.sleep(0.1)


def check_history(cluster, clients):
    """Returns, by position, the tables that the model has at each scan."""
    since_lsns = {load.since_lsn for load in clients.publishes.values() if load.since_lsn}
    model, applied_counts, states = TableModel(), [0] * WRITER_COUNT, {}
    # A DELETE that finds no row locks none, so a load may insert that key before the transaction commits.
    overtaken_deletes = set()
    with cluster.connect_scan() as connection:
        for lsn in sorted({*clients.publishes, *since_lsns, *(scan[0] for scan in clients.scans)}):
            connection.execute(f"SET sidedb.snapshot_lsn = {lsn}")
            counts = [count for (count,) in connection.execute("SELECT count FROM progress ORDER BY writer")]
            for writer, (writes, count) in enumerate(zip(clients.writes, counts, strict=True)):
                assert applied_counts[writer] <= count <= len(writes)
                for number in range(applied_counts[writer], count):
                    if (writer, number) not in overtaken_deletes:
                        model.apply_write(*writes[number], precedence=lsn - 0.5)
            applied_counts = counts
            if lsn in clients.publishes:
                assert all(low <= n <= high for n, low, high in zip(counts, *clients.publish_bounds[lsn], strict=True))
                for writer, number in enumerate(counts):
                    has_found_no_row = clients.empty_delete_lsns.get((writer, number), math.inf) < lsn
                    if has_found_no_row and clients.writes[writer][number][0] not in model.get_rows():
                        overtaken_deletes.add((writer, number))
                model.apply_load(clients.publishes[lsn], lsn)
                # Transactions can only remove the keys that refuse a revert.
                assert all(model.is_revert_refused(load) for last, load in clients.refused_reverts if last == lsn)
            for _, rows in (scan for scan in clients.scans if scan[0] == lsn):
                assert rows == model.get_rows(), f"LSN {lsn}"
                states[lsn] = {
                    "public.items": sorted(model.get_rows().items(), key=repr),
                    "public.progress": list(enumerate(counts)),
                }
    assert all(count >= minimum for count, minimum in zip(applied_counts, clients.acknowledged_counts, strict=True))
    assert dict(query_rows(cluster, "TABLE items")) == model.get_rows()
    assert dict(query_rows(cluster, "SELECT k, v FROM items WHERE v > 0 ORDER BY v")) == model.get_rows()
    return states


def test_loads_and_reverts_match_the_model(create_cluster, tmp_path):
    url = f"file://{tmp_path}/archive"
    options = ["--loaders=2", "--scan-workers=1", "--page-servers=3"]
    cluster = create_cluster(*options, settings=[*SHORT_HISTORY, "load_lease_ms=2000", "load_revert_seconds=86400"])
    execute_sql(
        cluster,
        "CREATE TABLE items (k int PRIMARY KEY, v int); CREATE INDEX ON items (v);"
        "CREATE TABLE progress (writer int PRIMARY KEY, count int);"
        f"INSERT INTO progress SELECT i, 0 FROM generate_series(0, {WRITER_COUNT - 1}) i",
    )
    cluster.run_command("holds create", "order", "--table=progress", "--window=1h")
    cluster.run_command("backup start", "--to", url)
    clients, generator = Clients(), random.Random(SEED)
    writers = [
        lambda *arguments, writer=writer: clients.write_row(*arguments, writer) for writer in range(WRITER_COUNT)
    ]
    names = ["controller-1", "primary-1", "standby-1", "loader-1", "log-1", "page-1", "page-2"]
    with repeat_actions(cluster, *writers, clients.run_load_command, clients.scan_table):
        for name in generator.sample(names, len(names)):
            time.sleep(generator.uniform(1, 2))
            cluster.kill_node(name)
            if name == "page-2":
                shutil.rmtree(cluster.directory / "data" / name)
            time.sleep(generator.uniform(0, 1))
            cluster.start_node(name)
            wait_until(lambda: cluster.get_status()["under_replicated_shards"] == 0, "all shards have their replicas")
        wait_until(lambda: all(clients.counts[kind] >= n for kind, n in MINIMUM_COUNTS.items()), "each action has run")
    clients.scan_table(cluster, generator)
    states = check_history(cluster, clients)
    print(clients.counts, clients.acknowledged_counts)
    wait_until_restorable(cluster, max(states))
    assert_states_are_restored(tmp_path / "target", url, [(n, states[n]) for n in generator.sample(sorted(states), 3)])
