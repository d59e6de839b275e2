"""The installed directory is complete, and holds the locked builds of its libraries."""

import filecmp
import re
from pathlib import Path

from support.cluster import DEPENDENCY_DIRECTORY, SIDEDB, run_program

GLIBC_LIBRARY = re.compile(r"lib(c|m|dl|rt|pthread|resolv|util)\.so")


def test_executable_loads_only_installed_copies_of_locked_libraries():
    paths = [Path(path) for path in re.findall(r"=> (/.*) \(", run_program("ldd", SIDEDB).stdout)]
    paths = [path for path in paths if not GLIBC_LIBRARY.match(path.name)]
    assert {path.parent.resolve() for path in paths} == {SIDEDB.resolve().parents[1] / "lib"}
    for path in paths:
        if path.name != "libsidedb_duckdb.so":
            assert filecmp.cmp(path, DEPENDENCY_DIRECTORY / "env/lib" / path.name, shallow=False), path
