"""Seeded random statements on an indexed table, compared with PostgreSQL: access paths must never change a result."""

import random

import pytest
from support.sql_results import run_simple_query

STATEMENT_COUNT = 1500
LITERALS = {
    "a": [str(number) for number in range(-2, 5)],
    "b": ["''", "'a'", "'ab'", "'b'", "'ba'", "'ä'"],
    "c": ["-1", "0", "1", "2", "3", "NULL"],
    "d": ["-1.5", "0", "0.1", "0.14", "0.15", "7", "NULL"],
    "e": ["'2024-01-01'", "'2024-01-02'", "'1999-12-31'", "'infinity'", "NULL"],
}
SCHEMA = """
    DROP TABLE IF EXISTS samples;
    CREATE TABLE samples (a int, b text, c smallint, d numeric(4,1), e date, PRIMARY KEY (a, b));
    CREATE INDEX ON samples (c, d DESC);
    CREATE INDEX ON samples (e DESC, b);
    CREATE INDEX ON samples (d)
"""


class StatementGenerator(random.Random):
    def generate_literal(self, column):
        return self.choice(LITERALS[column])

    def generate_condition(self):
        column = self.choice(list(LITERALS))
        first, second, third = (self.generate_literal(column) for _ in range(3))
        comparison = self.choice(["<", "<=", ">", ">=", "<>"])
        forms = [f"{column} = {first}", f"{column} IN ({first}, {second}, {third})"] * 2
        forms += [f"{column} {comparison} {first}", f"{first} {comparison} {column}"]
        forms += [f"{column} BETWEEN {first} AND {second}", f"({column} = {first} OR {second} = {column})"]
        forms += [f"{column} IS {self.choice(['', 'NOT '])}NULL", f"b LIKE '{self.choice(['a%', 'b_', '%a', 'ä%'])}'"]
        return self.choice(forms)

    def generate_predicate(self, minimum_count=0):
        return " AND ".join(self.generate_condition() for _ in range(self.randint(minimum_count, 3))) or "true"

    def generate_select(self):
        columns = self.choice(["a", "ab", "c", "cd", "cdab", "d", "dab", "e", "eb", "eba", "b"])
        is_reversed = self.random() < 0.5
        keys = []
        for column in columns:
            is_descending = (column in "de") != is_reversed if self.random() < 0.8 else self.random() < 0.5
            nulls = self.choice(["", "", "", "", " NULLS FIRST", " NULLS LAST"])
            keys.append(f"{column}{' DESC' * is_descending}{nulls}")
        limit = self.choice(["", " LIMIT 1", " LIMIT 4 OFFSET 2", " LIMIT 100"])
        query = f"SELECT {', '.join(columns)} FROM samples WHERE {self.generate_predicate()}"
        return f"{query} ORDER BY {', '.join(keys)}{limit}"

    def generate_aggregate(self):
        aggregate = self.choice(["min", "max", "count"])
        return f"SELECT {aggregate}({self.choice(list(LITERALS))}) FROM samples WHERE {self.generate_predicate()}"

    def generate_insert(self):
        row = ", ".join(self.generate_literal(column) for column in LITERALS)
        action = self.choice(["NOTHING", "UPDATE SET c = excluded.c, e = excluded.e"])
        return f"INSERT INTO samples VALUES ({row}) ON CONFLICT (a, b) DO {action} RETURNING *"

    def generate_update(self):
        column = self.choice(list(LITERALS))
        assignment = f"{column} = {self.generate_literal(column)}"
        return f"UPDATE samples SET {assignment} WHERE {self.generate_predicate(2)} RETURNING *"

    def generate_delete(self):
        return f"DELETE FROM samples WHERE {self.generate_predicate(3)} RETURNING *"

    def generate_statement(self):
        weights = {
            self.generate_select: 10,
            self.generate_aggregate: 3,
            self.generate_insert: 5,
            self.generate_update: 2,
            self.generate_delete: 1,
            lambda: self.choice(["BEGIN", "COMMIT", "COMMIT", "ROLLBACK"]): 2,
        }
        return self.choices(list(weights), list(weights.values()))[0]()


@pytest.mark.parametrize("seed", range(3))
def test_random_statements_match_postgres(cluster, postgres, seed):
    generator = StatementGenerator(seed)
    nonempty_result_count = 0
    with postgres.connect() as reference, cluster.connect_primary() as connection:
        for statement in [SCHEMA, *(generator.generate_statement() for _ in range(STATEMENT_COUNT))]:
            expected = run_simple_query(reference, statement)
            assert run_simple_query(connection, statement) == expected, statement
            nonempty_result_count += bool(expected.rows)
    assert nonempty_result_count > STATEMENT_COUNT / 4
