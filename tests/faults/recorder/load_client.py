"""Runs `sidedb load` with every conflict policy, and with killed drivers, retries and concurrent runs of one label."""

import concurrent.futures
import json
import subprocess

from support.loading import start_load, write_csv

from faults.history import LoadAttempt, Position, generate_columns
from faults.recorder.statements import LOAD_COLUMNS, TABLES
from faults.recorder.workload import HOT_ROW_IDS

ATTEMPT_TIMEOUT = 60


def choose_load(workload, generator):
    policy = generator.choice(["replace", "keep-newer", "fail"])
    if policy == "fail":
        row_ids = list(range(workload.next_row_id, workload.next_row_id + 20))
        # Otherwise the inserts of transactions race with the load.
        workload.next_row_id += 20 * (generator.random() < 0.5)
    else:
        row_ids = generator.sample(range(workload.next_row_id), generator.choice([10, 100, 1000]))
        row_ids = list({*row_ids, *generator.sample(HOT_ROW_IDS, generator.randrange(4))})
    tables = generator.sample(TABLES, generator.randint(1, len(TABLES)))
    since = generator.choice(list(workload.positions)[-20:]) if policy == "keep-newer" else None
    return workload.create_load(policy, dict.fromkeys(tables, row_ids), since)


def list_input_rows(load, table):
    """Returns the rows of the input file and its header."""
    if not load.values:
        return [(i, load.id, None, *generate_columns(i, load.id)) for i in load.row_ids[table]], LOAD_COLUMNS
    column_count = {"delete": 1, "update": 3}.get(load.mode, 4)
    rows = [(i, load.id, value, 0) for i, value in zip(load.row_ids[table], load.values[table], strict=True)]
    return [row[:column_count] for row in rows], ("id", "writer", "value", "revision")[:column_count]


class LoadRunner:
    """The input files and the attempts of one load. The load is recorded when the context ends."""

    def __init__(self, workload, cluster, input_directory, load):
        self.workload, self.cluster, self.load = workload, cluster, load
        self.start_time = workload.get_time()
        self.paths = {table: input_directory / f"{load.label}-{table}.csv" for table in load.row_ids}

    def __enter__(self):
        for table, path in self.paths.items():
            write_csv(path, *list_input_rows(self.load, table))
        return self

    def __exit__(self, *_):
        self.workload.history.append_record(self.load)
        for path in self.paths.values():
            path.unlink()

    def run_attempt(self, timeout=ATTEMPT_TIMEOUT):
        """Kills the driver after timeout. Returns its exit code."""
        arguments = [f"--label={self.load.label}", f"--on-conflict={self.load.policy}", f"--mode={self.load.mode}"]
        arguments += [f"--input={table}={path}" for table, path in self.paths.items()]
        arguments += [f"--since={self.load.since.lsn}"] if self.load.since else []
        start = self.workload.get_time()
        with start_load(self.cluster, *arguments) as process:
            try:
                stdout, stderr = process.communicate(timeout=timeout)
            except subprocess.TimeoutExpired:
                process.kill()
                stdout, stderr = process.communicate()
        attempt = LoadAttempt(start, self.workload.get_time(), process.returncode)
        if attempt.exit_code == 0:
            attempt.result = json.loads(stdout)
            # Scans pin the positions on both sides of the publish.
            lsn = attempt.result["lsn"]
            self.workload.positions.extend(Position(value, self.start_time, attempt.end) for value in (lsn - 1, lsn))
        else:
            attempt.error_message = stderr
        self.load.attempts.append(attempt)
        return attempt.exit_code


def run_load(workload, cluster, input_directory, load, generator):
    with LoadRunner(workload, cluster, input_directory, load) as runner:
        draw = generator.random()
        if draw < 0.1:
            with concurrent.futures.ThreadPoolExecutor() as executor:
                list(executor.map(runner.run_attempt, [ATTEMPT_TIMEOUT] * 2))
            return
        exit_code = runner.run_attempt(generator.uniform(0, 0.3) if draw < 0.25 else ATTEMPT_TIMEOUT)
        while exit_code not in (0, 1) and generator.random() < 0.7 and not workload.stop_event.wait(0.1):
            exit_code = runner.run_attempt()
        if exit_code == 0 and generator.random() < 0.2:
            runner.run_attempt()
