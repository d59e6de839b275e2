"""Extended-protocol messages that libpq never sends: named portals, and Execute with a row limit."""

import socket
import struct


def build_portal_messages(portal, query):
    """Parse and Bind, for a query without parameters."""
    return [(b"P", b"\0" + query.encode() + bytes(3)), (b"B", portal.encode() + bytes(8))]


def build_execute_message(portal, row_limit=0):
    return (b"E", portal.encode() + struct.pack("!xi", row_limit))


def encode_messages(*messages):
    return b"".join(kind + struct.pack("!i", len(body) + 4) + body for kind, body in messages)


def exchange_messages(connection, *messages):
    """Sends messages and Sync on a connection without TLS. Returns the (type, body) pairs before ReadyForQuery."""
    replies = []
    with socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as duplicate:
        duplicate.settimeout(120)
        duplicate.sendall(encode_messages(*messages, (b"S", b"")))
        with duplicate.makefile("rb") as stream:
            while True:
                kind, size = struct.unpack("!ci", stream.read(5))
                body = stream.read(size - 4)
                if kind == b"Z":
                    return replies
                replies.append((kind, body))


def list_integers(replies):
    """The values of a result with one integer column."""
    return [int(body[6:]) for kind, body in replies if kind == b"D"]
