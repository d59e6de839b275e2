"""An operator's online changes, each of which overlaps with kills and pauses of other nodes."""

import concurrent.futures
import os
import signal
from pathlib import Path

from support.cluster import run_program, wait_until

from faults.injector.injector import Injector
from faults.injector.nodes import RECOVERY_TIMEOUT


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
        wait_until(lambda: self.nodes.cluster.get_node(name)["state"] == "down", f"{name} has ended")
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
