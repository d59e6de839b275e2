"""The keep-newer extracts and the open loads of an archive, from format 3 on.

Each extract has one key of its own in table extracts, whose source column names the load that wrote the row.
"""

import contextlib
from datetime import timedelta

from faults.test_extract_times import restart_primary_during_commit
from support.cluster import wait_until
from support.loading import get_load_state, lock_row, run_load, start_load, write_csv

SCHEMA = """
CREATE TABLE extracts (id int PRIMARY KEY, source text);
INSERT INTO extracts SELECT generate_series(1, 9), 'initial';
CREATE TABLE rates (id int PRIMARY KEY, source text);
INSERT INTO rates SELECT generate_series(1, 4), 'initial'
"""
QUERIES = ["SELECT * FROM extracts ORDER BY id", "SELECT * FROM rates ORDER BY id"]


def prepare_extract(cluster, label, table, ids, since):
    """Returns the load's entry for expected.json, and its arguments."""
    path = write_csv(cluster.import_directory / f"{label}.csv", [[key, label] for key in ids], ["id", "source"])
    options = ["--table", table, "--on-conflict=keep-newer", *([f"--since={since}"] if since else [])]
    return {"label": label, "options": options, "file": path.name}, ["--label", label, *options, path]


def publish_extracts(cluster):
    """Returns the loads, each with its key and two other values of --since, and an LSN before all of them."""
    with cluster.connect_primary() as connection:
        # The controller's first time record must precede the extracts, or they expire 48 hours from now.
        connection.execute("SELECT pg_sleep(3)")
        connection.execute(SCHEMA)
        [first_lsn] = connection.execute("SELECT sidedb_current_lsn()").fetchone()
        connection.execute("UPDATE extracts SET source = 'commit' WHERE id = 4; DELETE FROM extracts WHERE id = 5")
        [lsn] = connection.execute("SELECT sidedb_current_lsn()").fetchone()
        connection.execute("UPDATE extracts SET source = 'commit' WHERE id = 6")
        [next_lsn, exact_time] = connection.execute("SELECT sidedb_current_lsn(), clock_timestamp()").fetchone()
        connection.execute("SELECT pg_sleep(1.5)")
    outage_time = restart_primary_during_commit(cluster, "UPDATE extracts SET source = 'commit' WHERE id = 7")
    step = timedelta(microseconds=1)
    positions_by_label = {
        "by-lsn": (first_lsn, lsn, next_lsn),
        "by-time": (exact_time, exact_time + step, exact_time + 2 * step),
        "by-outage-time": (outage_time - step, outage_time, outage_time + step),
    }
    loads = []
    for key, (label, (earlier_since, since, later_since)) in enumerate(positions_by_label.items(), 1):
        load, arguments = prepare_extract(cluster, label, "extracts", [key], since)
        run_load(cluster, *arguments)
        loads.append(load | {"key": key, "earlier_since": str(earlier_since), "later_since": str(later_since)})
    return loads, first_lsn


@contextlib.contextmanager
def hold_sealed_loads(cluster, first_lsn):
    """Yields two loads that a row lock keeps from publishing. Commits follow the default --since of the second."""
    with contextlib.ExitStack() as stack:
        loads = []
        for label, table, last_id, since in [
            ("sealed", "extracts", 9, first_lsn),
            ("sealed-default", "rates", 4, None),
        ]:
            load, arguments = prepare_extract(cluster, label, table, range(1, last_id + 1), since)
            stack.enter_context(contextlib.closing(stack.enter_context(lock_row(cluster, table, last_id))))
            stack.enter_context(start_load(cluster, *arguments))
            wait_until(lambda label=label: get_load_state(cluster, label) == "sealed", f"{label} is sealed")
            loads.append(load)
        with cluster.connect_primary() as connection:
            connection.execute("UPDATE rates SET source = 'commit' WHERE id = 1; DELETE FROM rates WHERE id = 2")
        yield loads
