"""Seeded random rows, expressions and queries over every column type."""

import itertools
import random
import re

COLUMNS = """(
  id int PRIMARY KEY, flag boolean, small smallint, big bigint, single real, wide double precision, cents numeric(12,2),
  tiny numeric(3,1), huge numeric(40,10), exact numeric, word text, code varchar(5), padded char(4), bytes bytea,
  token uuid, day date, stamp timestamp, instant timestamptz, span interval, document jsonb)"""

TIMES = (
    """2024-02-29T23:59:59.999999 2024-03-31T02:30 2024-10-27T02:30 2024-03-30T02:30 2000-01-01 2024-01-31
    1969-12-31T12:00:00.5 0001-01-01 9999-12-31T23:59 infinity -infinity""".split()
    + ["0044-03-15 10:00 BC"]
)
WORDS = ["", "a", "A", "ab", "ab ", " b", "äb", "Äb", "a_b", "1%", "12", "a\\b", "a\nb"]
# By column: its family of types, its type and its values.
COLUMN_VALUES = {
    "flag": ("boolean", "boolean", ["t", "f"]),
    "small": ("integer", "smallint", "0 1 2 3 -1 7 32767 -32768".split()),
    "big": ("integer", "bigint", f"0 1 2 -3 10 2147483648 {2**53 + 1} {2**63 - 1} {-(2**63)}".split()),
    "single": ("float", "real", "0 -0 1 1.5 0.1 -2.5 16777216 3e38 1e-40 NaN Infinity".split()),
    "wide": ("float", "float8", "0 -0 1 0.1 1.5 2.5 -7 1e300 1e-300 NaN Infinity -Infinity".split()),
    "cents": ("numeric", "numeric(12,2)", "0 1 1.5 -0.05 2.5 10.1 1234.56 9999999999.99".split()),
    "tiny": ("numeric", "numeric(3,1)", "0 1 1.5 -0.5 2 99.9".split()),
    "huge": ("numeric", "numeric(40,10)", "0 1 -1.5 0.0000000001 123456789012345678901234567890.0123456789".split()),
    "exact": ("numeric", "numeric", "0 0.00 1 1.0 1.5 1.500 -2.5 0.999 1e-25 1e20 NaN".split()),
    "word": ("text", "text", [*WORDS, "a long text with ünïcödé, 100% of it", "2024-01-02"]),
    "code": ("text", "varchar(5)", WORDS),
    "padded": ("text", "char(4)", WORDS),
    "bytes": ("bytea", "bytea", ["", "\\x00", "\\x0001", "\\x01", "\\xff", "ab"]),
    "token": ("uuid", "uuid", [digit * 32 for digit in "078f"]),
    "day": ("date", "date", TIMES),
    "stamp": ("timestamp", "timestamp", TIMES),
    "instant": ("timestamp", "timestamptz", TIMES),
    "span": ("interval", "interval", "0,1 day,24 hours,1 month,30 days,1 mon -29 days,-1 year,1.5 seconds".split(",")),
    "document": ("jsonb", "jsonb", ["1", "1.0", '"a"', "null", "[]", '[1, "b"]', '{"a": 1.50}', '{"a": {"b": 1.5}}']),
}
FAMILIES = sorted({family for family, _, _ in COLUMN_VALUES.values()})
TIME_ZONES = ["UTC", "Europe/Berlin", "UTC", "America/St_Johns"]

