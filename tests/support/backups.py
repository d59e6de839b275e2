"""Backups of a cluster, and comparisons of restored clusters with recorded states."""

import contextlib
import json

from support.cluster import SIDEDB, run_cluster, run_program, wait_until

SMALL_CLUSTER = ["--loaders=1", "--scan-workers=1", "--standbys=0", "--log-nodes=1", "--page-servers=1"]
SHORT_HISTORY = [
    "minimum_history_ms=200",
    "read_lease_ms=1500",
    "flush_interval_ms=200",
    "minimum_shard_bytes=65536",
    "log_file_bytes=1048576",
]


def run_json_command(cluster, subcommand, *arguments):
    return json.loads(cluster.run_command(subcommand, "--json", *arguments).stdout)


def run_archive_command(action, url):
    """Runs `sidedb backup ACTION`, and returns its exit code and its output."""
    result = run_program(SIDEDB, "backup", action, "--from", url, "--json", check=False)
    return result.returncode, json.loads(result.stdout) if result.stdout else result.stderr


def execute_sql(cluster, statement):
    with cluster.connect_primary() as connection:
        connection.execute(statement)


def query_rows(cluster, statement):
    with cluster.connect_primary() as connection:
        return connection.execute(statement).fetchall()


def read_current_lsn(cluster):
    return query_rows(cluster, "SELECT sidedb_current_lsn()")[0][0]


def wait_until_restorable(cluster, lsn=None):
    lsn = lsn or read_current_lsn(cluster)
    wait_until(lambda: (run_json_command(cluster, "backup status")["restorable_lsn"] or 0) >= lsn, f"{lsn} is archived")
    return lsn


def load_csv(cluster, table, header, rows, *options):
    path = cluster.directory / f"{table}.csv"
    path.write_text(header + "\n" + "".join(",".join(map(str, row)) + "\n" for row in rows))
    return run_json_command(cluster, "load", f"--table={table}", *options, path)


def read_all_tables(cluster):
    """Returns the position, and the sorted rows of each table there."""
    with cluster.connect_scan() as connection, connection.transaction():
        connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        lsn = connection.execute("SELECT sidedb_snapshot_lsn()").fetchone()[0]
        names = connection.execute(
            "SELECT schemaname, tablename FROM pg_tables WHERE schemaname NOT IN ('pg_catalog', 'information_schema')"
        ).fetchall()
        return lsn, {
            f"{schema}.{table}": sorted(connection.execute(f'SELECT * FROM "{schema}"."{table}"').fetchall(), key=repr)
            for schema, table in names
        }


@contextlib.contextmanager
def run_restored_cluster(directory, url, *restore_options, options=SMALL_CLUSTER):
    with run_cluster(directory, *options) as cluster:
        cluster.run_command("restore", "--from", url, *restore_options)
        yield cluster


def drop_all_tables(cluster):
    for (name,) in query_rows(cluster, "SELECT tablename FROM pg_tables WHERE schemaname = 'public'"):
        execute_sql(cluster, f'DROP TABLE "{name}" CASCADE')


def assert_states_are_restored(directory, url, states):
    """states are results of read_all_tables(), with only tables in the default schema."""
    with run_cluster(directory, *SMALL_CLUSTER) as target:
        for lsn, expected_tables in states:
            target.run_command("restore", "--from", url, f"--lsn={lsn}")
            assert read_all_tables(target)[1] == expected_tables, f"LSN {lsn}"
            drop_all_tables(target)
