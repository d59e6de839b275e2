"""DuckDB on its own file, through the C interface of the library that SideDB links."""

import ctypes
import os
import sys
from pathlib import Path

Rows = list[list[str | None]]


class QueryResult(ctypes.Structure):
    """The opaque duckdb_result."""

    _fields_ = [("words", ctypes.c_uint64 * 6)]


def load_library() -> ctypes.CDLL:
    path = Path(sys.prefix) / "lib/libduckdb.so"
    library = ctypes.CDLL(str(path) if path.exists() else path.name)
    library.duckdb_result_error.restype = ctypes.c_char_p
    library.duckdb_value_varchar.restype = ctypes.c_void_p
    return library


class DuckDb:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.library = load_library()
        self.database, self.connection = ctypes.c_void_p(), ctypes.c_void_p()
        self.reopen(os.cpu_count())

    def reopen(self, thread_count: int) -> None:
        """Leaves nothing of the file in DuckDB's or the kernel's cache."""
        self.library.duckdb_disconnect(ctypes.byref(self.connection))
        self.library.duckdb_close(ctypes.byref(self.database))
        if self.path.exists():
            with open(self.path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        if self.library.duckdb_open(bytes(self.path), ctypes.byref(self.database)) != 0:
            raise RuntimeError(f"DuckDB cannot open {self.path}")
        self.library.duckdb_connect(self.database, ctypes.byref(self.connection))
        self.run_query(f"SET threads = {thread_count}; SET TimeZone = 'UTC'; SET preserve_insertion_order = false")

    def run_query(self, sql: str) -> Rows:
        """Returns the rows of the last statement of sql, as text."""
        result = ctypes.byref(QueryResult())
        try:
            if self.library.duckdb_query(self.connection, sql.encode(), result) != 0:
                raise RuntimeError(f"DuckDB failed on {sql!r}: {self.library.duckdb_result_error(result).decode()}")
            columns = range(self.library.duckdb_column_count(result))
            rows = range(self.library.duckdb_row_count(result))
            return [[self.read_value(result, column, row) for column in columns] for row in rows]
        finally:
            self.library.duckdb_destroy_result(result)

    def has_table(self, name: str) -> bool:
        return [name] in self.run_query("SELECT table_name FROM duckdb_tables()")

    def read_value(self, result: object, column: int, row: int) -> str | None:
        address = self.library.duckdb_value_varchar(result, ctypes.c_uint64(column), ctypes.c_uint64(row))
        if not address:
            return None
        value = ctypes.string_at(address).decode()
        self.library.duckdb_free(ctypes.c_void_p(address))
        return value
