"""Times small synchronous writes in a process of its own, to tell a stall of the disk from a stall of a node."""

import contextlib
import mmap
import multiprocessing
import os
import time
from collections.abc import Iterator
from multiprocessing.connection import Connection
from pathlib import Path

BLOCK_BYTES = 4096
INTERVAL_SECONDS = 0.01

# The Unix time at which a write began, and its duration in milliseconds.
ProbeSample = tuple[float, float]


def time_writes(path: Path, connection: Connection) -> None:
    """Overwrites one block until connection has a message, and then sends the samples."""
    samples: list[ProbeSample] = []
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | os.O_DSYNC)
    block = mmap.mmap(-1, BLOCK_BYTES)
    while not connection.poll(INTERVAL_SECONDS):
        start_time = time.time()
        os.pwrite(descriptor, block, 0)
        samples.append((start_time, (time.time() - start_time) * 1000))
    connection.send(samples)


@contextlib.contextmanager
def run_disk_probe(directory: Path) -> Iterator[list[ProbeSample]]:
    """The list is filled when the context ends."""
    samples: list[ProbeSample] = []
    connection, child_connection = multiprocessing.Pipe()
    process = multiprocessing.Process(
        target=time_writes, args=(directory / "disk-probe", child_connection), daemon=True
    )
    process.start()
    child_connection.close()
    yield samples
    connection.send(None)
    samples += connection.recv()
    process.join()