# A placeholder is one of these choices, a family, or several families of which one is drawn. {same} is one family
# throughout a template: that of the result, or any for a boolean.
CHOICES = {
    "comparison": ["=", "=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"],
    "order": ["=", "<>", "<", ">="],
    "operator": ["+", "-", "*", "/"],
    "not": ["", "NOT"],
    "count": ["0", "1", "2", "3", "(-1)", "(-2)", "30"],
    "unit": "year quarter month week day hour minute second".split(),
    "field": "year quarter month week day hour minute second dow isodow doy epoch".split(),
    "zone": ["'UTC'", "'Asia/Kolkata'", "'Europe/Berlin'"],
    "like": ["'a%'", "'%b'", "'_b'", "'%Ä%'", "'a\\_b'", "'%\\%'", "'ab_%'", "'%'", "'a_b'", "''"],
    "regex": [f"'{pattern}'" for pattern in r"^a b$ a.b [a-b]+ (\w)(b) \s \d{1,2} [^A] ä a*b? \yb [[:upper:]]".split()],
    "function": "abs sign round trunc floor ceil sqrt ln log exp".split(),
}
# These never fail, and equal operands give equal results, so they do not depend on a query's plan.
TOTAL_TEMPLATES = {
    "any": ["CASE WHEN {boolean} THEN {same} ELSE {same} END", "coalesce({same}, {same})"],
    "boolean": [
        *["{same} {comparison} {same}"] * 5,
        "{integer|numeric} {comparison} {integer|numeric|float}", "{date|timestamp} {comparison} {date|timestamp}",
        "{same} {not} IN ({same}, {same})", "{same} {not} BETWEEN {same} AND {same}", "{same} IS {not} NULL",
        "{boolean} AND {boolean}", "{boolean} OR {boolean}", "NOT {boolean}", "{boolean} IS {not} TRUE",
        "({integer}, {same}) {order} ({integer}, {same})", "{text}::text {not} LIKE {like}",
        "{same} {order} ALL (ARRAY[{same}, {same}])",
    ],
    "integer": ["{integer} % 3", "{integer} / 2", "length({text}::text)", "{boolean}::int", "{integer} % 100 + 1"],
    "numeric": [
        "{numeric} + {integer|numeric}", "{numeric} * {numeric}", "- {numeric}", "round({numeric}, 1)",
        "abs({numeric})", "{integer}::numeric",
    ],
    "float": ["{integer|numeric}::float8", "- {float}"],
    "text": ["lower({text})", "{text} || {text}", "left({text}, {count})", "{integer|date|uuid}::text"],
    "date": ["{timestamp}::date", "{date} + {count}"],
    "timestamp": ["date_trunc('{unit}', {date|timestamp})", "{date|timestamp} + interval '1 day'"],
    "interval": ["{interval} + {interval}"],
    "jsonb": ["{jsonb} -> 'a'"],
}  # fmt: skip
PARTIAL_TEMPLATES = {
    "any": ["nullif({same}, {same})", "greatest({same}, {same})", "least({same}, {same}, {same})"],
    "boolean": [
        "{text} {not} LIKE {like}", "{text} {not} ILIKE {like}", "{text} LIKE {text}", "{text} ~ {regex}",
        "{text} !~* {regex}", "isfinite({date|timestamp})", "starts_with({text}, {text})",

    ],
    "integer": [
        *["{integer} {operator} {integer}"] * 3, "{integer} % {integer}", "- {integer}", "abs({integer})",
        "{integer} & {integer}", "{integer} | {integer}", "{integer} << {count}", "~ {integer}",
        "{integer|numeric|float}::int", "{integer|numeric|float|text}::smallint", "{numeric|float}::bigint",
        "{date} - {date}", "octet_length({text|bytea})", "strpos({text}, {text})", "ascii({text})",
    ],
    "numeric": [
        *["{numeric} {operator} {integer|numeric}"] * 4, "{numeric} % {numeric}", *["{function}({numeric})"] * 3,
        "round({numeric}, {count})", "trunc({numeric}, {count})", "{numeric} ^ {count}", "power({numeric}, 0.75)",
        "log({numeric}, {numeric})", "{integer|numeric|float}::numeric(18,9)", "{float|text|jsonb}::numeric",
        "{numeric}::numeric(25,3)", *["extract({field} FROM {date|timestamp|interval})"] * 2,
    ],
    "float": [
        *["{float} {operator} {integer|numeric|float}"] * 3, "{function}({integer|float})", "{float} ^ {float}",
        "{integer|numeric|float}::real", "atan({float})", "acos({float})", "radians({float})",
        "date_part('{field}', {date|timestamp|interval})",
    ],
    "text": [
        "{boolean|numeric|float|bytea|timestamp|interval|jsonb}::text", "{text|integer}::char(3)", "{text}::varchar(1)",
        "concat({boolean|float|timestamp}, {text}, {numeric})", "concat_ws({text}, {text}, {interval})",
        "{text} || {integer|boolean|date}", "substr({text}, {count}, {count})", "right({text}, {count})",
        "upper({text})", "trim({text})",
        "rpad({text}, {count}, {text})", "replace({text}, {text}, {text})", "md5({text|bytea})",
        "translate({text}, {text}, {text})", "split_part({text}, {text}, {count})", "substring({text} FROM {regex})",
        "regexp_replace({text}, {regex}, '<\\&>')", "regexp_replace({text}, {regex}, '', 'gi')", "{jsonb} ->> {count}",
    ],
    "bytea": ["{bytea} || {bytea}", "substr({bytea}, {count})"],
    "date": ["{date} - {count}", "{date} + {integer}::int"],
    "timestamp": [
        "{date|timestamp} + {interval}", "{timestamp} - {interval}", "{date|timestamp} AT TIME ZONE {zone}",
        "{date|timestamp}::timestamptz", "{date|timestamp}::timestamp(0)", "to_timestamp({float})",
    ],
    "interval": [
        "{timestamp} - {date|timestamp}", "{interval} * {integer|float}", "{interval} / {numeric}", "- {interval}",
        "age({timestamp}, {date|timestamp})",
    ],
    "jsonb": ["{jsonb} -> {count}"],
}  # fmt: skip

