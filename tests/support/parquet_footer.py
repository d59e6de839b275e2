"""Edits the footer of a Parquet file, to get the annotations and layouts that PyArrow does not write.

A Thrift struct is a dict from field id to (type, value), and a list is (element type, elements).
"""

import io

TRUE, FALSE, BYTE, INT32, INT64, DOUBLE, BINARY, LIST, STRUCT = 1, 2, 3, 5, 6, 7, 8, 9, 12
# The fields of FileMetaData, and of SchemaElement.
SCHEMA, CREATED_BY = 2, 6
REPETITION, NAME, CHILD_COUNT, CONVERTED_TYPE, SCALE, PRECISION, LOGICAL_TYPE = 3, 4, 5, 6, 7, 8, 10


def read_varint(stream):
    (byte,) = stream.read(1)
    return byte if byte < 128 else byte - 128 + (read_varint(stream) << 7)


def read_value(stream, value_type):
    if value_type in (TRUE, FALSE, BYTE, DOUBLE):
        return stream.read({BYTE: 1, DOUBLE: 8}.get(value_type, 0))
    if value_type == BINARY:
        return stream.read(read_varint(stream))
    if value_type == LIST:
        size, element_type = divmod(stream.read(1)[0], 16)
        return element_type, [
            read_value(stream, element_type) for _ in range(size if size < 15 else read_varint(stream))
        ]
    if value_type != STRUCT:
        zigzag = read_varint(stream)
        return zigzag >> 1 ^ -(zigzag & 1)
    fields, field_id = {}, 0
    while header := stream.read(1)[0]:
        field_id = field_id + header // 16 if header >= 16 else read_value(stream, INT32)
        fields[field_id] = header % 16, read_value(stream, header % 16)
    return fields


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + encode_varint(value >> 7)


def encode_value(value_type, value):
    if value_type in (TRUE, FALSE, BYTE, DOUBLE):
        return value
    if value_type == BINARY:
        return encode_varint(len(value)) + value
    if value_type == LIST:
        element_type, elements = value
        header = bytes([0xF0 + element_type]) + encode_varint(len(elements))
        return header + b"".join(encode_value(element_type, element) for element in elements)
    if value_type != STRUCT:
        return encode_varint(value << 1 ^ value >> 63)
    fields = [
        bytes([field[0]]) + encode_value(INT32, field_id) + encode_value(*field) for field_id, field in value.items()
    ]
    return b"".join(fields) + b"\0"


def edit_footer(path, edit):
    """edit(metadata, schema_elements) changes them in place."""
    contents = path.read_bytes()
    offset = len(contents) - 8 - int.from_bytes(contents[-8:-4], "little")
    metadata = read_value(io.BytesIO(contents[offset:]), STRUCT)
    edit(metadata, metadata[SCHEMA][1][1])
    footer = encode_value(STRUCT, metadata)
    path.write_bytes(contents[:offset] + footer + len(footer).to_bytes(4, "little") + b"PAR1")
    return path
