"""Damages the last write in the directory of a killed log node."""

import os
import struct

BLOCK_SIZE = 4096
# The fields of EntryHeader in src/log_node/log_file.cc: payload_bytes, format_version, starts_write, term, start_lsn.
ENTRY_HEADER = struct.Struct("<8xIHHQ8xQ8x")
LOG_TAIL_FAULT_KINDS = ("flipped last write", "zeroed last write", "truncated log file", "deleted log files")


def find_last_write(directory):
    """Returns the path and the offset of the write that starts at the greatest term and LSN."""
    writes = []
    for path in directory.glob("log-*"):
        contents = path.read_bytes()
        for offset in range(0, len(contents) - ENTRY_HEADER.size, BLOCK_SIZE):
            _, format_version, starts_write, term, start_lsn = ENTRY_HEADER.unpack_from(contents, offset)
            if (format_version, starts_write) == (1, 1) and max(term, start_lsn) < 1 << 40:
                writes.append((term, start_lsn, path, offset))
    return max(writes)[2:]


def damage_log_tail(directory, kind):
    path, offset = find_last_write(directory)
    if kind == "deleted log files":
        for log_path in list(directory.glob("log-*")):
            log_path.unlink()
    elif kind == "truncated log file":
        os.truncate(path, offset)
    else:
        with open(path, "r+b") as file:
            file.seek(offset)
            block = bytearray(file.read(BLOCK_SIZE))
            block[ENTRY_HEADER.size] ^= 0xFF
            file.seek(offset)
            file.write(block if kind == "flipped last write" else bytes(BLOCK_SIZE))
