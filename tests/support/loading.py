"""A small indexed table, its CSV files, and `sidedb load` in the foreground or the background."""

import contextlib
import csv
import json
import random
import subprocess

ITEM_COLUMNS = ("id", "generation", "counter", "category", "note")


def create_items_table(connection, table):
    connection.execute(
        f"CREATE TABLE {table} (id bigint PRIMARY KEY, generation integer NOT NULL, counter integer NOT NULL,"
        " category integer NOT NULL, note text)"
    )
    connection.execute(f"CREATE INDEX {table}_by_category ON {table} (category)")


def generate_items(ids, generation, note_bytes=20):
    """Rows in random order. Every note has a quote, a comma and a newline, so a record takes two lines."""
    generator = random.Random(generation)
    rows = [
        (item_id, generation, 0, generator.randrange(50), f'"{generator.randbytes(note_bytes // 2).hex()}",\n')
        for item_id in ids
    ]
    generator.shuffle(rows)
    return rows


def write_csv(path, rows, header=ITEM_COLUMNS):
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows([header, *rows])
    return path


def read_rows(connection, table):
    return connection.execute(f"SELECT * FROM {table} ORDER BY id").fetchall()


def run_load(cluster, *arguments):
    return json.loads(cluster.run_command("load", "--json", *arguments).stdout)


def run_failing_load(cluster, *arguments):
    """Returns stderr of a load that must exit with 1."""
    result = cluster.run_command("load", *arguments, check=False)
    assert result.returncode == 1, result.stdout + result.stderr
    return result.stderr


@contextlib.contextmanager
def start_load(cluster, *arguments):
    command = cluster.build_command("load", "--json", *arguments)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_for_load(process, expected_exit_code=0):
    """Returns the JSON result of a successful load, and stderr of any other."""
    stdout, stderr = process.communicate(timeout=300)
    assert process.returncode == expected_exit_code, stdout + stderr
    return json.loads(stdout) if expected_exit_code == 0 else stderr


def get_load_state(cluster, label):
    loads = json.loads(cluster.run_command("loads list", "--json", label).stdout)
    return loads[0]["state"] if loads else None


def has_pending_publish(cluster, label):
    log = (cluster.directory / "logs/primary-1.log").read_text()
    return log.count(f'trying to publish load "{label}"') > log.count(f'publish of load "{label}" took')


def sum_loader_metric(cluster, name):
    return sum(node["metrics"].get(name, 0) for node in cluster.list_nodes("loader"))


@contextlib.contextmanager
def lock_row(cluster, table, item_id):
    """Keeps a load of that key from being published."""
    with cluster.connect_primary(autocommit=False) as connection:
        assert connection.execute(f"SELECT id FROM {table} WHERE id = %s FOR UPDATE", [item_id]).fetchone()
        yield connection


def read_since_option(cluster):
    """The `--since` of an extract that is taken now."""
    with cluster.connect_primary() as connection:
        return f"--since={connection.execute('SELECT sidedb_current_lsn()').fetchone()[0]}"


def list_policy_options(cluster, policy):
    return [f"--on-conflict={policy}", *([read_since_option(cluster)] if policy == "keep-newer" else [])]
