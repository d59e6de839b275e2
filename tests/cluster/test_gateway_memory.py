"""An idle connection takes little of the gateway's memory, also after large messages."""

import contextlib
import re
from pathlib import Path

import psycopg
from support.sanitizers import requires_own_allocator

CONNECTION_COUNT = 300
MAXIMUM_CONNECTION_BYTES = 150 << 10


@requires_own_allocator
def test_idle_connections_keep_no_large_buffers(create_cluster):
    cluster = create_cluster("--standbys=0", "--loaders=1", "--scan-workers=0")
    url = cluster.get_status()["stable_primary_url"]
    status_path = Path(f"/proc/{cluster.get_node('gateway-1')['pid']}/status")

    def read_resident_bytes():
        return int(re.search(r"VmRSS:\s*(\d+)", status_path.read_text())[1]) << 10

    initial_bytes = read_resident_bytes()
    with contextlib.ExitStack() as stack:
        for _ in range(CONNECTION_COUNT):
            connection = stack.enter_context(psycopg.connect(url, autocommit=True))
            connection.execute("SELECT %s::text", ["x" * 60_000])
        assert (read_resident_bytes() - initial_bytes) // CONNECTION_COUNT < MAXIMUM_CONNECTION_BYTES
