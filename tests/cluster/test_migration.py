"""The commands of docs/migration.md, run unchanged."""

import os
import re

from support.cluster import REPOSITORY, SIDEDB, run_program


def test_migration_does_not_depend_on_the_output_formats_of_the_source(cluster, administrator, postgres, tmp_path):
    with postgres.connect() as source:
        source.execute("""
            CREATE TABLE voyages (id serial PRIMARY KEY, delay interval, departure date, speed float8, seal bytea);
            INSERT INTO voyages VALUES (DEFAULT, '-1 day -2 hours', '2020-02-01', 0.30000000000000004, 'a');
            ALTER ROLE ALL SET IntervalStyle = sql_standard; ALTER ROLE ALL SET DateStyle = 'SQL, DMY';
            ALTER ROLE ALL SET extra_float_digits = 0; ALTER ROLE ALL SET bytea_output = escape""")
        expected_rows = source.execute("TABLE voyages").fetchall()
    script = "".join(re.findall(r"```sh\n(.*?)```", (REPOSITORY / "docs/migration.md").read_text(), re.DOTALL))
    environment = os.environ | {
        "source": postgres.url,
        "cluster": str(cluster.cluster_file),
        "PATH": f"{SIDEDB.parent}:{os.environ['PATH']}",
    }
    run_program("bash", "-c", script, cwd=tmp_path, env=environment)
    assert administrator.execute("TABLE voyages").fetchall() == expected_rows
    assert administrator.execute("INSERT INTO voyages DEFAULT VALUES RETURNING id").fetchone() == (2,)
