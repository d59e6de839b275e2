"""The primary's plans read few rows where an index allows it, stay within their bounds, and are explained."""

import pytest
from support.sanitizers import requires_release_stack_frames
from support.sql_results import run_simple_query

SCHEMA = """
    CREATE TABLE users (id int PRIMARY KEY, name text, region int);
    CREATE TABLE posts (id bigint PRIMARY KEY, user_id int, score int);
    CREATE TABLE votes (post_id bigint, number int, PRIMARY KEY (post_id, number));
    CREATE INDEX ON users (name);
    CREATE INDEX ON posts (user_id, score);
    INSERT INTO users SELECT i, 'user' || i, i % 50 FROM generate_series(1, 1000) i;
    INSERT INTO posts SELECT i, CASE WHEN i > 3000 THEN 1 ELSE i % 1000 END, i * 7 % 4001
        FROM generate_series(1, 4000) i;
    INSERT INTO votes SELECT i / 2, i % 2 FROM generate_series(2, 6001) i
"""
JOIN = "users u JOIN posts p ON p.user_id = u.id"
MAXIMUM_EXAMINED_ROWS = {
    f"SELECT * FROM {JOIN} WHERE p.id = 7": 2,
    "SELECT * FROM votes v, posts p, users u WHERE u.name = 'user7' AND v.post_id = p.id AND p.user_id = u.id": 10,
    "SELECT * FROM users u LEFT JOIN posts p ON p.user_id = u.id WHERE p.id = 7": 2,
    "SELECT * FROM users u LEFT JOIN (posts p JOIN votes ON post_id = p.id) ON user_id = u.id WHERE u.id = 7": 10,
    f"SELECT * FROM {JOIN} ORDER BY p.id LIMIT 5": 10,
    f"SELECT * FROM {JOIN} WHERE u.id = 1 ORDER BY score DESC LIMIT 5": 6,
    f"SELECT count(*), sum(score) FROM {JOIN} WHERE u.id <= 300": 2200,
    "SELECT count(*) FROM users u JOIN posts p ON p.score = u.region": 5000,
    "SELECT sum((SELECT count(*) FROM posts WHERE score = u.region)) FROM users u": 5000,
    """SELECT count(*) FROM users WHERE region NOT IN (SELECT score + 9 FROM posts) OR id > (SELECT avg(id)
        FROM users)""": 6000,
    "SELECT * FROM users WHERE id IN (SELECT user_id FROM posts WHERE id < 4)": 6,
    "SELECT * FROM users WHERE name = 'user1' AND id IN (SELECT user_id FROM posts)": 2,
    "SELECT * FROM users u WHERE EXISTS (SELECT FROM posts WHERE user_id = u.id AND id = 7)": 2,
    "SELECT * FROM users u WHERE id > 995 AND NOT EXISTS (SELECT FROM posts WHERE user_id = u.id)": 10,
    "SELECT * FROM posts WHERE id = (SELECT max(post_id) FROM votes)": 2,
    "SELECT * FROM posts WHERE user_id = ANY (ARRAY(SELECT generate_series(2, 201)))": 600,
    "SELECT * FROM posts WHERE (user_id, score, id) > (1, 3000, 0) ORDER BY user_id, score, id LIMIT 5": 6,
    "SELECT * FROM votes WHERE (post_id, number) IN ((5, 0), (9, 1))": 2,
    """SELECT * FROM users JOIN (SELECT user_id AS id, sum(score) FROM posts GROUP BY 1) s USING (id)
        WHERE name = 'user7'""": 4,
    "SELECT * FROM (SELECT id FROM users UNION SELECT id FROM posts) s WHERE id = 7": 2,
    "SELECT * FROM (SELECT *, rank() OVER (PARTITION BY user_id ORDER BY id) FROM posts) s WHERE user_id = 7": 3,
    f"WITH w AS (SELECT p.*, name FROM {JOIN}) SELECT * FROM w ORDER BY id DESC LIMIT 5": 10,
    """SELECT * FROM users u, LATERAL (SELECT id FROM posts WHERE user_id = u.id ORDER BY score LIMIT 2) p
        WHERE u.id < 3""": 6,
    f"SELECT * FROM {JOIN} WHERE 1 = 0": 0,
    "UPDATE posts p SET score = score FROM users u WHERE p.user_id = u.id AND u.name = 'user7'": 4,
    """WITH j AS (SELECT id FROM posts ORDER BY id FOR UPDATE SKIP LOCKED LIMIT 1)
        UPDATE posts p SET score = score FROM j WHERE p.id = j.id""": 2,
    "WITH RECURSIVE r (id) AS (SELECT 4 UNION SELECT score FROM r JOIN posts USING (id) WHERE id < 500) TABLE r": 4,
}


