"""Statements are planned while other sessions change the definitions of their tables."""

import contextlib

from support.cluster import wait_until

SCHEMA = """
CREATE TABLE ports (id int PRIMARY KEY);
INSERT INTO ports SELECT generate_series(0, 9);
CREATE TABLE bookings (id int PRIMARY KEY, port int);
INSERT INTO bookings SELECT i, i % 10 FROM generate_series(1, 20) i;
"""
# After DDL on one of its tables, a prepared join is parsed again to choose its order. The long list makes that slow.
LONG_CONDITION = f"coalesce({'port,' * 750}port) IS NOT NULL"
JOIN = f"SELECT count(*) FROM ports JOIN bookings ON port = ports.id WHERE port < 3 AND {LONG_CONDITION}"
READER_COUNT = 6
WAITER_QUERY = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"


def read_last_value(connection):
    *_, result = iter(connection.pgconn.get_result, None)
    assert result.ntuples == 1, result.get_error_message()
    return result.get_value(0, 0)


def test_index_is_created_while_a_join_is_planned(create_cluster):
    cluster = create_cluster("--standbys=0", "--loaders=0", "--scan-workers=0", settings=["primary.thread_count=8"])
    with contextlib.ExitStack() as stack:
        observer, owner, blocker, *readers = (
            stack.enter_context(cluster.connect_primary()) for _ in range(3 + READER_COUNT)
        )
        owner.execute(SCHEMA)
        for reader in readers:
            reader.pgconn.prepare(b"report", JOIN.encode())
        for round_index in range(100):
            blocker.execute(f"BEGIN; ALTER TABLE ports ALTER id SET DEFAULT {round_index}; LOCK ports")
            # The series delays the commit, so that in some rounds it falls within the planning.
            delay = f"SELECT count(*) FROM generate_series(1, {round_index * 500})"
            owner.pgconn.send_query(f"CREATE INDEX by_port ON bookings (port); {delay}".encode())
            for reader in readers:
                reader.pgconn.send_query_prepared(b"report", None)
            wait_until(lambda: observer.execute(WAITER_QUERY).fetchone() == (READER_COUNT + 1,), "all statements wait")
            blocker.execute("COMMIT")
            assert [read_last_value(reader) for reader in readers] == [b"6"] * READER_COUNT
            assert read_last_value(owner) == b"%d" % (round_index * 500)
            owner.execute("DROP INDEX by_port")
