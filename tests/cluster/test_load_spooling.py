"""The temporary files of `sidedb load`."""

import gzip
import os
import subprocess
from pathlib import Path

import pytest


def test_decoded_input_leaves_no_dirty_pages(cluster, tmp_path):
    """The kernel would flush them all at once, and the commits on the same disk would wait."""
    row_count, row_bytes = 8_000, 1_000
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE notes (id int PRIMARY KEY, note text)")
    path = tmp_path / "notes.csv.gz"
    with gzip.open(path, "wt") as file:
        file.write("id,note\n" + "".join(f"{key},{'a' * row_bytes}\n" for key in range(row_count)))
    command = cluster.build_command("load", "--table=notes", path)
    with subprocess.Popen(command, env={**os.environ, "TMPDIR": str(tmp_path)}) as load:
        # The counters of a process stay readable until it is reaped.
        os.waitid(os.P_PID, load.pid, os.WEXITED | os.WNOWAIT)
        counters = dict(line.split(": ") for line in Path(f"/proc/{load.pid}/io").read_text().splitlines())
    assert load.returncode == 0
    assert int(counters["wchar"]) > row_count * row_bytes
    if int(counters["write_bytes"]) == 0:
        pytest.skip(f"{tmp_path} is not on a disk")
    # These pages were still dirty when their file was deleted.
    assert int(counters["cancelled_write_bytes"]) < row_count * row_bytes / 10
