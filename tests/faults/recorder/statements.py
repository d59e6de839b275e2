"""The schema, and the SQL of each kind of Statement."""

from faults.history import compute_checksum, generate_columns

TABLES = ("history_left", "history_right")
COMMIT_TABLE = "history_commits"
LOAD_COLUMNS = ("id", "writer", "replaced_writer", "category", "payload")
ROW_COLUMNS = "id, writer, category, payload"
LIMIT_CLAUSES = {"first": " ORDER BY id LIMIT 1", "last": " ORDER BY id DESC LIMIT 1"}

# Each returns the rows of the read {query} of {table}, through other stages of a distributed plan. The sums expose a
# row that an exchange has repeated.
SCAN_TEMPLATES = (
    "{query}",
    "SELECT id, sum(writer), category, min(payload), max(lsn) FROM ({query}) r GROUP BY id, category",
    "SELECT id, t.writer, r.category, t.payload, lsn FROM ({query}) r JOIN {table} t USING (id)",
    "SELECT id, sum(writer) OVER (PARTITION BY id), category, payload, lsn FROM ({query}) r",
    "{query} ORDER BY payload LIMIT 2000",
)


def list_schema_queries():
    queries = [f"CREATE TABLE {COMMIT_TABLE} (writer bigint PRIMARY KEY, sequence_value bigserial)"]
    for table in TABLES:
        queries.append(
            f"CREATE TABLE {table} (id bigint PRIMARY KEY, writer bigint NOT NULL, replaced_writer bigint,"
            " category integer NOT NULL, payload text NOT NULL)"
        )
        queries.append(build_index_query(table))
    return queries


def build_index_query(table, option=""):
    return f"CREATE INDEX {option} IF NOT EXISTS {table}_by_category ON {table} (category)"


def build_query(statement, writer, columns=ROW_COLUMNS):
    """Returns (text, parameters). A read returns columns; a write returns the id and the writer that it replaced."""
    table, row_id = statement.table, statement.first_id
    if statement.kind in ("savepoint", "rollback"):
        return "SAVEPOINT undone" if statement.kind == "savepoint" else "ROLLBACK TO undone", []
    if statement.kind == "read" and statement.category is not None:
        return f"SELECT {columns} FROM {table} WHERE category = $1", [statement.category]
    if statement.last_id != row_id:
        query = f"SELECT {columns} FROM {table} WHERE id BETWEEN $1 AND $2{LIMIT_CLAUSES.get(statement.kind, '')}"
        return query, [row_id, statement.last_id]
    if statement.kind in ("read", "lock"):
        return f"SELECT {columns} FROM {table} WHERE id = $1{' FOR UPDATE' * (statement.kind == 'lock')}", [row_id]
    if statement.kind == "delete":
        return f"DELETE FROM {table} WHERE id = $1 RETURNING id, writer", [row_id]
    assignments = f"replaced_writer = {table}.writer, writer = $2, category = $3, payload = $4"
    insert = f"INSERT INTO {table} ({ROW_COLUMNS}) VALUES ($1, $2, $3, $4)"
    text = {
        "update": f"UPDATE {table} SET {assignments} WHERE id = $1",
        "upsert": f"{insert} ON CONFLICT (id) DO UPDATE SET {assignments}",
        "insert": insert,
    }[statement.kind]
    return f"{text} RETURNING id, replaced_writer", [row_id, writer, *generate_columns(row_id, writer)]


def build_scan_query(statement, template):
    """As build_query, with the snapshot's LSN as the last column. template is one of SCAN_TEMPLATES."""
    query, parameters = build_query(statement, None, f"{ROW_COLUMNS}, sidedb_snapshot_lsn() AS lsn")
    return template.format(query=query, table=statement.table), parameters


def build_count_only_update(statement, writer):
    """Returns an UPDATE without RETURNING, which may reply before the row's previous commit is durable, and the query
    that then returns what RETURNING would have."""
    text, parameters = build_query(statement, writer)
    query = f"SELECT id, replaced_writer FROM {statement.table} WHERE id = $1 AND writer = $2"
    return (text.partition(" RETURNING")[0], parameters), (query, parameters[:2])


def narrow_range(statement):
    """A read with a limit says nothing about the ids after the row that it returned."""
    if statement.kind == "first" and statement.rows:
        statement.last_id = min(statement.last_id, statement.rows[0][0])
    elif statement.kind == "last" and statement.rows:
        statement.first_id = max(statement.first_id, statement.rows[0][0])


def convert_rows(statement, rows):
    if statement.kind in ("read", "lock", *LIMIT_CLAUSES):
        return [[int(row[0]), int(row[1]), compute_checksum(int(row[2]), row[3])] for row in rows]
    return [[int(row_id), int(writer), None] for row_id, writer in rows if writer is not None]
