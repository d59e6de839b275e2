"""Faults that need namespaces: dropped packets between two nodes, and full file systems."""

import contextlib
import os
import re
import shutil

from support.cluster import run_program, wait_until

# No interface has this address, so frames sent to it are discarded without an error.
UNUSED_MAC_ADDRESS = "02:00:00:00:00:01"
DISK_BYTES = 1 << 30


def can_create_namespaces():
    return bool(shutil.which("ip")) and run_program("unshare", "--net", "--mount", "true", check=False).returncode == 0


def run_ip_commands(commands, *options):
    run_program("ip", *options, "-batch", "-", input="\n".join(commands) + "\n")


def enter_private_namespaces():
    """Gives this process, which must have one thread, its own network and mounts. They end with its last child."""
    os.unshare(os.CLONE_NEWNET | os.CLONE_NEWNS)
    run_program("mount", "--make-rprivate", "/")
    run_program("mount", "--mkdir", "--types=tmpfs", "tmpfs", "/run/netns")
    run_ip_commands(["link set lo up", "link add switch up type bridge", "address add 10.0.0.1/24 dev switch"])


def mount_disk(directory):
    """Call enter_private_namespaces() first."""
    run_program("mount", "--mkdir", "--types=tmpfs", f"--options=size={DISK_BYTES}", "tmpfs", directory)


@contextlib.contextmanager
def keep_disk_full(directory):
    """Shrinks the file system that mount_disk() created to its contents."""

    def resize_disk(size):
        return run_program("mount", f"--options=remount,size={size}", directory, check=False).returncode == 0

    # The kernel refuses the size if the node has written more meanwhile. Size 0 would mean no limit.
    wait_until(lambda: resize_disk(max(1, shutil.disk_usage(directory).used)), f"{directory} is full")
    try:
        yield
    finally:
        assert resize_disk(DISK_BYTES)


class Network:
    """Gives each node of a stopped cluster its own address. Call enter_private_namespaces() first."""

    def __init__(self, cluster_file, node_names):
        self.addresses = {name: f"10.0.0.{index + 2}" for index, name in enumerate(node_names)}
        for name, address in self.addresses.items():
            link = f"link add {name} up master switch type veth peer name eth0 netns {name}"
            run_ip_commands([f"netns add {name}", link])
            run_ip_commands(["link set lo up", "link set eth0 up", f"address add {address}/24 dev eth0"], "-n", name)
        addresses = iter(self.addresses.values())
        cluster_file.write_text(re.sub(r"127\.0\.0\.1", lambda _: next(addresses), cluster_file.read_text()))

    def get_command_prefix(self, name):
        return ["ip", "netns", "exec", name]

    @contextlib.contextmanager
    def drop_packets(self, senders, receivers):
        """Clients still reach every node."""
        targets = [f"{self.addresses[receiver]} dev eth0" for receiver in receivers]
        for sender in senders:
            commands = [f"neighbour replace {target} lladdr {UNUSED_MAC_ADDRESS} nud permanent" for target in targets]
            run_ip_commands(commands, "-n", sender)
        try:
            yield
        finally:
            for sender in senders:
                run_ip_commands([f"neighbour delete {target}" for target in targets], "-n", sender)
