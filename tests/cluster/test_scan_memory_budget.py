"""The total memory of a scan worker whose sessions use several kinds of memory at once."""

import contextlib
import re
from pathlib import Path

import pytest
from psycopg import errors

MEMORY_MEBIBYTES = 512
# The chunk cache, and the allowances of docs/operations.md for the process and for an overloaded machine.
ALLOWANCE_MEBIBYTES = 64 + 100 + 300
CURSOR_QUERY = "BEGIN; DECLARE c SCROLL CURSOR FOR SELECT repeat(md5(n::text), 32) FROM generate_series(1, 90000) n"
LONG_VALUE_QUERY = "SELECT max(md5(repeat(n::text, 50000) || 'x')) FROM generate_series(1000, 4000) n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each kind of memory is bounded separately")
def test_cursors_and_long_values_share_the_memory_budget(create_cluster):
    cluster = create_cluster("--scan-workers=1", settings=[f"scan_worker.memory_bytes={MEMORY_MEBIBYTES << 20}"])
    with contextlib.ExitStack() as stack:
        for query in [*[CURSOR_QUERY] * 4, LONG_VALUE_QUERY]:
            with contextlib.suppress(errors.OutOfMemory):
                stack.enter_context(contextlib.closing(cluster.connect_scan())).execute(query)
    (worker,) = cluster.list_nodes("scan_worker")
    peak_kibibytes = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{worker['pid']}/status").read_text())[1])
    assert peak_kibibytes >> 10 <= MEMORY_MEBIBYTES + ALLOWANCE_MEBIBYTES
