"""An operator's online changes, each of which overlaps with kills and pauses of other nodes."""

import concurrent.futures
import os
import shutil
import signal
from pathlib import Path

from support.cluster import run_program, wait_until

from faults.injector.injector import Injector
from faults.injector.nodes import RECOVERY_TIMEOUT

NEXT_RELEASE = {"SIDEDB_SIMULATE_NEXT_RELEASE": "1"}


def has_process_ended(process_id):
    """Whether all its threads have exited. It may still be a zombie."""
    try:
        status = Path(f"/proc/{process_id}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return True
    return "\nState:\tZ" in status and "\nThreads:\t1\n" in status


class MaintenanceInjector(Injector):
    def run_rounds(self):
        self.add_log_node()
        self.run_step("switchover", "primary switchover")
        self.run_step("rotation", "credentials rotate prepare")
        self.remove_log_node()
        self.run_round(self.inject_data_loss)
        self.run_step("rotation", "credentials rotate activate")
        self.add_log_node()
        self.run_round(self.inject_data_loss)
        self.remove_log_node()
        self.run_step("rotation", "credentials rotate finish")
        self.run_round(self.kill_everything)

    def run_step(self, kind, subcommand, *arguments):
        """Repeats the command until it succeeds, which the outages may prevent while they last."""
        cluster = self.nodes.cluster
        location = (
            ["--dir", cluster.directory] if subcommand.startswith("node") else ["--cluster", cluster.cluster_file]
        )
        command = [cluster.executable, *subcommand.split(), *location, *arguments]

        def run_command():
            return run_program(*command, check=False).returncode == 0

        def repeat_command():
            with self.record_fault(kind, " ".join([subcommand, *arguments])):
                wait_until(run_command, f"{subcommand} succeeds", RECOVERY_TIMEOUT)

        def start_command_and_outages():
            self.command = pool.submit(repeat_command)
            self.sleep_randomly(0.1)
            self.inject_outages()

        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            self.run_round(start_command_and_outages)
            self.command.result()

    def add_log_node(self):
        name = f"log-{1 + max(int(name.removeprefix('log-')) for name in self.nodes.list_names('log_node'))}"
        self.run_step("added log node", "node add", "--role=log_node", name)
        # The command has started the node, but faults need it as a child process.
        node = wait_until(lambda: (node := self.nodes.cluster.get_node(name)).get("pid") and node, f"{name} answers")
        os.kill(node["pid"], signal.SIGKILL)
        # It stops answering before it releases the lock of its directory.
        wait_until(lambda: has_process_ended(node["pid"]), f"{name} has ended")
        self.nodes.roles[name], self.nodes.directories[name] = "log_node", Path(node["data_directory"])
        self.nodes.start_node(name)

    def remove_log_node(self):
        name = self.nodes.list_names("log_node")[0]
        del self.nodes.roles[name]
        process = self.nodes.processes.pop(name)  # it exits by itself
        try:
            self.run_step("removed log node", "node remove", name)
        finally:
            process.kill()
            process.wait()


class OutdatedFileInjector(MaintenanceInjector):
    """Nodes and commands use the cluster file from before the rounds, which replace two of its three log nodes."""

    def run_rounds(self):
        cluster = self.nodes.cluster
        # Running commands may be reading the previous copy.
        path = cluster.directory / f"outdated-{self.fault_count}.toml"
        cluster.cluster_file = shutil.copy(cluster.directory / "cluster.toml", path)
        super().run_rounds()


class UpgradeInjector(MaintenanceInjector):
    """A rolling upgrade with a way back, during which the log's members and the primary change, beside slow nodes."""

    def run_rounds(self):
        if os.environ.keys() >= NEXT_RELEASE.keys():
            self.run_round(self.inject_outages)
            return
        first_names = set(self.generator.sample(list(self.nodes.roles), len(self.nodes.roles) // 2))
        self.run_round(lambda: self.change_releases(first_names))
        self.add_log_node()
        self.run_step("switchover", "primary switchover")
        self.run_round(lambda: self.change_releases(self.nodes.roles.keys() - first_names))
        self.remove_log_node()
        self.run_round(self.inject_data_loss)
        self.run_round(lambda: self.change_releases(self.nodes.roles.keys()))
        os.environ.update(NEXT_RELEASE)  # for the commands
        self.run_step("finalized upgrade", "cluster finalize-upgrade")
        self.run_round(self.kill_everything)

    def change_releases(self, upgraded_names):
        """Restarts nodes one at a time, until only those of upgraded_names run the next release."""
        for name in self.generator.sample(self.free_names, len(self.free_names)):
            environment = NEXT_RELEASE if name in upgraded_names else {}
            if environment == self.nodes.environments.get(name, {}):
                continue
            self.nodes.environments[name] = environment
            with self.record_fault("upgrade" if environment else "downgrade", name), self.nodes.keep_killed([name]):
                self.sleep_randomly(0.3)
        self.inject_outages()

    def inject_outages(self):
        for role in self.generator.sample(["primary", "log_node", "page_server"], 2):
            name = self.take_node(role)
            self.start_fault("slow node", name, self.nodes.keep_slow(name, self.generator.uniform(0.1, 0.6)))
        self.inject_outage()
