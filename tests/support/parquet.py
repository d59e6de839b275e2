"""Writes Parquet files through the C interface of the DuckDB library that the build installs."""

import ctypes
import sys
from pathlib import Path


def write_parquet(path, query, options=""):
    """query is in DuckDB's dialect, and options continue the list of COPY's options."""
    library = ctypes.CDLL(Path(sys.prefix) / "lib/libduckdb.so")
    database, connection = ctypes.c_void_p(), ctypes.c_void_p()
    assert library.duckdb_open(None, ctypes.byref(database)) == 0
    try:
        assert library.duckdb_connect(database, ctypes.byref(connection)) == 0
        path.parent.mkdir(parents=True, exist_ok=True)
        statements = f"SET autoinstall_known_extensions = false; COPY ({query}) TO '{path}' (FORMAT parquet {options})"
        assert library.duckdb_query(connection, statements.encode(), None) == 0, statements
    finally:
        library.duckdb_disconnect(ctypes.byref(connection))
        library.duckdb_close(ctypes.byref(database))
    return path
