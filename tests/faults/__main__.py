"""Records and checks a history; exits with 1 if it has a violation. Run it as `PYTHONPATH=tests python -m faults`."""

import argparse
import collections
import functools
import json
import shutil
import signal
import sys
from pathlib import Path

from faults.checker.check import check_history
from faults.history import Fault, LedgerRead, LedgerWrite, Load, Transaction, read_history, select_records
from faults.injector.injector import Injector
from faults.injector.maintenance import MaintenanceInjector, OutdatedFileInjector, UpgradeInjector
from faults.recorder.ledger_recorder import OPTIONAL_CLIENTS, LedgerRecorder
from faults.recorder.recorder import Recorder
from faults.runs import HISTORY_FILE_NAME, record_with_faults, record_without_faults

PRINTED_VIOLATIONS_PER_RULE = 3


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m faults", description=__doc__)
    parser.add_argument("output_directory", type=Path, help="for the history, summary.json and the node logs")
    parser.add_argument("--seed", type=int, default=1, help="selects the settings, the faults and the operations")
    parser.add_argument("--duration", type=float, default=60, help="the minimum duration in seconds")
    parser.add_argument("--faults", type=int, default=0, help="the minimum number of faults")
    parser.add_argument(
        "--ledger",
        nargs="*",
        choices=list(OPTIONAL_CLIENTS),
        help="use the ledger's clients: transactions and reads with routines, and the named kinds (default: all)",
    )
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument(
        "--namespaces", action="store_true", help="also inject partitions and full disks; needs root and iproute2"
    )
    for option, injector_type, description in (
        ("--maintenance", MaintenanceInjector, "replace log nodes and credentials, and switch over"),
        ("--outdated-file", OutdatedFileInjector, "as --maintenance, but with the cluster file from before it"),
        ("--upgrade", UpgradeInjector, "mix releases, with slow nodes, new log nodes and a switchover"),
    ):
        mode.add_argument(option, dest="injector_type", action="store_const", const=injector_type, help=description)
    parser.set_defaults(injector_type=Injector)
    mode.add_argument("--cluster", type=Path, help="use this running cluster, and inject no faults")
    mode.add_argument("--check-only", action="store_true", help="check the history in output_directory")
    return parser.parse_args()


def summarize_history(records, violations):
    transactions, loads = select_records(records, Transaction), select_records(records, Load)
    attempts = [attempt for load in loads for attempt in load.attempts]
    ledger_writes = select_records(records, LedgerWrite)
    values = {
        "faults": (fault.kind for fault in select_records(records, Fault)),
        "transactions": (f"{transaction.endpoint} {transaction.outcome}" for transaction in transactions),
        "errors": (f"{failed.endpoint} {failed.sqlstate}" for failed in transactions if failed.sqlstate),
        "load_attempts": (
            attempt.result["state"] if attempt.result else f"exit {attempt.exit_code}" for attempt in attempts
        ),
        "published_modes": (load.mode for load in loads if any(attempt.result for attempt in load.attempts)),
        "ledger_writes": (f"{write.kind} {write.outcome}" for write in ledger_writes),
        "ledger_errors": (write.sqlstate for write in ledger_writes if write.sqlstate),
        "ledger_reads": (read.source.split()[0] for read in select_records(records, LedgerRead)),
        "violations": (violation.rule for violation in violations),
    }
    return {name: dict(collections.Counter(sorted(keys))) for name, keys in values.items()}


def main():
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the nodes are stopped
    arguments = parse_arguments()
    directory = arguments.output_directory.resolve()
    if not arguments.check_only:
        if directory.exists() and any(directory.iterdir()):
            sys.exit(f"output_directory {directory} is not empty")
        directory.mkdir(parents=True, exist_ok=True)
        create_recorder = Recorder
        if arguments.ledger is not None:
            create_recorder = functools.partial(LedgerRecorder, client_kinds=arguments.ledger or list(OPTIONAL_CLIENTS))
        if arguments.cluster:
            record_without_faults(directory, arguments.seed, arguments.duration, arguments.cluster, create_recorder)
        else:
            record_with_faults(
                directory,
                arguments.seed,
                arguments.duration,
                arguments.faults,
                arguments.namespaces,
                arguments.injector_type,
                create_recorder,
            )

    records = read_history(directory / HISTORY_FILE_NAME)
    violations = check_history(records)
    summary = json.dumps(summarize_history(records, violations))
    (directory / "summary.json").write_text(summary + "\n")
    print(summary)
    counts = collections.Counter()
    for violation in violations:
        counts[violation.rule] += 1
        if counts[violation.rule] <= PRINTED_VIOLATIONS_PER_RULE:
            print(f"{violation.rule}: {violation.message}")
    if violations:
        sys.exit(1)
    shutil.rmtree(directory / "data", ignore_errors=True)


if __name__ == "__main__":
    main()
