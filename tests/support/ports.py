"""Loopback ports that no other test takes, even while their server is stopped."""

import contextlib
import random
import socket

BLOCK_PORT_COUNT = 64
# Below Linux's ephemeral range, from which outgoing connections take their ports.
FIRST_BLOCK = 4_096 // BLOCK_PORT_COUNT
END_BLOCK = 32_768 // BLOCK_PORT_COUNT
ATTEMPT_COUNT = 10_000


@contextlib.contextmanager
def reserve_ports(port_count):
    """Yields the first of port_count consecutive free ports. Abstract Unix sockets lock their blocks until the exit."""
    block_count = -(-port_count // BLOCK_PORT_COUNT)
    for _ in range(ATTEMPT_COUNT):
        first_block = random.SystemRandom().randrange(FIRST_BLOCK, END_BLOCK - block_count)
        first_port = first_block * BLOCK_PORT_COUNT
        with contextlib.ExitStack() as locks:
            try:
                for block in range(first_block, first_block + block_count):
                    locks.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0sidedb-test-port-block-{block}")
                for port in range(first_port, first_port + port_count):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield first_port
            return
    raise AssertionError(f"found no {port_count} consecutive free ports in {ATTEMPT_COUNT} attempts")