@pytest.fixture(scope="module")
def connections(cluster, postgres):
    with cluster.connect_primary() as primary, postgres.connect() as reference:
        for connection in (primary, reference):
            connection.execute(SCHEMA)
        yield primary, reference


def explain_statement(connection, statement):
    return [line for (line,) in connection.execute(f"EXPLAIN {statement}")]


@pytest.mark.parametrize(("statement", "maximum_row_count"), MAXIMUM_EXAMINED_ROWS.items())
def test_statement_examines_few_rows(connections, statement, maximum_row_count):
    primary, reference = connections
    assert run_simple_query(primary, statement) == run_simple_query(reference, statement)
    lines = explain_statement(primary, f"ANALYZE {statement}")
    assert int(lines[-2].removeprefix("Rows Examined: ")) <= maximum_row_count, "\n".join(lines)


def test_explain_shows_the_plan_and_runs_it_only_with_analyze(connections):
    primary, _ = connections
    statement = "DELETE FROM votes USING posts p WHERE post_id = p.id AND p.user_id = 7"
    with primary.transaction(force_rollback=True):
        assert explain_statement(primary, statement)[0] == "Delete on votes"
        assert explain_statement(primary, f"(ANALYZE, TIMING off, SUMMARY off) {statement}") == [
            "Delete on votes (actual rows=6 loops=1)",
            "  ->  LockRows (actual rows=6 loops=1)",
            "        ->  Nested Loop (actual rows=6 loops=1)",
            "              ->  Index Scan using posts_user_id_score_idx on posts p (actual rows=3 loops=1)",
            "              ->  Index Scan using votes_pkey on votes (actual rows=2 loops=3)",
        ]
        assert primary.execute(statement).rowcount == 0


def nest_with_queries(count, template):
    items = ", ".join(f"w{i + 1} (a) AS ({template.format(f'w{i}')})" for i in range(count))
    return f"WITH w0 (a) AS (SELECT id FROM users WHERE id = 1), {items} SELECT * FROM w{count} WHERE a > 0"


@pytest.mark.parametrize(
    ("statement", "sqlstate"),
    [
        ("SELECT count(*) FROM posts a, posts b, posts c", "54000"),
        ("SELECT count(*) FROM generate_series(1, 1e18::bigint)", "54000"),
        ("WITH RECURSIVE r AS (SELECT 1 UNION ALL TABLE r) SELECT count(*) FROM r", "54000"),
        ("SELECT array_agg(repeat('x', 1000000 + id)) FROM users", "53200"),
        ("SELECT 1 FROM " + ", ".join(f"users u{i}" for i in range(65)), "54001"),
        ("SELECT 1 FROM users ORDER BY " + ", ".join(f"id + {i}" for i in range(2000)), "54011"),
        (f"SELECT greatest({', '.join(f'sum(id + {i})' for i in range(6000))}) FROM users", "54001"),
        (nest_with_queries(2000, "TABLE {}"), "54001"),
        (nest_with_queries(200, "SELECT (TABLE {})" + " + 1" * 400), "54001"),
        pytest.param(
            nest_with_queries(200, "SELECT greatest(a, a) FROM {}"), None, marks=requires_release_stack_frames
        ),
        (nest_with_queries(100, "SELECT a FROM {0} x JOIN {0} y USING (a)"), None),
        ("SELECT 1 FROM users u0" + "".join(f" JOIN users u{i} USING (id)" for i in range(1, 64)) + " LIMIT 1", None),
        (
            """SELECT sum(length((SELECT repeat('x', 1000000 + u.id)
                FROM (VALUES (1), (2)) v ORDER BY 1 LIMIT 1))) FROM users u WHERE id < 200""",
            None,
        ),
    ],
    ids=lambda value: str(value)[:40],
)
def test_statement_stays_within_its_bounds(connections, statement, sqlstate):
    outcome = run_simple_query(connections[0], f"SET LOCAL sidedb.offload = off; {statement}")
    assert outcome.sqlstate == sqlstate, outcome.message
