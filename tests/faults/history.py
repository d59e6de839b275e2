"""The record of a run: what clients sent and received, and when. It is all that the recorder and the checker share.

Every write stores the id of its transaction or load in the row's writer column, and the other columns are a function
of (row id, writer). So a writer identifies a version. Times are seconds on the recording machine's monotonic clock.
"""

import dataclasses
import functools
import hashlib
import json
import math
import threading
import zlib
from dataclasses import dataclass, field

# The rows of one block of ids share CATEGORIES_PER_BLOCK values of the indexed column, so an index lookup is a
# predicate read of one block.
BLOCK_SIZE = 32
CATEGORIES_PER_BLOCK = 4


def generate_columns(row_id, writer):
    """Returns (category, payload) of a version."""
    digest = hashlib.shake_128(b"%d/%d" % (row_id, writer)).digest(80)
    return row_id // BLOCK_SIZE * CATEGORIES_PER_BLOCK + digest[0] % CATEGORIES_PER_BLOCK, digest.hex()


def compute_checksum(category, payload):
    return zlib.crc32(payload.encode(), category)


@functools.lru_cache(maxsize=1 << 20)
def compute_expected_contents(row_id, writer):
    """Returns (category, checksum) of a version."""
    category, payload = generate_columns(row_id, writer)
    return category, compute_checksum(category, payload)


@dataclass(slots=True)
class Statement:
    """A statement that succeeded on ids first_id to last_id. The rows of a write are the version that it replaced."""

    # read, lock, update, upsert, insert or delete; first or last, which read one row and whose range ends at it; or
    # savepoint or rollback (to it), which have no ids.
    kind: str
    table: str
    first_id: int
    last_id: int
    category: int | None = None  # the predicate of an index lookup
    start: float = 0
    end: float = 0
    rows: list = field(default_factory=list)  # of [id, writer, checksum or None]

    def has_written(self):
        return self.kind in ("upsert", "insert") or (self.kind in ("update", "delete") and bool(self.rows))


@dataclass(slots=True)
class Position:
    """The log ended at lsn at some time between start and end."""

    lsn: int
    start: float
    end: float


@dataclass(slots=True)
class Transaction:
    id: int
    endpoint: str  # primary or scan
    is_repeatable_read: bool
    statements: list = field(default_factory=list)
    outcome: str = "aborted"  # committed, aborted, or unknown if COMMIT was sent and not answered
    commit_start: float = 0
    commit_end: float = 0
    sequence_value: int | None = None
    snapshot_lsn: int | None = None  # the result of sidedb_snapshot_lsn()
    pinned_position: Position | None = None  # the value of sidedb.snapshot_lsn
    sqlstate: str | None = None
    error_message: str | None = None
    is_serializable: bool = False  # is_repeatable_read is set too
    # These are for the constrained tables, which have no Statements. A read lasts from commit_start to commit_end.
    changes: list = field(default_factory=list)  # of [table, id, old row, new row]; either row may be None
    commit_number: int | None = None
    constrained_rows: list | None = None

    def list_writes(self):
        """The statements that wrote a row and were not rolled back to a savepoint."""
        writes, savepoint_count = [], 0
        for statement in self.statements:
            if statement.kind == "savepoint":
                savepoint_count = len(writes)
            elif statement.kind == "rollback":
                del writes[savepoint_count:]
            elif statement.has_written():
                writes.append(statement)
        return writes

    def has_written(self):
        return bool(self.changes or self.list_writes())


@dataclass(slots=True)
class LoadAttempt:
    """One run of `sidedb load`. exit_code is negative if the driver was killed."""

    start: float
    end: float
    exit_code: int
    result: dict | None = None
    error_message: str | None = None


@dataclass(slots=True)
class Load:
    id: int
    label: str
    policy: str  # fail, replace or keep-newer
    row_ids: dict  # by table
    since: Position | None = None
    attempts: list = field(default_factory=list)
    mode: str = "upsert"
    values: dict | None = None  # only for the constrained tables: by table, the value for each of row_ids


@dataclass(slots=True)
class LedgerWrite:
    """If it took effect, its snapshot is from after start, and its commit from between commit_start and end."""

    id: int
    # transaction; one of ledger.STATEMENT_KINDS; copy, which writes another table; upsert load, update load or delete
    # load; revert; or extract, which only reads the position for a keep-newer load.
    kind: str
    start: float
    commit_start: float = 0
    end: float = math.inf
    outcome: str = "aborted"  # as of a Transaction
    isolation: str = "READ COMMITTED"
    changes: list = field(default_factory=list)  # of (old row, new row); a load's old row has only the id
    predicate: list | None = None  # [first id, last id, grade limit]
    row_count: int | None = None  # from the command tag
    snapshot_rows: list | None = None  # what an earlier statement read at the same snapshot
    description: str = ""
    sqlstate: str | None = None
    error_message: str | None = None
    is_keep_newer: bool = False


@dataclass(slots=True)
class LedgerRead:
    """The ledger had exactly these rows at some time between start and end."""

    source: str
    start: float
    end: float
    rows: list
    lsn: int | None = None
    copy_id: int | None = None  # the LedgerWrite that stored these rows in another table; no rows if it stored none


@dataclass(slots=True)
class FinalState:
    """Read after all clients have stopped. It decides the unknown outcomes."""

    committed_ids: list  # every transaction that writes also inserts its id into a table
    publish_lsns: dict  # by label


@dataclass(slots=True)
class Fault:
    kind: str
    target: str
    start: float
    end: float


@dataclass(slots=True)
class Violation:
    rule: str
    message: str


RECORD_TYPES = {
    type_.__name__: type_
    for type_ in (Position, Transaction, Load, LedgerWrite, LedgerRead, FinalState, Fault, Violation)
}


class HistoryWriter:
    """Appends one JSON line per record. Thread-safe."""

    def __init__(self, file):
        self.file = file
        self.lock = threading.Lock()

    def append_record(self, record):
        line = json.dumps([type(record).__name__, record], default=list_field_values)
        with self.lock:
            self.file.write(line + "\n")


def list_field_values(record):
    return [getattr(record, record_field.name) for record_field in dataclasses.fields(record)]


def parse_record(line):
    type_name, values = json.loads(line)
    record = RECORD_TYPES[type_name](*values)
    if isinstance(record, Transaction):
        record.statements = [Statement(*statement) for statement in record.statements]
        record.pinned_position = record.pinned_position and Position(*record.pinned_position)
    elif isinstance(record, Load):
        record.attempts = [LoadAttempt(*attempt) for attempt in record.attempts]
        record.since = record.since and Position(*record.since)
    elif isinstance(record, LedgerWrite):
        record.changes = [tuple(row and tuple(row) for row in change) for change in record.changes]
        record.snapshot_rows = record.snapshot_rows and list(map(tuple, record.snapshot_rows))
    elif isinstance(record, LedgerRead):
        record.rows = list(map(tuple, record.rows))
    return record


def read_history(path):
    with open(path) as file:
        return [parse_record(line) for line in file]


def select_records(records, record_type):
    return [record for record in records if isinstance(record, record_type)]
