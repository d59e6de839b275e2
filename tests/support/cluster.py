"""A SideDB cluster of real processes, driven through the installed command line."""

import contextlib
import ctypes
import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import psycopg

from support.ports import reserve_ports

REPOSITORY = Path(__file__).resolve().parents[2]
SIDEDB = Path(os.environ.get("SIDEDB_EXECUTABLE", REPOSITORY / "build/install/bin/sidedb"))
DEPENDENCY_DIRECTORY = Path(os.environ.get("DEPENDENCY_DIRECTORY", REPOSITORY / ".deps")).resolve()
WORKLOAD_DIRECTORY = REPOSITORY / "bench/workload"
# Several test clusters share one machine.
SMALL_SETTINGS = ["thread_count=2", "cache_bytes=67108864", "memory_bytes=268435456", "log_file_bytes=8388608"]
# These override the settings of a test.
FORCED_SETTINGS = os.environ.get("SIDEDB_TEST_SETTINGS", "").split()
PR_SET_CHILD_SUBREAPER = 36
PORTS_PER_NODE = 4
# The default nodes, the gap before the metrics ports, and the nodes that a test adds.
BASE_PORT_COUNT = 112


def wait_until(predicate, description, timeout=120):
    """Returns the first true result of predicate."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timed out after {timeout} s waiting until {description}"
        time.sleep(0.05)
    return result


def run_program(*arguments, check=True, timeout=600, **options):
    """Runs a program with captured text output. With check, a non-zero exit code fails with that output."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    assert not check or result.returncode == 0, (
        f"{command} exited with {result.returncode}:\n{result.stdout}{result.stderr}"
    )
    return result


def run_psql(url, *arguments, **options):
    return run_program("psql", "--no-psqlrc", "--set", "ON_ERROR_STOP=1", "--dbname", url, *arguments, **options).stdout


def pause_process(process_id):
    """Sends SIGSTOP, and returns once no thread can still answer a request or change a file."""

    def is_thread_stopped(directory):
        try:
            return "\nState:\tT" in (directory / "status").read_text()
        except (FileNotFoundError, ProcessLookupError):  # the thread has exited
            return True

    os.kill(process_id, signal.SIGSTOP)
    task_directory = Path(f"/proc/{process_id}/task")
    wait_until(lambda: all(map(is_thread_stopped, task_directory.iterdir())), f"process {process_id} has stopped")


def reap_nodes():
    """Returns the exit codes, negative for signals, of the nodes that have ended since the last call.

    run_cluster makes this process the parent of all nodes. Unlike other commands, each leads a process group.
    """
    exit_codes = {}
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            prefix = f"{path.name} (sidedb) Z {os.getpid()} {path.name} "
            if (path / "stat").read_bytes().startswith(prefix.encode()):
                process_id, status = os.waitpid(int(path.name), 0)
                exit_codes[process_id] = os.waitstatus_to_exitcode(status)
    return exit_codes


class Cluster:
    def __init__(self, directory, executable=SIDEDB):
        self.executable = executable
        self.directory = Path(directory)
        self.cluster_file = self.directory / "cluster.toml"
        self.import_directory = self.directory / "import"
        self.credentials_directory = self.directory / "credentials"
        # A removed node exits with 0. A test that makes a node fail adds 1.
        self.expected_exit_codes = {0, -signal.SIGKILL, -signal.SIGTERM}
        self.port_reservations = contextlib.ExitStack()

    def start(self, *options, settings=()):
        """Creates the cluster with `cluster up` options and [ROLE.]NAME=VALUE settings, or restarts it."""
        if not self.cluster_file.exists():
            settings = [*SMALL_SETTINGS, *settings, *FORCED_SETTINGS]
            if "--scan-workers=0" in options:
                settings = [setting for setting in settings if not setting.startswith("scan_worker.")]
            options = [*self.reserve_base_port(options), *options, *(f"--set={setting}" for setting in settings)]
        run_program(self.executable, "cluster", "up", "--dir", self.directory, *options)
        status = self.get_status()
        self.primary_url = status["primary_url"]
        self.scan_url = status["scan_url"]

    def reserve_base_port(self, options):
        """Returns the further options of `cluster up`: none if options choose the ports."""
        option_text = " ".join(map(str, options))
        if "--base-port" in option_text:
            return []
        node_count = sum(map(int, re.findall(r"--[a-z-]+s[= ](\d+)\b", option_text)))
        reservation = reserve_ports(BASE_PORT_COUNT + PORTS_PER_NODE * node_count)
        return [f"--base-port={self.port_reservations.enter_context(reservation)}"]

    def stop(self):
        """Kills every process with SIGKILL."""
        if self.cluster_file.exists():
            run_program(self.executable, "cluster", "down", "--dir", self.directory)

    def build_command(self, subcommand, *arguments):
        return [str(self.executable), *subcommand.split(), "--cluster", str(self.cluster_file), *map(str, arguments)]

    def run_command(self, subcommand, *arguments, **options):
        """Runs `sidedb SUBCOMMAND --cluster FILE ARGUMENTS`; options are those of run_program."""
        return run_program(*self.build_command(subcommand, *arguments), **options)

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout)

    def list_nodes(self, role):
        return [node for node in self.get_status()["nodes"] if node["role"] == role]

    def get_node(self, name):
        return next(node for node in self.get_status()["nodes"] if node["name"] == name)

    def signal_node(self, name, signal_number):
        os.kill(self.get_node(name)["pid"], signal_number)

    def kill_node(self, name):
        self.signal_node(name, signal.SIGKILL)
        wait_until(lambda: self.get_node(name)["pid"] is None, f"{name} has exited")

    def start_node(self, name):
        run_program(self.executable, "cluster", "start", "--dir", self.directory, name)

    def read_password(self):
        """The administrator's, for drivers that do not read the password file that the URLs name."""
        return (self.credentials_directory / "pgpass").read_text().strip().split(":", 4)[4]

    def format_file_without_credentials(self):
        return re.sub(r"\[security\]\n.*\n", "", self.cluster_file.read_text())

    def connect_primary(self, **options):
        return psycopg.connect(self.primary_url, **{"autocommit": True, **options})

    def connect_scan(self, **options):
        return psycopg.connect(self.scan_url, **{"autocommit": True, **options})

    def list_failed_checks(self):
        """The log lines of broken invariants and sanitizer reports."""
        markers = ("check failed", "Sanitizer", "runtime error:", "terminate called")
        return [
            f"{path.name}: {line}"
            for path in sorted(self.directory.glob("logs/*.log"))
            for line in path.read_text(errors="replace").splitlines()
            if any(marker in line for marker in markers)
        ]


@contextlib.contextmanager
def run_cluster(directory, *options, settings=()):
    """Yields a started Cluster, and afterwards fails if a node broke an invariant or exited by itself.

    Only the logs are kept.
    """
    assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1)) == 0
    cluster = Cluster(directory)
    try:
        cluster.start(*options, settings=settings)
        yield cluster
    finally:
        cluster.stop()
        cluster.port_reservations.close()
        exit_codes = reap_nodes()
        for path in (cluster.directory / "data", cluster.import_directory):
            shutil.rmtree(path, ignore_errors=True)
    assert not cluster.list_failed_checks()
    unexpected_exits = {
        process_id: code for process_id, code in exit_codes.items() if code not in cluster.expected_exit_codes
    }
    assert not unexpected_exits, f"nodes exited by themselves; exit codes by process id: {unexpected_exits}"
