"""Prints the TCP packets per second of a running node, by its event loop and its peer's role, and its threads' CPU use.

Run it as root on the node's host. It needs `ss`, and counts only the connections that exist at the end of the period.
"""

import argparse
import contextlib
import re
import socket
import subprocess
import time
from collections import Counter, defaultdict
from pathlib import Path

import tomllib

EPOLL_WAIT_NUMBER = "232"
PORT_NAMES = ["rpc", "bulk", "sql"]
SEGMENT_FIELDS = ["segs_out", "data_segs_out", "segs_in", "data_segs_in"]


def read_port_labels(cluster_file: Path) -> dict[str, str]:
    return {
        f"{socket.gethostbyname(node['host'])}:{node['port'] + offset}": f"{node['role']} {name}"
        for node in tomllib.loads(cluster_file.read_text())["node"]
        for offset, name in enumerate(PORT_NAMES)
    }


def read_thread_name(thread: Path) -> str:
    return re.sub(r"-?\d+$", "", (thread / "comm").read_text().strip())


def find_loop_names(process: Path) -> dict[int, str]:
    """By the descriptors that each loop watches. A loop is recognized while it sleeps."""
    epoll_names = {}
    for thread in list((process / "task").iterdir()) * 20:
        with contextlib.suppress(OSError):  # the thread has ended
            call = (thread / "syscall").read_text().split()
            if call[0] == EPOLL_WAIT_NUMBER:
                epoll_names[int(call[1], 16)] = read_thread_name(thread)
    return {
        int(descriptor): name
        for epoll, name in epoll_names.items()
        for descriptor in re.findall(r"tfd:\s*(\d+)", (process / f"fdinfo/{epoll}").read_text())
    }


def read_segment_counts(process_id: int) -> dict[tuple[str, str, int], Counter[str]]:
    """By each connection's local address, peer address and descriptor."""
    output = subprocess.run(["ss", "-HOtinp"], capture_output=True, text=True, check=True).stdout
    return {
        (line.split()[3], line.split()[4], int(owner[1])): Counter(
            {name: int(value) for name, value in re.findall(r" (\w*segs_\w+):(\d+)", line)}
        )
        for line in output.splitlines()
        if (owner := re.search(rf"pid={process_id},fd=(\d+)", line))
    }


def read_cpu_seconds(process: Path) -> Counter[str]:
    seconds: Counter[str] = Counter()
    for thread in (process / "task").iterdir():
        with contextlib.suppress(OSError):
            seconds[read_thread_name(thread)] += int((thread / "schedstat").read_text().split()[0]) / 1e9
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file", type=Path)
    parser.add_argument("process_id", type=int)
    parser.add_argument("--seconds", type=float, default=5)
    arguments = parser.parse_args()
    process, labels = Path(f"/proc/{arguments.process_id}"), read_port_labels(arguments.cluster_file)
    start_counts, start_cpu = read_segment_counts(arguments.process_id), read_cpu_seconds(process)
    start_time = time.monotonic()
    time.sleep(arguments.seconds)
    end_counts, end_cpu = read_segment_counts(arguments.process_id), read_cpu_seconds(process)
    seconds = time.monotonic() - start_time
    loop_names = find_loop_names(process)
    totals: dict[str, Counter[str]] = defaultdict(Counter)
    for connection, counts in end_counts.items():
        local, peer, descriptor = connection
        direction = f"from peers to {labels[local]}" if local in labels else f"to {labels.get(peer, 'others')}"
        if difference := counts - start_counts.get(connection, Counter()):
            for kind in (f"{loop_names.get(descriptor, '?')}: {direction}", "total"):
                totals[kind].update(difference, connections=1)
    print(f"{'':48}connections  packets/s  with data: sent, received")
    for kind, counts in sorted(totals.items()):
        sent, sent_data, received, received_data = (counts[field] / seconds for field in SEGMENT_FIELDS)
        print(f"{kind:48}{counts['connections']:11}{sent + received:11.0f}{sent_data:17.0f}{received_data:10.0f}")
    cores = (end_cpu - start_cpu).most_common(6)
    print("cores:", ", ".join(f"{name} {cpu_seconds / seconds:.2f}" for name, cpu_seconds in cores))


if __name__ == "__main__":
    main()
