"""Archives a cluster directory with CHECK constraints that only release 0.1.0 accepts.

Usage: PYTHONPATH=tests python tests/released_formats/write_check_archive.py EXECUTABLE OUTPUT.tar.xz
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from support.cluster import Cluster

COLUMN_BY_TABLE = {
    "mixed_collations": """text DEFAULT 'b' CHECK (value COLLATE "C" > 'a' COLLATE pg_catalog."POSIX")""",
    "malformed_interval": "interval DEFAULT '1 day' CHECK (value < '1.5 weeks0')",
    "row_as_json_key": "int DEFAULT 1 CHECK (json_build_object(ROW(value, 1), 1) IS NOT NULL)",
}


def write_archive(executable, output_path):
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster", executable)
        try:
            cluster.start("--loaders=1", "--scan-workers=1", settings=["log_file_bytes=262144"])
            with cluster.connect_primary() as connection:
                for table, column in COLUMN_BY_TABLE.items():
                    connection.execute(f"CREATE TABLE {table} (value {column}); INSERT INTO {table} DEFAULT VALUES")
        finally:
            cluster.stop()
        with tarfile.open(output_path, "x:xz") as archive:
            for name in ("cluster.toml", "data"):
                archive.add(cluster.directory / name, name)


if __name__ == "__main__":
    write_archive(*sys.argv[1:])
