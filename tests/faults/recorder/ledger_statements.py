"""The ledger's schema and SQL. Each statement has its counterpart in faults.ledger."""

import hashlib

from faults.ledger import AMOUNT_MODULUS, COUNTER_ID, GRADE_COUNT, ORIGIN_FACTOR, ROW_IDS

LEDGER, KEY_TABLE, COPY_TABLE = "history_ledger", "history_ledger_keys", "history_ledger_copies"
POSTING_TABLE, VIEW = "history_ledger_postings", "history_ledger_view"
COLUMNS = "id, origin, grade, amount"
ROW_BUDGET = 20
# They change no result, but the primary cannot evaluate a join on a row's new version, and runs no MERGE as a load.
STATEMENT_FORMS = ("plain", "parameters", "join", "merge")
ROW_TEXT = "concat_ws(',', id, origin, grade, amount, right(digest, 4))"
# One result row, so that the query can be offloaded.
AGGREGATE = f"SELECT string_agg({ROW_TEXT}, ' ') FROM {{}}"
INDEX_LOOKUPS = " UNION ALL ".join(f"SELECT * FROM {LEDGER} WHERE grade = {grade}" for grade in range(GRADE_COUNT))
READ_QUERIES = {
    "table": AGGREGATE.format(LEDGER),
    "index": AGGREGATE.format(f"({INDEX_LOOKUPS}) entries"),
    "join": AGGREGATE.format(f"{KEY_TABLE} JOIN {LEDGER} ON id = key"),
    "stable function": f"SELECT string_agg(history_read_row(key), ' ') FROM {KEY_TABLE}",
}
CREATE_INDEX = f"CREATE INDEX {{}} IF NOT EXISTS {LEDGER}_by_grade ON {LEDGER} (grade)"
UPDATE_ROW = f"UPDATE {LEDGER} SET grade = (grade + $2) % {GRADE_COUNT}, amount = amount + $3 WHERE id = $1"
# Each takes the id and the increments of grade and amount, and returns the new row's text, or NULL or nothing.
UPDATE_QUERIES = (
    f"{UPDATE_ROW} RETURNING {ROW_TEXT}",
    "SELECT history_update_row($1, $2, $3)",
    f"INSERT INTO {POSTING_TABLE} VALUES ($1, $2, $3) RETURNING new_row",
)
# The first update of the function is undone by its handler.
ROUTINES = f"""
CREATE OR REPLACE FUNCTION history_read_row(int) RETURNS text STABLE LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT {ROW_TEXT} FROM {LEDGER} WHERE id = $1);
END $$;

CREATE OR REPLACE FUNCTION history_update_row(int, int, bigint) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    new_row text;
BEGIN
    BEGIN
        {UPDATE_ROW};
        RAISE division_by_zero;
    EXCEPTION WHEN division_by_zero THEN
        {UPDATE_ROW} RETURNING {ROW_TEXT} INTO new_row;
    END;
    RETURN new_row;
END $$;

CREATE OR REPLACE FUNCTION history_apply_posting() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.new_row := history_update_row(NEW.id, NEW.grade_increment, NEW.amount_increment);
    RETURN NEW;
END $$;

CREATE TRIGGER apply_posting BEFORE INSERT ON {POSTING_TABLE} FOR EACH ROW EXECUTE FUNCTION history_apply_posting()
"""


def list_schema_queries():
    # The digest makes the table large enough for several shards.
    digest = " || ".join(f"md5((amount + id * {factor})::text)" for factor in range(24, -1, -1))
    return [
        f"DROP TABLE IF EXISTS {LEDGER}, {KEY_TABLE}, {COPY_TABLE}, {POSTING_TABLE} CASCADE",
        f"CREATE TABLE {LEDGER} (id int PRIMARY KEY, origin bigint NOT NULL, grade int NOT NULL,"
        f" amount bigint NOT NULL CHECK (amount >= 0), digest text GENERATED ALWAYS AS ({digest}) STORED)",
        CREATE_INDEX.format(""),
        f"CREATE TABLE {KEY_TABLE} (key int PRIMARY KEY)",
        f"INSERT INTO {KEY_TABLE} SELECT generate_series({COUNTER_ID}, {ROW_IDS[-1]})",
        f"CREATE TABLE {COPY_TABLE} (copy_id bigint, id int, origin bigint, grade int, amount bigint, digest text)",
        f"CREATE INDEX ON {COPY_TABLE} (copy_id)",
        f"CREATE TABLE {POSTING_TABLE} (id int, grade_increment int, amount_increment bigint, new_row text)",
        *ROUTINES.split(";\n\n"),
    ]


def build_large_write(write, form):
    """form is one of STATEMENT_FORMS. With "parameters", the first two values of the predicate are $1 and $2."""
    first_id, last_id, grade_limit = ["$1", "$2", write.predicate[2]] if form == "parameters" else write.predicate
    if write.kind == "insert":
        row = f"key, {write.id * ORIGIN_FACTOR} + key, (key + {write.id}) % {GRADE_COUNT}, {write.id}"
        condition = f"key BETWEEN {first_id} AND {last_id} AND NOT EXISTS (SELECT FROM {LEDGER} WHERE id = key)"
        return f"INSERT INTO {LEDGER} ({COLUMNS}) SELECT {row} FROM {KEY_TABLE} WHERE {condition}"
    condition = f"id BETWEEN {first_id} AND {last_id} AND grade < {grade_limit}"
    assignment = {
        "update amount": f"SET amount = (amount * 3 + {write.id}) % {AMOUNT_MODULUS}",
        "update grade": f"SET grade = (grade + amount + 1) % {GRADE_COUNT}",
    }.get(write.kind)
    if form == "merge":
        action = f"UPDATE {assignment}" if assignment else "DELETE"
        return f"MERGE INTO {LEDGER} USING (SELECT) source ON {condition} WHEN MATCHED THEN {action}"
    command, keyword = (f"UPDATE {LEDGER} {assignment}", "FROM") if assignment else (f"DELETE FROM {LEDGER}", "USING")
    clause = f"{keyword} {KEY_TABLE} WHERE id = key AND" if form == "join" else "WHERE"
    return f"{command} {clause} {condition}"


def convert_row(values):
    """values are the texts of COLUMNS and of the digest's end. A wrong digest is kept, so that no state has the row."""
    row = tuple(map(int, values[:4]))
    return row if hashlib.md5(values[3].encode()).hexdigest().endswith(values[4][-4:]) else (*row, values[4][-4:])


def parse_rows(result):
    """result has one value, with ROW_TEXTs, or none."""
    text = result[0][0] if result else None
    return [convert_row(row_text.split(",")) for row_text in (text or "").split()]
