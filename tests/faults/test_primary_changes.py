"""The history checker, with all transactions on the gateway, across switchovers, stalls and crashes of the primary."""

import time

from support.cluster import Cluster

from faults.checker.check import check_history
from faults.history import Transaction, read_history, select_records
from faults.injector.injector import Injector
from faults.recorder.recorder import Recorder
from faults.runs import HISTORY_FILE_NAME, open_workload, run_local_nodes

SEED = 1


class PrimaryChangeInjector(Injector):
    switchover_count = 0

    def switch_primary(self):
        for grace_seconds in (0, 1):
            with self.record_fault("switchover", "primary"):
                result = self.nodes.cluster.run_command(
                    "primary switchover", "--grace-seconds", grace_seconds, check=False
                )
            self.switchover_count += result.returncode == 0

    def switch_primary_during_outage(self):
        self.inject_outage(self.generator.choice(["log_node", "page_server"]))
        self.switch_primary()

    def stall_primary(self):
        name = self.take_node("primary")
        with self.record_fault("stall", name):
            for _ in range(10):
                with self.nodes.keep_paused(name):
                    time.sleep(0.4)
                time.sleep(0.02)

    def interrupt_primary(self):
        self.inject_outage("primary")


def test_changes_of_the_primary_change_no_answer(tmp_path):
    cluster = Cluster(tmp_path)
    with open_workload(tmp_path) as workload, run_local_nodes(cluster, SEED, False) as nodes:
        recorder = Recorder(workload, cluster, tmp_path / "input", SEED)
        recorder.urls["primary"] = recorder.stable_primary_url
        recorder.create_tables()
        injector = PrimaryChangeInjector(recorder, nodes, SEED)
        rounds = [
            injector.switch_primary,
            injector.interrupt_primary,
            injector.stall_primary,
            injector.switch_primary_during_outage,
        ]
        with recorder.run_clients():
            for inject_faults in rounds * 2:
                injector.run_round(inject_faults)
            nodes.wait_for_recovery()
        recorder.record_final_state()
    records = read_history(tmp_path / HISTORY_FILE_NAME)
    assert not check_history(records) and not cluster.list_failed_checks()
    assert injector.switchover_count > 0
    assert any("primary changed" in (record.error_message or "") for record in select_records(records, Transaction))
