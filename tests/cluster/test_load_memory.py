"""Loads of rows that are much larger than their text."""

import re
from pathlib import Path

import pytest
from support.loading import run_failing_load, run_load, write_csv
from support.sanitizers import IS_SANITIZED


def read_peak_resident_bytes(node):
    return int(re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{node['pid']}/status").read_text())[1]) * 1024


def test_padded_rows_stay_within_the_memory_of_a_loader(create_cluster, tmp_path):
    row_count, row_bytes = 15_000, 20_000
    cluster = create_cluster("--loaders=1", "--scan-workers=1", settings=[f"loader.memory_bytes={32 << 20}"])
    with cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        primary.execute(f"CREATE TABLE padded (id int PRIMARY KEY, code int UNIQUE, note char({row_bytes}))")
        rows = [(key, -key, "a") for key in range(row_count)]
        run_load(cluster, "--table=padded", write_csv(tmp_path / "a.csv", rows, ["id", "code", "note"]))
        assert scan.execute("SELECT count(*), sum(id) FROM padded").fetchone() == (row_count, sum(range(row_count)))
        assert primary.execute("SELECT * FROM padded WHERE code = -7").fetchall() == [(7, -7, "a".ljust(row_bytes))]
    assert IS_SANITIZED or read_peak_resident_bytes(cluster.list_nodes("loader")[0]) < row_count * row_bytes


def test_a_row_that_padding_makes_too_large_is_refused(cluster, tmp_path):
    names = [f"note_{index}" for index in range(20)]
    with cluster.connect_primary() as primary:
        primary.execute(f"CREATE TABLE wide ({', '.join(f'{name} char(10000000)' for name in names)})")
    path = write_csv(tmp_path / "a.csv", [["a"] * len(names)], names)
    assert "line 2: the row exceeds" in run_failing_load(cluster, "--table=wide", path)


def test_an_update_load_that_makes_a_stored_row_too_large_is_refused(cluster, tmp_path):
    names = [f"note_{index}" for index in range(14)]
    with cluster.connect_primary() as primary:
        primary.execute(
            f"CREATE TABLE grown (id int PRIMARY KEY, {', '.join(f'{name} char(10000000)' for name in names)})"
        )
    row = [1, *["a"] * 7]
    run_load(cluster, "--table=grown", write_csv(tmp_path / "a.csv", [row], ["id", *names[:7]]))
    path = write_csv(tmp_path / "b.csv", [row], ["id", *names[7:]])
    result = cluster.run_command("load", "--table=grown", "--mode=update", "--dry-run", path, check=False)
    if result.returncode == 0:
        pytest.fail("a row of 140 MB passed every check")
    assert "exceeds" in result.stderr