# By the family of the result. Floating-point inputs are exact, because their sums depend on the order of the rows.
AGGREGATES = {
    "integer": ["count(*)", "count({same})", "bit_or({integer})", "min({integer})"],
    "numeric": [f"{name}({{integer|numeric}})" for name in "sum sum avg max stddev var_pop".split()],
    "float": ["max({float})", "sum(({integer} % 9)::real)", "avg(({integer} % 9)::float8)"],
    "boolean": ["bool_and({boolean})", "bool_or({boolean})"],
    **{family: [f"min({{{family}}})", f"max({{{family}}})"] for family in ("text", "date", "timestamp", "interval")},
}


ORDERED_AGGREGATES = {
    "integer": ["count(DISTINCT {same})", "mode() WITHIN GROUP (ORDER BY {integer} DESC)"],
    "numeric": ["percentile_disc(0.3) WITHIN GROUP (ORDER BY {numeric})", "avg(DISTINCT {integer})"],
    "float": ["percentile_cont(0.3) WITHIN GROUP (ORDER BY {integer|numeric} DESC)"],
}


class QueryGenerator(random.Random):
    """A scope is a list of (column, family). Queries name their columns c0, c1 and so on."""

    column_values = COLUMN_VALUES
    total_templates = TOTAL_TEMPLATES

    def __init__(self, seed, tables):
        super().__init__(seed)
        self.tables = tables
        self.alias_numbers = itertools.count()
        self.selects_representatives = False  # whether the last query keeps one of several equal values

    def generate_rows(self, row_count):
        def generate_value(values):
            return "NULL" if self.random() < 0.15 else f"'{self.choice(values)}'"

        columns = self.column_values.values()
        rows = ([str(i), *(generate_value(values) for *_, values in columns)] for i in range(row_count))
        return ", ".join(f"({', '.join(row)})" for row in rows)

    def generate_literal(self, family):
        type_name, values = self.choice([entry[1:] for entry in self.column_values.values() if entry[0] == family])
        value = self.choice(values)
        if family in ("integer", "numeric") and value != "NaN" and self.random() < 0.6:
            return f"({value})" if family == "integer" or not value.isdigit() else f"({value}.0)"
        return f"NULL::{type_name}" if self.random() < 0.08 else f"'{value}'::{type_name}"

    def generate_expression(self, family, scope, depth, is_total=True):
        columns = [name for name, column_family in scope if column_family == family]
        template_sets = (
            [self.total_templates] if is_total else [self.total_templates, PARTIAL_TEMPLATES, PARTIAL_TEMPLATES]
        )
        if depth <= 0 or (self.random() < 0.15 and family != "boolean"):
            return self.choice(columns) if columns and self.random() < 0.75 else self.generate_literal(family)
        template = self.choice([item for each in template_sets for item in each["any"] + each.get(family, [])])
        return f"({self.fill_template(template, family, scope, depth - 1, is_total)})"

    def fill_template(self, template, family, scope, depth, is_total=True):
        is_generic = template in self.total_templates["any"] + PARTIAL_TEMPLATES["any"]
        same_family = family if is_generic else self.choose_family(scope)

        def fill_placeholder(match):
            if match[1] in CHOICES:
                return self.choice(CHOICES[match[1]])
            operand_family = same_family if match[1] == "same" else self.choice(match[1].split("|"))
            if not is_total and self.random() < 0.01:
                operand_family = self.choice(FAMILIES)
            return self.generate_expression(operand_family, scope, self.randint(0, depth), is_total)

        return re.sub(r"\{([a-z|]+)\}", fill_placeholder, template)

    def choose_family(self, scope):
        return self.choice(scope)[1] if scope else "integer"

    def generate_table(self):
        """Returns a FROM item and its scope, which starts with its key."""
        alias = f"t{next(self.alias_numbers)}"
        columns = [("id", "integer"), *((name, entry[0]) for name, entry in self.column_values.items())]
        return f"{self.choice(self.tables)} {alias}", [(f"{alias}.{name}", family) for name, family in columns]

    def generate_projection(self):
        """A query of one expression, which may fail. A condition on id can be appended."""
        table, scope = self.generate_table()
        expression = self.generate_expression(self.choose_family(scope), scope, self.randint(1, 3), is_total=False)
        return f"SELECT id, {expression} FROM {table}"

    def generate_query(self):
        self.selects_representatives = False
        return self.generate_relation(self.choose_families(), [], depth=2)

    def choose_families(self):
        return self.choices([entry[0] for entry in self.column_values.values()], k=self.randint(1, 3))

    def generate_relation(self, families, outer_scope, depth):
        if depth > 0 and self.random() < 0.2:
            operator = self.choice(["UNION", "INTERSECT", "EXCEPT"]) + self.choice(["", " ALL"])
            self.selects_representatives |= operator != "UNION ALL"
            left, right = (self.generate_relation(families, outer_scope, depth - 1) for _ in range(2))
            query = f"({left}) {operator} ({right})"
        else:
            query = self.generate_select(families, outer_scope, depth)
        if "jsonb" in families or self.random() < 0.75:
            return query
        self.selects_representatives = True
        directions = ["", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
        keys = ", ".join(f"{i + 1}{self.choice(directions)}" for i in self.sample(range(len(families)), len(families)))
        return f"{query} ORDER BY {keys}{self.choice(['', ' LIMIT 3', ' LIMIT 5 OFFSET 2'])}"

    def generate_item(self, outer_scope, depth):
        if depth <= 0 or self.random() < 0.7:
            return self.generate_table()
        families, alias = self.choose_families(), f"s{next(self.alias_numbers)}"
        query = self.generate_relation(families, outer_scope, depth - 1)
        if self.random() < 0.2:
            query = f"WITH w AS ({query}) TABLE w UNION ALL TABLE w"
        return f"({query}) {alias}", [(f"{alias}.c{i}", family) for i, family in enumerate(families)]

    def generate_join_condition(self, left_scope, right_scope):
        column, family = self.choice(right_scope)
        operator = self.choice(["="] * 12 + CHOICES["comparison"])
        return f"{column} {operator} {self.generate_expression(family, left_scope, self.choice([0, 0, 1]))}"

    def generate_input(self, outer_scope, depth):
        item, scope = self.generate_item(outer_scope, depth)
        if self.random() < 0.65:
            return item, scope
        kind = self.choice(["INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL"])
        is_lateral = kind in ("INNER", "LEFT") and self.random() < 0.3
        right_item, right_scope = self.generate_item(outer_scope + scope * is_lateral, depth)
        condition = self.generate_join_condition(scope, right_scope)
        if self.random() < 0.3:
            condition += f" AND {self.generate_expression('boolean', scope + right_scope, 1)}"
        lateral = "LATERAL " * (is_lateral and right_item.startswith("("))
        return f"{item} {kind} JOIN {lateral}{right_item} ON {condition}", scope + right_scope

    def generate_value(self, family, scope, depth):
        """An expression or a subquery."""
        if depth <= 0 or self.random() < 0.75:
            return self.generate_expression(family, scope, self.randint(family == "boolean", 2))
        outer_scope = scope if self.random() < 0.6 else []
        if family != "boolean":
            self.selects_representatives = True
            query = self.generate_relation([family], outer_scope, depth - 1)
            return f"(SELECT c0 FROM ({query}) s ORDER BY c0 LIMIT 1)" if family != "jsonb" else "'1'::jsonb"
        families = [self.choose_family(scope) for _ in range(self.choice([1, 1, 1, 2]))]
        row = ", ".join(self.generate_expression(each, scope, 0) for each in families)
        quantified = f"({row}) {self.choice(CHOICES['order'])} {self.choice(['ANY', 'ALL'])}"
        test = self.choice(["EXISTS", "NOT EXISTS", f"({row}) IN", f"({row}) NOT IN", quantified])
        return f"({test} ({self.generate_relation(families, outer_scope, depth - 1)}))"

    def generate_aggregate(self, family, scope):
        call = self.fill_template(self.choice(AGGREGATES[family]), family, scope, 1)
        if self.random() < 0.2:
            call += f" FILTER (WHERE {self.generate_expression('boolean', scope, 1)})"
        self.selects_representatives |= call.startswith(("min", "max"))
        return call

    def generate_grouping(self, families, scope):
        """Returns the targets, and the GROUP BY and HAVING clauses."""
        keys, targets = [], []
        for family in families:
            if family not in AGGREGATES or self.random() < 0.4:
                keys.append(f"({self.generate_expression(family, scope, self.choice([0, 0, 1]))})")
                targets.append(keys[-1])
            elif family in ("integer", "numeric", "float") and self.random() < 0.3:
                targets.append(self.fill_template(self.choice(ORDERED_AGGREGATES[family]), family, scope, 1))
            else:
                targets.append(self.generate_aggregate(family, scope) + "::numeric" * (family == "numeric"))
        if self.random() < 0.5:
            keys.append(self.choice(scope)[0])
        self.selects_representatives = True
        # A bare integer would be a position.
        key_list = ", ".join(key for key in keys if re.search(r"\b[st]\d+\.", key))
        # PostgreSQL 17 misplaces the NULLs of a grouping set's key that it can reduce to a constant.
        forms = ["{}"] * 3 + ["ROLLUP ({})", "CUBE ({})"] * (not re.search(r"'|NULL|coalesce", key_list))
        form = self.choice(forms) if key_list else "()"
        having = self.choice(["", "", " HAVING count(*) > 1"])
        return targets, f" GROUP BY {form.format(key_list)}{having}"

    def generate_window(self, family, scope, has_unique_key):
        """Only functions that depend on the order of peers get a total order."""
        partition = self.choice(["", f"PARTITION BY {self.choice(scope)[0]} "])
        key, key_family = self.choice([entry for entry in scope if entry[1] != "jsonb"] or [("1", "integer")])
        order = f"ORDER BY {key}{self.choice(['', ' DESC', ' NULLS FIRST'])}"
        bounds = [f"{self.choice(['UNBOUNDED', '{0}'])} PRECEDING", "CURRENT ROW"], ["CURRENT ROW", "{0} FOLLOWING"]
        frame = f"BETWEEN {self.choice(bounds[0])} AND {self.choice(bounds[1])}"
        frame += self.choice(["", "", "", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES"])
        if has_unique_key and (family not in AGGREGATES or self.random() < 0.5):
            calls = ["lag({0})", "lead({0}, 2, {1})", "lag({0}, -1)", "first_value({0})", "nth_value({0}, 2)"]
            calls += ["last_value({0})", *["row_number()", "ntile(3)"] * (family == "integer")]
            call = self.choice(calls).format(*(self.generate_expression(family, scope, 0) for _ in range(2)))
            return f"{call} OVER ({partition}{order}, {scope[0][0]} ROWS {frame.format(1)})"
        if family not in AGGREGATES:
            return self.generate_expression(family, scope, 1)
        ranks = {"integer": ["rank()", "dense_rank()"], "float": ["percent_rank()", "cume_dist()"]}.get(family, [])
        call = self.choice([self.generate_aggregate(family, scope), *ranks])
        offset = {"integer": "2", "numeric": "0.5", "date": "'1 day'", "timestamp": "'1 day'"}.get(key_family)
        frames = ["", f"GROUPS {frame.format(1)}", *[f"RANGE {frame.format(offset)}"] * bool(offset)]
        return f"{call} OVER ({partition}{order} {self.choice(frames)})" + "::numeric" * (family == "numeric")

    def generate_select(self, families, outer_scope, depth):
        from_clause, scope = self.generate_input(outer_scope, depth)
        conditions = [self.generate_value("boolean", scope, depth) for _ in range(self.choice([0, 0, 1, 1]))]
        if outer_scope and self.random() < 0.8:
            conditions.append(self.generate_join_condition(outer_scope, scope))
        where = f" WHERE {' AND '.join(conditions)}" if conditions else ""
        form, grouping = self.choice(["plain", "plain", "distinct", "grouped", "grouped", "windowed"]), ""
        if form == "grouped":
            targets, grouping = self.generate_grouping(families, scope)
        elif form == "windowed":
            has_unique_key = "JOIN" not in from_clause and "(" not in from_clause
            targets = [self.generate_window(family, scope, has_unique_key) for family in families]
        else:
            targets = [self.generate_value(family, scope + outer_scope, depth) for family in families]
        self.selects_representatives |= form == "distinct"
        target_list = ", ".join(f"{target} AS c{i}" for i, target in enumerate(targets))
        return f"SELECT {'DISTINCT ' * (form == 'distinct')}{target_list} FROM {from_clause}{where}{grouping}"
