"""An outer join of a scan hashes its key although a further condition reads only one side."""

import pytest

SETUP = """DROP TABLE IF EXISTS tree_nodes; CREATE TABLE tree_nodes AS
    SELECT g AS id, nullif(g / 2, 3) AS parent_id, 's' || nullif(g % 4, 0) AS status, ARRAY[g % 3] AS codes
    FROM generate_series(1, 200) g"""


@pytest.mark.parametrize("kind", ["LEFT", "RIGHT", "FULL"])
@pytest.mark.parametrize(
    "condition",
    [
        "c.status <> 's1'",
        "'2' = ANY (c.codes::text[]) AND c.id::oid > 9",
        "p.status IS NULL AND (c.id < 50 OR c.status = 's1')",
        "(c.status = 's1' OR p.status = 's2')",
        "(p.status <> 's1' OR c.id < 30 OR p.id IS NULL OR c.status IS NULL) AND (c.id > 9 OR p.id = 1)",
    ],
)
def test_outer_join_with_one_sided_conditions_is_hashed(cluster, postgres, kind, condition):
    join = f"tree_nodes c {kind} JOIN tree_nodes p ON p.id = c.parent_id AND {condition}"
    query = f"SELECT * FROM {join} ORDER BY c.id, p.id"
    with postgres.connect() as reference, cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        reference.execute(SETUP)
        primary.execute(SETUP)
        assert "HASH_JOIN" in str(scan.execute(f"EXPLAIN {query}").fetchall())
        for mode in ("off", "always"):
            scan.execute(f"SET sidedb.distribution = {mode}")
            assert scan.execute(query).fetchall() == reference.execute(query).fetchall()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DuckDB hashes an outer join only on comparisons")
def test_outer_join_with_two_sided_condition_is_hashed(cluster):
    condition = "p.id = c.parent_id AND (c.status = 's1' OR p.status = c.status)"
    with cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        primary.execute(SETUP)
        plan = scan.execute(f"EXPLAIN SELECT * FROM tree_nodes c LEFT JOIN tree_nodes p ON {condition}").fetchall()
    assert "HASH_JOIN" in str(plan)
