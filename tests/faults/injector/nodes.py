"""The processes and the data directories of a local cluster."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import threading
from pathlib import Path

from support.cluster import run_program, wait_until

RECOVERY_TIMEOUT = 90


def is_recovered(status):
    return status["under_replicated_shards"] == 0 and all(node["state"] == "up" for node in status["nodes"])


class NodeProcesses:
    """Runs each node as a child process, so that a node that exits by itself is noticed."""

    def __init__(self, cluster, nodes, network=None):
        """nodes is the list in `sidedb status --json`."""
        self.cluster, self.network = cluster, network
        self.roles = {node["name"]: node["role"] for node in nodes}
        self.directories = {node["name"]: Path(node["data_directory"]) for node in nodes}
        self.processes = {}
        self.environments = {}  # the variables that a node gets at its next start, by name

    def list_names(self, *roles):
        return [name for name, role in self.roles.items() if role in roles]

    def start_node(self, name):
        prefix = self.network.get_command_prefix(name) if self.network else []
        with open(self.cluster.directory / "logs" / f"{name}.log", "ab") as log:
            command = [*prefix, *self.cluster.build_command("serve", "--node", name)]
            self.processes[name] = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | self.environments.get(name, {}),
            )

    def assert_running(self):
        exit_codes = {name: process.poll() for name, process in self.processes.items() if process.poll() is not None}
        assert not exit_codes, f"nodes exited by themselves, with exit codes {exit_codes}"

    def kill_nodes(self, names):
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    @contextlib.contextmanager
    def keep_killed(self, names):
        self.assert_running()
        self.kill_nodes(names)
        try:
            yield
        finally:
            for name in names:
                self.start_node(name)

    @contextlib.contextmanager
    def keep_paused(self, name):
        process = self.processes[name]
        process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            process.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def keep_slow(self, name, stop_seconds):
        """The node runs for 20 ms after each stop_seconds."""
        has_ended = threading.Event()

        def repeat_pauses():
            while not has_ended.wait(0.02):
                with self.keep_paused(name):
                    has_ended.wait(stop_seconds)

        thread = threading.Thread(target=repeat_pauses)
        thread.start()
        try:
            yield
        finally:
            has_ended.set()
            thread.join()

    def wait_for_recovery(self):
        """Returns the status once every node is up and every shard has all its replicas."""

        def get_recovered_status():
            self.assert_running()
            status = self.cluster.get_status()
            (self.cluster.directory / "last_status.json").write_text(json.dumps(status, indent=2))
            return is_recovered(status) and status

        return wait_until(get_recovered_status, "all nodes are up and all shards are replicated", RECOVERY_TIMEOUT)

    def get_backup_directory(self, name):
        return self.directories[name].with_suffix(".backup")

    def back_up_directory(self, name):
        """The node must be killed."""
        shutil.rmtree(self.get_backup_directory(name), ignore_errors=True)
        shutil.copytree(self.directories[name], self.get_backup_directory(name))

    def replace_directory(self, name, source_directory=None):
        """The node must be killed. Without source_directory, it returns with no data."""
        # The directory itself may be a mount point.
        run_program("find", self.directories[name], "-mindepth", "1", "-delete")
        if source_directory:
            shutil.copytree(source_directory, self.directories[name], dirs_exist_ok=True)


def flip_byte(path, generator):
    """Inverts one non-zero byte, since zeros may be padding. Returns (offset, new byte), or None if there is none."""
    with open(path, "r+b") as file:
        contents = file.read()
        if not (used_size := len(contents.rstrip(b"\0"))):
            return None
        offset = used_size - len(contents[generator.randrange(used_size) : used_size].lstrip(b"\0"))
        new_byte = bytes([contents[offset] ^ 0xFF])
        os.pwrite(file.fileno(), new_byte, offset)
        os.fsync(file.fileno())
    return offset, new_byte


def has_byte(path, offset, expected_byte):
    with contextlib.suppress(FileNotFoundError):
        return path.read_bytes()[offset : offset + 1] == expected_byte
    return False
