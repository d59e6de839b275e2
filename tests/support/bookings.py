"""The booking workload's tables and pgbench scripts."""

from support.cluster import SIDEDB, WORKLOAD_DIRECTORY, run_program, run_psql

TABLE_ROWS = 50_000
SCRIPT_WEIGHTS = {"amend_booking": 70, "create_booking": 20, "list_bookings": 10}


def run_pgbench(url, *options):
    scripts = [f"--file={WORKLOAD_DIRECTORY}/{name}.pgbench@{weight}" for name, weight in SCRIPT_WEIGHTS.items()]
    output = run_program("pgbench", "--no-vacuum", f"--define=table_rows={TABLE_ROWS}", *scripts, *options, url).stdout
    assert "number of failed transactions: 0 (0.000%)" in output
    return output


def load_tables(cluster):
    """Leaves TABLE.csv in the import directory."""
    run_psql(cluster.primary_url, "-f", WORKLOAD_DIRECTORY / "schema.sql")
    for table, arguments in (("voyages", []), ("shipments", [TABLE_ROWS])):
        path = cluster.import_directory / f"{table}.csv"
        path.write_text(run_program(SIDEDB, "bench", "generate", table, *arguments).stdout)
        cluster.run_command("load", "--table", table, path)
