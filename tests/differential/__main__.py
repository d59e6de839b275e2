"""Compares SideDB with PostgreSQL on external SQL files. Exits with 1 on a wrong answer or an internal error."""

import argparse
import concurrent.futures
import contextlib
import functools
import itertools
import sys
import tempfile
from pathlib import Path

import tomllib
from support.cluster import run_cluster, run_psql
from support.postgres import run_postgres

from differential.comparison import Comparison, Verdict, describe_columns
from differential.execution import run_statement
from differential.psql_scripts import read_psql_script
from differential.report import Report
from differential.sqllogictest_scripts import read_sqllogictest
from differential.statements import rewrite_for_coverage

# By file suffix. A reader returns the Statements of a path.
READERS = {".sql": read_psql_script, ".test": read_sqllogictest}
EXCLUSIONS_FILE = Path(__file__).parent / "exclusions.toml"
DATABASE_NAME = "regression"  # which the regression suite refers to
CLUSTER_SETTINGS = ["statement_row_budget=100000000"]
CONNECTION_OPTIONS = "-c TimeZone=America/Los_Angeles -c statement_timeout=5s"
BATCH_COUNT_PER_JOB = 32  # the files of a batch share their servers


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m differential", description=__doc__)
    parser.add_argument("inputs", type=Path, nargs="+", help="files, or directories that are searched recursively")
    parser.add_argument("--output-directory", type=Path, required=True, help="receives the report and the node logs")
    parser.add_argument("--setup", type=Path, action="append", default=[], help="a file to run before each input")
    parser.add_argument("--jobs", type=int, default=2, help="the number of clusters")
    parser.add_argument(
        "--autocommit",
        action="store_true",
        help="skip transaction control, so that the scan endpoint sees the tables that a transaction creates",
    )
    return parser.parse_args()


def list_input_files(inputs):
    paths = [path for root in inputs for path in (sorted(root.rglob("*")) if root.is_dir() else [root])]
    return [path for path in paths if path.suffix in READERS]


def read_exclusions():
    """The verdict and the reason for each "FILE_NAME DIGEST"."""
    entries = tomllib.loads(EXCLUSIONS_FILE.read_text()).get("exclusion", [])
    return {
        statement: (Verdict(entry["verdict"]), entry["reason"])
        for entry in entries
        for statement in entry["statements"]
    }


def can_exclude_finding(finding, verdict):
    """Only rows can be unspecified. Other columns, or success where PostgreSQL fails, must be documented."""
    if finding.verdict != Verdict.WRONG:
        return False
    return verdict == Verdict.DOCUMENTED or (
        not finding.expected.sqlstate and describe_columns(finding.actual) == describe_columns(finding.expected)
    )


def read_statements(path, arguments):
    statements = filter(None, map(rewrite_for_coverage, READERS[path.suffix](path)))
    return [statement for statement in statements if not (arguments.autocommit and statement.is_transaction_control())]


def drop_all_objects(connection):
    """Returns whether the database is empty now."""
    query = "SELECT quote_ident(nspname) FROM pg_namespace WHERE nspname !~ '^pg_|^information_schema$'"
    commands = [f"DROP SCHEMA {name.decode()} CASCADE" for (name,) in run_statement(connection, query).rows]
    return not any(run_statement(connection, command).sqlstate for command in [*commands, "CREATE SCHEMA public"])


def compare_file(path, arguments, cluster, postgres):
    """Returns the Report, and whether the servers can run another file."""
    report = Report()
    exclusions = read_exclusions()
    connectors = [
        functools.partial(connect, dbname=DATABASE_NAME)
        for connect in (postgres.connect, postgres.connect, cluster.connect_primary, cluster.connect_scan)
    ]
    with contextlib.ExitStack() as stack:
        comparison = Comparison(
            *(stack.enter_context(contextlib.closing(connect(options=CONNECTION_OPTIONS))) for connect in connectors)
        )
        for setup_path in arguments.setup:
            for statement in read_statements(setup_path, arguments) if not setup_path.samefile(path) else []:
                for finding in comparison.compare_statement(statement):
                    if finding.verdict == Verdict.INTERNAL_ERROR:
                        report.add_finding(setup_path.name, finding)
                        return report, False
        for statement in read_statements(path, arguments):
            for finding in comparison.compare_statement(statement):
                exclusion = exclusions.get(f"{path.name} {statement.compute_digest()}")
                if exclusion and can_exclude_finding(finding, exclusion[0]):
                    finding.verdict, finding.reason = exclusion
                report.add_finding(path.name, finding)
            if not comparison.is_connected():
                return report, False
    with connectors[0]() as reference, connectors[2]() as primary:
        return report, drop_all_objects(reference) and drop_all_objects(primary)


def compare_files(paths, arguments):
    """Returns a Report for each path. The servers are replaced after a crash."""
    reports = {}
    while len(reports) < len(paths):
        directory = Path(tempfile.mkdtemp(prefix="cluster-", dir=arguments.output_directory))
        try:
            with run_cluster(directory, settings=CLUSTER_SETTINGS) as cluster, run_postgres() as postgres:
                for url in (postgres.url, cluster.primary_url):
                    run_psql(url, "-c", f"CREATE DATABASE {DATABASE_NAME}")
                for path in paths[len(reports) :]:
                    reports[path], is_reusable = compare_file(path, arguments, cluster, postgres)
                    if not is_reusable:
                        print(f"{path.name}: replacing the servers, whose logs are in {directory}", file=sys.stderr)
                        break
        except AssertionError as error:
            # run_cluster fails after a node has crashed, which the last report already counts as an internal error.
            if not reports or not reports[path].has_failures():
                raise
            print(f"{path.name}: {error}", file=sys.stderr)
    return reports


def main():
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    paths = list(dict.fromkeys(list_input_files(arguments.inputs)))
    reports = {}
    with concurrent.futures.ProcessPoolExecutor(arguments.jobs) as pool:
        batches = itertools.batched(paths, 1 + len(paths) // (arguments.jobs * BATCH_COUNT_PER_JOB))
        for batch_reports in pool.map(compare_files, batches, itertools.repeat(arguments)):
            reports |= batch_reports
    total = Report()
    for path in paths:
        total.merge_report(reports[path])
    total.write_files(arguments.output_directory)
    print(f"{len(paths)} files\n{total.format_counts()}")
    return int(total.has_failures())


if __name__ == "__main__":
    sys.exit(main())
