// The format in which entries travel from map to build tasks and rest in spill files.
//
//   block   u64 checksum of the rest | varint size of the entries | varint size of their columnar form, or zero |
//           that form (columnar_entries.h) or the entries: LZ4 if fewer bytes follow, else plain
//   entry   length-prefixed key | length-prefixed row | varint split | varint line offset
#pragma once

#include "bulk_load/loader_messages.h"

namespace sidedb {

// A view. An index entry has only a key.
struct ShuffleEntry {
  std::string_view key;
  std::string_view row;
  RecordOrigin origin;
};

void append_shuffle_entry(std::string& output, const ShuffleEntry& entry);

inline ShuffleEntry read_shuffle_entry(ByteReader& reader) {
  return {reader.read_length_prefixed(),
          reader.read_length_prefixed(),
          {static_cast<uint32_t>(reader.read_varint()), reader.read_varint()}};
}

void append_shuffle_block(std::string& output, std::string_view entries, ShuffleEncoding encoding);
// Returns block itself unless it is valid and plain; otherwise its compressed form, in buffer.
std::string_view compress_shuffle_block(std::string_view block, std::string& buffer);
// Returns the entries, or kDataCorrupted. They view block if it is plain, and otherwise buffer.
Result<std::string_view> read_shuffle_block(std::string_view block, std::string& buffer);
// The same as a copy.
Result<std::string> decode_shuffle_block(std::string_view block);

}  // namespace sidedb
