"""LISTEN and NOTIFY. The tests that use `connect` also run on PostgreSQL."""

import psycopg
import pytest
from support.cluster import wait_until


def listen(connect, *channels):
    """Returns a session on channels, and the list that receives its (channel, payload) pairs."""
    connection, received = connect(), []
    connection.add_notify_handler(lambda notification: received.append((notification.channel, notification.payload)))
    for channel in channels:
        connection.execute(f"LISTEN {channel}")
    return connection, received


def receive_until_marker(sender, listener, received):
    """Returns and forgets all notifications that were committed before this call. listener is on channel `a`."""
    sender.execute("NOTIFY a, 'marker'")
    wait_until(lambda: listener.execute("SELECT") and ("a", "marker") in received, "the marker", 30)
    result, received[:] = received[:-1], []
    return result


def test_idle_listener_receives_without_a_request(connect):
    listener, sender = connect(), connect()
    listener.execute('LISTEN "Tür"')
    for payload in ("", "it's \\ Göteborg", "x" * 7999):
        sender.execute("SELECT pg_notify('Tür', %s)", [payload])
        assert list(listener.notifies(timeout=30, stop_after=1)) == [("Tür", payload, sender.info.backend_pid)]
    assert listener.execute("SELECT * FROM pg_listening_channels()").fetchall() == [("Tür",)]


def test_only_committed_notifications_arrive_in_order_and_once(connect):
    (listener, received), sender = listen(connect, "a", "b"), connect()
    sender.execute("BEGIN; NOTIFY a, 'rolled back'; ROLLBACK")
    with pytest.raises(psycopg.errors.DivisionByZero):
        sender.execute("NOTIFY a, 'failed'; SELECT 1 / 0")
    sender.execute("""BEGIN READ ONLY; NOTIFY b, '1'; SAVEPOINT s; NOTIFY a, '2'; NOTIFY b, '1'; ROLLBACK TO s;
        NOTIFY c; NOTIFY a, '3'; NOTIFY b, '1'; NOTIFY a, '2'; SELECT pg_notify('b', NULL)""")
    assert receive_until_marker(connect(), listener, received) == []
    sender.execute("COMMIT")
    assert receive_until_marker(sender, listener, received) == [("b", "1"), ("a", "3"), ("a", "2"), ("b", "")]


def test_listen_and_unlisten_take_effect_at_commit(connect):
    (listener, received), sender = listen(connect, "a", "b"), connect()
    listener.execute("BEGIN; UNLISTEN b; LISTEN c; ROLLBACK; BEGIN; NOTIFY d; LISTEN d; COMMIT")
    assert received == [("d", "")]
    sender.execute("NOTIFY b; NOTIFY c")
    assert receive_until_marker(sender, listener, received) == [("d", ""), ("b", "")]
    for statement in ("UNLISTEN *", "DISCARD ALL"):
        listener.execute("LISTEN b")
        listener.execute(statement)
        assert listener.execute("SELECT pg_listening_channels()").fetchall() == []


def test_listener_in_a_transaction_receives_at_its_end(connect):
    (listener, received), sender = listen(connect, "a"), connect()
    listener.execute("BEGIN")
    sender.execute("UPDATE cells SET value = 0; NOTIFY a, 'changed'")
    listener.execute("SELECT")
    assert received == []
    listener.execute("COMMIT")
    assert receive_until_marker(sender, listener, received) == [("a", "changed")]


def test_notifications_of_conflicting_commits_keep_their_order(connect, executor):
    listener, received = listen(connect, "a")
    senders = [connect() for _ in range(4)]

    def increment_repeatedly(sender):
        for _ in range(50):
            sender.execute("UPDATE cells SET value = value + 1 WHERE id = 1 RETURNING pg_notify('a', value::text)")

    list(executor.map(increment_repeatedly, senders))
    assert receive_until_marker(senders[0], listener, received) == [("a", str(value)) for value in range(11, 211)]


def test_notification_of_a_large_commit_precedes_that_of_its_reader(connect, executor):
    listener, received = listen(connect, "a")
    writer, reader = connect(), connect()
    writer.execute("BEGIN; INSERT INTO cells SELECT generate_series(3, 60000), 0; NOTIFY a, 'writer'")
    commit = executor.submit(writer.execute, "COMMIT")
    while not reader.execute("SELECT pg_notify('a', 'reader') FROM cells WHERE id = 3").rowcount:
        assert not commit.done() or commit.result()
    assert receive_until_marker(reader, listener, received) == [("a", "writer"), ("a", "reader")]


@pytest.mark.parametrize("arguments", ["'', 'x'", "NULL, 'x'", "repeat('c', 64), 'x'", "'a', repeat('x', 8000)"])
def test_invalid_notification_is_refused(connect, arguments):
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        connect().execute(f"SELECT pg_notify({arguments})")


def test_backlog_ends_the_listener_and_not_the_sender(cluster):
    statement = "SELECT count(pg_notify('a', n || repeat('x', 7000))) FROM generate_series(1, %s) n"
    with cluster.connect_primary() as sender, cluster.connect_primary() as listener:
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            sender.execute(statement, [5000])
        listener.execute("LISTEN a")
        listener.execute("BEGIN")
        for _ in range(3):
            sender.execute(statement, [4000])
        messages = []  # libpq reports an error that arrives between requests as a notice
        listener.add_notice_handler(lambda notice: messages.append(notice.message_primary))
        with pytest.raises(psycopg.OperationalError):
            list(listener.notifies(timeout=30))
        assert "too many notifications" in messages[0]


@pytest.mark.parametrize("statement", ["LISTEN a", "NOTIFY a", "SELECT pg_notify('a', '')"])
def test_scan_endpoint_refuses_notifications(cluster, statement):
    with cluster.connect_scan() as scan:
        with pytest.raises((psycopg.errors.ReadOnlySqlTransaction, psycopg.errors.FeatureNotSupported)):
            scan.execute(statement)
        assert scan.execute("SELECT pg_listening_channels()").fetchall() == []


def test_idle_listener_receives_its_channels_of_large_commits_in_order(connect):
    listener, sender = connect(), connect()
    listener.execute("LISTEN c0; LISTEN c2")
    for first in (0, 6000):
        sender.execute(
            f"SELECT count(pg_notify('c' || n % 3, n::text)) FROM generate_series({first}, {first + 5999}) n"
        )
    received = [(each.channel, each.payload) for each in listener.notifies(timeout=100, stop_after=8000)]
    assert received == [(f"c{n % 3}", str(n)) for n in range(12_000) if n % 3 != 1]
