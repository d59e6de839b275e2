// Shuffle entries (shuffle_block.h) column by column, for blocks that cross a network or are spilled. See
// journal/shuffle-bytes.md.
//
//   group    varint entry count | varint field count | fields
//   field    varint id | packed cell kinds | packed integers and string sizes | strings
//   strings  varint (size << 1 | flag) | the bytes; with the flag, as 12-bit codes instead of 16-bit ones
//
// The fields are the entry's origin, the words of its key, and the columns of its row.
#pragma once

#include <optional>
#include <string>

namespace sidedb {

// nullopt if entries is malformed, or has too many distinct columns to gain.
std::optional<std::string> encode_columnar_entries(std::string_view entries);
// nullopt unless bytes is the encoding of entries of entry_bytes.
std::optional<std::string> decode_columnar_entries(std::string_view bytes, size_t entry_bytes);

}  // namespace sidedb
