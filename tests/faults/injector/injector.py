"""Injects seeded faults in rounds. The faults of one round overlap, and each node has at most one of them.

A round has at most one log node and one page server that lose data, and such a round starts and ends with a fully
recovered cluster. Faults that lose no data may affect any number of nodes.
"""

import contextlib
import random
import time

from support.cluster import wait_until

from faults.history import Fault
from faults.injector.log_files import LOG_TAIL_FAULT_KINDS, damage_log_tail
from faults.injector.namespaces import keep_disk_full
from faults.injector.nodes import RECOVERY_TIMEOUT, flip_byte, has_byte

ROLE_WEIGHTS = {
    "primary": 6,
    "standby": 1,
    "log_node": 6,
    "page_server": 6,
    "controller": 1,
    "gateway": 1,
    "loader": 2,
    "scan_worker": 1,
}
DATA_FAULT_KINDS = ("empty directory", "old directory", "flipped byte")


class Injector:
    def __init__(self, recorder, nodes, seed):
        self.recorder, self.workload, self.nodes = recorder, recorder.workload, nodes
        self.generator = random.Random(f"{seed}/injector")
        self.fault_count = 0
        self.flipped_segment_bytes = []
        # The state of the current round.
        self.active_faults = None
        self.free_names = []
        self.primary = None

    def run_rounds(self):
        """Runs every kind of round, in random order."""
        rounds = [self.inject_outages] * 4 + [self.inject_data_loss] * 4 + [self.lose_longest_log, self.kill_everything]
        rounds.append(self.damage_last_log_write)
        if self.nodes.network:
            rounds += [self.inject_partition] * 3 + [self.inject_full_disks]
        for inject_faults in self.generator.sample(rounds, len(rounds)):
            self.run_round(inject_faults)
        self.run_round(self.inject_scan_worker_outages)

    def run_round(self, inject_faults):
        has_data_loss = inject_faults in (self.inject_data_loss, self.lose_longest_log, self.damage_last_log_write)
        needs_recovery = self.generator.random() < 0.7 or has_data_loss
        if needs_recovery:
            self.recorder.wait_for_slow_clients()
        status = self.nodes.wait_for_recovery() if needs_recovery else self.nodes.cluster.get_status()
        self.primary = next((node["name"] for node in status["nodes"] if node["role"] == "primary"), None)
        self.hold_faults(inject_faults, maximum_delay=1)
        if has_data_loss:
            if self.generator.random() < 0.5:
                # These interrupt the repair.
                self.hold_faults(self.generator.choice([self.inject_outages, self.kill_everything]), maximum_delay=0.3)
            self.nodes.wait_for_recovery()
            self.wait_for_segment_repair()

    def hold_faults(self, inject_faults, maximum_delay):
        self.free_names = list(self.nodes.roles)
        self.sleep_randomly(maximum_delay)
        with contextlib.ExitStack() as self.active_faults:
            inject_faults()
            self.sleep_randomly(self.generator.choice([0.2, 2, 4, 6]))

    def sleep_randomly(self, maximum_duration):
        time.sleep(self.generator.uniform(0, maximum_duration))

    @contextlib.contextmanager
    def record_fault(self, kind, target):
        self.fault_count += 1
        start = self.workload.get_time()
        try:
            yield
        finally:
            self.workload.history.append_record(Fault(kind, target, start, self.workload.get_time()))

    def start_fault(self, kind, target, context):
        self.active_faults.enter_context(self.record_fault(kind, target))
        self.active_faults.enter_context(context)

    def take_node(self, role=None):
        """Returns a node that has no fault in this round: of role, or of any role if none of those is left."""
        role = role or self.generator.choices(list(ROLE_WEIGHTS), ROLE_WEIGHTS.values())[0]
        if role in ("primary", "standby"):
            names = self.nodes.list_names("primary", "standby")
            names = [name for name in names if (name == self.primary) == (role == "primary")]
        else:
            names = self.nodes.list_names(role)
        names = [name for name in names if name in self.free_names] or self.free_names
        name = names[int(self.generator.random() * len(names))]
        self.free_names.remove(name)
        return name

    def inject_outage(self, role=None):
        name = self.take_node(role)
        if self.generator.random() < 0.5:
            self.start_fault("pause", name, self.nodes.keep_paused(name))
        else:
            self.start_fault("kill", name, self.nodes.keep_killed([name]))
        self.sleep_randomly(0.5)

    def inject_outages(self):
        for _ in range(self.generator.randint(1, 4)):
            self.inject_outage()

    def inject_scan_worker_outages(self):
        """Every scan has fragments on the other workers, so those of the remaining worker lose some."""
        for _ in range(2):
            self.inject_outage("scan_worker")

    def kill_everything(self):
        self.start_fault("kill", "all nodes", self.nodes.keep_killed(self.free_names))

    def inject_full_disks(self):
        role = self.generator.choice(["log_node", "page_server"])
        for name in [self.take_node(role) for _ in range(self.generator.randint(1, 3))]:
            self.start_fault("full disk", name, keep_disk_full(self.nodes.directories[name]))
        self.sleep_randomly(3)

    def inject_partition(self):
        """Cuts off one node, or the primary together with one log node, or cuts a single link."""
        draw = self.generator.random()
        side = [self.take_node("primary"), self.take_node("log_node")] if draw < 0.4 else [self.take_node()]
        other_side = [self.take_node()] if draw > 0.8 else list(self.free_names)
        directions = [(side, other_side), (other_side, side)]
        directions = self.generator.sample(directions, self.generator.randint(1, 2))
        kind = "one-way partition" if len(directions) == 1 else "two-way partition"
        self.active_faults.enter_context(self.record_fault(kind, " from ".join(map(",".join, directions[0][::-1]))))
        for senders, receivers in directions:
            self.active_faults.enter_context(self.nodes.network.drop_packets(senders, receivers))
        if self.generator.random() < 0.3:
            self.sleep_randomly(2)
            self.inject_outage()

    def inject_data_loss(self):
        """Often while another node of the same role is behind, so that the lost copy was one of the fewest."""
        for role in self.generator.choice([["log_node"], ["page_server"], ["log_node", "page_server"]]):
            name, kind = self.take_node(role), self.generator.choice(DATA_FAULT_KINDS)
            if kind == "old directory" and (
                self.generator.random() < 0.3 or not self.nodes.get_backup_directory(name).exists()
            ):
                with self.record_fault("kill", name), self.nodes.keep_killed([name]):
                    self.nodes.back_up_directory(name)
                time.sleep(1.5)
            if self.generator.random() < 0.5:
                self.inject_outage(role)
                self.sleep_randomly(1.5)
            if kind == "flipped byte" and role == "page_server" and self.generator.random() < 0.5:
                with self.record_fault(kind, name):
                    self.flip_file_byte(name, "**/*.segment")
            else:
                self.start_fault(kind, name, self.nodes.keep_killed([name]))
                self.damage_directory(name, kind)
        if self.generator.random() < 0.4:
            self.inject_outage("primary")

    def lose_longest_log(self):
        """Only one log node receives the primary's last records. Then the primary dies and that node loses its disk."""
        lost_name, *other_names = (self.take_node("log_node") for _ in self.nodes.list_names("log_node"))
        # The round tests nothing unless clients send commits during the pause. They may still be reconnecting.
        self.recorder.wait_for_commits(100)
        for name in other_names:
            self.start_fault("pause", name, self.nodes.keep_paused(name))
        time.sleep(self.generator.uniform(0.2, 0.5))
        # Killing the paused nodes discards what their sockets have received.
        killed_names = [self.take_node("primary"), lost_name, *other_names]
        self.start_fault("empty directory", lost_name, self.nodes.keep_killed(killed_names))
        self.nodes.replace_directory(lost_name)

    def damage_last_log_write(self):
        """Only a bare majority receives the last commits. Then all nodes die, one node of that majority loses its last
        write, and the others of it start late."""
        damaged_name, *other_names = (self.take_node("log_node") for _ in self.nodes.list_names("log_node"))
        late_names, lagging_names = other_names[: len(other_names) // 2], other_names[len(other_names) // 2 :]
        kind = self.generator.choice(LOG_TAIL_FAULT_KINDS)
        with self.record_fault(kind, damaged_name), self.nodes.keep_killed(lagging_names):
            self.recorder.wait_for_commits(20)
            # The primary dies first. Otherwise its last write would reach only damaged_name, and be no commit.
            with self.nodes.keep_killed([self.take_node("primary"), *self.free_names]):
                self.active_faults.enter_context(self.nodes.keep_killed(late_names))
                with self.nodes.keep_killed([damaged_name]):
                    damage_log_tail(self.nodes.directories[damaged_name], kind)
        self.sleep_randomly(4)

    def damage_directory(self, name, kind):
        if kind == "flipped byte":
            self.flip_file_byte(name, "**/*")
        else:
            self.nodes.replace_directory(
                name, self.nodes.get_backup_directory(name) if kind == "old directory" else None
            )

    def flip_file_byte(self, name, pattern):
        paths = sorted(path for path in self.nodes.directories[name].glob(pattern) if path.is_file())
        # A generator of its own keeps the later faults independent of the files.
        generator = random.Random(self.generator.random())
        for path in generator.sample(paths, len(paths)):
            with contextlib.suppress(FileNotFoundError):
                if flipped_byte := flip_byte(path, generator):
                    if path.suffix == ".segment":
                        self.flipped_segment_bytes.append((path, *flipped_byte))
                    return

    def wait_for_segment_repair(self):
        """`sidedb status` cannot show damage that no read and no scrubber has found yet."""
        while self.flipped_segment_bytes:
            flipped_byte = self.flipped_segment_bytes.pop()
            description = f"the flipped byte {flipped_byte} is repaired"
            wait_until(lambda byte=flipped_byte: not has_byte(*byte), description, RECOVERY_TIMEOUT)
