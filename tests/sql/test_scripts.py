"""Runs each script of this directory on PostgreSQL and on the primary. support/sql_scripts.py defines the format."""

from pathlib import Path

import pytest
from support.cluster import FORCED_SETTINGS
from support.sql_scripts import list_script_differences

SCRIPTS = sorted(Path(__file__).parent.glob("*.sql"))
# The queries of these also run on the scan endpoint.
SCAN_SCRIPTS = {
    "analytic_queries",
    "character_rules",
    "client_queries",
    "enums",
    "guarded_errors",
    "mixed_scales",
    "network_addresses",
    "operand_types",
    "repeated_evaluation",
    "statement_text",
}


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_script_matches_postgres(cluster, postgres, script):
    with postgres.connect() as reference, cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        differences = list_script_differences(script, reference, primary, scan if script.stem in SCAN_SCRIPTS else None)
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
def test_session_commands_match_postgres(cluster, postgres, endpoint):
    rows = ", ".join(f"({i}, 'name {i}')" for i in range(1, 11))
    with postgres.connect() as reference, cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        for connection in (reference, primary):
            connection.execute("CREATE TABLE IF NOT EXISTS ordinals (id int PRIMARY KEY, name text)")
            connection.execute(f"INSERT INTO ordinals VALUES {rows} ON CONFLICT DO NOTHING")
        script = Path(__file__).parent / "sessions/session_commands.sql"
        differences = list_script_differences(script, reference, primary if endpoint == "primary" else scan)
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE TABLE offloaded_copy AS TABLE offloaded_rows",
        "SELECT count(*) FROM offloaded_rows",
        "INSERT INTO offloaded_rows VALUES (1, 1)",
        "BEGIN; UPDATE offloaded_rows SET value = 2 WHERE value = 1; COMMIT",
    ],
)
def test_small_statement_is_offloaded_only_if_forced(cluster, administrator, statement):
    def count_offloaded_statements():
        return sum(node["metrics"]["offloaded_statements"] for node in cluster.list_nodes("scan_worker"))

    administrator.execute("CREATE TABLE IF NOT EXISTS offloaded_rows (id int PRIMARY KEY, value int)")
    earlier_count = count_offloaded_statements()
    administrator.execute(statement)
    assert count_offloaded_statements() - earlier_count == int("force_offload=1" in FORCED_SETTINGS)
