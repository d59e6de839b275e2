"""Seeded random queries over small integers and NULLs, in which joins, subqueries, frames and limits match often.

Divisions are guarded, and each query has one result up to the order of its rows.
"""

import itertools
import random

COLUMN_NAMES = ["id", "a", "b", "c"]
COLUMNS = "(id int PRIMARY KEY, a int, b int, c int)"
# The large table spans several of DuckDB's vectors, so several threads read it.
TABLE_ROW_COUNTS = {"few": 5, "more": 14, "zero": 0, "large": 5000}
COMPARISONS = ["=", "=", "=", "<>", "<", "<=", ">", ">="]
NULL_SAFE_COMPARISONS = ["IS DISTINCT FROM", "IS NOT DISTINCT FROM"]
# {v} is a value, {p} a predicate and {k} a constant. {x} and {y} are one column each throughout a template.
VALUE_TEMPLATES = [
    "{v} + {v}", "{v} - {k}", "{v} * -1", "{v} % 3", "coalesce({v}, {v})", "nullif({v}, {k})", "greatest({v}, {v})",
    "CASE WHEN {p} THEN {v} ELSE {v} END", "CASE WHEN {p} THEN {v} END", "CASE WHEN {x} <> 0 THEN {y} / {x} END",
    "({p})::int", "{v}::bigint", "{v} + floor(random())::int",
]  # fmt: skip
PREDICATE_TEMPLATES = [
    *["{v} {op} {v}"] * 6, *["{x} {op} {k}"] * 3, "{v} {safe} {v}", "{v} IS NULL", "{v} IS NOT NULL", "{p} AND {p}",
    "{p} OR {p}", "NOT {p}", "{p} IS NULL", "{p} IS NOT TRUE", "{v} BETWEEN {v} AND {v}", "{v} IN ({k}, {k}, {v})",
    "{v} NOT IN ({k}, {k})", "{v} IN ({k}, {k}, {k}, {k}, {k}, {k})", "{v} NOT IN ({k}, 7, 8, 9, 10, 11)",
    "{x} = {y} OR ({x} IS NULL AND {y} IS NULL)", "{x} {op} {y} AND {y} {op} {k}", "{x} {op} {k} AND {x} {op} {k}",
    "({x} = {y} AND {p}) OR ({x} = {y} AND {p})", "({x} {op} {k} AND {y} {op} {k}) OR ({x} {op} {k} AND {y} {op} {k})",
    "({x}, {v}) {op} ({y}, {v})", "{x}::numeric {op} 1.5", "{x} {op} {y} AND floor(random() * 2)::int IN (0, 1)",
]  # fmt: skip
AGGREGATE_TEMPLATES = [
    "count(*)", "count({v})", "sum({v})", "min({v})", "max({v})", "count(DISTINCT {v})", "sum({v}) FILTER (WHERE {p})",
    "count(*) FILTER (WHERE {p})", "sum({y} / {x}) FILTER (WHERE {x} <> 0)", "(array_agg({x} ORDER BY {x} DESC))[2]",
]  # fmt: skip
FRAME_BOUNDS = ["UNBOUNDED PRECEDING", "{0} PRECEDING", "CURRENT ROW", "{0} FOLLOWING", "UNBOUNDED FOLLOWING"]
EXCLUSIONS = ["", "", "", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES"]
POSITION_TEMPLATES = [
    "row_number()", "ntile(3)", "lag({x})", "lead({x}, 2, {y})", "lag({x}, 0)", "first_value({x})", "last_value({x})",
    "nth_value({x}, 2)", "sum({x})", "count({x})", "min({x})",
]  # fmt: skip


class ShapeGenerator(random.Random):
    """A scope is a list of column names. A query has the columns c0, c1 and so on."""

    def __init__(self, seed):
        super().__init__(seed)
        self.grouping_forms = ["{}"] * 3 + ["ROLLUP ({})", "CUBE ({})"]
        self.alias_numbers = itertools.count()
        self.common_tables = []

    def generate_rows(self, row_count):
        values = ["NULL", "0", "1", "1", "2", "2", "3", "-1"]
        return ", ".join(f"({i}, {', '.join(self.choices(values, k=3))})" for i in range(row_count))

    def generate_query(self):
        self.common_tables = []
        if self.random() < 0.1:
            return self.generate_large_query()
        definitions = []
        for name in ["w0", "w1"][: self.choice([0, 0, 0, 1, 2])]:
            definitions.append(
                f"{name} AS {self.choice(['', '', 'MATERIALIZED '])}({self.generate_relation(2, [], 1)})"
            )
            self.common_tables.append(name)
        prefix = f"WITH {', '.join(definitions)} " if definitions else ""
        return prefix + self.generate_relation(self.randint(1, 3), [], depth=self.choice([1, 2, 2, 3]))

    def generate_large_query(self):
        """A window or an aggregate that depends on the order of a sorted subquery, or any window, and its checksum."""
        scope = [f"s.{name}" for name in COLUMN_NAMES]
        order = f"{self.choice(COLUMN_NAMES)} {self.choice(['ASC', 'DESC'])}, id DESC"
        rows = f"(SELECT * FROM large ORDER BY {order}{self.choice(['', '', ' LIMIT 3000', ' OFFSET 2100'])}) s"
        if self.random() < 0.3:
            rows = f"(WITH w AS MATERIALIZED (SELECT * FROM {rows}) TABLE w) s"
        filters = [self.generate_predicate(scope, 1, 0), "s.a < (SELECT count(*) FROM few WHERE few.b = s.b)"]
        rows += self.choice(["", f" WHERE {self.choice(filters)}"])
        if self.random() < 0.3:
            return f"SELECT a, md5(array_agg(id)::text), md5(string_agg(b::text, '')) FROM {rows} GROUP BY a"
        if self.random() < 0.5:
            calls = [self.fill_template(self.choice(POSITION_TEMPLATES), scope, 0, 0) for _ in range(2)]
            windows = [f"{call} OVER ({self.choice(['', self.generate_frame('ROWS')])})" for call in calls]
        else:
            windows = [self.generate_window(scope) for _ in range(2)]
        totals = "count(*), sum(id::numeric * x), sum(id::numeric * y), count(x), count(y)"
        return f"SELECT {totals} FROM (SELECT id, {windows[0]} AS x, {windows[1]} AS y FROM {rows}) t"

    def generate_constant(self):
        return self.choice(["0", "1", "1", "2", "2", "3", "(-1)", "5", "NULL::int"])

    def generate_operand(self, scope):
        return self.choice(scope) if scope and self.random() < 0.85 else self.generate_constant()

    def fill_template(self, template, scope, size, depth):
        """size bounds the nesting of expressions, and depth that of queries."""
        columns = {"x": self.generate_operand(scope), "y": self.generate_operand(scope)}
        generators = {
            "v": lambda: self.generate_value(scope, self.randint(0, size), depth),
            "p": lambda: self.generate_predicate(scope, size, depth),
            "k": self.generate_constant,
            "op": lambda: self.choice(COMPARISONS),
            "safe": lambda: self.choice(NULL_SAFE_COMPARISONS),
        }
        parts = template.replace("}", "{").split("{")
        return "".join(part if i % 2 == 0 else columns.get(part) or generators[part]() for i, part in enumerate(parts))

    def choose_outer_scope(self, scope):
        return scope if self.random() < 0.7 else []

    def generate_value(self, scope, size, depth):
        if depth > 0 and self.random() < 0.15:
            query = self.generate_select(
                1, self.choose_outer_scope(scope), depth - 1, form=self.choice(["total", None])
            )
            if self.random() < 0.15:
                return f"(ARRAY({query} ORDER BY 1))[2]"
            return f"({query})" if query.endswith("/* one row */") else f"({query} ORDER BY 1 LIMIT 1)"
        if size <= 0:
            return self.generate_operand(scope)
        return f"({self.fill_template(self.choice(VALUE_TEMPLATES), scope, size - 1, depth)})"

    def generate_predicate(self, scope, size, depth):
        if depth > 0 and self.random() < 0.3:
            width = self.choice([1, 1, 1, 2])
            row = f"({', '.join(self.generate_operand(scope) for _ in range(width))})"
            quantified = f"{row} {self.choice(COMPARISONS)} {self.choice(['ANY', 'ALL'])}"
            test = self.choice(["EXISTS", "NOT EXISTS", f"{row} IN", f"{row} NOT IN", quantified])
            return f"({test} ({self.generate_relation(width, self.choose_outer_scope(scope), depth - 1)}))"
        template = self.choice(PREDICATE_TEMPLATES) if size > 0 else "{x} {op} {y}"
        return f"({self.fill_template(template, scope, size - 1, depth)})"

    def generate_comparison(self, left_scope, right_scope):
        operator = self.choice(["="] * 5 + COMPARISONS + NULL_SAFE_COMPARISONS)
        right = self.generate_value(right_scope, self.choice([0, 0, 0, 1]), 0)
        return f"{self.choice(left_scope)} {operator} {right}"

    def generate_relation(self, width, outer_scope, depth):
        if depth > 0 and self.random() < 0.15:
            operator = self.choice(["UNION", "INTERSECT", "EXCEPT"]) + self.choice(["", " ALL"])
            query = f" {operator} ".join(f"({self.generate_relation(width, outer_scope, depth - 1)})" for _ in range(2))
        else:
            query = self.generate_select(width, outer_scope, depth)
        if self.random() < 0.75:
            return query
        keys = ", ".join(f"{i + 1}{self.choice(['', ' DESC'])}" for i in self.sample(range(width), width))
        return f"{query} ORDER BY {keys}{self.choice([' LIMIT 1', ' LIMIT 3', ' OFFSET 1', ' LIMIT 2 OFFSET 2'])}"

    def generate_item(self, lateral_scope, depth):
        """Returns a FROM item and its scope."""
        alias, choice = f"t{next(self.alias_numbers)}", self.random()
        prefix = "LATERAL " * bool(lateral_scope)
        if choice < 0.06:
            bound = self.generate_operand(lateral_scope)
            return f"generate_series(1, {bound} % 4) {alias} (c0)", [f"{alias}.c0"]
        if choice < 0.12:
            rows = [f"({self.generate_operand(lateral_scope)}, {self.generate_constant()})" for _ in range(3)]
            item = f"{prefix}(VALUES {', '.join(rows)}) {alias} (c0, c1)"
        elif choice < 0.3 and self.common_tables:
            item = f"{self.choice(self.common_tables)} {alias}"
        elif choice > 0.65 and depth > 0:
            item = f"{prefix}({self.generate_relation(2, lateral_scope, depth - 1)}) {alias}"
        else:
            table = self.choice(["few"] * 14 + ["more"] * 14 + ["zero"])
            return f"{table} {alias}", [f"{alias}.{name}" for name in COLUMN_NAMES]
        return item, [f"{alias}.c0", f"{alias}.c1"]

    def generate_input(self, outer_scope, depth):
        item, scope = self.generate_item(outer_scope if self.random() < 0.1 else [], depth)
        for _ in range(self.choice([0, 0, 0, 1, 1, 2])):
            kind = self.choice(["INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL"])
            is_lateral = kind in ("INNER", "LEFT") and self.random() < 0.4
            right_item, right_scope = self.generate_item(scope * is_lateral, depth)
            # PostgreSQL needs an equality for a full join.
            conditions = [f"{self.choice(scope)} = {self.choice(right_scope)}"]
            if kind != "FULL":
                conditions = [
                    "true" if is_lateral and self.random() < 0.7 else self.generate_comparison(scope, right_scope)
                ]
            if self.random() < 0.3:
                visible = self.choice([scope + right_scope, right_scope, right_scope + outer_scope])
                conditions.append(self.generate_predicate(visible, 1, self.choice([0, 0, min(depth, 1)])))
            item, scope = f"{item} {kind} JOIN {right_item} ON {' AND '.join(conditions)}", scope + right_scope
        return item, scope

    def generate_frame(self, mode):
        start, end = sorted([self.randint(0, 3), self.randint(1, 4)])
        bounds = [FRAME_BOUNDS[index].format(self.choice([0, 1, 2])) for index in (start, end)]
        return f"{mode} BETWEEN {bounds[0]} AND {bounds[1]}{self.choice(EXCLUSIONS)}"

    def generate_window(self, scope):
        """Only calls that depend on the order of peers get a total order, apart from identical rows."""
        keys = self.choices(scope, k=self.choice([0, 1, 1, 2]))
        partition = f"PARTITION BY {', '.join(keys)} " if keys else ""
        order = f"ORDER BY {self.choice(scope)}{self.choice(['', ' DESC', ' NULLS FIRST'])}"
        if self.random() < 0.3 and sum(name.endswith(".id") for name in scope) * len(COLUMN_NAMES) == len(scope):
            call = self.fill_template(self.choice(POSITION_TEMPLATES), scope, 0, 0)
            unique_key = ", ".join(name for name in scope if name.endswith(".id"))
            return f"{call} OVER ({partition}{order}, {unique_key} {self.generate_frame('ROWS')})"
        calls = [
            "rank()",
            "dense_rank()",
            *(each for each in AGGREGATE_TEMPLATES if "DI" not in each and "[" not in each),
        ]
        frame = self.choice(
            ["", order, *(f"{order} {self.generate_frame(mode)}" for mode in ("RANGE", "RANGE", "GROUPS"))]
        )
        return f"{self.fill_template(self.choice(calls), scope, 0, 0)} OVER ({partition}{frame})"

    def generate_aggregate(self, scope, outer_scope):
        template = self.choice(AGGREGATE_TEMPLATES)
        call = f"({self.fill_template(template, scope, 1, 0)})::bigint"
        wrappers = ["{0}", "{0}", "{0}", "coalesce({0}, {1})", "{0} + {1}", "greatest({0}, {1})", "({0} IS NULL)::int"]
        return self.choice(wrappers).format(call, self.generate_operand(outer_scope))

    def generate_select(self, width, outer_scope, depth, form=None):
        from_clause, scope = self.generate_input(outer_scope, depth)
        conditions = [
            self.generate_comparison(scope, outer_scope) for _ in range(self.choice([1, 1, 2]) * bool(outer_scope))
        ]
        visible = scope + outer_scope * (self.random() < 0.25)
        conditions += [self.generate_predicate(visible, 2, depth) for _ in range(self.choice([0, 0, 0, 1, 1, 2]))]
        clauses = f" WHERE {' AND '.join(conditions)}" if conditions else ""
        form = form or self.choice(["plain", "plain", "plain", "distinct", "grouped", "total", "windowed"])
        if form == "grouped":
            keys = self.sample(scope, min(len(scope), self.choice([1, 2])))
            targets = [
                self.choice([self.choice(keys), self.generate_aggregate(scope, outer_scope)]) for _ in range(width)
            ]
            # Only DuckDB has grouping sets, and not in a correlated subquery.
            clauses += " GROUP BY " + self.choice(["{}"] if outer_scope else self.grouping_forms).format(
                ", ".join(keys)
            )
        elif form == "total":
            targets = [self.generate_aggregate(scope, outer_scope) for _ in range(width)]
        elif form == "windowed":
            targets = [
                self.choice([self.choice(scope), f"({self.generate_window(scope)})::bigint"]) for _ in range(width)
            ]
        else:
            targets = [self.generate_value(visible, self.choice([0, 0, 1]), depth) for _ in range(width)]
        if form == "plain" and self.random() < 0.1:
            targets[0] = f"generate_series(0, {self.choice(visible)} % 3)"
        if form in ("grouped", "total") and self.random() < 0.2:
            clauses += f" HAVING {self.generate_aggregate(scope, outer_scope)} {self.choice(COMPARISONS)} 1"
        target_list = ", ".join(f"{target} AS c{i}" for i, target in enumerate(targets))
        # The comment tells the caller that the query needs no LIMIT.
        suffix = " /* one row */" * (form == "total")
        return f"SELECT {'DISTINCT ' * (form == 'distinct')}{target_list} FROM {from_clause}{clauses}{suffix}"
