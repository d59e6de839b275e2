"""The state that all clients share: the history, the ids of writers and rows, and recent log positions."""

import collections
import contextlib
import itertools
import threading
import time

from faults.history import BLOCK_SIZE, CATEGORIES_PER_BLOCK, Load, Statement, Transaction
from faults.recorder.sql_connection import SqlError
from faults.recorder.statements import TABLES

INITIAL_ROW_COUNT = 3000
# Spread over the table, so that they are in different shards.
HOT_ROW_IDS = range(0, INITIAL_ROW_COUNT, INITIAL_ROW_COUNT // 8)
# Between two hot rows. Most of these rows are deleted most of the time.
QUEUE_ROW_IDS = range(100, 260)


class Workload:
    def __init__(self, history):
        self.history = history
        self.start_time = time.monotonic()
        self.stop_event = threading.Event()
        self.writer_ids = itertools.count(1)
        # Clients update it without a lock. A race only makes two of them insert the same id.
        self.next_row_id = INITIAL_ROW_COUNT
        self.positions = collections.deque(maxlen=200)
        self.label_prefix = None
        self.constrained_state = {}  # the latest that a client has read
        self.acknowledged_ids = []  # of the transactions that wrote

    def create_load(self, policy, row_ids, since=None):
        load_id = next(self.writer_ids)
        return Load(load_id, f"{self.label_prefix}-{load_id}", policy, row_ids, since)

    def get_time(self):
        return time.monotonic() - self.start_time

    @contextlib.contextmanager
    def record_transaction(self, endpoint, is_repeatable_read):
        """Yields a Transaction and records it afterwards, with the SqlError that ended it."""
        transaction = Transaction(next(self.writer_ids), endpoint, is_repeatable_read)
        try:
            yield transaction
        except SqlError as error:
            transaction.sqlstate, transaction.error_message = error.sqlstate or "none", str(error)
            raise
        finally:
            self.history.append_record(transaction)

    def choose_row_id(self, generator):
        return generator.choice(HOT_ROW_IDS) if generator.random() < 0.3 else generator.randrange(self.next_row_id)

    def choose_read(self, generator, maximum_row_count):
        """A point read, a range read or an index lookup."""
        table, row_id = generator.choice(TABLES), self.choose_row_id(generator)
        draw = generator.random()
        if draw < 0.5:
            return Statement("read", table, row_id, row_id)
        if draw < 0.75:
            return Statement("read", table, row_id, row_id + generator.randrange(maximum_row_count))
        block = row_id // BLOCK_SIZE
        return make_index_lookup(table, block * CATEGORIES_PER_BLOCK + generator.randrange(CATEGORIES_PER_BLOCK))


def make_index_lookup(table, category):
    first_id = category // CATEGORIES_PER_BLOCK * BLOCK_SIZE
    return Statement("read", table, first_id, first_id + BLOCK_SIZE - 1, category)
