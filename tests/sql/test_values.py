"""Types and scalar functions give PostgreSQL's results on both endpoints."""

from pathlib import Path

import pytest
from support.sql_scripts import list_script_differences

SCRIPTS = sorted((Path(__file__).parent / "values").glob("*.sql"))


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_script_matches_postgres(cluster, postgres, script):
    with postgres.connect() as reference, cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        differences = list_script_differences(script, reference, primary, scan)
    assert not differences, "\n".join(differences)
